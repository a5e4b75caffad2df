#pragma once

#include "linux/bpf/flow_store.hpp"
#include "linux/kernel/connection_finder.hpp"
#include "linux/kernel/last_flows.hpp"
#include "linux/kernel/prodder.hpp"

namespace tidemesh::os {

// The part of Forwarding that keeps phones' flows, in the programs' maps.
class KernelFlows : public bpf::FlowStore {
 public:
  void choose_exits(const ExitChoice& choice) final;
  void spread_exits(const ExitLots& lots) final;
  uint32_t connections_opened() final;
  ProviderTraffic take_provider_traffic() final;
  std::vector<Ipv4> phones_with_flows(FlowSide side) final;
  void forget_flows(FlowSide side, Ipv4 address) final;
  std::optional<NatState> tracking(const TcpConnection& connection) final {
    return tracker_.find(connection);
  }
  void prod(Ipv4 phone, const Flow& connection) final { prodder_.prod(phone, connection); }
  // For a border as it starts.
  void let_out_tracked_flows(const Pool& pool);

 protected:
  using Gates = std::vector<std::pair<TcpConnection, bpf::Gate>>;

  // After a graceful restart, it begins with the last daemon's hosted flows.
  KernelFlows(Programs& programs, const std::optional<Preserved>& last);
  // Adds what that daemon's programs have recorded since. Call it just before they are replaced.
  // Gives their gates, which are to be kept just after that.
  Gates catch_up_with_last_flows();
  void keep_gates(const Gates& gates);

 private:
  bool read(bpf::Shelf shelf, bpf::PageKey key, void* page) final;
  bool edit(std::span<const bpf::Edit> edits) final;
  __u64 flow_clock() const final;
  void add_last_flows();
  Gates read_last_gates(const Pool& pool);
  void erase(bpf::Shelf shelf, bpf::PageKey key);

  Programs& programs_;
  Prodder prodder_{programs_};
  ConnectionFinder tracker_;
  std::optional<LastFlows> last_;
  std::vector<Ipv4> last_hosted_;
  std::optional<Pool> let_out_for_;  // at a border
  uint64_t bytes_taken_ = 0;
};

}  // namespace tidemesh::os
