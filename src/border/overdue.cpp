#include "border/overdue.hpp"

#include <algorithm>
#include <utility>

namespace tidemesh::os {
namespace {

constexpr Duration kLeaseIsKnown = 5s;

}  // namespace

// One that is still opening may be a new holder's, which got no answer while the daemon was stopped.
std::vector<uint32_t> Overdue::settled_flows(Ipv4 address) const {
  std::vector<uint32_t> settled;
  for (const Flow& flow : forwarding_.flows(FlowSide::let_out, address)) {
    if (!flow.opening || flow.idle > kLeaseIsKnown) settled.push_back(flow.fingerprint);
  }
  std::ranges::sort(settled);
  return settled;
}

void Overdue::watch(Time now, Ipv4 address) {
  if (watched_.size() == kMost || watched_.contains(address)) return;
  const std::vector<uint32_t> flows = settled_flows(address);
  watched_[address] = {flows, flows, now + kLeaseIsKnown};
}

void Overdue::poll(Time now) {
  for (auto& [address, watch] : watched_) {
    if (now < watch.due) continue;
    watch.last_holder_is_here |= !std::ranges::includes(watch.earlier, watch.last);
    watch.earlier = std::exchange(watch.last, settled_flows(address));
    watch.due = now + kLeaseIsKnown;
  }
}

std::vector<uint32_t> Overdue::flows_of_new_holder(Ipv4 address, Mac phone) const {
  std::vector<uint32_t> newest;
  const auto found = watched_.find(address);
  if (found == watched_.end() || found->second.last_holder_is_here) return newest;
  for (const Flow& flow : forwarding_.flows(FlowSide::let_out, address)) {
    if (!flow.closing && !forwarding_.is_anothers(flow, phone) &&
        !std::ranges::binary_search(found->second.earlier, flow.fingerprint))
      newest.push_back(flow.fingerprint);
  }
  return newest;
}

}  // namespace tidemesh::os
