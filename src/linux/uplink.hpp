#pragma once

#include <optional>

#include "linux/io/datagrams.hpp"
#include "linux/io/event_loop.hpp"
#include "linux/kernel/netlink.hpp"

namespace tidemesh::os {

struct UplinkCheck {
  bool ping = true;
  std::vector<Prefix> targets;  // single addresses; none means the default route's gateway
  Duration interval = 150ms;
};

// Finds out whether the upstream works: it has a default route, and answers pings.
class Uplink {
 public:
  Uplink(EventLoop& loop, Netlink& netlink, std::function<void(bool working)> on_change);

  void configure(UplinkCheck check) { check_ = std::move(check); }
  // 0 while it is down or gone.
  void set_link(int index);
  Time poll(Time now);
  bool working() const { return working_; }

 private:
  struct DefaultRoute {
    std::optional<Prefix> gateway;  // none on a point-to-point link
  };

  std::optional<DefaultRoute> default_route();
  void ping(const Prefix& target);
  void on_icmp(bool v4, Bytes packet);
  void on_success();
  void set_working(bool working);

  Netlink& netlink_;
  const std::function<void(bool)> on_change_;
  DatagramSocket icmp_;
  DatagramSocket icmp6_;
  UplinkCheck check_;
  int link_ = 0;
  bool working_ = false;
  const uint16_t identifier_;
  uint16_t round_ = 0;
  uint16_t answered_ = 0;  // the last round that was
  int successes_ = 0;
  int successes_needed_ = 1;
  Time due_;
};

}  // namespace tidemesh::os
