#pragma once

#include "border/far_hosts.hpp"
#include "border/firewall.hpp"
#include "border/firewall_rules.hpp"
#include "border/tracking.hpp"
#include "border/uplink_probe.hpp"
#include "border/uplink_queue.hpp"
#include "border/uplink_route.hpp"
#include "border/uplink_verdict.hpp"
#include "core/upstreams.hpp"
#include "linux/kernel/interfaces.hpp"
#include "mesh/borders.hpp"

namespace tidemesh::os {

struct UplinkCheck {
  bool ping = true;
  std::vector<Prefix> targets;  // single addresses; a family with none pings its route's gateways
  Duration interval = 150ms;
};

// A border's way out. It keeps the firewall in place, and finds out for each family that phones have whether
// the way works: their packets would leave by it, and answers come back.
class Uplink {
 public:
  // `path` names a file in memory, for what the next daemon must know.
  Uplink(EventLoop& loop, std::string name, Kernel& kernel, const std::string& path,
         std::function<void(Upstreams)> on_change);

  void configure(const Settings& settings, BorderPolicy policy, UplinkCheck check);
  // After each look at the kernel.
  void follow(const Interfaces& interfaces);
  // Whenever they change.
  void follow(const mesh::Borders& borders);
  Time poll(Time now);
  Upstreams states() const { return told_; }
  // What lies behind this border that phones may reach.
  std::set<Prefix> networks() const;
  Tracking& tracking() { return tracking_; }
  // Why the firewall cannot be loaded, or empty.
  const std::string& fault() const { return firewall_.fault(); }

 private:
  // Something that must answer: the route as a whole, or one of its several gateways.
  struct Subject {
    UplinkVerdict verdict;
    uint16_t answered = 0;  // the last round that was
  };

  struct Family {
    Upstream state() const;
    bool silent() const;

    Prefix source;
    std::vector<Subject> subjects{1};  // one for each next hop at most
    bool leaks = false;   // some of its packets would be dropped, since they would leave by another interface
    bool marked = false;  // only packets with a firewall mark have a route, and phones' may get none
    std::string_view note;  // as last logged
    uint16_t round = 0;
    FarHosts far_hosts;
    uint32_t quiet = 0;  // rounds since phones had a reply
    // The programs' counts at the last round.
    uint64_t replies = 0;
    uint64_t bytes_out = 0;
    bpf::Calls calls{};
    Time due;
    Time proved;
    Time far_host_answered;
    std::vector<ExitId> peers;        // the other borders that do not translate it, best first
    std::set<ExitId> proved_borders;  // of those that are listed
  };

  RouteOut find_route(Family& family);
  void run_round(Family& family);
  void check_beyond_gateway(Family& family, const RouteOut& route);
  void look_up_servers(Family& family, const RouteOut& route);
  std::optional<Prefix> lately_called(const Family& family, const RouteOut& route) const;
  // False if there is nothing to ping.
  bool ping(const Family& family, const RouteOut& route, uint16_t subject);
  void on_answer(const UplinkProbe::Echo& echo);
  void on_knock_answer(const Prefix& server, uint16_t port, bool accepted);
  void note(Family& family, std::string_view text) const;
  bool is_replaced(Ipv4 former) const;
  void tell();
  void update_firewall();
  void list_peers();

  Netlink netlink_;  // its own, so that a lookup waits for no change
  const std::string name_;
  Programs& programs_;
  const std::function<void(Upstreams)> on_change_;
  Firewall firewall_;
  UplinkProbe probe_;
  Tracking tracking_;
  UplinkQueue queue_;
  Settings settings_;
  BorderPolicy policy_;
  UplinkCheck check_;
  Surroundings surroundings_;
  int link_ = 0;                  // 0 while it is down or gone
  std::vector<Family> families_;  // IPv4 first
  Time readdressed_;
  std::set<Prefix> successors_;  // the uplink's addresses that were new then
  Upstreams told_;
  bool has_told_ = false;
  Worker worker_;
};

}  // namespace tidemesh::os
