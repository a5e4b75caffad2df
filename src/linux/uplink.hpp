#pragma once

#include <optional>

#include "linux/io/datagrams.hpp"
#include "linux/io/event_loop.hpp"
#include "linux/kernel/netlink.hpp"
#include "linux/uplink_verdict.hpp"

namespace tidemesh::os {

struct UplinkCheck {
  bool ping = true;
  std::vector<Prefix> targets;  // single addresses; none means the default route's gateway
  Duration interval = 150ms;
};

// Finds out whether the upstream works: it has a default route, and answers pings or phones.
class Uplink {
 public:
  Uplink(EventLoop& loop, std::function<void(Upstream)> on_change);

  void configure(UplinkCheck check) { check_ = std::move(check); }
  // 0 while it is down or gone.
  void set_link(int index);
  // `replies` counts the packets that have come from the internet for phones.
  Time poll(Time now, uint64_t replies);
  Upstream state() const { return told_; }

 private:
  struct DefaultRoute {
    std::optional<Prefix> gateway;  // none on a point-to-point link
  };

  std::optional<DefaultRoute> default_route();
  void ping(const Prefix& target);
  void on_icmp(bool v4, Bytes packet);
  void tell();

  Netlink netlink_;  // its own, so that a lookup waits for no change
  const std::function<void(Upstream)> on_change_;
  DatagramSocket icmp_;
  DatagramSocket icmp6_;
  UplinkCheck check_;
  int link_ = 0;
  UplinkVerdict verdict_;
  Upstream told_ = Upstream::down;
  const uint16_t identifier_;
  uint16_t round_ = 0;
  uint16_t answered_ = 0;  // the last round that was
  uint64_t replies_ = 0;
  Time due_;
};

}  // namespace tidemesh::os
