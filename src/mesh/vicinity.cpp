#include "mesh/vicinity.hpp"

#include <boost/unordered/unordered_flat_set.hpp>

namespace tidemesh::mesh {
namespace {

// The middle of the longest detour is about this far away.
constexpr uint8_t kRadius = 8;
constexpr size_t kMaxLists = 512;
// A router with more has a feasible neighbour for nearly every route, and no air to spare for lists.
constexpr size_t kMaxLinks = 16;
// A start brings links one after another, and its catch-up matters more.
constexpr Duration kFirstTold = 3s;
// Lists take one part in this many of a link, and leave most of a batch to news.
constexpr int kShare = 500;
constexpr size_t kBytesAtOnce = 300;
constexpr Duration kWaitForBatch = 1s;

size_t length_of(const Detour& way) { return std::ranges::find(way.hops, 0) - way.hops.begin(); }

Detour extended(Detour way, Vicinity::Link link) {
  way.hops.at(length_of(way)) = link.number;
  way.end = link.peer;
  return way;
}

}  // namespace

Vicinity::Vicinity(Context& context, Publisher& publisher, Reachable reachable)
    : context_(context),
      publisher_(publisher),
      reachable_(std::move(reachable)),
      tell_at_(context.now + kFirstTold) {}

void Vicinity::set_own(std::vector<Link> links) {
  crowded_ = links.size() > kMaxLinks;
  if (crowded_) links.clear();
  List& own = lists_[context_.id];
  if (own.links == links) return;
  own = {.serial = own.serial + 1, .links = std::move(links)};
  pass_on(own);
}

size_t Vicinity::tell(RouterId origin, List& list) {
  list.untold = false;
  Writer out;
  out.u64(origin.value).varint(list.serial).u8(list.hops + 1);
  for (const Link link : list.links) out.u32(uint32_t{link.peer} << 8 | link.number);
  const size_t size = out.size();
  context_.count("mesh.link_list_bytes", size);
  publisher_.tell_links(out.take());
  return size;
}

void Vicinity::pass_on(List& list) {
  list.untold = list.hops < (crowded_ ? 1 : kRadius);
  any_untold_ |= list.untold;
}

void Vicinity::retell() {
  for (auto& [origin, list] : lists_) {
    if (reachable_(origin)) pass_on(list);
  }
}

void Vicinity::on_list(Bytes bytes) {
  Reader in(bytes);
  const RouterId origin{in.u64()};
  List list{.serial = in.varint(), .hops = in.u8()};
  list.links.reserve(in.size() / sizeof(uint32_t));
  while (!in.empty()) {
    const uint32_t both = in.u32();
    list.links.push_back({both >> 8, both & 0xff});
  }
  const auto unnumbered = [](Link link) { return link.number == 0; };
  if (!in.ok() || list.hops == 0 || list.links.size() > kMaxLinks ||
      std::ranges::any_of(list.links, unnumbered))
    return context_.count("mesh.malformed");
  if (origin.hardware() == context_.id.hardware()) return;
  if (const auto known = lists_.find(origin); known != lists_.end()) {
    if (std::tie(list.serial, known->second.hops) <= std::tie(known->second.serial, list.hops)) return;
  } else if (!make_room(list.hops)) {
    return;
  }
  pass_on(lists_[origin] = std::move(list));
}

bool Vicinity::make_room(uint8_t hops) {
  if (lists_.size() < kMaxLists) return true;
  const auto farthest =
      std::ranges::max_element(lists_, {}, [](const auto& each) { return each.second.hops; });
  if (farthest->second.hops <= hops) return false;
  lists_.erase(farthest);
  return true;
}

void Vicinity::poll() {
  if (publisher_.has_links() && context_.now >= tell_at_ + kWaitForBatch) publisher_.hurry_links();
  if (!any_untold_ || context_.now < tell_at_ || publisher_.has_links()) return;
  const size_t room = std::min<size_t>(kBytesAtOnce, context_.settings.link_kbps);
  size_t told = 0;
  for (uint8_t hops = 0; hops < kRadius; ++hops) {
    for (auto& [origin, list] : lists_) {
      if (list.untold && list.hops == hops && told < room) told += tell(origin, list);
    }
  }
  any_untold_ = told >= room;
  tell_at_ = context_.now + Duration(told * 8000 * kShare / context_.settings.link_kbps);
}

// Of its present run.
const Vicinity::List* Vicinity::list_of(uint32_t hardware) const {
  for (auto each = lists_.lower_bound(RouterId::first_of(hardware));
       each != lists_.end() && each->first.hardware() == hardware; ++each) {
    if (reachable_(each->first)) return &each->second;
  }
  return nullptr;
}

Audience Vicinity::shared_with(RouterId neighbour) const {
  const auto own = lists_.find(context_.id);
  const auto theirs = lists_.find(neighbour);
  Audience shared = 0;
  if (own == lists_.end() || theirs == lists_.end()) return shared;
  for (const Link link : own->second.links) {
    if (std::ranges::any_of(theirs->second.links, [&](Link other) { return other.peer == link.peer; }))
      shared |= only(neighbour_at(link.number));
  }
  return shared;
}

std::vector<Detour> Vicinity::ways_round(LinkNumber link, RouterId neighbour,
                                         const std::vector<Link>& first) const {
  const uint32_t avoided = neighbour.hardware();
  std::vector<Detour> reached;
  boost::unordered_flat_set<uint32_t> seen{context_.id.hardware()};
  const auto go_on = [&](Detour from, const std::vector<Link>& links) {
    for (const Link next : links) {
      if (seen.contains(next.peer)) continue;
      // Either end may have been the first to find that the link has failed.
      const List* back = list_of(next.peer);
      if (back && std::ranges::none_of(back->links, [&](Link each) { return each.peer == from.end; }))
        continue;
      seen.insert(next.peer);
      reached.push_back(extended(from, next));
    }
  };
  go_on({.link = link, .end = context_.id.hardware()}, first);
  for (size_t done = 0; done != reached.size();) {
    const Detour from = reached[done++];
    if (from.end == avoided || length_of(from) == Detour::kMaxHops) continue;
    if (const List* list = list_of(from.end)) go_on(from, list->links);
  }

  std::vector<Detour> ways;
  const auto to_neighbour = std::ranges::find(reached, avoided, &Detour::end);
  if (to_neighbour != reached.end()) ways.push_back(*to_neighbour);
  const auto beyond = lists_.find(neighbour);
  if (beyond == lists_.end()) return ways;
  for (const Link onward : beyond->second.links) {
    const auto found = std::ranges::find(reached, uint32_t{onward.peer}, &Detour::end);
    if (found != reached.end()) ways.emplace_back(*found).onward = onward.number;
  }
  return ways;
}

}  // namespace tidemesh::mesh
