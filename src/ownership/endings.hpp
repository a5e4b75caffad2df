#pragma once

#include "ownership/environment.hpp"

// The ways in which a phone's claims on an address end before their time.
namespace tidemesh::ownership {

// It has lost a conflict.
void revoke(Environment& env, Mac phone, Ipv4 address);

// `heard` is when its DECLINE came.
void decline(Environment& env, Mac phone, Ipv4 address, Stamp heard);

// Nothing can order a RELEASE against requests at other routers, so it frees no address. Each claim is
// replaced by one that lasts as long, but loses to any other and is not firm.
void release(Environment& env, Mac phone, Ipv4 address);

// Whether a router's records of the address show that the claim has been released or has ended, and that its
// phone has no other there. Nothing if that router is behind. Silence, a later lease and a wall clock show
// nothing: the phone may be asleep, may never have heard of that lease, and the clock may be wrong.
std::optional<bool> let_go(const table::ClaimList& records, const Claim& claim, Time now);

// The winner's best claim has been let go. It is released here too, and ended only if it would still bar the
// challenger, whose lease may be beyond a split.
void give_way(Environment& env, Mac winner, Ipv4 address, Mac challenger);

}  // namespace tidemesh::ownership
