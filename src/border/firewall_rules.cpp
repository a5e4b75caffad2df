#include "border/firewall_rules.hpp"

#include <fmt/ranges.h>

#include <bit>

#include "admin/management.hpp"
#include "border/port_blocks.hpp"
#include "border/uplink_probe.hpp"
#include "linux/bpf/checks.hpp"
#include "linux/kernel/exits.hpp"
#include "linux/kernel/networks.hpp"
#include "linux/kernel/routes.hpp"
#include "linux/kernel/tracked_flows.hpp"

namespace tidemesh::os {
namespace {

using admin::kBesidePool;

std::string priority_text(uint32_t priority) {
  return fmt::format("{:x}:{:x}", priority >> 16, priority & 0xffff);
}

class Chains {
 public:
  Chains(const Settings& settings, const std::string& uplink, const BorderPolicy& policy,
         const Surroundings& surroundings);

  std::string take() { return std::move(text_); }

 private:
  void chain(std::string_view name, void (Chains::*fill)());
  // A rule may name {hub} and {uplink}.
  template <typename... Values>
  void rule(std::string_view form, const Values&... values) {
    const std::string line = fmt::format(fmt::runtime(form), values..., fmt::arg("uplink", uplink_),
                                         fmt::arg("hub", fmt::format("\"{}\"", kHubName)));
    text_ += fmt::format("{}\n", line);
  }
  // One rule for each family that has prefixes, with "ip" or "ip6" for {0} and the prefixes for {1}.
  template <typename Prefixes>
  void for_each_family(const Prefixes& prefixes, std::string_view form);

  void unlatch();
  void arriving();
  void clamp();
  void forward();
  void from_translator();
  void from_district();
  void to_district();
  void input();
  void input_from_district();
  void own_errors();
  void translate();
  void public_address();
  uint32_t mark_in_routing() const;
  void mark();
  void unmark_forwarded();
  void unmark_input();
  void leaving();
  void leaving_check();
  void accept_for_resolvers();
  void accept_wanted_inbound();

