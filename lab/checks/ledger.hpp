#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <span>

#include "world/record.hpp"

namespace tidemesh::lab {

// One association of a phone.
struct Stay {
  RouterIndex router = 0;
  Duration begin{};
  Duration end = kLost;
  bool roamed = false;     // it came by a roam
  Duration asked_again{};  // its last join or deauthentication, after which it waits for an ACK
};

// An unbroken time for which a phone, present or not, believed that an address was its own.
struct Hold {
  PhoneIndex phone = 0;
  Ipv4 address;
  std::vector<const Sight*> acks;
  Duration end{};
  const Sight* ending = nullptr;  // null if it ran out. An `ack` is of another address.

  Duration begin() const { return acks.front()->t; }
  bool covers(Duration t) const { return begin() <= t && t < end; }
  const Sight& ack_at(Duration t) const;
};

inline Duration expiry_of(const Sight& ack) { return ack.requested + Seconds(ack.lease_s); }

// What the phones saw, arranged by phone and by address.
class Ledger {
 public:
  Ledger(const Scenario& scenario, const Record& record);

  std::span<const Stay> stays(PhoneIndex phone) const { return phones_[phone].stays; }
  std::span<const Hold> holds(PhoneIndex phone) const { return phones_[phone].holds; }
  std::span<const Sight* const> sights(PhoneIndex phone) const { return phones_[phone].sights; }
  // These two are null if there is none.
  const Stay* stay_at(PhoneIndex phone, Duration t) const;
  const Hold* hold_at(PhoneIndex phone, Duration t) const;

  const std::vector<const Hold*>& all_holds() const { return all_; }
  std::span<const Hold* const> holds_of(Ipv4 address) const;
  // Holds of the same address, at the same time, under another MAC address.
  std::vector<const Hold*> rivals(const Hold& hold) const;
  size_t leases_at(Duration t) const;

  // The first phone with its MAC address, which is how routers' events name it.
  PhoneIndex identity(PhoneIndex phone) const;
  // Its MAC address has been shared by then.
  bool cloned(PhoneIndex phone, Duration t) const { return phones_[identity(phone)].cloned <= t; }
  // Where and when the phone left in the middle of DHCP, started it again or is still waiting. That router
  // may have granted it a lease that it never heard of.
  std::vector<const Sight*> unanswered(PhoneIndex phone, Duration t) const;
  bool slept(PhoneIndex phone, Duration from, Duration to) const;
  // The first moment, from `t` on, at which it is not asleep.
  Duration awake_from(PhoneIndex phone, Duration t) const;
  bool declines(PhoneIndex phone) const { return phones_[phone].declines; }
  bool firm(const Sight& ack) const { return Seconds(ack.lease_s) > tentative_; }
  Seconds tentative_length() const { return tentative_; }

 private:
  struct Phone {
    std::vector<const Sight*> sights;
    std::vector<Stay> stays;
    std::vector<Hold> holds;
    std::vector<std::pair<Duration, Duration>> naps;
    std::vector<Duration> joins;
    Duration cloned = kLost;
    Duration asked_again = Duration::min();
    bool declines = false;
  };

  void take(Phone& phone, const Sight& sight);

  const Scenario& scenario_;
  Seconds tentative_;
  std::vector<Phone> phones_;
  std::vector<const Hold*> all_;
  boost::unordered_flat_map<uint32_t, std::vector<const Hold*>> by_address_;
};

}  // namespace tidemesh::lab
