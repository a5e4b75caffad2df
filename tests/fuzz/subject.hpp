#pragma once

#include "fuzz/script.hpp"
#include "router/router.hpp"
#include "support/idle_host.hpp"

namespace tidemesh::fuzz {

enum class Mode : uint8_t { anchored, plain, authenticated, count };

Settings settings_for(Mode mode);
Ipv6 link_local(uint8_t router);

// A whole router in virtual time. It aborts if the router asks for something that would harm a real shell.
class Subject : private IdleHost {
 public:
  struct Packet {
    Ipv6 to;
    Buffer bytes;
  };

  Subject(Mode mode, uint8_t number, Buffer disk = {});

  void apply(const Step& step);
  void advance(Duration duration);
  void wait_until_ready();
  // Asks every question that an operator can.
  void inspect() const;

  const Router& router() const { return router_; }
  bool saving() const { return saving_; }
  const Buffer& disk() const { return disk_; }
  std::vector<Packet> take_packets();

 private:
  void order(const Step& step);
  void poll();

  void send_mesh(InterfaceId interface, const Ipv6& to, Bytes packet, Urgency) override;
  void send_access(Bytes frame) override;
  void save(Bytes bytes, bool replace) override;
  void deliver_host(Ipv4 address, Mac phone) override;
  void anchor_host(Ipv4 address, const HostRoute& route) override;
  void drop_host(Ipv4 address) override;
  void route_anchor(Anchor anchor, const std::optional<NextHop>& via) override;
  void route_prefix(const Prefix& prefix, const std::optional<NextHop>& via) override;
  std::vector<Hint> hints() override;
  void keep(const Hint& hint) override;
  std::vector<Ipv4> clients() override { return {pool_.at(10), pool_.at(13)}; }
  bool has_client(Ipv4 owner) override { return owner == pool_.at(10) || owner == pool_.at(13); }
  uint32_t connections_opened() override { return 1; }  // so that it sends scouts

  const Pool pool_;
  const Ipv6 address_;
  Time now_ = Time{} + 1h;
  Time due_ = kNever;
  bool saving_ = false;
  Buffer disk_;
  std::vector<Packet> packets_;
  Router router_;
};

}  // namespace tidemesh::fuzz