  const Settings& settings_;
  const std::string uplink_;
  const BorderPolicy& policy_;
  const Surroundings& surroundings_;
  std::vector<Prefix> district_;
  std::vector<Prefix> management_;
  std::set<Prefix> stood_in_for_;
  std::vector<Prefix> check_sources_;
  std::string text_;
};

Chains::Chains(const Settings& settings, const std::string& uplink, const BorderPolicy& policy,
               const Surroundings& surroundings)
    : settings_(settings),
      uplink_(fmt::format("\"{}\"", uplink)),
      policy_(policy),
      surroundings_(surroundings),
      district_{settings.pool.ipv4, kBesidePool},
      check_sources_(check_sources(settings.pool)) {
  if (settings.pool.ipv6) district_.push_back(*settings.pool.ipv6);
  if (settings.management) management_.push_back(*settings.management);
  if (policy.nat) stood_in_for_ = surroundings.own_in_pool;
  if (stood_in_for_.contains(check_sources_[0]))
    check_sources_[0] = Prefix::of(stand_in_for(check_sources_[0].ipv4()), 32);
  chain("unlatch", &Chains::unlatch);
  chain("arriving", &Chains::arriving);
  chain("mark_arriving", &Chains::mark);
  chain("unmark_forwarded", &Chains::unmark_forwarded);
  chain("unmark_input", &Chains::unmark_input);
  chain("clamp", &Chains::clamp);
  chain("from_district", &Chains::from_district);
  chain("to_district", &Chains::to_district);
  chain("from_translator", &Chains::from_translator);
  chain("forward", &Chains::forward);
  chain("input_from_district", &Chains::input_from_district);
  chain("input", &Chains::input);
  chain("own_errors", &Chains::own_errors);
  chain("public_address", &Chains::public_address);
  chain("translate", &Chains::translate);
  chain("leaving_check", &Chains::leaving_check);
  chain("leaving", &Chains::leaving);
}

void Chains::chain(std::string_view name, void (Chains::*fill)()) {
  text_ += fmt::format("chain {} {{\n", name);
  (this->*fill)();
  text_ += "}\n";
}

template <typename Prefixes>
void Chains::for_each_family(const Prefixes& prefixes, std::string_view form) {
  for (const bool v4 : {true, false}) {
    std::vector<std::string> items;
    for (const Prefix& prefix : prefixes) {
      if (prefix.v4 == v4) items.push_back(to_string(prefix));
    }
    if (!items.empty()) rule(form, v4 ? "ip" : "ip6", fmt::format("{{ {} }}", fmt::join(items, ", ")));
  }
}

// Checks are pings, and other packets should not pay for their rules.
constexpr const char* kOnlyIcmpGoesOn = "meta l4proto != 1 meta l4proto != 58 accept";

// See linux/bpf/latch.hpp.
void Chains::unlatch() {
  rule("ip daddr != 224.0.0.0/4 meta pkttype set host");
  rule("ip6 daddr != ff00::/8 meta pkttype set host");
  const Ipv4 gateway = settings_.pool.gateway();
  rule("ip daddr {0} ip daddr set {1}", to_string(Ipv4{bpf::disguised(gateway.value)}), to_string(gateway));
  std::vector<Prefix> inner = management_;
  if (settings_.pool.ipv6) inner.push_back(settings_.pool.subnet_of(gateway));
  for (const Prefix& subnet : inner) {
    Reader words(subnet.bytes);
    const uint32_t start = words.u32();
    rule("meta nfproto ipv6 @nh,192,32 {0:#x} @nh,224,32 {1:#x} @nh,192,32 set {2:#x}", bpf::disguised(start),
         words.u32(), start);
  }
}

// Before connections are tracked, this undoes what `leaving` does after the NAT.
void Chains::arriving() {
  rule("type filter hook prerouting priority raw - 10");
  // A bridge may run this chain before uplink_in, which must then set no latch.
  rule(
      "meta pkttype host iifname {uplink} meta iifkind \"bridge\" meta priority != {1} meta priority set {0}",
      priority_text(bpf::kPassedFirewall), priority_text(bpf::kNoListener));
  rule("meta pkttype multicast iifname {{ {hub}, {uplink} }} jump unlatch");
  for (const Prefix& phone : stood_in_for_)
    rule("ip saddr {0} iifname {hub} ip saddr set {1}", to_string(phone),
         to_string(stand_in_for(phone.ipv4())));
  rule(kOnlyIcmpGoesOn);
  // Linux drops a packet from one of its own addresses, which a carrier's router may have too (RFC 7600).
  rule(
      "iifname {uplink} icmp type {{ destination-unreachable, time-exceeded }} fib saddr type local ip saddr "
      "set "
      "192.0.0.8");
  for (size_t i = 0; i < kFarAway; ++i) {
    const uint64_t tag = next_hop_tag(i);
    rule("icmp type echo-reply @th,64,64 {0:#x} ip saddr set {1}", tag, to_string(far_away(true)[i].ipv4()));
    rule("icmpv6 type echo-reply @th,64,64 {0:#x} ip6 saddr set {1}", tag,
         to_string(Ipv6{far_away(false)[i].bytes}));
  }
}

// The latch misses packets behind another filter, and at an uplink that is made anew while no daemon runs. So
// a routing rule bars them while they have no mark. They have this one only between the operator's chains,
// and the operator's rules ignore it.
uint32_t Chains::mark_in_routing() const { return 1U << std::countr_one(surroundings_.heeded_bits) % 32; }

void Chains::mark() {
  rule("type filter hook prerouting priority 2147483600");
  rule("iifname {uplink} meta mark 0 meta mark set {0}", mark_in_routing());
}

void Chains::unmark_forwarded() {
  rule("type filter hook forward priority -2147483600");
  rule("meta mark {0} iifname {uplink} meta mark set 0", mark_in_routing());
}

void Chains::unmark_input() {
  rule("type filter hook input priority -2147483600");
  rule("meta mark {0} iifname {uplink} meta mark set 0", mark_in_routing());
}

// It is last, since it judges the route that a packet has really been given, whatever marks and rules did.
void Chains::forward() {
  rule("type filter hook forward priority filter + 10");
  rule("oifname {hub} goto to_district");
  rule("iifname {hub} goto from_district");
  // The daemon has turned forwarding on, so the border's other networks need a guard too.
  rule("iifname != {uplink} accept");
  accept_wanted_inbound();
  rule("ct status dnat accept");
  for_each_family(surroundings_.translator, "{0} saddr {1} jump from_translator");
  rule("counter drop comment \"unasked, for another network\"");
}

// What leaves by 464XLAT comes back as IPv6 for the internet.
void Chains::from_translator() {
  if (surroundings_.translator.empty()) return;
  for_each_family(private_ranges(), "{0} daddr {1} return");
  for_each_family(surroundings_.nearby, "{0} daddr {1} return");
  rule("accept");
}

constexpr const char* kClampSegments = "tcp flags & (syn | rst) == syn jump clamp";

// Many servers never hear "packet too big", and iPhones take no MTU from DHCP. So both ends are told at the
// start what the path carries.
void Chains::clamp() {
  rule("tcp option maxseg size set rt mtu");
  rule("meta nfproto ipv4 tcp option maxseg size set {0}", surroundings_.phones_mtu - 40);
  rule("meta nfproto ipv6 tcp option maxseg size set {0}", surroundings_.phones_mtu - 60);
}

void Chains::from_district() {
  rule(kClampSegments);
  rule("ct state established oifname {uplink} accept");  // nearly every packet, so it comes first
  if (policy_.nat) {
    // Under this border's address it would draw a reset, and the connection may yet go on by its own.
    rule(
        "meta nfproto ipv4 ct state new tcp flags & (fin | syn | rst | ack) != syn counter drop comment "
        "\"from the middle of an unknown connection\"");
    rule(
        "meta nfproto ipv4 oifname {uplink} ct state invalid,untracked counter drop "
        "comment \"NAT would pass over it\"");
  }
  rule("ct status dnat accept");
  // Answers to a connection that `to_district` has let in.
  rule("ct direction reply accept");
  for_each_family(management_, "{0} saddr {1} accept");
  for_each_family(opened_by(settings_, policy_.open_prefixes), "{0} daddr {1} accept");
  accept_for_resolvers();
  rule("oifname != {uplink} counter drop comment \"not by the uplink\"");
  for_each_family(check_sources_, "{0} saddr {1} accept");
  std::vector<Prefix> closed = private_ranges();
  std::ranges::copy(surroundings_.uplink_subnets, std::back_inserter(closed));
  for_each_family(closed, "{0} daddr {1} counter drop comment \"private, or the uplink's own subnet\"");
}

void Chains::to_district() {
  rule(kClampSegments);
  accept_wanted_inbound();
  for_each_family(management_, "{0} daddr {1} iifname != {uplink} accept");
  // The hub also brings other borders' strays, and what comes by an interface that does not forward.
  rule("iifname != {hub} counter drop comment \"unasked, for the district\"");
  for_each_family(district_, "{0} saddr {1} accept");
  rule("counter drop comment \"unasked, by another border or from a network of this one\"");
}

void Chains::accept_for_resolvers() {
  const std::vector<Prefix> resolvers = resolvers_of(settings_);
  for_each_family(resolvers, "{0} daddr {1} meta l4proto {{ 6, 17 }} th dport {{ 53, 853 }} accept");
  for_each_family(resolvers, "{0} daddr {1} meta l4proto {{ 1, 58 }} accept");
}

// A connection that was opened from outside is judged at each packet, since other rules may have let it in.
void Chains::accept_wanted_inbound() {
  rule("ct direction reply accept");
  rule("ct state related accept");
  rule("ct status expected accept");
  for_each_family(admin::outbound_ranges(settings_.pool),
                  "{0} daddr {1} counter drop comment \"unasked, for a router's outbound address\"");
  for (const std::string& name : policy_.inbound_from) rule("iifname \"{0}\" accept", name);
}

// The internet may reach the border at the uplink's own addresses, but not at those inside the district.
void Chains::input() {
  rule("type filter hook input priority filter + 10");
  for_each_family(district_, "iifname {hub} {0} saddr {1} goto input_from_district");
  rule("iifname != {uplink} accept");
  // If it were tracked, it would take that public port from a phone's socket.
  rule("meta priority {0} ct state new ct status & dnat == 0 counter reject comment \"nothing listens\"",
       priority_text(bpf::kNoListener));
  accept_wanted_inbound();
  rule("fib daddr . iif type {{ local, broadcast }} accept");
  for (const auto* prefixes : {&district_, &management_})
    for_each_family(*prefixes, "{0} daddr {1} counter drop comment \"unasked, for the district\"");
}

// The guards know the border's addresses, but not what a route or a rule makes local.
void Chains::input_from_district() {
  rule("ct state established,related accept");
  rule("ct status dnat accept");
  accept_for_resolvers();
  for (const uint16_t port : policy_.open_ports) rule("meta l4proto {{ 6, 17 }} th dport {0} accept", port);
  rule("counter drop comment \"for the border itself\"");
}

// An error about a packet that the border could not forward for the district comes from the gateway's
// address, as every router's does. That also leads it to the hub, if the provider's subnet overlaps the pool.
void Chains::own_errors() {
  rule("type route hook output priority mangle");
  rule("icmp type destination-unreachable icmp code port-unreachable accept");
  rule(
      "icmp type {{ destination-unreachable, time-exceeded }} ct direction reply ip daddr {{ {0}, {1} }} ip "
      "saddr set {2}",
      to_string(settings_.pool.ipv4), to_string(kBesidePool), to_string(settings_.pool.gateway()));
}

// The first NAT that takes a connection keeps it, so this comes after the operator's own. A plain
// masquerade, such as OpenWrt's, would choose as this does, and forget it all when the uplink blinks.
void Chains::translate() {
  rule("type nat hook postrouting priority srcnat {0} 90", surroundings_.only_masquerades ? "-" : "+");
  if (policy_.nat) rule("iifname {hub} oifname {uplink} meta nfproto ipv4 goto public_address");
  // No provider routes these.
  rule("ip saddr {0} oifname {uplink} goto public_address", to_string(kBesidePool));
}

// The kernel forgets what it has masqueraded as soon as the address goes, if only for a moment, so the
// address is named. It may go while no daemon runs, and `fib` can test only one that is in the packet.
void Chains::public_address() {
  // Left to itself, Linux gives a low port only another low one, and all phones begin IKE from 500.
  constexpr const char* kLowPort = "udp sport < 1024";
  constexpr const char* kAnyPort = ":1-65535";
  const auto try_source = [&](const std::string& condition, Ipv4 address) {
    const std::string test =
        fmt::format("{} ip saddr set {} fib saddr type local", condition, to_string(address));
    rule("{0} {1} snat ip to {2}{3}", kLowPort, test, to_string(address), kAnyPort);
    rule("{0} snat ip to {1}", test, to_string(address));
  };
  const auto& sources = surroundings_.nat_sources;
  for (const auto& [subnet, address] : sources) try_source("rt ip nexthop " + to_string(subnet), address);
  // A private one beside others is likely to be only for the modem's page.
  if (sources.size() == 1 || (!sources.empty() && !is_private(Prefix::of(sources.front().second, 32))))
    try_source("", sources.front().second);
  rule("{0} masquerade to {1}", kLowPort, kAnyPort);
  rule("masquerade");
}

void Chains::leaving() {
  rule("type filter hook postrouting priority srcnat + 200");
  // Its translations last until the daemon knows that it will not come back.
  std::set<Prefix> own;
  for (const auto& [subnet, address] : surroundings_.nat_sources) own.insert(Prefix::of(address, 32));
  for_each_family(
      own,
      "oifname {uplink} {0} saddr {1} fib saddr type != local counter drop comment \"its address is gone\"");
  rule("oifname {hub} meta priority set {0}", priority_text(bpf::kPassedFirewall));
  for (const Prefix& phone : stood_in_for_)
    rule("ip daddr {0} oifname {hub} ip daddr set {1}", to_string(stand_in_for(phone.ipv4())),
         to_string(phone.ipv4()));
  rule(kOnlyIcmpGoesOn);
  for_each_family(check_sources_, "ct original {0} saddr {1} goto leaving_check");
}

// A check is routed as a packet for the internet, and then handed to the gateway as a ping for itself.
void Chains::leaving_check() {
  rule("oifname {hub} accept");
  rule("@th,64,64 != {0:#x}-{1:#x} accept", next_hop_tag(0), next_hop_tag(kFarAway - 1));
  rule("meta nfproto ipv4 ip daddr set rt ip nexthop");
  rule("meta nfproto ipv6 ip6 daddr set rt ip6 nexthop");
  // A route with no gateway has left the address as it was.
  for (const bool v4 : {true, false}) for_each_family(far_away(v4), "{0} daddr {1} drop");
}

}  // namespace

FirewallText firewall_chains(const Settings& settings, const std::string& uplink, const BorderPolicy& policy,
                             const Surroundings& surroundings) {
  return {Chains(settings, uplink, policy, surroundings).take(),
          policy.nat && policy.port_blocks ? port_blocks_table(uplink, surroundings) : ""};
}

}  // namespace tidemesh::os
