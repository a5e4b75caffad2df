#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <set>
#include <span>

#include "world/record.hpp"

namespace tidemesh::lab {

// One association of a phone.
struct Stay {
  RouterIndex router = 0;
  Duration begin{};
  Duration end = kLost;
  bool roamed = false;  // it came by a roam
  bool unreported = false;
};

// A part of a stay for which the phone used one address, and was not waiting for DHCP.
struct Use {
  Duration begin{};
  Duration end = kLost;
  Ipv4 address;
};

// An unbroken time for which a phone, present or not, had a lease on an address by its own count.
struct Hold {
  PhoneIndex phone = 0;
  Ipv4 address;
  std::vector<const Sight*> acks;
  Duration end{};
  const Sight* ending = nullptr;  // null if it ran out. An `ack` is of another address.

  Duration begin() const { return acks.front()->t; }
  bool covers(Duration t) const { return begin() <= t && t < end; }
  bool ended_by(Saw saw) const { return ending != nullptr && ending->saw == saw; }
  const Sight& ack_at(Duration t) const;
};

// A request that reached a router, which may have saved a claim for it. Nothing else can make a claim.
struct Bid {
  const Sight* sight = nullptr;   // its `ack`, or the `request` or `solicited` if the phone heard none
  Duration t{};                   // when that router was first asked
  const Sight* ending = nullptr;  // the NAK that ended the hold of that `ack`

  bool heard() const { return sight->saw == Saw::ack; }
};

inline Duration expiry_of(const Sight& ack) { return ack.requested + Seconds(ack.lease_s); }

// What the phones saw, arranged by phone and by address.
class Ledger {
 public:
  Ledger(const Scenario& scenario, const Record& record);

  std::span<const Stay> stays(PhoneIndex phone) const { return phones_[phone].stays; }
  std::span<const Use> uses(PhoneIndex phone) const { return phones_[phone].uses; }
  std::span<const Hold> holds(PhoneIndex phone) const { return phones_[phone].holds; }
  std::span<const Sight* const> sights(PhoneIndex phone) const { return phones_[phone].sights; }
  // Those of an unanswered DISCOVER or a solicitation have no address.
  std::span<const Bid> bids(PhoneIndex phone) const { return phones_[phone].bids; }
  // These three are null if there is none.
  const Stay* stay_at(PhoneIndex phone, Duration t) const;
  const Use* use_at(PhoneIndex phone, Duration t) const;
  const Hold* hold_at(PhoneIndex phone, Duration t) const;

  const std::vector<const Hold*>& all_holds() const { return all_; }
  std::span<const Hold* const> holds_of(Ipv4 address) const;
  // The phones that asked for the address or used it.
  std::span<const PhoneIndex> users_of(Ipv4 address) const;
  // Holds of the same address, at the same time, under another MAC address.
  std::vector<const Hold*> rivals(const Hold& hold) const;
  size_t leases_at(Duration t) const;

  // The first phone with its MAC address, which is how routers' events name it.
  PhoneIndex identity(PhoneIndex phone) const;
  // Its MAC address has been shared by then.
  bool cloned(PhoneIndex phone, Duration t) const { return phones_[identity(phone)].cloned <= t; }
  bool slept(PhoneIndex phone, Duration from, Duration to) const;
  // The first moment, from `t` on, at which it is not asleep.
  Duration awake_from(PhoneIndex phone, Duration t) const;
  bool firm(const Sight& ack) const { return Seconds(ack.lease_s) > tentative_ || cut_short(ack); }
  // It is of a firm lease, though no longer than a tentative one.
  bool cut_short(const Sight& ack) const { return still_firm_.contains(&ack); }
  // Its router's own disk was faulty, or those of all the neighbours that it can be sure of, and the ACK came
  // late. So the claim may be longer than the phone was told.
  bool lacked_a_disk(const Sight& ack) const;

 private:
  struct Phone {
    std::vector<const Sight*> sights;
    std::vector<Stay> stays;
    std::vector<Use> uses;
    std::vector<Hold> holds;
    std::vector<Bid> bids;
    std::vector<std::pair<Duration, Duration>> naps;
    Duration cloned = kLost;
  };

  // Its disk was, at some moment of that time.
  bool faulty(RouterIndex router, Duration from, Duration to) const;
  void find_still_firm(const Hold& hold, const Record& record);
  void take_step(const Step& step);
  void take_place(Phone& phone, const Sight& sight) const;
  static void take_lease(Phone& phone, const Sight& sight);
  static void take_bid(Phone& phone, const Sight& sight);

  const Scenario& scenario_;
  Seconds tentative_;
  std::set<const Sight*> still_firm_;  // ACKs that are short, but of a firm lease
  std::vector<Phone> phones_;
  std::vector<const Hold*> all_;
  boost::unordered_flat_map<uint32_t, std::vector<const Hold*>> holds_;
  boost::unordered_flat_map<uint32_t, std::vector<PhoneIndex>> users_;
};

}  // namespace tidemesh::lab
