#pragma once

#include "core/exit_tables.hpp"

namespace tidemesh {

// A kernel through which no packet passes. A test overrides what it watches.
class IdleExits : public ExitTables {
 public:
  void set_outlook(const ExitOutlook&) override {}
  void set_plan(Ipv4, const std::optional<ExitPlan>&) override {}
  void probe(ExitId, std::optional<ExitId>) override {}
  std::vector<ExitId> take_answers_to_probes() override { return {}; }
  std::optional<std::vector<ExitId>> last_borders(Ipv4) override { return std::vector<ExitId>{}; }
  std::vector<Hint> hints() override { return kept; }
  // Of one flow.
  std::optional<Hint> hint(Ipv4, Fingerprint) override {
    return kept.empty() ? std::nullopt : std::optional(kept.front());
  }
  void keep(const Hint& hint) override { kept = {hint}; }
  void forget(const Hint&) override {}
  void prod(const Hint&) override {}
  uint32_t refusals() override { return 0; }
  uint32_t connections_opened() override { return 0; }
  bool knows_its_clients() override { return true; }
  bool has_client(Ipv4) override { return false; }
  std::vector<Ipv4> clients() override { return {}; }
  std::vector<Ipv4> take_new_clients() override { return {}; }
  Carried carried() override { return {}; }
  ProviderTraffic take_provider_traffic() override { return {}; }

  std::vector<Hint> kept;
};

}  // namespace tidemesh
