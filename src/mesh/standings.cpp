#include "mesh/standings.hpp"

namespace tidemesh::mesh {
namespace {

// After an absence this long, others may have forgotten what they were told.
constexpr Duration kSurelyKept = Standings::kKeptOutOfReach / 2;
// So that a border that keeps restarting pushes out no other.
constexpr ptrdiff_t kMostRuns = 4;
constexpr size_t kMostBytesInMessage = 768;

bool in_range(const Standing& standing) {
  return standing.upstream.best() <= Upstream::working && standing.networks.size() <= Standing::kMostNetworks;
}

// Roughly. A message has room for a third more.
size_t size_of(const Standing& standing) { return 22 + 18 * standing.networks.size(); }

}  // namespace

void Standings::publish(Upstreams upstream, uint8_t preference, const std::vector<Prefix>& networks) {
  const auto own = known_.find(context_.id);
  const Standing last = own == known_.end() ? Standing{} : own->second.standing;
  const bool translates = context_.settings.translates;
  if (last.upstream != upstream || last.preference != preference || last.translates != translates ||
      last.networks != networks)
    take({{context_.id, last.serial + 1, upstream, preference, translates, networks}}, std::nullopt);
}

// The disk has only whole hours. At a restart the kernel may be using that border still, so it is only just
// lost.
void Standings::recall(uint32_t hardware, const SavedBorder& saved) {
  const bool in_use = context_.restarting && saved.lost_for == 0h;
  take({{.id = RouterId::first_of(hardware), .translates = saved.translates},
        in_use ? 0 : static_cast<uint32_t>((saved.lost_for + 30min) / 1s)},
       std::nullopt);
}

bool Standings::knows_of(uint32_t hardware) const {
  const auto run = known_.lower_bound(RouterId::first_of(hardware));
  return run != known_.end() && run->first.hardware() == hardware;
}

bool Standings::reaches(RouterId id) const {
  const std::optional<Anchor> anchor = mesh_.find(id);
  return anchor && (*anchor == kSelf || mesh_.next_hop(*anchor));
}

bool Standings::make_room(RouterId id) {
  auto first = known_.lower_bound(RouterId::first_of(id.hardware()));
  auto end = known_.upper_bound({id.value | RouterId::kStartMask});
  const auto longest_lost = [&] {
    return std::ranges::min_element(first, end, {},
                                    [](const auto& each) { return each.second.lost.value_or(kNever); });
  };
  if (end - first < kMostRuns || !longest_lost()->second.lost) {
    if (known_.size() < kMost) return true;
    first = known_.begin();
    end = known_.end();
  }
  const auto [oldest, known] = *longest_lost();
  if (known.lost) forget(oldest);
  return known.lost.has_value();
}

void Standings::forget(RouterId id) {
  known_.erase(id);
  for (auto& [neighbour, peer] : peers_) peer.owed.erase(id);
  changed_ = true;
}

void Standings::forget_the_long_lost() {
  for (size_t i = known_.size(); i-- > 0;) {
    const auto& [id, known] = *known_.nth(i);
    if (known.lost && context_.now - *known.lost > kKeptOutOfReach) forget(id);
  }
}

void Standings::take(const Word& word, std::optional<NeighbourId> from) {
  const Standing& standing = word.standing;
  const RouterId recalled = RouterId::first_of(standing.id.hardware());
  if (standing.serial == 0 && knows_of(standing.id.hardware())) return;
  if (standing.id != recalled && known_.contains(recalled)) forget(recalled);
  const auto old = known_.find(standing.id);
  if (old == known_.end()) {
    const size_t before = known_.size();
    if (!make_room(standing.id)) return context_.count("mesh.standings_full");
    // Dead runs that push each other out would be news again each time round a cycle of links.
    const bool displaces = known_.size() < before;
    if (!reaches(standing.id))
      known_[standing.id] = {.lost = context_.now - Seconds(word.lost_for_s), .withheld = displaces};
  } else {
    const uint32_t serial = old->second.standing.serial;
    if (from && standing.serial >= serial) peers_.at(*from).owed.erase(standing.id);
    if (standing.serial <= serial) return;
  }
  Known& known = known_[standing.id];
  known.standing = standing;
  known.heard = context_.now;
  changed_ = true;
  if (!known.withheld) owe(standing.id, from);
}

void Standings::owe(RouterId id, std::optional<NeighbourId> except) {
  for (auto& [neighbour, peer] : peers_) {
    if (neighbour == except) continue;
    peer.owed[id] = 0;
    tell_soon(neighbour);
  }
}

void Standings::on_neighbour_up(NeighbourId neighbour, RouterId id) {
  Peer& peer = peers_[neighbour];
  const bool remembers = peer.id == id && context_.now - peer.down_since.value_or(context_.now) < kSurelyKept;
  peer.id = id;
  peer.down_since.reset();
  if (!remembers) {
    for (const auto& [border, known] : known_) peer.owed[border] = 0;
  }
  tell_soon(neighbour);
}

void Standings::on_neighbour_down(NeighbourId neighbour) {
  Peer& peer = peers_.at(neighbour);
  peer.down_since = context_.now;
  peer.timer.cancel();
}

void Standings::on_next_hop_changed(Anchor anchor) {
  const RouterId id = mesh_.id_of(anchor);
  const auto found = known_.find(id);
  if (found == known_.end()) return;
  changed_ = true;
  const std::optional<Time> lost = std::exchange(found->second.lost, std::nullopt);
  if (!reaches(id)) {
    found->second.lost = lost.value_or(context_.now);
    // Phones' new flows are lost until their routers know.
    mesh_.hurry_loss(anchor);
  } else if (std::exchange(found->second.withheld, false) || (lost && context_.now - *lost >= kSurelyKept)) {
    owe(id);
  }
}

void Standings::tell_soon(NeighbourId neighbour) {
  Peer& peer = peers_.at(neighbour);
  peer.attempt = 0;
  if (!peer.down_since) context_.after(peer.timer, 0s, [this, neighbour] { tell(neighbour); });
}

// A message repeats all that is under way, so news waits for no receipt, and any receipt is of use.
void Standings::tell(NeighbourId neighbour) {
  Peer& peer = peers_.at(neighbour);
  Told told{.number = ++last_number_};
  size_t under_way = 0;
  for (const auto& [id, first_number] : peer.owed) {
    if (first_number != 0) under_way += size_of(known_.at(id).standing);
  }
  for (auto& [id, first_number] : peer.owed) {
    const Known& known = known_.at(id);
    if (first_number == 0 && under_way + size_of(known.standing) <= kMostBytesInMessage) {
      first_number = told.number;
      under_way += size_of(known.standing);
    }
    const uint32_t lost_for_s = (context_.now - known.lost.value_or(context_.now)) / 1s;
    if (first_number != 0) told.standings.push_back({known.standing, lost_for_s});
  }
  if (told.standings.empty()) return;
  for (const Word& word : told.standings) told.epochs.push_back(word.standing.upstream.epoch);
  while (!told.epochs.empty() && told.epochs.back() == 0) told.epochs.pop_back();
  const Buffer message = encode(told);
  mesh_.send_bulk(neighbour, message);
  context_.count("mesh.standing_bytes", message.size());
  context_.after(peer.timer, mesh_.direct_timeout(neighbour, peer.attempt++),
                 [this, neighbour] { tell(neighbour); });
}

void Standings::on_message(NeighbourId from, const Told& told) {
  mesh_.send_request(from, encode(Heard{told.number}));
  for (size_t index = 0; Word word : told.standings) {
    if (index < told.epochs.size()) word.standing.upstream.epoch = told.epochs[index++];
    if (word.standing.id != context_.id && in_range(word.standing) &&
        Seconds(word.lost_for_s) < kKeptOutOfReach)
      take(word, from);
  }
}

void Standings::on_message(NeighbourId from, const Heard& heard) {
  auto& owed = peers_.at(from).owed;
  const size_t before = owed.size();
  for (auto each = owed.begin(); each != owed.end();)
    each = each->second != 0 && each->second <= heard.number ? owed.erase(each) : std::next(each);
  if (owed.empty()) owed.shrink_to_fit();
  if (owed.size() != before) tell_soon(from);
}

}  // namespace tidemesh::mesh
