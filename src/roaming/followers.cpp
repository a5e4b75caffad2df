#include "roaming/followers.hpp"

#include "mesh/offers.hpp"

namespace tidemesh::roaming {
namespace {

constexpr size_t kMaxBranches = 2048;
constexpr Duration kBranchLife = 60s;
// A phone's next access point is seldom over four hops from its last one's neighbours.
constexpr size_t kSurroundings = 64;
// Phones that have gone farther than this say nothing about this router's surroundings.
constexpr uint32_t kNear = 7 * mesh::kCleanHop;
// From farther away, a crowd's locations would load many links and gain little on the flood.
constexpr uint8_t kMostHops = 12;
// An older location is part of a backlog, and no phone waits for it.
constexpr Duration kFresh = 3s;
// A neighbour that is further behind is pulling.
constexpr table::Mark kMaxCarried = 50;
constexpr size_t kFieldsSize = 32;  // of a message, besides its run

}  // namespace

void Followers::on_roam(Anchor from, table::Location to) {
  const auto first = branches_.lower_bound({from, to.anchor, 0});
  const auto last = branches_.lower_bound({from, static_cast<Anchor>(to.anchor + 1), 0});
  for (auto each = first; each != last; ++each) outlets_[each->first.follower].logs.insert(to.anchor);
  // The log is still being written.
  if (first != last) context_.after(sending_, 0s, [this] { send_due(); });
  if (from != kSelf && !mesh_.last_hop(from) && table_.clock().since(to.version) < kFresh)
    follow(from, to.anchor);
}

// The mesh ranks repaired routes last, but those are the very ones that went through the lost router.
std::vector<Anchor> Followers::surroundings() const {
  std::vector<Anchor> routers = mesh_.nearest(mesh_.reachable());
  std::ranges::stable_sort(routers, {}, [&](Anchor router) { return mesh_.metric(router); });
  routers.resize(std::min(routers.size(), kSurroundings));
  return routers;
}

void Followers::follow(Anchor lost, Anchor new_router) {
  if (context_.settings.routes != RouteMode::anchored) return;
  if (new_router != kSelf && !mesh_.next_hop(new_router)) return;
  if (mesh_.metric(new_router) > kMostHops * mesh::kCleanHop) return;
  const bool renews = mesh_.metric(new_router) <= kNear && !renewals_.contains(lost);
  // A location that the flood brought first shows that its branch is missing, or that routes have left it.
  const bool missed = !taking_ && new_router != kSelf;
  if ((!renews && !missed) || !wishes_.try_spend(context_.now)) return;
  Follow wish{mesh_.id_of(lost), {mesh_.id_of(new_router)}, kMostHops};
  if (renews) {
    for (const Anchor near : surroundings()) {
      if (near != new_router) wish.new_routers.push_back(mesh_.id_of(near));
    }
    renewals_[lost] = context_.now + kBranchLife / 2;
    sweep_later();
  }
  context_.count("lost_routers_followed");
  pass_on(wish);
}

void Followers::pass_on(const Follow& wish) {
  if (wish.hops_left == 0) return;
  std::map<mesh::NeighbourId, std::vector<RouterId>> by_next_hop;
  for (const RouterId id : wish.new_routers) {
    const auto anchor = mesh_.find(id);
    const auto hop = anchor ? mesh_.next_hop(*anchor) : std::nullopt;
    if (hop && mesh_.has_slack(*hop)) by_next_hop[*hop].push_back(id);
  }
  for (const auto& [hop, routers] : by_next_hop)
    mesh_.send_express(hop, encode(Follow{wish.lost, routers, static_cast<uint8_t>(wish.hops_left - 1)}));
}

void Followers::on_message(mesh::NeighbourId neighbour, const Follow& wish) {
  if (wish.new_routers.size() > 2 * kSurroundings) return context_.count("malformed_messages");
  const auto lost = mesh_.find(wish.lost);
  if (!lost) return;
  for (const RouterId id : wish.new_routers) {
    const auto new_router = mesh_.find(id);
    if (!new_router) continue;
    const Branch branch{*lost, *new_router, neighbour};
    if (branches_.size() < kMaxBranches || branches_.contains(branch)) {
      branches_[branch] = context_.now + kBranchLife;
    } else {
      context_.count("follows_refused");
    }
  }
  sweep_later();
  pass_on(wish);
}

void Followers::sweep_later() {
  if (sweeping_.due() != kNever || (branches_.empty() && renewals_.empty())) return;
  context_.after(sweeping_, kBranchLife / 8, [this] {
    const auto over = [&](const auto& entry) { return entry.second <= context_.now; };
    std::erase_if(branches_, over);
    std::erase_if(renewals_, over);
    sweep_later();
  });
}

void Followers::send_due() {
  Time next = kNever;
  for (auto& [neighbour, outlet] : outlets_) {
    if (std::ranges::count(flood_.neighbours(), neighbour) == 0 || !mesh_.has_slack(neighbour))
      outlet.logs.clear();
    if (outlet.logs.empty()) continue;
    if (outlet.frames.try_spend(context_.now)) {
      for (const Anchor origin : std::exchange(outlet.logs, {})) send(neighbour, origin);
    } else {
      next = std::min(next, outlet.frames.ready_at(context_.now, 1));
    }
  }
  if (next != kNever) sending_.set(context_.timers, next, [this] { send_due(); });
}

void Followers::send(mesh::NeighbourId neighbour, Anchor origin) {
  const table::LogId log{origin, table::kLocations};
  const table::Mark from = flood_.heard(neighbour, log);
  if (from >= table_.mark(log) || table_.mark(log) - from > kMaxCarried) return;
  Writer out = message(Topic::followed);
  const table::Codec codec = table_.start_writing(out);
  out.u64(mesh_.id_of(origin).value);
  table_.read(log, from, kMaxCarried, run_);
  codec.write_run(out, run_, mesh::kMaxPayload - kFieldsSize);
  mesh_.send_express(neighbour, out.bytes());
}

void Followers::on_followed(mesh::NeighbourId neighbour, Reader& in) {
  const table::Codec codec = table_.start_reading(in);
  const auto origin = mesh_.find({in.u64()});
  codec.read_run(in, run_);
  if (!in.ok()) return context_.count("malformed_messages");
  if (!origin) return;
  taking_ = true;
  flood_.take(neighbour, *origin, run_);
  taking_ = false;
}

}  // namespace tidemesh::roaming
