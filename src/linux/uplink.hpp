#pragma once

#include <set>

#include "core/settings.hpp"
#include "core/upstreams.hpp"
#include "linux/bpf/tables.hpp"
#include "linux/io/datagrams.hpp"
#include "linux/io/event_loop.hpp"
#include "linux/uplink_route.hpp"
#include "linux/uplink_verdict.hpp"

namespace tidemesh::os {

struct UplinkCheck {
  bool ping = true;
  std::vector<Prefix> targets;  // single addresses; none means the default route's gateways
  Duration interval = 150ms;
  std::vector<std::string> entrances;  // the interfaces that phones' packets come in by
};

// Finds out, for each family that phones have, whether the upstream works: their packets would leave by it,
// and it answers pings or phones.
class Uplink {
 public:
  Uplink(EventLoop& loop, std::string name, const Pool& pool, std::function<bpf::Answers(bool v4)> answers,
         std::function<void(Upstreams)> on_change);

  // Phones may reach the `open` prefixes by any interface.
  void configure(UplinkCheck check, std::vector<Prefix> open);
  // 0 while it is down or gone.
  void set_link(int index);
  // The firewall marks that the routing rules go by.
  void set_marks(const std::set<uint32_t>& marks) { marks_ = marks; }
  Time poll(Time now);
  Upstreams states() const { return told_; }

 private:
  struct Family {
    Prefix phone;  // any phone's address
    uint16_t identifier = 0;
    UplinkVerdict verdict;
    Conversation conversation;
    MarkedRoute marked_route;
    bool leaks = false;   // some of its packets would be dropped, since they would leave by another interface
    bool marked = false;  // only packets with a firewall mark have a route, and phones' may get none
    std::string_view note;  // as last logged
    uint16_t round = 0;
    uint16_t answered = 0;  // the last round that was
    bpf::Answers answers{};
    Time due;
  };

  std::vector<Exit> exits_of(const Family& family, uint32_t mark);
  void run_round(Family& family);
  // False if there is nothing to ping.
  bool ping_all(const Family& family, const std::vector<Exit>& exits);
  void ping(const Family& family, const Prefix& target, int link);
  void on_icmp(bool v4, Bytes packet);
  void note(Family& family, std::string_view text) const;
  void tell();

  Netlink netlink_;  // its own, so that a lookup waits for no change
  const std::string name_;
  const std::function<bpf::Answers(bool)> answers_;
  const std::function<void(Upstreams)> on_change_;
  DatagramSocket icmp_;
  DatagramSocket icmp6_;
  UplinkCheck check_;
  std::vector<Prefix> open_;
  std::set<uint32_t> marks_;
  int link_ = 0;
  std::vector<Family> families_;  // IPv4 first
  Upstreams told_;
};

}  // namespace tidemesh::os
