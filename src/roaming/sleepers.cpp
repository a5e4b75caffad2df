#include <utility>

#include "core/topic.hpp"
#include "roaming/presence.hpp"

// A sleeping phone answers nothing, so it can neither name its address nor take its route back. For each
// address that it may be using and has no route for, its router asks the location's router when that last
// heard the phone, and the later sighting has the route. Ages settle that, where stamps from two sides of a
// split cannot.
namespace tidemesh::roaming {
namespace {

// A phone that is awake has answered by the first query, and routes cross a merge while they are brisk.
constexpr Duration kQueryInterval = 400ms;
constexpr Duration kBriskFor = 6s;
constexpr Duration kSlowQueryInterval = 3s;
// A lease may be stamped this long after its phone asked for it, and walked on.
constexpr Duration kLongestExchange = 11s;
// An ACK or an adoption comes with a location that is no older than this.
constexpr Duration kLocationLag = 4s;
// In place of the milliseconds since a phone was heard.
constexpr uint32_t kNotHere = UINT32_MAX;
constexpr uint32_t kNeverHeard = kNotHere - 1;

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

// For all that is known, the phone is here and the address is rightly its own.
bool Presence::may_use(Mac phone, const Station& station, Ipv4 address) const {
  if (!station.present() || station.discovering || helpers_.clones.giving_way(phone)) return false;
  const table::Standing standing = table_.standing(phone, address);
  if (address != station.address && station.shown()) return false;
  const bool adoptee = address == station.address && station.unleased_since != kNever;
  return standing.holds() || ((standing.own || adoptee) && !standing.contested());
}

std::optional<Mac> Presence::guest_at(Ipv4 address) const {
  const auto host = hosted_.find(address);
  return host != hosted_.end() ? std::optional(host->second) : std::nullopt;
}

bool Presence::occupied(Mac phone, Ipv4 address) const {
  const auto guest = guest_at(address);
  return guest && guest != phone && !stations_.at(*guest).discovering;
}

// It has renewed elsewhere since it was here. Or the location looks like its own roam, and no other phone had
// the address then.
bool Presence::gone(Mac phone, const Station& station, Ipv4 address, table::Stamp version) const {
  const Time here = std::max(station.heard, context_.started);
  const auto renewed_since = [&](const table::Claim& record) {
    return record.phone == phone && !record.ended() && earliest(record.renewed) > here + kLongestExchange;
  };
  if (std::ranges::any_of(table_.claims().at(address), renewed_since)) return true;
  // The router that last acknowledged it died before its location left, and may have been this one.
  const auto outdates = [&](const table::Claim& record) {
    return record.phone == phone && !record.ended() &&
           table::Ticks(int64_t{record.renewed} - version) > kLocationLag;
  };
  if (std::ranges::any_of(table_.claims().at(address), outdates)) return false;
  const auto rival = [&](const table::Claim& record) {
    return record.phone != phone && (record.live(context_.now) || record.ended_at >= version);
  };
  return std::ranges::none_of(table_.claims().at(address), rival) &&
         (station.loss == Loss::roam ||
          (station.loss != Loss::doubtful && station.heard < earliest(version)));
}

void Presence::seek_routes(Mac phone, Station& station) {
  for (const Ipv4 address : std::vector(station.spares)) {
    if (!may_use(phone, station, address)) drop_spare(station, address);
  }
  if (station.hosted && station.shown()) return;
  const auto seek = [&](Ipv4 address) {
    if (!stranded(phone, station, address) || station.queries.contains(address)) return;
    station.queries[address].begun = context_.now;
    query_at(phone, station, address, std::max(station.heard + kQueryInterval, context_.now));
  };
  if (station.address) seek(*station.address);
  for (const table::Claim& claim : table_.claims().of(phone)) seek(claim.address);
}

bool Presence::stranded(Mac phone, const Station& station, Ipv4 address) const {
  return guest_at(address) != phone && may_use(phone, station, address) &&
         (station.loss != Loss::roam || address != station.address || shared(phone, address));
}

void Presence::query_at(Mac phone, Station& station, Ipv4 address, Time when) {
  context_.after(station.queries.at(address).timer, when - context_.now, [=, this] {
    Station& due = stations_.at(phone);
    if (!stranded(phone, due, address)) return static_cast<void>(due.queries.erase(address));
    const bool brisk = context_.now < due.queries.at(address).begun + kBriskFor;
    query_at(phone, due, address, context_.now + (brisk ? kQueryInterval : kSlowQueryInterval));
    query(phone, due, address);
  });
}

void Presence::query(Mac phone, Station& station, Ipv4 address) {
  if (!readiness_.caught_up()) return;
  Query& query = station.queries.at(address);
  const Location location = table_.location(address);
  const bool beaten = address == station.address && station.beaten > location.version;
  if (location.known() && location.anchor != kSelf && mesh_.next_hop(location.anchor)) {
    query.asked = context_.now;
    Writer out = message(Topic::ask_hosting);
    return mesh_.send_routed(location.anchor, out.u32(address.value).put(phone.bytes).bytes());
  }
  if (location.known() && location.anchor == kSelf && !beaten) {
    if (station.loss != Loss::foreign_route || !helpers_.routes.has_other_origin(address))
      take(phone, station, address, occupied(phone, address));
    return;
  }
  // There is nobody to ask, unless a merge is about to bring the location or the way to its router.
  const Duration patience = !readiness_.settled() ? kBriskFor : location.known() ? kQueryInterval : 0s;
  if (context_.now < query.begun + patience) return;
  if (!location.known() || earlier_self(location.anchor) ||
      !gone(phone, station, address, beaten ? station.beaten : location.version)) {
    take(phone, station, address, occupied(phone, address));
  }
}

void Presence::on_ask_hosting(RouterId from, Reader& in) {
  const Ipv4 address{in.u32()};
  const Mac phone{in.array<6>()};
  const auto asker = mesh_.find(from);
  if (!in.ok() || !asker || !context_.settings.pool.leasable(address)) return;
  uint32_t silence = kNotHere;
  if (const auto found = stations_.find(phone);
      found != stations_.end() && (found->second.hosted || found->second.present())) {
    silence = (context_.now - std::max(found->second.heard, context_.now - 1ms * kNeverHeard)) / 1ms;
  } else if (!readiness_.caught_up() || table_.location(address).anchor != kSelf) {
    return;
  }
  Writer out = message(Topic::hosting);
  out.u32(address.value).put(phone.bytes).u32(silence).u8(occupied(phone, address) ? 1 : 0);
  mesh_.send_routed(*asker, out.bytes());
}

void Presence::on_hosting(RouterId from, Reader& in) {
  const Ipv4 address{in.u32()};
  const auto found = stations_.find({in.array<6>()});
  const uint32_t silence = in.u32();
  const bool occupied = in.u8() != 0;
  // An answer that waited through a pause is older than it looks.
  if (!in.ok() || found == stations_.end() || !readiness_.caught_up()) return;
  auto& [phone, station] = *found;
  const auto query = station.queries.find(address);
  if (query == station.queries.end() || !stranded(phone, station, address) ||
      mesh_.id_of(table_.location(address).anchor) != from) {
    return;
  }
  const Time answered = context_.now - (context_.now - std::min(query->second.asked, context_.now)) / 2;
  if (silence == kNotHere || station.heard > answered - 1ms * silence)
    return take(phone, station, address, occupied);
  let_go(phone);
  station.listed = false;
  station.loss = Loss::roam;
  // A phone that is waiting for an ACK greets nobody, so it may have come back unheard.
  if (!station.asking) station.ask_until = std::min(station.ask_until, context_.now);
}

// A claim that may be spent takes the route from no other phone. Only its own phone can say if it is.
void Presence::take(Mac phone, Station& station, Ipv4 address, bool occupied) {
  const auto own = table_.standing(phone, address).own;
  if (occupied && (!own || own->recalled)) {
    if (own && context_.now >= station.queries.at(address).begun + kQueryInterval) rouse(phone, station);
    return;
  }
  context_.count("routes_taken_for_sleepers");
  station.queries.erase(address);
  if (address == station.address) return announce(phone, station);
  deliver(phone, address);
  station.spares.push_back(address);
  const Location before = table_.location(address);
  const Move move = table_.publish_location(address, 0, silence(station));
  if (before.known() && before.anchor != kSelf) helpers_.handover.begin(move, before.anchor);
}

void Presence::drop_spare(Station& station, Ipv4 address) {
  if (std::erase(station.spares, address) == 0) return;
  hosted_.erase(address);
  helpers_.routes.stop_delivering(address);
}

// A phone that ignores ARP still asks for its lease when it has to associate again.
void Presence::rouse(Mac phone, Station& station) {
  if (station.discovering || context_.now < station.heard + kQueryInterval) return;
  if (!std::exchange(station.roused, true)) deauthenticate(phone, station);
}

void Presence::rouse_guest(Mac rival, Ipv4 address) {
  const auto guest = guest_at(address);
  if (!guest || guest == rival) return;
  const auto own = table_.standing(*guest, address).own;
  if (own && own->recalled) rouse(*guest, stations_.at(*guest));
}

void Presence::on_rouse(Reader& in) {
  const Ipv4 address{in.u32()};
  const Mac rival{in.array<6>()};
  if (in.ok()) rouse_guest(rival, address);
}

}  // namespace tidemesh::roaming
