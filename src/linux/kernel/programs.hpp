#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "core/flow.hpp"
#include "core/settings.hpp"
#include "linux/bpf/flow_pages.hpp"
#include "linux/io/system.hpp"
#include "linux/kernel/networks.hpp"
#include "mesh/network_exits.hpp"

namespace tidemesh::os {

struct Program {
  const char* name = nullptr;
  Fd fd;
  uint32_t id = 0;  // by which the kernel lists it
};

// The BPF programs and their tables. Once attached, they outlive the daemon.
class Programs {
 public:
  Programs(const Pool& pool, bool border);

  const Fd& access_filter() const { return copy_access_.fd; }
  const Fd& alerts() const { return alerts_; }
  const Fd& gates() const { return gates_; }
  const Fd& shelf(bpf::Shelf which) const { return shelves_.at(static_cast<size_t>(which)); }
  const Fd& flow_editor() const { return edit_flows_.fd; }
  const Fd& delivery_filter() const { return copy_delivered_.fd; }
  const Fd& report_filter() const { return copy_report_.fd; }
  // Makes room for more of hostapd's reports, and says whether the filter has dropped any.
  bool renew_report_budget() {
    return std::atomic_ref(tables().unread_reports).exchange(0) > bpf::kUnreadReports;
  }

  bpf::Tables& tables() { return *static_cast<bpf::Tables*>(tables_.get()); }
  // One entry for each address of the pool.
  uint16_t* hosts() { return static_cast<uint16_t*>(hosts_.get()); }
  // Routes a prefix to a place in Tables::hops, or forgets it.
  void set_prefix(const Prefix& prefix, std::optional<uint8_t> hop);
  // Names the place in Tables::outlets for frames to that neighbour, or forgets it.
  void set_router(uint32_t hardware, std::optional<uint16_t> anchor);
  void set_place(const bpf::HopKey& key, std::optional<uint8_t> place);
  // Only InterfaceSetup's thread calls this.
  void set_own_addresses(const std::set<Prefix>& addresses);
  // Only for a change.
  void set_banned(Mac phone, bool banned);
  void set_garden(const std::vector<Prefix>& prefixes);
  void set_networks(const Networks& networks);
  const Networks& networks() const { return known_networks_; }
  void set_network_exits(const mesh::NetworkExits& exits);
  // Only a change in them has meaning.
  uint64_t replies(bool v4) { return tables().replies[v4 ? 1 : 0]; }
  uint64_t uplink_replies() { return replies(false) + replies(true); }
  // That count, the bytes that a border has carried, and the packets dropped for each reason.
  std::map<std::string_view, uint64_t> counters();
  // Of a place in the pool, on a border, and only as that changes.
  void set_withheld(uint32_t index, bool withheld);
  // On a border, as in bpf/maps.hpp.
  std::span<uint32_t> lease_ends() { return {static_cast<uint32_t*>(lease_ends_.get()), tables().size}; }

  // For Filters.
  Program access_in;
  Program port_in;  // of an access bridge
  Program mesh_port_in;
  Program mesh_in;
  Program mesh_out;
  Program hub_out;
  Program lan_in;
  Program uplink_in;

 private:
  // The lab finds the tables' size through their descriptors, so those of the two arrays stay open too.
  Fd tables_map_;
  Fd hosts_map_;
  Fd prefixes_;
  Fd own_addresses_;
  Fd networks_;
  Fd network_exits_;
  Fd gates_;
  Fd more_routers_;
  Fd places_;
  Fd bans_;
  Fd withheld_;
  Fd garden_;
  Fd alerts_;
  std::array<Fd, 4> shelves_;
  Fd windows_;  // only so that its memory shows among the daemon's
  std::shared_ptr<void> tables_;
  std::shared_ptr<void> hosts_;
  std::shared_ptr<void> lease_ends_;
  Program copy_access_;
  Program copy_delivered_;
  Program copy_report_;
  Program edit_flows_;
  std::set<Prefix> own_;
  Networks known_networks_;
  mesh::NetworkExits known_network_exits_;
  std::vector<Prefix> known_garden_;
};

// As the programs count them, but never 0.
inline uint32_t second_of(Time time) { return std::max<uint32_t>(time.time_since_epoch() / 1s, 1); }

// The programs read while the daemon writes, and must see whole values, in the order written.
template <typename T>
void publish(T& place, std::type_identity_t<T> value) {
  std::atomic_ref(place).store(value, std::memory_order_release);
}

}  // namespace tidemesh::os
