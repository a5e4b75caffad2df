#include "linux/kernel/flows.hpp"

#include <bpf/bpf.h>

#include "admin/management.hpp"
#include "linux/bpf/few_flows.hpp"
#include "linux/kernel/tracked_flows.hpp"

#include "linux/kernel/put_entry.hpp"

namespace tidemesh::os {
namespace {

// The programs remove no set, so the listing cannot lose its place.
std::vector<Ipv4> owners_in(const Fd& map) {
  std::vector<Ipv4> found;
  for (Ipv4 next; bpf_map_get_next_key(map.get(), found.empty() ? nullptr : &found.back(), &next) == 0;)
    found.push_back(next);
  return found;
}

}  // namespace

KernelFlows::KernelFlows(Programs& programs, const std::optional<Preserved>& last) : programs_(programs) {
  if (!last) return;
  last_.emplace();
  last_hosted_.push_back({admin::kOutboundRange.ipv4().value | last->routers.front().id.hardware()});
  for (const auto& [address, phone] : last->delivered) last_hosted_.push_back(address);
  add_last_flows();
}

void KernelFlows::catch_up_with_last_flows() {
  add_last_flows();
  last_.reset();
  last_hosted_ = {};
}

void KernelFlows::add_last_flows() {
  if (!last_) return;
  for (const Ipv4 address : last_hosted_) {
    const std::optional<bpf::FlowSet> last = last_->of(address);
    if (!last) return log("the last daemon's programs did not hand over their flows");
    const std::vector<Flow> known = flows(FlowSide::hosted, address);
    std::vector<Flow> added = list(*last);
    // Only those programs have seen the packets, but this daemon may have learnt more of the exits.
    for (Flow& flow : added) {
      const auto same = std::ranges::find(known, flow.fingerprint, &Flow::fingerprint);
      if (same != known.end()) flow = {flow.fingerprint, same->exit, flow.idle, same->state, flow.closing};
    }
    bind_flows(address, added, last->incomplete == 0 && read_set(FlowSide::hosted, address).incomplete == 0);
  }
}

// Without them, only a flow whose router has lost it too is harmed.
void KernelFlows::let_out_tracked_flows(const Pool& pool) {
  std::map<Ipv4, bpf::FlowSet> sets;
  try {
    read_tracked_flows(pool, [&](Ipv4 phone, uint32_t fingerprint) {
      if (sets.size() < bpf::kPhonesLetOut)
        sets[phone].let_out(flow_clock(), fingerprint, bpf::Role::middle, false);
    });
  } catch (const std::system_error& error) {
    log("cannot list the open connections (is nf_conntrack_netlink missing?): {}", error.what());
  }
  for (const auto& [phone, set] : sets) {
    const std::vector<Flow> flows = list(set);
    bpf::FewFlows few{};
    for (size_t place = 0; place < std::min<size_t>(flows.size(), bpf::FewFlows::kMost); ++place)
      few.places[place].let_out(flow_clock(), flows[place].fingerprint, bpf::Role::middle, false);
    if (flows.size() > bpf::FewFlows::kMost || put_entry(programs_.few_let_out(), &phone, &few) != 0)
      write_set(FlowSide::let_out, phone, set);
  }
}

void KernelFlows::choose_exits(const ExitChoice& choice) {
  const bpf::Steering wanted = bpf::steering_of(choice);
  bpf::Steering& steering = programs_.tables().steering;
  for (const int family : {0, 1}) publish(steering.best[family], wanted.best[family]);
  publish(steering.wraps, wanted.wraps);
  publish(steering.holds, wanted.holds);
  publish(steering.last, wanted.last);
}

void KernelFlows::spread_exits(const ExitLots& lots) { bpf::set_lots(programs_.tables().steering, lots); }

uint32_t KernelFlows::connections_opened() { return std::atomic_ref(programs_.tables().connections_opened); }

ProviderTraffic KernelFlows::take_provider_traffic() {
  bpf::Tables& tables = programs_.tables();
  const uint64_t before = std::exchange(bytes_taken_, tables.bytes_in);
  return bpf::take_traffic(tables.provider, bytes_taken_ - before);
}

std::vector<Ipv4> KernelFlows::phones_with_flows(FlowSide side) {
  std::vector<Ipv4> found = owners_in(programs_.flows(side));
  if (side == FlowSide::hosted) return found;
  std::ranges::sort(found);
  std::vector<Ipv4> quiet = owners_in(programs_.few_let_out());
  // What a phone has outgrown is freed here.
  std::erase_if(quiet, [&](Ipv4 phone) {
    return std::ranges::binary_search(found, phone) &&
           bpf_map_delete_elem(programs_.few_let_out().get(), &phone) == 0;
  });
  found.insert(found.end(), quiet.begin(), quiet.end());
  return found;
}

void KernelFlows::forget_flows(FlowSide side, Ipv4 address) {
  bpf_map_delete_elem(programs_.flows(side).get(), &address);
  bpf_map_delete_elem((side == FlowSide::hosted ? programs_.tcp_ends() : programs_.few_let_out()).get(),
                      &address);
}

bpf::FlowSet KernelFlows::read_set(FlowSide side, Ipv4 address) {
  bpf::FlowSet set{};
  bpf_map_lookup_elem(programs_.flows(side).get(), &address, &set);
  // Also if there is a set, which the programs may only just have made.
  if (bpf::FewFlows few{};
      side == FlowSide::let_out && bpf_map_lookup_elem(programs_.few_let_out().get(), &address, &few) == 0)
    few.add_to(set);
  return set;
}

void KernelFlows::write_set(Ipv4 address, const bpf::FlowSet& set) {
  write_set(FlowSide::hosted, address, set);
  for (const Flow& flow : list(set)) {
    if (flow.state == Flow::State::ended && flow.tcp()) prodder_.prod(address, flow.fingerprint);
  }
}

// If the map is full, the phone's flows are not recorded, as when the programs find it so.
void KernelFlows::write_set(FlowSide side, Ipv4 address, const bpf::FlowSet& set) {
  put_entry(programs_.flows(side), &address, &set);
}

// The programs' own. By a finer one, a flow could be dated ahead of theirs, and seem hours old to them.
__u64 KernelFlows::flow_clock() const {
  timespec time{};
  clock_gettime(CLOCK_MONOTONIC_COARSE, &time);
  return (Seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec)).count();
}

}  // namespace tidemesh::os
