#pragma once

#include <bitset>

#include "admin/admin.hpp"
#include "linux/garden_policy.hpp"
#include "linux/kernel/kernel.hpp"

namespace tidemesh::os {

// Tells the BPF programs what phones may reach before they are admitted, and until when each is. The kernel
// hears only of the phones that it delivers to, and ends their admissions by its own clock.
class Garden final : records::RecordSet::Watcher {
 public:
  Garden(Kernel& kernel, admin::Admin& admin);
  ~Garden() override;

  void configure(const GardenPolicy& policy);
  // While the router lacks a safeguard, every phone meets the wall, admitted or not. Call it once the
  // orders that have come are obeyed, since those are one.
  void set_shut(bool shut);
  void poll();

 private:
  static constexpr size_t kPhoneGroups = 1024;

  void on_record(const records::Record& record) override { on_dropped(record.name); }
  void on_dropped(const records::Name& name) override;
  bool lacks_orders();
  // Says whether the phone is admitted now.
  bool publish_end(uint32_t place, Mac phone);

  Kernel& kernel_;
  admin::Admin& admin_;
  bool walled_ = false;
  bool shut_ = false;
  bool has_had_orders_;
  bool has_had_phones_ = false;
  bool at_fault_ = false;
  std::optional<Time> epoch_;            // of the clock by which the ends were published
  std::set<uint32_t> givers_away_;       // as they were then
  std::bitset<kPhoneGroups> changed_;    // groups of phones, by their MAC addresses
  std::vector<Mac> arrived_unadmitted_;  // since the last poll
};

}  // namespace tidemesh::os
