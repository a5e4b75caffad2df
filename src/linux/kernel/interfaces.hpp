#pragma once

#include "linux/kernel/kernel.hpp"
#include "linux/kernel/removals.hpp"

namespace tidemesh::os {

// Which interface does what. An empty name means none.
struct Roles {
  std::vector<std::string> mesh;
  std::string access;
  std::string uplink;
};

// The gateway's routable IPv6 address: ::1 in the /64 of its IPv4 address.
Ipv6 gateway6(const Pool& pool);

// Follows the interfaces as they come and go, and sets each up for its role.
class Interfaces {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // A link that changes, however briefly, goes down first.
    virtual void on_mesh_link(InterfaceId interface, const std::optional<MeshLink>& link) = 0;
    // After every look at the kernel's interfaces.
    virtual void on_links() = 0;
  };

  Interfaces(Roles roles, EventLoop& loop, Kernel& kernel, Listener& listener);
  static void remove_hub(Netlink& netlink);

  // The listener hears nothing before the first call.
  Time poll(Time now);

  // Gives the hub this address, and keeps phones from its whole /64.
  void set_management(const Ipv6& address);

  const Link* find(const std::string& name) const;
  // The access interface, once it is guarded, or 0.
  int access() const { return access_; }
  // The access interface and its bridge ports.
  std::vector<std::string> access_names() const;

 private:
  void on_notices();
  void on_removal();
  void reconcile();
  void restore();
  void set_up_hub();
  void list_mesh_links();
  void set_up_mesh(InterfaceId interface);
  void guard_access();
  void set_up_access();
  void set_up_uplink();
  void guard_own_addresses();
  Ipv6 link_local(const Link& link);
  bool has_address(const Link& link, const Prefix& address) const;
  void ensure_address(const Link& link, const Prefix& address, uint8_t subnet_length);

  const Roles roles_;
  Kernel& kernel_;
  Listener& listener_;
  Netlink notices_;
  Removals removals_;

  std::vector<Link> links_;
  std::vector<LinkAddress> addresses_;
  std::set<int> went_down_;  // since the last look
  std::vector<std::optional<MeshLink>> mesh_;
  std::optional<Prefix> management_;
  int hub_ = 0;
  int access_ = 0;
  std::set<int> ports_;   // of the access bridge, once guarded
  bool removed_ = false;  // something of ours, by another program
  Time restored_;
  Time due_;
  std::string last_errors_;
};

}  // namespace tidemesh::os
