#pragma once

#include "linux/kernel/bindings.hpp"

namespace tidemesh::os {

// Keeps phones' plans and hints in the programs' maps. It makes no system call, so the simulator runs it too.
class MapExits final : public ExitTables {
 public:
  MapExits(Maps& maps, Hub& hub)
      : maps_(maps), steering_(maps.tables().steering), hub_(hub), bindings_(maps, hub) {}

  // Copies the last daemon's hints from its programs, just before they go: those of the phones that are here,
  // and of those that have lately left.
  void inherit_hints();
  Bindings& bindings() { return bindings_; }

  void set_outlook(const ExitOutlook& outlook) override;
  void set_plan(Ipv4 owner, const std::optional<ExitPlan>& plan) override;
  void probe(ExitId border, std::optional<ExitId> home) override;
  std::vector<ExitId> take_answers_to_probes() override;
  std::optional<std::vector<ExitId>> last_borders(Ipv4 owner) override;
  std::vector<Hint> hints() override;
  std::optional<Hint> hint(Ipv4 owner, Fingerprint flow) override;
  void keep(const Hint& hint) override;
  void forget(const Hint& hint) override;
  void prod(const Hint& hint) override;
  uint32_t refusals() override { return std::atomic_ref(steering_.refusals); }
  uint32_t connections_opened() override { return std::atomic_ref(maps_.tables().connections_opened); }
  bool knows_its_clients() override { return bindings_.swept(); }
  bool has_client(Ipv4 owner) override { return bindings_.idle(owner).has_value(); }
  std::vector<Ipv4> clients() override { return maps_.flows().clients->keys<Ipv4>(); }
  std::vector<Ipv4> take_new_clients() override;
  Carried carried() override { return bindings_.carried(); }
  ProviderTraffic take_provider_traffic() override;

 private:
  struct Slot {
    uint64_t key = 0;
    bpf::Hint hint{};  // zeros if it is free
  };

  // The flow's own, or else a free one.
  std::optional<Slot> slot_for(Ipv4 owner, Fingerprint flow);

  Maps& maps_;
  bpf::Steering& steering_;
  Hub& hub_;
  Bindings bindings_;
  std::set<Ipv4> served_before_;  // whose last borders have been asked for
  uint32_t answers_taken_ = 0;
  uint32_t clients_taken_ = 0;
  uint64_t bytes_taken_ = 0;
};

}  // namespace tidemesh::os
