#pragma once

#include "world/datagram.hpp"
#include "world/dhcp_client.hpp"

namespace tidemesh::lab {

// The address that a phone forms in a /64.
Ipv6 address_in(const Prefix& subnet, Mac phone);

// A phone's network stack: DHCP, ARP, pings, and IPv6 by router advertisement.
class Stack : DhcpClient::Listener {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual Time now() const = 0;
    virtual bool can_send() const = 0;
    // Called only if can_send().
    virtual void send_frame(Buffer frame) = 0;
    virtual void on_sight(const Sight& sight) = 0;
    virtual void on_datagram(const Datagram& datagram) = 0;
    virtual void on_tcp(const Packet& packet) = 0;
    // An ICMP error has ended the UDP socket with that port.
    virtual void on_refused(uint16_t port) = 0;
  };

  Stack(Listener& listener, Mac mac, uint64_t seed, Make make, bool dual_stack);

  DhcpClient& dhcp() { return dhcp_; }
  const DhcpClient& dhcp() const { return dhcp_; }
  // Zero if it holds none.
  Ipv4 address() const { return dhcp_.lease() ? dhcp_.lease()->address : Ipv4{}; }
  const std::optional<Ipv6>& address6() const { return address6_; }
  bool has(const Ipv6& address) const;

  // What a phone does after a roam: it asks for the gateway by ARP, as often as its habits say.
  void greet_gateway();
  // One packet leaks from another of the phone's addresses, after an ARP request from that address.
  void send_stray(Ipv4 from);
  // These two lose the datagram if the phone has no address of that family.
  void send(Ipv4 to, const Datagram& datagram, size_t bytes);
  void send(const Ipv6& to, const Datagram& datagram, size_t bytes);
  // To the internet host, and lost likewise.
  void send_tcp(bool v6, Bytes segment, uint8_t traffic_class);

  void receive(Bytes frame);
  void run();
  Time next_due() const;

 private:
  friend struct Luggage;

  struct Neighbour {
    Ipv4 address;
    std::optional<Mac> mac;
    Time asked;
    Buffer waiting;          // the latest frame for it, until it answers
    bool ask_again = false;  // as soon as it may
  };

  struct GatewayCheck {
    Time began;
    Ipv4 from;
    Ipv4 gateway;
    size_t sent = 0;
  };

  void send_dhcp(Ipv4 from, Ipv4 to, Bytes message) override;
  void on_dhcp(const Sight& sight) override;

  void put(Buffer frame);
  void route(Ipv4 to, Buffer frame);
  Neighbour& neighbour(Ipv4 address);
  void ask(Neighbour& neighbour);
  // When a frame that waits for the gateway makes the phone ask again.
  Time ask_due() const;
  void begin_check();
  Time check_due() const;
  void check_gateway();
  void on_arp(const Arp& arp);
  void on_icmp(const Packet& packet);
  void on_icmp6(const Packet& packet);
  void on_advertisement(Mac router, Reader in);
  void solicit();

  Listener& listener_;
  Mac mac_;
  bool dual_stack_;
  Habits habits_;
  DhcpClient dhcp_;
  std::vector<Neighbour> neighbours_;
  std::optional<GatewayCheck> check_;

  std::optional<Ipv6> address6_;
  Time expiry6_;
  // The one that it had when it fell asleep, if it has been told of another since.
  std::optional<Ipv6> former6_;
  Time former_expiry6_;
  Mac router6_;
  Time solicit_at_ = kNever;
  uint32_t solicitations_ = 0;
};

}  // namespace tidemesh::lab
