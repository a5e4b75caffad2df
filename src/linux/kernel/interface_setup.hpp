#pragma once

#include "linux/kernel/access_ports.hpp"
#include "linux/kernel/backstop.hpp"
#include "linux/kernel/kernel.hpp"
#include "linux/kernel/undo.hpp"

namespace tidemesh::os {

// Which interface does what. An empty name means none.
struct Roles {
  bool has(const std::string& name) const {
    return name == access || name == uplink || std::ranges::count(mesh, name) != 0;
  }

  std::vector<std::string> mesh;
  std::string access;
  std::string uplink;
};

// Of the access interface, and of the mesh interfaces less `room`. Each counts as 1,280 or more, and the
// result is 1,500 at most.
uint32_t least_mtu(const std::vector<Link>& links, const Roles& roles, uint32_t room);

// The interfaces, as a look left them.
struct InterfaceState {
  std::vector<Link> links;
  // Those that are guarded and ready for use. An index is otherwise 0.
  std::vector<std::optional<MeshLink>> mesh;
  int hub = 0;
  int access = 0;
  AccessPorts beneath_access;
  std::vector<Prefix> outbound;  // the addresses, once the hub has them
  ForwardingBars bars;
};

// Compares each interface with what its role needs, and changes what differs: the hub, filters, sysctls and
// addresses. That waits for the kernel's routing lock and for the undo file, so it is not for the event loop.
class InterfaceSetup {
 public:
  struct Outcome {
    InterfaceState state;
    std::string errors;
    bool drifted = false;  // something that the last look had set up was changed or gone
  };

  // What may change while the daemon runs.
  struct Wishes {
    std::optional<Prefix> management;
    std::vector<Prefix> outbound;
    Networks networks;
    bool in_charge = false;  // so that what is no longer wanted is undone, whichever run set that up
    std::vector<std::string> inbound_from;
  };

  // Makes the hub, or throws.
  InterfaceSetup(const Roles& roles, Kernel& kernel, Netlink& netlink);

  const InterfaceState& state() const { return outcome_.state; }
  Outcome look(const Wishes& wishes);
  // For when there has been no notice since the last look. It looks only if a sysctl has changed, and so
  // leaves the routing lock alone.
  Outcome glance(const Wishes& wishes);

 private:
  void attempt(std::string_view name, const std::function<void()>& step);
  void set_up_hub();
  void make_hub();
  void guard_own_addresses();
  void list_mesh_links();
  void list_other_links(const std::vector<std::string>& inbound_from);
  void choose_bars(const std::vector<std::string>& inbound_from);
  void guard(const Link& link, const std::function<bool()>& attach);
  void guard_access();
  void guard_port(const Link& port);
  void keep_stations_apart(const Link& link);
  void keep_backstops(bool in_charge);
  void set_up_forwarding();
  void set_up_tracking();
  void set_up_access();
  void ensure_gateway(const Link& link, const Prefix& address, uint8_t subnet_length);
  void set_up_uplink(bool in_charge);
  std::set<int> links_to(const Networks& networks);
  void let_phones_past_bridge(const Link& port);
  void let_answers_in(const Link& link);
  void take_packets_in(const Link& hub);
  std::optional<MeshLink> set_up_mesh(const Link& link, const std::optional<MeshLink>& before);
  Ipv6 link_local(const Link& link, const std::optional<MeshLink>& before);
  void forward_any_path(const Link& link);
  void set(const Link& link, std::string_view family, std::string_view name, const char* value);
  void note_change(int link, bool changed);
  void ensure_address(const Link& link, const Prefix& address, uint8_t subnet_length,
                      uint8_t scope = RT_SCOPE_UNIVERSE, uint32_t flags = 0);
  const Link* find(const std::string& name) const { return find_link(state().links, name); }
  const Link& require(const std::string& name) const;

  const Roles& roles_;
  Kernel& kernel_;
  Netlink& netlink_;
  Undo undo_;
  Backstop closed_ports_{Backstop::Kind::ports};
  Backstop no_bridging_{Backstop::Kind::bridging};
  Outcome outcome_;
  std::vector<LinkAddress> addresses_;
  int access_before_ = 0;
  bool forwards_only_for_us_ = false;  // IPv6
  std::set<std::string> failed_;       // the names of this look's steps
  // The interfaces that this look and the last have set up. 0 stands for all.
  std::set<int> set_up_;
  std::set<int> set_up_before_;
};

}  // namespace tidemesh::os
