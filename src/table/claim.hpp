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

// One record about the claim (address, phone, generation, nonce). Records never change: later ones supersede
// them.
struct Claim {
  // `lent` marks a steward's loan on its own disk, and never enters the table.
  enum class State : uint8_t { tentative, firm, declined, revoked, lent };
  static constexpr int kNonceBits = 12;
  static constexpr int kLengthBits = 20;
  static_assert(kLongestLease.count() < 1 << kLengthBits);
  static constexpr Stamp kGivenUp = 1;  // as an `ended_at`. No router revokes a lease so early.
  using Length = std::chrono::duration<uint32_t>;

  Time until;  // when the record is freed; a lease ends kRest before
  Ipv4 address;
  Stamp generation = 0;  // stamped by the address's steward; 0 if none has backed the claim
  Stamp renewed = 0;     // an ending has that of the last renewal that it ends
  Stamp ended_at = 0;    // see also decline_stamp(). A loan has its borrower's hardware address here.
  Mac phone;
  State state = State::tentative;
  // Drawn afresh at each DISCOVER and when a recalled claim is renewed, so that an ending which is still on
  // its way cannot end the new lease.
  uint16_t nonce = 0;
  // Only a record that comes from a disk has one. Time stood still there, so its `until` may be far too late.
  // This is the true one, by the clock that saved it.
  Reading deadline;
  // Of the lease, which says how long before `until` it was granted.
  Length length{};
  // It is recalled, and was seen to lose to a running claim, is from a file with no deadlines, or is
  // released.
  bool doubted = false;

  bool operator==(const Claim&) const = default;
  bool firm() const { return state == State::firm; }
  bool ended() const { return state > State::firm; }
  // Only a disk vouches for it, so it may have run out long ago.
  bool recalled() const { return deadline.era != 0; }
  bool running() const { return !recalled() && !doubted; }
  // Its phone has released it, and a record that yields has taken its place.
  bool given_up() const { return state == State::revoked && ended_at == kGivenUp; }
  // No claim has a lower rank.
  bool yields() const { return state == State::tentative && doubted; }
  Time lapses() const { return until - kRest; }
  // Unlike stamps, this follows real time on both sides of a split.
  Time granted() const { return lapses() - kMargin - length; }
  bool live(Time now) const { return !ended() && now < lapses(); }
  // Makes it last at least so long. It seems granted no later for that.
  void extend_to(Time time);
  // Makes it last as long as the other too. A lifetime from a disk of another era may be far too long, so
  // only the ending of a lease takes that over.
  void outlast(const Claim& other);
  using Name = std::tuple<Ipv4, Mac, Stamp, uint16_t>;
  Name name() const { return {address, phone, generation, nonce}; }
  bool same_claim(const Claim& other) const { return name() == other.name(); }
};

using ClaimList = boost::container::small_vector<Claim, 4>;

inline Time until_for(Time now, Duration lease) { return now + lease + kMargin + kRest; }

// With no more of its lifetime than may be left, if that clock knows the era of its deadline.
Claim dated(Claim record, const Clock& clock);

// What stands for a lease once its phone has released it: a claim that lasts as long, and has the lowest
// rank. `deadline` is that of a lease that has none yet.
Claim released(Claim lease, Reading deadline);

// The `ended_at` of a decline that also ends its claim's renewals with stamps before `heard`, known or not.
Stamp decline_stamp(Stamp heard);

// For a record from a disk or another router.
bool well_formed(const Claim& record, const Pool& pool);

// Orders the records of one claim, alike on every router. Equal means that they are copies.
std::strong_ordering compare_records(const Claim& a, const Claim& b);

inline bool copies(const Claim& a, const Claim& b) { return a.same_claim(b) && compare_records(a, b) == 0; }

// They are one record, though either may have lain on a disk.
inline bool alike_but_for_dates(const Claim& a, const Claim& b) {
  return a.same_claim(b) && std::tie(a.renewed, a.state, a.ended_at, a.doubted) ==
                                std::tie(b.renewed, b.state, b.ended_at, b.doubted);
}

// Whether `earlier` may be dropped, given `later`. Stamps from two sides of a split need not follow real
// time, so a renewal never displaces one that would outlive it.
bool supersedes(const Claim& later, const Claim& earlier);

// Whether that record, a copy of it or a later one is among them.
bool covers(const ClaimList& records, const Claim& record);

// The same for a record from a disk, whose dates may be a little later than those of the record itself.
bool accounts_for(const ClaimList& records, Claim recalled);

// The winner rule for live claims on one address: firm, then running, then not doubted, then the higher
// generation, then the lower MAC address.
bool outranks(const Claim& a, const Claim& b);

std::optional<Claim> winner(const ClaimList& records, Time now);

// Where one phone stands among all the records for one address.
struct Standing {
  Standing(const ClaimList& records, Mac phone, Time now);

  std::optional<Claim> own;    // its best live claim
  std::optional<Claim> rival;  // the best live claim of any other phone
  Stamp renewed = 0;           // the last renewal of any of its live claims
  Time lapses = Time::min();   // when its last live claim does

  bool wins() const { return own && (!rival || outranks(*own, *rival)); }
  bool barred() const { return rival && !wins(); }
  bool unclaimed() const { return !own && !rival; }
};

}  // namespace tidemesh::table
