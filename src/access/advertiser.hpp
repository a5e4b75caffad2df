#pragma once

#include <map>

#include "access/dhcp_server.hpp"
#include "access/frame.hpp"

namespace tidemesh::access {

// Tells each phone the /64 that its lease names (RFC 8273), and gets and renews leases for phones that
// speak no DHCP. It needs Pool::ipv6.
class Advertiser {
 public:
  // Listed stations have room beyond this.
  static constexpr size_t kMaxPhones = 8192;
  // Besides those: stations that are not listed, and have no lease.
  static constexpr size_t kMaxStrangers = 4096;

  Advertiser(Context& context, Server::Authority& authority, Guard& guard, const DhcpServer& dhcp);

  // Takes every fresh IPv6 frame.
  void on_frame(const Frame& frame);
  // The phone has asked for the gateway's IPv4 address, as it does after a roam.
  void on_greeting(Mac phone);
  // DHCP takes over from any solicitation before it.
  void on_dhcp(Mac phone);
  // The phone has sent DHCP, or anything from an address of the pool.
  void on_ipv4(Mac phone);
  // Some router may have advertised that address to it.
  void on_barred(Mac phone, Ipv4 address);
  void on_granted(Mac phone, Ipv4 address, Seconds lease);
  void on_hosting_changed(Mac phone);
  // A dozing phone may ignore every multicast, and answer only a solicitation for its own address. One with
  // only IPv6 keeps its lease by that, so its next router is told the address.
  std::optional<Ipv6> address_to_hand_over(Mac phone) const;
  void on_handed_over(Mac phone, const Ipv6& address);
  // Asks the phone whether it is here.
  void probe(Mac phone);
  // Asks it which prefix it has, if any.
  void ask_for_prefix(Mac phone);

 private:
  using Held = Server::Authority::Held;

  struct Phone {
    std::optional<Ipv6> link_local;
    std::optional<Ipv6> handed_over;  // by its last router, and perhaps out of date
    std::optional<Ipv4> advertised;
    Ipv4 granted;  // by this router, until `granted_until`
    Time granted_at;
    Time granted_until = Time::min();
    Time lease_ends;                // of `advertised`
    Time changed;                   // when `advertised` last did, or its lease grew longer
    std::optional<Ipv4> withdrawn;  // deprecated in every advertisement until `withdrawn_until`
    Time withdrawn_until = Time::min();
    Time last_advertised = Time::min();
    Time ipv4_asked = kNever;   // by ARP, with no sign of IPv4 since
    Time wanted_from = kNever;  // it has no lease, and has shown that it wants one
    Time wanted_until = Time::min();
    Time quiet_until = Time::min();  // no request before this
    bool unheard = false;            // since it was given a new lease here
    bool stranger = false;           // it takes one of their places
    Timer timer;
  };

  Phone* track(Mac mac, bool leased);
  void advertise_again(Mac mac, Phone& phone);
  void schedule(Mac mac, Phone& phone, Duration delay);
  void withdraw(Phone& phone, Ipv4 address) const;
  void serve_hosted(Mac mac, Phone& phone, Held held);
  void serve_unhosted(Mac mac, Phone& phone);
  void advertise(Mac mac, const Phone& phone, const std::optional<Held>& held);
  bool runs_low(const Held& held) const;
  bool renews_by_dhcp(Mac mac, const Phone& phone) const;
  bool still_loses(Mac mac, const Phone& phone) const;
  void request(Phone& phone, const LeaseRequest& request);

  Context& context_;
  Server::Authority& authority_;
  Guard& guard_;
  const DhcpServer& dhcp_;
  std::map<Mac, Phone> phones_;  // only its own timer erases one, so the Authority may call back at any time
  size_t strangers_ = 0;
};

}  // namespace tidemesh::access
