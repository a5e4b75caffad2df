#include "roaming/heirs.hpp"

#include "mesh/anchors.hpp"

namespace tidemesh::roaming {
namespace {

// A will goes to every router, so one whose links keep changing writes ever fewer.
constexpr Duration kLongestRevisionWait = 2min;
// Longer round trips are those of trunks, beyond which no phone walks.
constexpr Duration kNearTrip = 25ms;
// A cut loses routers in many small steps. Their heirs are found in a turn that is taken anyway, if one
// comes.
constexpr Duration kReviewsApart = 50ms;
constexpr Duration kLatestReview = 200ms;

}  // namespace

std::optional<Anchor> Heirs::in_reach(uint32_t box) const {
  if (box == context_.id.hardware()) return kSelf;
  for (auto run = runs_.lower_bound({box, kSelf}); run != runs_.end() && run->first == box; ++run) {
    if (!lost_.contains(run->second)) return run->second;
  }
  return std::nullopt;
}

std::optional<Anchor> Heirs::stand_in(Anchor anchor) const {
  if (anchor == kSelf || mesh_.next_hop(anchor)) return anchor;
  auto found = in_reach(mesh_.id_of(anchor).hardware());
  for (Reader ids(anchor < wills_.size() ? wills_[anchor].bytes() : Bytes()); !found && !ids.empty();)
    found = in_reach(ids.number(kIdBytes));
  return found;
}

void Heirs::on_neighbour_up(mesh::NeighbourId neighbour, RouterId id) {
  neighbours_[neighbour] = id.hardware();
  if (revising_.due() == kNever && context_.settings.routes == RouteMode::anchored)
    context_.after(revising_, revision_wait_, [this] { revise_own(); });
}

// A neighbour that has gone is passed over anyway, so only one that the will lacks is worth a new one.
void Heirs::revise_own() {
  std::vector<std::tuple<Duration, uint16_t, uint32_t>> ranked;
  for (const auto& [neighbour, box] : neighbours_) {
    ranked.emplace_back(std::max<Duration>(mesh_.round_trip(neighbour).smoothed(), kNearTrip),
                        speaker_.cost(neighbour), box);
  }
  std::ranges::sort(ranked);
  const Will last = mesh::grown_to(wills_, kSelf);
  boost::container::flat_set<uint32_t> listed;
  for (Reader ids(last.bytes()); !ids.empty();) listed.insert(ids.number(kIdBytes));
  boost::container::flat_set<uint32_t> present;
  Will will{static_cast<uint8_t>(last.serial + 1)};
  size_t kept = 0;
  for (const auto& [trip, cost, box] : ranked) {
    if (!present.insert(box).second) continue;
    kept += listed.count(box);
    if (will.size == will.ids.size()) continue;
    for (const int shift : {16, 8, 0}) will.ids.at(will.size++) = box >> shift;
  }
  if (kept * kIdBytes == will.size) return;
  revision_wait_ = std::min(2 * revision_wait_, kLongestRevisionWait);
  take(kSelf, will);
}

void Heirs::take(Anchor anchor, const Will& will) {
  Will& known = mesh::grown_to(wills_, anchor);
  if (will.size == 0 || (known.size != 0 && static_cast<int8_t>(will.serial - known.serial) <= 0)) return;
  known = will;
  // Otherwise its row is still to be written.
  if (mesh_.defined(anchor)) untold_.insert(anchor);
  if (!lost_.contains(anchor)) return;
  unsettled_.insert(anchor);
  review_soon();
}

void Heirs::on_next_hop_changed(Anchor anchor) {
  if (!mesh_.next_hop(anchor)) {
    lost_.insert(anchor);
    unsettled_.insert(anchor);
  } else if (lost_.contains(anchor) || runs_.insert({mesh_.id_of(anchor).hardware(), anchor}).second) {
    drop_heir(anchor);
    any_came_ = true;
  } else {
    return;
  }
  if (!lost_.empty()) review_soon();
}

void Heirs::drop_heir(Anchor anchor) {
  if (!lost_.contains(anchor)) return;
  lost_.erase(anchor);
  context_.host.forwarding().set_heir(anchor, std::nullopt);
}

void Heirs::forget(Anchor anchor) {
  mesh::grown_to(wills_, anchor) = {};
  untold_.erase(anchor);
  runs_.erase({mesh_.id_of(anchor).hardware(), anchor});
  drop_heir(anchor);
}

void Heirs::review_soon() {
  if (reviewing_.due() == kNever) context_.after(reviewing_, kLatestReview, [this] { review(); });
}

void Heirs::poll() {
  if (reviewing_.due() != kNever && context_.now >= reviewed_ + kReviewsApart) review();
}

// While routers are only being lost, one keeps its heir until that is lost too, and one with none gains none.
void Heirs::review() {
  reviewing_.cancel();
  reviewed_ = context_.now;
  const bool all = std::exchange(any_came_, false);
  for (Anchor anchor = lost_.least_from(0); anchor != kMaxAnchors; anchor = lost_.least_from(anchor + 1)) {
    std::optional<Anchor>& heir = mesh::grown_to(heirs_, anchor);
    if (!all && !unsettled_.contains(anchor) && !(heir && lost_.contains(*heir))) continue;
    unsettled_.erase(anchor);
    heir = stand_in(anchor);
    context_.host.forwarding().set_heir(anchor,
                                        heir ? std::optional(mesh_.id_of(*heir).hardware()) : std::nullopt);
  }
}

void Heirs::write_row(Anchor anchor, Writer& out) const {
  const Will will = anchor < wills_.size() ? wills_[anchor] : Will{};
  out.u8(will.size);
  if (will.size != 0) out.u8(will.serial).put(will.bytes());
}

Heirs::Will Heirs::Will::read(Reader& in) {
  Will will{.size = in.u8()};
  if (will.size > will.ids.size() || will.size % kIdBytes != 0) in.fail();
  if (will.size == 0 || !in.ok()) return {};
  will.serial = in.u8();
  std::ranges::copy(in.take(will.size), will.ids.begin());
  return in.ok() ? will : Will{};
}

void Heirs::read_row(Anchor anchor, Reader& in) {
  if (const Will will = Will::read(in); anchor != kSelf) take(anchor, will);
}

// Each will follows its anchor plus 1, and a 0 ends them. They leave most of a batch to the table.
void Heirs::write_batch(Writer& out, size_t room) {
  for (const size_t limit = out.size() + room / 2; !untold_.empty() && out.size() + sizeof(Will) < limit;) {
    const Anchor anchor = *untold_.rbegin();
    untold_.erase(anchor);
    if (!mesh_.defined(anchor)) continue;
    out.varint(anchor + 1);
    write_row(anchor, out);
  }
  out.varint(0);
}

void Heirs::read_batch(mesh::NeighbourId neighbour, Reader& in) {
  while (const uint32_t theirs = in.varint()) {
    const Will will = Will::read(in);
    if (const auto anchor = mesh_.ours(neighbour, theirs - 1); anchor && *anchor != kSelf)
      take(*anchor, will);
  }
}

}  // namespace tidemesh::roaming
