#include <utility>

#include "core/topic.hpp"
#include "roaming/presence.hpp"

// A sleeping phone answers nothing, so it cannot take back a route that went to another phone with its
// address, or to a router that it has left. Its router asks the location's router instead, and takes the
// route unless that is hosting the holder and has heard it since. Ages settle that, where stamps from two
// sides of a split cannot.
namespace tidemesh::roaming {
namespace {

// A phone that is awake has answered by the first of these, and routes cross a merge by the last.
constexpr Duration kFirstQuery = 400ms;
constexpr Duration kLastQuery = 3200ms;
// In place of the milliseconds since a hosted phone was heard.
constexpr uint32_t kNotHosting = UINT32_MAX;
constexpr uint32_t kNeverHeard = kNotHosting - 1;

}  // namespace

// Still listed, and nobody has seen it since this router last ran: it need not wake up to keep its route.
// After a power cut no location is left, and phones that are awake elsewhere get theirs first.
void Presence::presume_if_listed(Station& station, const table::Claim& claim) {
  if (!station.listed || station.hosted) return;
  const Location location = table_.location(*station.address);
  if (location.known() ? !earlier_self(location.anchor) : !readiness_.ready()) return;
  station.seen = context_.now;
  if (location.known()) station.heard = std::max(station.heard, earliest(location.version));
  // The list may be minutes old, so it vouches only for a lease that the phone is known to have had.
  station.answered = station.answered || claim.renewed != claim.granted;
}

bool Presence::shared(Mac phone, Ipv4 address) const {
  return std::ranges::any_of(table_.claims().at(address),
                             [&](const table::Claim& record) { return record.phone != phone; });
}

// Whether it may be here, and holds the address, while the location that it queried still stands.
bool Presence::stranded(Mac phone, const Station& station) const {
  return !station.hosted && station.address && (station.listed || station.seen != Time::min()) &&
         table_.location(*station.address).version == station.queried &&
         table_.standing(phone, *station.address).holds() && !helpers_.clones.giving_way(phone);
}

// The location looks like the phone's own roam away from here, and no other phone had the address then.
bool Presence::gone(Mac phone, const Station& station, table::Stamp version) const {
  const auto rival = [&](const table::Claim& record) {
    return record.phone != phone && (record.live(context_.now) || record.ended_at >= version);
  };
  return std::ranges::none_of(table_.claims().at(*station.address), rival) &&
         station.ask_until <= context_.now + kAskBriefly && station.heard < earliest(version);
}

void Presence::doubt_location(Mac phone, Station& station) {
  const Location location = table_.location(*station.address);
  if (!location.known()) return;
  if (gone(phone, station, location.version) && !station.listed && !shared(phone, *station.address)) return;
  if (std::exchange(station.queried, location.version) == location.version) return;
  query_after(phone, station, kFirstQuery);
}

void Presence::query_after(Mac phone, Station& station, Duration delay) {
  context_.after(station.query, delay, [=, this] {
    Station& due = stations_.at(phone);
    if (!stranded(phone, due)) {
      // The route may have gone to a third router.
      if (due.address && table_.location(*due.address).version != due.queried) review_after(phone, due, 0s);
      due.queried = 0;
      return;
    }
    const Anchor anchor = table_.location(*due.address).anchor;
    if (anchor == kSelf) {
      if (shared(phone, *due.address)) return announce(phone, due);
    } else if (mesh_.next_hop(anchor)) {
      Writer out = message(Topic::ask_hosting);
      mesh_.send_routed(anchor, out.u32(due.address->value).put(phone.bytes).bytes());
    } else if (!gone(phone, due, due.queried) && (readiness_.settled() || delay == kLastQuery)) {
      return announce(phone, due);
    }
    if (delay < kLastQuery) query_after(phone, due, 2 * delay);
  });
}

void Presence::on_ask_hosting(RouterId from, Reader& in) {
  const Ipv4 address{in.u32()};
  const Mac phone{in.array<6>()};
  const auto asker = mesh_.find(from);
  if (!in.ok() || !asker) return;
  const bool hosting = address_hosted(phone) == address;
  if (!hosting && !readiness_.ready()) return;
  uint32_t silence = kNotHosting;
  if (hosting) {
    const Time heard = std::max(stations_.at(phone).heard, context_.now - 1ms * kNeverHeard);
    silence = (context_.now - heard) / 1ms;
  }
  mesh_.send_routed(*asker, message(Topic::hosting).put(phone.bytes).u32(silence).bytes());
}

void Presence::on_hosting(RouterId from, Reader& in) {
  const auto found = stations_.find({in.array<6>()});
  const uint32_t silence = in.u32();
  if (!in.ok() || found == stations_.end()) return;
  auto& [phone, station] = *found;
  if (!stranded(phone, station) || mesh_.id_of(table_.location(*station.address).anchor) != from) return;
  // The answer's own delay counts for the router that has the route.
  if (silence == kNotHosting || station.heard > context_.now - 1ms * silence) return announce(phone, station);
  station.seen = Time::min();
  station.listed = false;
}

}  // namespace tidemesh::roaming
