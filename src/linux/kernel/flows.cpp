#include "linux/kernel/flows.hpp"

#include <bpf/bpf.h>
#include <linux/if_ether.h>

#include "admin/management.hpp"
#include "linux/bpf/let_out.hpp"
#include "linux/kernel/tracked_flows.hpp"

#include "linux/kernel/put_entry.hpp"

namespace tidemesh::os {
namespace {

using bpf::Shelf;

// The programs remove no page, so the listing cannot lose its place.
std::vector<Ipv4> owners_in(const Fd& map) {
  std::vector<Ipv4> found;
  bpf::PageKey key = 0;
  for (const void* last = nullptr; bpf_map_get_next_key(map.get(), last, &key) == 0; last = &key) {
    if (key == bpf::page_key(key, 0)) found.push_back({static_cast<uint32_t>(key)});
  }
  return found;
}

bpf::ConnectionKey key_of(const TcpConnection& connection) {
  return {connection.phone.value, connection.ends.peer.value, connection.ends.ports};
}

// Gives how many it made.
size_t run_editor(const Fd& program, std::span<const bpf::Edit> edits) {
  Buffer frame(ETH_HLEN + edits.size_bytes());
  std::memcpy(&frame[ETH_HLEN], edits.data(), edits.size_bytes());
  bpf_test_run_opts run;
  std::memset(&run, 0, sizeof run);  // libbpf wants the padding clear too
  run.sz = sizeof run;
  run.data_in = frame.data();
  run.data_size_in = frame.size();
  return bpf_prog_test_run_opts(program.get(), &run) == 0 ? run.retval : 0;
}

}  // namespace

KernelFlows::KernelFlows(Programs& programs, const std::optional<Preserved>& last) : programs_(programs) {
  if (!last) return;
  last_.emplace();
  last_hosted_.push_back({admin::kOutboundRange.ipv4().value | last->routers.front().id.hardware()});
  for (const auto& [address, phone] : last->delivered) last_hosted_.push_back(address);
  add_last_flows();
}

KernelFlows::Gates KernelFlows::catch_up_with_last_flows() {
  add_last_flows();
  Gates gates = last_ && let_out_for_ ? read_last_gates(*let_out_for_) : Gates();
  last_.reset();
  last_hosted_ = {};
  return gates;
}

void KernelFlows::add_last_flows() {
  if (!last_) return;
  for (const Ipv4 address : last_hosted_) {
    const std::vector<Page> last = last_->of(address);
    if (last.empty()) return log("the last daemon's programs did not hand over their flows");
    const std::vector<Flow> known = flows(FlowSide::hosted, address);
    std::vector<Flow> added = list(last);
    // Only those programs have seen the packets, but this daemon may have learnt more of the exits.
    for (Flow& flow : added) {
      const auto same = std::ranges::find(known, flow.fingerprint, &Flow::fingerprint);
      if (same != known.end()) std::tie(flow.exit, flow.state) = std::tie(same->exit, same->state);
    }
    bpf::FlowSet own{};
    read(Shelf::hosted, address.value, &own);
    bind_flows(address, added, last.front().set.incomplete == 0 && own.incomplete == 0);
  }
}

KernelFlows::Gates KernelFlows::read_last_gates(const Pool& pool) try {
  Gates gates;
  for (const TcpConnection& connection : read_handshakes(pool, 2 * size_t{bpf::kGates})) {
    if (const auto gate = last_.value().gate_of(key_of(connection))) gates.emplace_back(connection, *gate);
  }
  return gates;
} catch (const std::system_error& error) {
  log("cannot list the connections that are opening: {}", error.what());
  return {};
}

// A gate that the last programs have opened since it was read would shut a download out.
void KernelFlows::keep_gates(const Gates& gates) {
  for (const auto& [connection, gate] : gates) {
    const bpf::ConnectionKey key = key_of(connection);
    if (tracking(connection).value_or(NatState::open) != NatState::open)
      put_entry(programs_.gates(), &key, &gate, BPF_NOEXIST);
  }
}

// Without them, only a flow whose router has lost it too is harmed.
void KernelFlows::let_out_tracked_flows(const Pool& pool) {
  let_out_for_ = pool;
  std::map<Ipv4, bpf::FlowSet> sets;
  const uint32_t beat = bpf::FlowSet::beat_of(flow_clock());
  try {
    read_tracked_flows(pool, [&](Ipv4 phone, uint32_t fingerprint) {
      if (sets.size() == bpf::kPhonesLetOut) return;
      bpf::let_out(sets[phone], sets[phone].offer_for(beat, fingerprint), beat, {fingerprint});
    });
  } catch (const std::system_error& error) {
    log("cannot list the open connections (is nf_conntrack_netlink missing?): {}", error.what());
  }
  for (const auto& [phone, set] : sets) {
    const std::vector<Flow> flows = list({{set}});
    const bpf::PageKey key = phone.value;
    bpf::FewFlows few{};
    for (size_t place = 0; place < std::min<size_t>(flows.size(), bpf::FewFlows::kMost); ++place)
      bpf::let_out(few.places[place], beat, {flows[place].fingerprint});
    if (flows.size() > bpf::FewFlows::kMost ||
        put_entry(programs_.shelf(Shelf::few_let_out), &key, &few) != 0)
      put_entry(programs_.shelf(Shelf::let_out), &key, &set);
  }
}

void KernelFlows::choose_exits(const ExitChoice& choice) {
  const bpf::Steering wanted = bpf::steering_of(choice);
  bpf::Steering& steering = programs_.tables().steering;
  for (const int family : {0, 1}) publish(steering.best[family], wanted.best[family]);
  publish(steering.wraps, wanted.wraps);
  publish(steering.holds, wanted.holds);
  publish(steering.last, wanted.last);
  publish(steering.translates, wanted.translates);
}

void KernelFlows::spread_exits(const ExitLots& lots) { bpf::set_lots(programs_.tables().steering, lots); }

uint32_t KernelFlows::connections_opened() { return std::atomic_ref(programs_.tables().connections_opened); }

ProviderTraffic KernelFlows::take_provider_traffic() {
  bpf::Tables& tables = programs_.tables();
  const uint64_t before = std::exchange(bytes_taken_, tables.bytes_in);
  return bpf::take_traffic(tables.provider, bytes_taken_ - before);
}

std::vector<Ipv4> KernelFlows::phones_with_flows(FlowSide side) {
  if (side == FlowSide::hosted) return owners_in(programs_.shelf(Shelf::hosted));
  std::vector<Ipv4> found = owners_in(programs_.shelf(Shelf::let_out));
  std::ranges::sort(found);
  std::vector<Ipv4> quiet;
  // What a phone has outgrown is freed here.
  for (const Ipv4 phone : owners_in(programs_.shelf(Shelf::few_let_out)))
    std::ranges::binary_search(found, phone) ? erase(Shelf::few_let_out, phone.value)
                                             : quiet.push_back(phone);
  found.insert(found.end(), quiet.begin(), quiet.end());
  return found;
}

void KernelFlows::forget_flows(FlowSide side, Ipv4 address) {
  if (side == FlowSide::let_out) {
    for (const Shelf shelf : {Shelf::let_out, Shelf::few_let_out}) erase(shelf, address.value);
    return;
  }
  for (uint32_t page = bpf::kPages; page-- > 0;) {
    erase(Shelf::hosted, bpf::page_key(address.value, page));
    for (uint32_t word = 0; word < bpf::ends_words; ++word)
      erase(Shelf::ends, bpf::page_key(address.value, bpf::page_of_ends(page, word)));
  }
}

void KernelFlows::erase(Shelf shelf, bpf::PageKey key) {
  bpf_map_delete_elem(programs_.shelf(shelf).get(), &key);
}

bool KernelFlows::read(Shelf shelf, bpf::PageKey key, void* page) {
  return bpf_map_lookup_elem(programs_.shelf(shelf).get(), &key, page) == 0;
}

bool KernelFlows::edit(std::span<const bpf::Edit> edits) {
  static constexpr bpf::FlowSet kEmpty{};
  while (!edits.empty()) {
    const size_t count = std::min<size_t>(edits.size(), bpf::Edit::kMostAtOnce);
    const size_t made = run_editor(programs_.flow_editor(), edits.first(count));
    edits = edits.subspan(made);
    if (made < count && put_entry(programs_.shelf(edits[0].shelf), &edits[0].key, &kEmpty, BPF_NOEXIST) != 0)
      return false;
  }
  return true;
}

// The programs' own. By a finer one, a flow could be dated ahead of theirs, and seem hours old to them.
__u64 KernelFlows::flow_clock() const {
  timespec time{};
  clock_gettime(CLOCK_MONOTONIC_COARSE, &time);
  return (Seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec)).count();
}

}  // namespace tidemesh::os
