#pragma once

#include <boost/container/small_vector.hpp>
#include <optional>
#include <tuple>

#include "table/clock.hpp"

// Lease claims, and the pure rules for merging and ranking them.
namespace tidemesh::table {

// Routers learn of an ending at different times, so an address rests this long before it is reused.
inline constexpr Duration kRest = 10s;
// A claim outlasts the time that the phone was told by this much.
inline constexpr Duration kMargin = 2s;

// One record about the claim (address, phone, granted, salt). Records never change: later ones supersede
// them.
struct Claim {
  enum class State : uint8_t { tentative, firm, released, declined, revoked };
  static constexpr int kSaltBits = 4;

  Time until;  // when the record is freed; a lease ends kRest before
  Ipv4 address;
  Stamp granted = 0;
  Stamp renewed = 0;  // an ending has that of the last renewal that it ends
  Stamp ended_at = 0;
  Mac phone;
  State state = State::tentative;
  bool recalled = false;   // read from a disk, or acknowledged late, and the phone has not been seen since
  bool stretched = false;  // read from a disk, so its lifetime says little until it is renewed
  // Tells apart two routers' claims with one stamp: they came within a tick, or a power cut set a clock back.
  uint8_t salt = 0;

  bool operator==(const Claim&) const = default;
  bool firm() const { return state == State::firm; }
  bool ended() const { return state > State::firm; }
  // A revocation that ends no one claim, and was published with a NAK.
  bool refusal() const { return state == State::revoked && granted == ended_at; }
  bool live(Time now) const { return !ended() && now < until - kRest; }
  using Name = std::tuple<Ipv4, Mac, Stamp, uint8_t>;
  Name name() const { return {address, phone, granted, salt}; }
  bool same_claim(const Claim& other) const { return name() == other.name(); }
};

using ClaimList = boost::container::small_vector<Claim, 4>;

inline Time until_for(Time now, Seconds lease) { return now + lease + kMargin + kRest; }

// Orders the records of one claim, alike on every router. Equal means that they are copies.
std::strong_ordering compare_records(const Claim& a, const Claim& b);

// Whether `earlier` may be dropped, given a record that is no earlier in that order. Stamps from two sides
// of a split need not follow real time, so a renewal never displaces one that would outlive it.
// The relation is transitive, which is what makes merging independent of order.
bool may_replace(const Claim& later, const Claim& earlier);

// A phone that has been refused an address has lost its older claims on it too, even those unknown to
// the router that refused it. Left standing, they would evict the winner for nothing.
bool voids(const Claim& revocation, const Claim& older);

// The winner rule for live claims on one address.
bool outranks(const Claim& a, const Claim& b);

// Where one phone stands among all the records for one address.
struct Standing {
  Standing(const ClaimList& records, Mac phone, Time now);

  std::optional<Claim> own;     // its best live claim
  std::optional<Claim> rival;   // the best live claim of any other phone
  std::optional<Claim> ending;  // with no live claim, its last record
  Time lapses = Time::min();    // when its last live claim does
  bool unseen = false;          // one of its live claims is recalled
  // The phone's lease is surely still running. Downtime may have stretched a claim, and a recalled one's ACK
  // may never have come. Any claim outlasts its lease a little, and a release may have missed one across a
  // split.
  bool sure = false;

  bool holds() const { return own && (!rival || outranks(*own, *rival)); }
  bool loses() const { return own && !holds(); }
  bool revoked() const { return ending && ending->state == Claim::State::revoked; }
  // A phone that has had its NAK, and has the address nevertheless, was given it again across a split. Only a
  // holder stands in its way.
  bool barred() const { return revoked() && (rival || !ending->refusal()); }
  bool contested() const { return rival && !rival->recalled; }
};

std::optional<Claim> holder(const ClaimList& records, Time now);

}  // namespace tidemesh::table
