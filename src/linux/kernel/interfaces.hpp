#pragma once

#include "linux/io/worker.hpp"
#include "linux/kernel/interface_setup.hpp"
#include "linux/kernel/notices.hpp"
#include "linux/kernel/surroundings.hpp"

namespace tidemesh::os {

// Keeps the kernel as it is wanted, by comparing the two after any notice, refusal or change.
// A thread sets up the interfaces and lists the rest, since each of those waits for the kernel's routing
// lock.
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

  // The listener hears nothing before the first call, which waits for the first look.
  Time poll(Time now);

  // Gives the hub this address, and keeps phones from its whole /64.
  void set_management(const Ipv6& address);

  // Gives the hub these, for the router's own packets to the internet.
  void set_outbound(std::vector<Prefix> addresses);

  // For when the hub's alias is out of date. It waits, as the first look does.
  void look_again();

  // What phones may reach behind a border.
  void set_networks(const Networks& networks);
  // The interfaces from which hosts may call phones.
  void set_inbound(std::vector<std::string> names);

  const std::vector<Link>& links() const { return state_.links; }
  const Link* find(const std::string& name) const { return find_link(state_.links, name); }
  // The access interface, once it is guarded, or 0.
  int access() const { return state_.access; }
  // The access interface and its bridge ports.
  std::vector<std::string> access_names() const;
  const Surroundings& surroundings() const { return surroundings_; }

 private:
  // What the thread is given, and fills in.
  struct Look {
    Notices::Breaks breaks;
    InterfaceSetup::Wishes wishes;
    bool thorough = false;
    bool lists = false;
    InterfaceSetup::Outcome outcome;
    Listing listing;
    std::optional<Surroundings> surroundings;  // which change only with a notice
    Duration cost{};                           // of listing the routes
  };

  void doubt(bool urgent);
  Time routes_due() const;
  Time look_due() const;
  void start_look(Time now);
  void take_look(Look& look);
  void on_look(Look& look, const std::string& error);
  void hold_back_new_links(InterfaceState& state) const;
  void follow(InterfaceState state, const Notices::Breaks& breaks);
  void follow(Surroundings surroundings);
  std::vector<Prefix> networks_that_would_miss_phones() const;
  void report_drift(bool drifted);

  const Roles roles_;
  Kernel& kernel_;
  Listener& listener_;
  Notices notices_;
  Netlink netlink_;  // the thread's, as is the next
  InterfaceSetup setup_;

  InterfaceState state_;
  Surroundings surroundings_;
  std::optional<Prefix> management_;
  std::vector<Prefix> outbound_;
  std::vector<std::string> inbound_from_;
  uint64_t refusals_ = 0;
  std::optional<Time> looked_;  // when the last look began
  Time due_;                    // the next thorough one
  Time routes_listed_;
  Netlink::Batch listed_after_ = 0;
  Duration listing_cost_{};
  bool in_charge_ = false;
  bool routes_doubted_ = true;
  Time quiet_until_;
  Worker worker_;  // last, since its jobs use the rest
};

}  // namespace tidemesh::os
