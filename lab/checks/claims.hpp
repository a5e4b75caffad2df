#pragma once

#include "checks/knowledge.hpp"

// Which claims may rightly exist. Only a DHCP request makes one, and it counts whether or not its phone heard
// the ACK, so this follows from what the phones sent.
namespace tidemesh::lab {

// The strongest claim that a phone may have on an address.
enum class Strength : uint8_t { none, tentative, firm };

// The router may hold a live claim from that bid at `t`.
bool may_stand(const Inquiry& inquiry, const Bid& bid, RouterIndex router, Duration t);

bool may_be_for(const Inquiry& inquiry, const Bid& bid, Ipv4 address);

// The phone's bids, made by `t`, that may stand there and may be for that address.
std::vector<const Bid*> standing_bids(const Inquiry& inquiry, PhoneIndex phone, Ipv4 address,
                                      RouterIndex router, Duration t);
Strength strength_of(const Inquiry& inquiry, std::span<const Bid* const> bids, Duration t);

// Of the claims, by one phone or by any other, that may rightly stand against the hold at that router.
Strength rival_strength(const Inquiry& inquiry, const Hold& hold, RouterIndex router, Duration t,
                        PhoneIndex rival = kNone);

// Such a claim may beat it there: where a firm lease is known, only another firm one may.
bool may_lose(const Inquiry& inquiry, const Hold& hold, RouterIndex router, Duration t,
              PhoneIndex rival = kNone);

}  // namespace tidemesh::lab
