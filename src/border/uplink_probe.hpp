#pragma once

#include "admin/uplink_echo.hpp"
#include "core/settings.hpp"
#include "linux/io/datagrams.hpp"
#include "linux/io/event_loop.hpp"
#include "linux/kernel/links.hpp"

namespace tidemesh::os {

// The addresses that checks come from, IPv4 first.
std::vector<Prefix> check_sources(const Pool& pool);

// The start of the data of a ping for that one of far_away(), by which the firewall knows to send it to the
// route's gateway instead.
constexpr uint64_t next_hop_tag(size_t far) { return 0x7469'6465'6d73'6801 + far; }

// Pings by the way that a phone's packets take: in by the hub, through the border's rules, firewall and NAT,
// and back to the hub.
class UplinkProbe {
 public:
  using Echo = admin::UplinkEcho;  // its secret is filled in and checked here
  using OnKnockAnswer = std::function<void(const Prefix& server, uint16_t port, bool accepted)>;

  UplinkProbe(EventLoop& loop, const Pool& pool, std::function<void(const Echo&)> on_answer,
              OnKnockAnswer on_knock_answer);

  void set_hub(const Link* hub);
  int hub() const { return hub_; }
  void ping(const Prefix& target, const Echo& echo);
  // Pings the gateway of the route to that one of far_away(). The gateway's own address would not do: its
  // route is another, and it may be link-local or a phone's.
  void ping_next_hop(size_t far, const Echo& echo);
  void knock(const Prefix& server, uint16_t port);

 private:
  const Prefix& source_for(const Prefix& to) const { return to.v4 ? sources_.front() : sources_.back(); }
  void send(bool v4, Bytes packet);
  void send(const Prefix& to, uint64_t tag, uint8_t ttl, Echo echo);
  void on_packet(Bytes packet);

  const std::vector<Prefix> sources_;
  const std::function<void(const Echo&)> on_answer_;
  const OnKnockAnswer on_knock_answer_;
  DatagramSocket socket_;
  uint64_t secret_ = 0;
  uint16_t identifier_ = 0;
  int hub_ = 0;
  Mac hub_mac_;
};

}  // namespace tidemesh::os
