#include <utility>

#include "core/topic.hpp"
#include "roaming/presence.hpp"

// A station whose address the table does not give it: its lease has ended, or is from across a split.
namespace tidemesh::roaming {
namespace {

using table::Standing;

// A lease that is only on its way has arrived by then.
constexpr Duration kAdoptionWait = 2500ms;
constexpr Duration kContestWait = 1s;
// A phone that has been deauthenticated has asked for its lease again by then.
constexpr Duration kRousing = 1200ms;
// Routers free a location that has no lease when it is twice as old.
constexpr Duration kRepeatUnleased = 1min;
// A phone that has given up an address sends nothing from it after this long.
constexpr Duration kLastFrames = 1s;

}  // namespace

void Presence::review_unleased(Mac phone, Station& station, const Standing& standing) {
  const auto& ending = standing.ending;
  station.losing = false;
  const bool lapsed =
      ending && !ending->ended() && !standing.rival && station.seen < ending->until - table::kRest;
  // It may have come while this router was catching up.
  if (lapsed && station.sent_from_it && !guest_at(*station.address)) host(phone, station);
  if (lapsed &&
      (std::exchange(station.sent_from_it, false) || station.ask_until < ending->until - table::kRest))
    suspect(phone, kAskBriefly);
  // A pause has outlasted its adoption, which must wait until it speaks again.
  if (station.hosted && station.unleased_since != kNever && station.seen <= context_.now - kRemember) {
    station.sent_from_it = false;
    station.unleased_since = kNever;
    suspect(phone, kAskBriefly);
  }
  // It may have renewed across a split, at any time before it was last heard, and be asleep.
  const Time latest_end = station.heard + context_.settings.lease;
  const bool may_run = !ending && !standing.rival && !station.sent_from_it && !station.discovering &&
                       context_.now < latest_end;
  if (station.hosted && (lapsed || may_run)) {
    if (table_.age(table_.location(*station.address)) > kRepeatUnleased) announce(phone, station);
    return review_after(phone, station, kRemember);
  }
  // With another lease, it may never have used this address.
  if (standing.barred())
    station.has_it() || !leased_address(phone) ? throw_off(phone, station) : remind(phone, station, 0s);
  const Duration hush = ending && ending->ended() ? kLastFrames - table_.clock().since(ending->ended_at) : 0s;
  const bool just_ended = hush > 0s && !station.back_with_it;
  // It may already have had the address again, across a split.
  if (just_ended && !standing.barred() && station.sent_from_it) remind(phone, station, hush);
  const bool in_use = !standing.barred() && !just_ended && station.sent_from_it;
  if (in_use && station.unleased_since == kNever && may_be_here(station) &&
      helpers_.allocator.may_claim_another(phone) && station.adoptions.try_spend(context_.now)) {
    station.unleased_since = context_.now;
    if (!standing.rival) helpers_.allocator.set_aside(phone, *station.address);
  }
  if (in_use && station.unleased_since != kNever && station.seen > context_.now - kRemember)
    return adopt(phone, station, standing);
  // It may only have been quiet, or this router paused. An answer starts an adoption.
  if (in_use && !fresh(station)) server_.ask(phone, *station.address);
  use(phone, station, std::nullopt);
  if (leased_address(phone)) review_after(phone, station, 0s);
}

// Stamps cannot order two sightings that are close together. A query does.
bool Presence::may_be_here(const Station& station) const {
  const Location location = table_.location(*station.address);
  return seen_last_here(station) || (station.present() && station.heard > context_.now - kRemember &&
                                     location.known() && station.heard >= earliest(location.version));
}

bool Presence::adopting(Ipv4 address) const {
  const auto host = hosted_.find(address);
  return host != hosted_.end() && stations_.at(host->second).unleased_since != kNever;
}

// The phone has come from across a split, or outrun its lease.
void Presence::adopt(Mac phone, Station& station, const Standing& standing) {
  const Ipv4 address = *station.address;
  const bool contested = standing.contested();
  if (contested) {
    stop_hosting(phone, station);
  } else if (!adopting(address) && !awaits_holder(phone, station, standing)) {
    // A phone that has not been seen to use its lease, or since that ran out, keeps the route from nobody.
    host(phone, station);
  }
  const Time due = station.unleased_since + (contested ? kContestWait : kAdoptionWait);
  review_after(phone, station, due > context_.now ? due - context_.now : kLoserReview);
  if (context_.now < due || !readiness_.ready() || (contested && !readiness_.settled())) return;
  // It was thrown off, and has not come back.
  if (station.link == Link::disconnected && station.ousted >= station.unleased_since) return;
  // It is about to lose the address for good, so it must be here, and not back where its lease is known.
  if (!contested || station.seen >= context_.now - kJustNow) return table_.adopt(phone, address);
  server_.ask(phone, address);
  // One that is asleep wakes, asks for the address and is refused. One that has gone is none the worse.
  if (context_.now >= due + kContestWait && station.ousted < station.unleased_since)
    deauthenticate(phone, station);
}

// The claim in its way may be a sleeping phone's, which is given time to wake and prove it.
bool Presence::awaits_holder(Mac phone, Station& station, const Standing& standing) {
  const Ipv4 address = *station.address;
  const Location location = table_.location(address);
  const Time due = station.unleased_since + kRousing;
  if (station.hosted || !standing.rival || !location.known() || context_.now >= due) return false;
  if (location.anchor == kSelf) {
    if (!occupied(phone, address)) return false;
    rouse_guest(phone, address);
  } else {
    if (!mesh_.next_hop(location.anchor)) return false;
    mesh_.send_routed(location.anchor, message(Topic::rouse).u32(address.value).put(phone.bytes).bytes());
  }
  review_after(phone, station, std::min(kLoserReview, due - context_.now));
  // Its answer then makes it fresh.
  remind(phone, station, due - context_.now);
  return true;
}

}  // namespace tidemesh::roaming
