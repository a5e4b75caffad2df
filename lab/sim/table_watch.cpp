#include "sim/table_watch.hpp"

#include "admin/management.hpp"
#include "sim/kernel.hpp"

namespace tidemesh::lab {
namespace {

// No packet outlives its TTL.
constexpr size_t kLongestLoop = 255;

// A border's outbound address stands for the packets that are wrapped toward it.
constexpr uint32_t kWrapped = uint32_t{admin::kOutboundRange.bytes[0]} << 24;

struct Step {
  RouterIndex router = 0;
  bool detour = false;  // that led to it, which counts as one hop
};

// The way from `start` until a packet leaves it again with the same stamp, or nothing.
std::vector<Step> loop_through(RouterIndex start, Ipv4 address, std::span<const Kernel* const> kernels) {
  thread_local std::vector<Step> path;
  path.assign(1, {start});
  Programs::Stamp first;
  for (Programs::Stamp stamp; path.size() <= kLongestLoop;) {
    const Kernel& kernel = *kernels[path.back().router];
    const auto way = kernel.in_charge() != nullptr
                         ? kernel.in_charge()->programs().way_to(address, stamp, kernel.clock())
                         : std::nullopt;
    if (!way) break;
    stamp = way->stamp;
    if (path.size() == 1) first = stamp;
    if (path.size() > 1 && path.back().router == start && stamp == first) return path;
    path.push_back({way->detour_end.value_or(number_of(way->neighbour)), way->detour_end.has_value()});
  }
  return {};
}

bool passable(const std::vector<Step>& path, const Truth& truth) {
  const auto blocked = [&](Step last, Step next) {
    const RouterIndex from = last.router;
    const RouterIndex to = next.router;
    if (next.detour) return false;
    return std::ranges::none_of(truth.edges(from), [&](const Truth::Edge& edge) {
      const LinkSpec& link = truth.link(edge.link);
      return edge.to == to && link.up && link.loss[link.ends[0] == from ? 0 : 1] < 1;
    });
  };
  return std::ranges::adjacent_find(path, blocked) == path.end();
}

}  // namespace

void TableWatch::add_exit(RouterIndex border) { exits_.push_back(radio_mac(border).number() % bpf::kExit); }

void TableWatch::suspect_exit(RouterIndex router, ExitId exit) {
  if (std::ranges::count(exits_, exit) != 0) addresses_.emplace_back(router, Ipv4{kWrapped | exit});
}

// The default route is also suspected when a new daemon's tables take effect, all at once.
void TableWatch::suspect(RouterIndex router, Ipv4 address) {
  addresses_.emplace_back(router, address);
  if (address != kInternetIpv4) return;
  for (const ExitId exit : exits_) suspect_exit(router, exit);
}

bool TableWatch::covers(Ipv4 address) const {
  return address.value % sample_ == 0 || address == kInternetIpv4;
}

void TableWatch::expand_anchors(std::span<const Kernel* const> kernels) {
  std::ranges::sort(anchors_);
  for (auto first = anchors_.begin(); first != anchors_.end();) {
    const RouterIndex router = first->first;
    const auto last =
        std::find_if(first, anchors_.end(), [&](const auto& entry) { return entry.first != router; });
    const ModelForwarding* forwarding = kernels[router]->in_charge();
    for (const Ipv4 address : forwarding != nullptr ? forwarding->watched() : std::span<const Ipv4>()) {
      const auto anchor = forwarding->run_of(address);
      if (anchor && std::binary_search(first, last, std::pair(router, *anchor))) suspect(router, address);
    }
    first = last;
  }
  anchors_.clear();
}

void TableWatch::check(Time now, std::span<const Kernel* const> kernels, const Truth& truth) {
  expand_anchors(kernels);
  for (const Route& route : addresses_) {
    if (!loop_through(route.first, route.second, kernels).empty()) open_.try_emplace(route);
  }
  addresses_.clear();

  for (auto entry = open_.begin(); entry != open_.end();) {
    const auto [router, address] = entry->first;
    std::optional<size_t>& place = entry->second;
    if (place) loops_[*place].last = now - Time{};
    const auto path = loop_through(router, address, kernels);
    if (path.empty() || !passable(path, truth)) {
      place.reset();
    } else if (!place) {
      place = loops_.size();
      loops_.push_back({now - Time{}, now - Time{}, address, router, true});
    }
    entry = path.empty() ? open_.erase(entry) : std::next(entry);
  }
}

}  // namespace tidemesh::lab
