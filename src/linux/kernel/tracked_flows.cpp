#include "linux/kernel/tracked_flows.hpp"

#include "admin/management.hpp"
#include "linux/kernel/sysctls.hpp"
#include "linux/kernel/tracked_entry.hpp"

namespace tidemesh::os {
namespace {

constexpr uint16_t kDns = 53;
constexpr uint32_t kHalfClosedSeconds = 7200;

// The kernel tells only how many seconds an entry has left. It starts from two hours while data are
// unacknowledged, and otherwise from `full`, which is days.
TrackedFlow::Stage stage_of_connection(const Attributes& entry, int64_t full) {
  using Stage = TrackedFlow::Stage;
  constexpr int64_t kWhileUnacknowledged = 7200;
  constexpr int64_t kLongestIdle = 7440;  // RFC 5382, REQ-5
  const int64_t left = Reader(entry.bytes(CTA_TIMEOUT)).u32();
  switch (tcp_state(entry)) {
    case TCP_CONNTRACK_SYN_SENT:
      return Stage::syn_sent;
    case TCP_CONNTRACK_SYN_RECV:
    case TCP_CONNTRACK_SYN_SENT2:
      return Stage::syn_answered;
    case TCP_CONNTRACK_TIME_WAIT:
    case TCP_CONNTRACK_CLOSE:
      return Stage::over;
    default:
      return left <= kWhileUnacknowledged || full - left <= kLongestIdle ? Stage::open : Stage::over;
  }
}

// The address in the pool that stands for the source.
std::optional<Ipv4> sender_of(const Pool& pool, const Attributes& ends) {
  if (const Bytes source6 = ends.bytes(CTA_IP_V6_SRC); !source6.empty())
    return pool.ipv6 ? pool.address_of({Reader(source6).array<16>()}) : std::nullopt;
  const Ipv4 source{Reader(ends.bytes(CTA_IP_V4_SRC)).u32()};
  const Ipv4 alike = pool.at(source.value % pool.size());
  return source == alike || source == stand_in_for(alike) ? std::optional(alike) : std::nullopt;
}

// A phone's address, or a router's outbound one in IPv4.
std::optional<Ipv4> owner_of(const Pool& pool, const Attributes& ends) {
  const std::optional<Ipv4> phone = sender_of(pool, ends);
  if (phone && pool.leasable(*phone)) return phone;
  const uint32_t routers = admin::kOutboundRange.ipv4().value;
  const Bytes source6 = ends.bytes(CTA_IP_V6_SRC);
  const Ipv4 last{Reader(source6.empty() ? ends.bytes(CTA_IP_V4_SRC) : source6.last(4)).u32()};
  const bool outbound = source6.empty() ? last.value >> 24 == routers >> 24
                                        : phone == pool.gateway() && Reader(source6.last(8)).u32() != 0;
  return outbound ? std::optional(Ipv4{routers | last.value % (1 << 24)}) : std::nullopt;
}

// If a phone or a router sends in that direction.
std::optional<TrackedFlow> flow_of(const Pool& pool, const Attributes& tuple) {
  const Attributes ends = tuple.nested(CTA_TUPLE_IP);
  const Attributes transport = tuple.nested(CTA_TUPLE_PROTO);
  const std::optional<Ipv4> owner = owner_of(pool, ends);
  if (!owner) return std::nullopt;
  const auto number = [&](uint16_t type) -> uint32_t { return Reader(transport.bytes(type)).u16(); };
  const bool v6 = !ends.bytes(CTA_IP_V6_DST).empty();
  Reader peer(ends.bytes(v6 ? CTA_IP_V6_DST : CTA_IP_V4_DST));
  const auto protocol = transport.get<uint8_t>(CTA_PROTO_NUM);
  const bool has_ports = protocol == IPPROTO_TCP || protocol == IPPROTO_UDP;
  return TrackedFlow{*owner, v6 ? Prefix::of(Ipv6{peer.array<16>()}, 128) : Prefix::of(Ipv4{peer.u32()}, 32),
                     protocol,
                     has_ports ? number(CTA_PROTO_SRC_PORT) << 16 | number(CTA_PROTO_DST_PORT)
                               : number(v6 ? CTA_PROTO_ICMPV6_ID : CTA_PROTO_ICMP_ID) * 0x10001};
}

Request request_about(uint16_t type, const nfgenmsg& header, const Attributes& entry) {
  Request request(type, 0, header);
  request.bytes(CTA_TUPLE_ORIG | NLA_F_NESTED, entry.bytes(CTA_TUPLE_ORIG));
  if (const Bytes zone = entry.bytes(CTA_ZONE); !zone.empty()) request.bytes(CTA_ZONE, zone);
  return request;
}

// The entry may have ended since it was listed.
void change_entry(Netlink& netlink, const Request& request) {
  if (const int error = netlink.attempt(request); error != 0 && error != ENOENT)
    fail(error, "the kernel refused");
}

}  // namespace

// With their bindings they take about 450 bytes each, so 512 MB has room for a district's 300,000.
uint32_t most_connections() {
  const uint64_t memory = uint64_t{1} * sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  return std::min<uint64_t>(memory / 1536, 1 << 22);
}

void read_tracked_flows(const Pool& pool, const Bindings::Each& each) {
  // Without it, nothing has been tracked since the machine started.
  const std::string timeout = "netfilter/nf_conntrack_tcp_timeout_established";
  if (!Sysctls::exists(timeout)) return;
  const int64_t full = std::stoll(Sysctls().read(timeout));
  const auto on_entry = [&](const nfgenmsg&, const Attributes& entry) {
    std::optional<TrackedFlow> flow = flow_of(pool, entry.nested(CTA_TUPLE_ORIG));
    if (!flow) flow = flow_of(pool, entry.nested(CTA_TUPLE_REPLY));
    if (!flow) return;
    if (flow->protocol == IPPROTO_TCP) flow->stage = stage_of_connection(entry, full);
    flow->answered = (Reader(entry.bytes(CTA_STATUS)).u32() & IPS_SEEN_REPLY) != 0;
    each(*flow);
  };
  Netlink(0, NETLINK_NETFILTER).dump<nfgenmsg>(kGetTracked, on_entry);
}

void keep_half_closed(const Pool& pool, const Bindings& bindings) {
  Netlink changer(0, NETLINK_NETFILTER);
  const auto is_so = [&](const Attributes& tuple) {
    const std::optional<TrackedFlow> flow = flow_of(pool, tuple);
    const std::optional<bpf::Binding> binding = flow ? bindings.find(*flow) : std::nullopt;
    return binding && binding->finished != 0 && binding->finished != bpf::kClosed;
  };
  const auto on_entry = [&](const nfgenmsg& header, const Attributes& entry) {
    if (tcp_state(entry) != TCP_CONNTRACK_TIME_WAIT) return;
    if (!is_so(entry.nested(CTA_TUPLE_ORIG)) && !is_so(entry.nested(CTA_TUPLE_REPLY))) return;
    Request request =
        request_about(kSetTracked, header, entry).number(CTA_TIMEOUT, htonl(kHalfClosedSeconds));
    change_entry(changer, add_tcp_state(request, TCP_CONNTRACK_CLOSE_WAIT));
  };
  Netlink(0, NETLINK_NETFILTER).dump<nfgenmsg>(kGetTracked, on_entry);
}

Servers read_servers(const Pool& pool, bool v4, const std::function<bool(const Prefix&)>& suits) {
  constexpr size_t kManyPhones = 4;
  using Ports = std::map<Prefix, uint16_t>;
  std::map<Ipv4, Ports> open;  // Servers::kMost bounds each level
  Ports closed;
  Ports called;  // by datagrams
  bool whole = true;
  const auto on_entry = [&](const nfgenmsg&, const Attributes& entry) {
    const Attributes ends = entry.nested(CTA_TUPLE_ORIG).nested(CTA_TUPLE_IP);
    const Attributes transport = entry.nested(CTA_TUPLE_ORIG).nested(CTA_TUPLE_PROTO);
    const std::optional<Ipv4> phone = sender_of(pool, ends);
    const uint32_t status = Reader(entry.bytes(CTA_STATUS)).u32();
    if (!phone || (status & (IPS_SEEN_REPLY | IPS_DST_NAT)) != IPS_SEEN_REPLY) return;
    Reader to(ends.bytes(v4 ? CTA_IP_V4_DST : CTA_IP_V6_DST));
    const Prefix server = v4 ? Prefix::of(Ipv4{to.u32()}, 32) : Prefix::of(Ipv6{to.array<16>()}, 128);
    const uint16_t port = Reader(transport.bytes(CTA_PROTO_DST_PORT)).u16();
    const auto add_to = [&](Ports& ports) {
      if (ports.size() < Servers::kMost) ports[server] = port;
      return ports.contains(server);
    };
    if (port == 0 || !suits(server)) return;
    if (transport.get<uint8_t>(CTA_PROTO_NUM) != IPPROTO_TCP) {
      whole &= port == kDns || add_to(called);
    } else if (tcp_state(entry) == TCP_CONNTRACK_ESTABLISHED) {
      whole &= (open.size() < Servers::kMost || open.contains(*phone)) && add_to(open[*phone]);
    } else if ((status & IPS_ASSURED) != 0) {
      add_to(closed);
    }
  };
  Netlink(0, NETLINK_NETFILTER)
      .dump<nfgenmsg>(kGetTracked, on_entry, {.nfgen_family = family_of({.v4 = v4})});
  Servers servers;
  const auto take_one = [&](Ports& from) {
    const bool can = !from.empty() && servers.ports.size() < Servers::kMost;
    if (can) servers.ports.insert(from.extract(from.begin()));
    return can;
  };
  // In turns, so that no phone's crowd out the others'.
  for (size_t turn = 0; turn < Servers::kMost; ++turn) {
    for (auto& [phone, ports] : open) take_one(ports);
  }
  for (const auto& [phone, ports] : open) whole &= ports.empty();
  for (const auto& [peer, port] : called) servers.peers.insert(peer);
  servers.conclusive =
      whole ? servers.ports.size() > 1 : open.size() >= kManyPhones && servers.ports.size() == Servers::kMost;
  while (take_one(closed)) continue;
  return servers;
}

void forget_connections(const Pool& pool, const Bindings& bindings, const Unwanted& unwanted) {
  const auto is_unwanted = [&](const Attributes& tuple) {
    const std::optional<TrackedFlow> flow = flow_of(pool, tuple);
    if (!flow) return false;
    const auto heir = unwanted.phones.find(flow->owner);
    if (heir == unwanted.phones.end())
      return unwanted.idle_phones.contains(flow->owner) && !bindings.idle(flow->owner);
    return !heir->second.spares(bindings.sender_of(*flow));
  };
  std::map<Ipv4, size_t> counts;  // the pool bounds it
  Netlink deleter(0, NETLINK_NETFILTER);
  const auto on_entry = [&](const nfgenmsg& header, const Attributes& entry) {
    const Attributes answers = entry.nested(CTA_TUPLE_REPLY).nested(CTA_TUPLE_IP);
    const bool translated = (Reader(entry.bytes(CTA_STATUS)).u32() & IPS_SRC_NAT) != 0;
    const bool stale =
        translated && unwanted.public_addresses.contains({Reader(answers.bytes(CTA_IP_V4_DST)).u32()});
    const std::optional<Ipv4> caller = sender_of(pool, entry.nested(CTA_TUPLE_ORIG).nested(CTA_TUPLE_IP));
    const bool excess = caller && unwanted.share && ++counts[*caller] > *unwanted.share;
    if (!stale && !excess && !is_unwanted(entry.nested(CTA_TUPLE_ORIG)) &&
        (translated || !is_unwanted(entry.nested(CTA_TUPLE_REPLY))))
      return;
    change_entry(deleter, request_about(kDeleteTracked, header, entry));
    if (const auto flow = flow_of(pool, entry.nested(CTA_TUPLE_ORIG)))
      bindings.forget(*flow, unwanted.phones);
  };
  Netlink(0, NETLINK_NETFILTER).dump<nfgenmsg>(kGetTracked, on_entry);
}

}  // namespace tidemesh::os
