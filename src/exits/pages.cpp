#include "exits/pages.hpp"

#include <utility>

#include "mesh/mesh.hpp"

namespace tidemesh::exits {
namespace {

constexpr size_t kRoom = mesh::kMaxPayload - HandFlows::kOtherBytes;
constexpr size_t kMostPages = (kMostFlows + kMaxFlows - 1) / kMaxFlows;

size_t bytes_of_ends(const Flow& flow) { return flow.v4() ? 9 : 29; }

// Gives the flows whose ends found no room.
std::vector<ToldFlow> add_ends(HandFlows& page) {
  size_t room = kRoom - page.flows.size() * ToldFlow::kBytes;
  std::vector<ToldFlow> rest;
  for (uint8_t next = 0; const ToldFlow& flow : page.flows) {
    const uint8_t index = next++;
    if (!flow.can_be_prodded()) continue;
    if (room < bytes_of_ends(flow)) {
      rest.push_back(flow);
      continue;
    }
    room -= bytes_of_ends(flow);
    if (flow.ends) page.ends.push_back({index, *flow.ends});
    if (flow.ends6) page.ends6.push_back({index, *flow.ends6});
  }
  return rest;
}

size_t fitting_with_ends(std::span<const ToldFlow> flows) {
  size_t count = 0;
  for (size_t bytes = 0; count < flows.size(); ++count) {
    bytes += ToldFlow::kBytes + bytes_of_ends(flows[count]);
    if (bytes > kRoom) break;
  }
  return count;
}

}  // namespace

std::vector<HandFlows> in_pages(HandFlows whole) {
  std::vector<ToldFlow> rest = std::exchange(whole.flows, {});
  const auto is_hint = [](const Flow& flow) { return flow.tcp() && !flow.overflow(); };
  // Those that an overflow stands for go last, and so into the later pages again.
  std::array<std::optional<ExitId>, 4> shared;
  for (const Flow& flow : rest) {
    if (flow.overflow()) shared.at(flow.kind()) = flow.exit;
  }
  std::ranges::stable_sort(rest, {}, [&](const Flow& flow) {
    return std::tuple(!flow.overflow(), is_hint(flow), flow.closing, flow.exit == shared.at(flow.kind()));
  });
  const size_t needed = (rest.size() - std::ranges::count_if(rest, is_hint) + kMaxFlows - 1) / kMaxFlows;
  std::vector<HandFlows> pages;
  while (pages.empty() || !rest.empty()) {
    HandFlows page = whole;
    const bool only_hints = !pages.empty() && pages.size() >= needed;
    if (needed > 1 && !only_hints)
      page.part = {whole.complete_at, static_cast<uint8_t>(pages.size()), static_cast<uint8_t>(needed)};
    if (needed > 1 || only_hints) page.complete_at = 0;
    const size_t most = only_hints ? fitting_with_ends(rest) : kMaxFlows;
    const auto end = rest.begin() + static_cast<ptrdiff_t>(std::min(most, rest.size()));
    page.flows.assign(rest.begin(), end);
    rest.erase(rest.begin(), end);
    std::ranges::copy(add_ends(page), std::back_inserter(rest));
    if (!page.ends.empty() || !page.ends6.empty()) page.receipt = pages.size() + 1;
    pages.push_back(std::move(page));
  }
  return pages;
}

HandFlows Binder::add(const HandFlows& page) {
  HandFlows taken = page;
  for (const auto& [index, ends] : page.ends) {
    if (index < taken.flows.size() && taken.flows[index].v4()) taken.flows[index].ends = ends;
  }
  for (const auto& [index, ends] : page.ends6) {
    if (index < taken.flows.size() && !taken.flows[index].v4()) taken.flows[index].ends6 = ends;
  }
  taken.flows = heard(taken.flows);
  const auto [version, number, of] = page.part;
  if (number >= of || of > kMostPages || version == 0 || version < version_) return taken;
  if (std::exchange(version_, version) != version) pages_.clear();
  pages_[number] = taken.flows;
  if (pages_.size() < of) return taken;
  taken.complete_at = version;
  taken.flows.clear();
  for (const auto& [each, flows] : std::exchange(pages_, {}))
    std::ranges::copy(flows, std::back_inserter(taken.flows));
  return taken;
}

}  // namespace tidemesh::exits
