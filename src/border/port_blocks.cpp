#include "border/port_blocks.hpp"

#include "admin/management.hpp"
#include "linux/io/nft.hpp"
#include "linux/kernel/interfaces.hpp"
#include "linux/kernel/links.hpp"
#include "linux/kernel/networks.hpp"
#include "linux/kernel/sysctls.hpp"
#include "linux/kernel/tracked_entry.hpp"
#include "linux/kernel/tracked_flows.hpp"

namespace tidemesh::os {
namespace {

// With nine blocks in ten taken, a new phone then finds one 24 times in 25. Its next connection tries again.
constexpr int kTries = 32;

// A packet's priority holds its block's number meanwhile, since a mark may be the operator's. A block
// outlasts its quiet UDP flows. One host can have only 64 flows from it, so `busy` lets in fewer in a flow's
// 3 minutes.
constexpr const char* kTable = R"(table inet {table} {{
map owners {{ type ipv4_addr : classid; flags dynamic, timeout; timeout 5m; size 65536; }}
set taken {{ type classid; flags dynamic, timeout; timeout 5m; size 65536; }}
set busy {{ type ipv4_addr . ipv4_addr; flags dynamic, timeout; timeout 3m; size 65536; }}
chain translate {{}}
chain keep {{}}
}}
flush table inet {table}
delete chain inet {table} translate
delete chain inet {table} keep
table inet {table} {{
chain take {{
update @owners {{ ct original ip saddr : meta priority }} update @taken {{ meta priority }}
meta l4proto {{ 6, 17 }} snat ip to meta priority map {{ {ranges} }}
}}
chain choose {{
update @busy {{ ct original ip saddr . ip daddr limit rate over 12/minute burst 24 packets }} {share}
meta priority set ct original ip saddr map @owners goto take
{tries}{share}
}}
chain translate {{
type nat hook postrouting priority srcnat {priority}
{phones} meta l4proto {{ 6, 17 }} ip saddr != {routers} {next_hop} ip saddr set {address} fib saddr type local goto choose
}}
chain keep {{
type filter hook postrouting priority srcnat + 150
{phones} meta nfproto ipv4 meta priority set ct original ip saddr map @owners update @owners {{ ct original ip saddr : meta priority }} update @taken {{ meta priority }}
{phones} meta nfproto ipv4 meta priority set 0
}}
}}
)";

// An open connection is tracked for days after its phone has left, and its block has passed to another.
bool is_long_idle(const Attributes& entry, std::span<const int64_t> timeouts) {
  constexpr int64_t kLongIdle = 60;
  const int64_t left = Reader(entry.bytes(CTA_TIMEOUT)).u32();
  const auto has_just_begun = [&](int64_t timeout) { return left <= timeout && left >= timeout - kLongIdle; };
  const uint8_t state = tcp_state(entry);
  return (state == TCP_CONNTRACK_ESTABLISHED || state == TCP_CONNTRACK_CLOSE_WAIT) &&
         std::ranges::none_of(timeouts, has_just_begun);
}

std::pair<Ipv4, uint16_t> destination_of(const Attributes& tuple) {
  return {{Reader(tuple.nested(CTA_TUPLE_IP).bytes(CTA_IP_V4_DST)).u32()},
          Reader(tuple.nested(CTA_TUPLE_PROTO).bytes(CTA_PROTO_DST_PORT)).u16()};
}

std::set<Ipv4> own_addresses() {
  std::set<Ipv4> addresses;
  Netlink netlink(0, NETLINK_ROUTE);
  for (const LinkAddress& each : read_addresses(netlink)) {
    if (each.address.v4 && each.address.bytes[0] != IN_LOOPBACKNET) addresses.insert(each.address.ipv4());
  }
  return addresses;
}

}  // namespace

std::string port_blocks_table(const std::string& uplink, const Surroundings& surroundings) {
  const auto& sources = surroundings.nat_sources;
  if (sources.empty()) return "";
  const auto is_public = [](const auto& source) { return !is_private(Prefix::of(source.second, 32)); };
  const auto found = std::ranges::find_if(sources, is_public);
  const std::pair<Prefix, Ipv4>& source = found == sources.end() ? sources.front() : *found;
  const bool only_one =
      std::ranges::all_of(sources, [&](const auto& each) { return each.second == source.second; });
  const std::string address = to_string(source.second);
  std::string ranges;
  for (size_t block = 0; block < kPortBlocks; ++block) {
    const size_t first = kFirstInBlocks + block * kPortsInBlock;
    ranges += fmt::format("0:{:x} : {} . {}-{}, ", block + 1, address, first, first + kPortsInBlock - 1);
  }
  std::string tries;
  for (int count = 0; count < kTries; ++count)
    tries += fmt::format(
        "meta priority set numgen random mod {} offset 1 meta priority != @taken goto take\n", kPortBlocks);
  using fmt::arg;
  // It comes just before the firewall's own NAT, which takes what this leaves.
  return fmt::format(
      kTable, arg("table", kPortsTable), arg("ranges", ranges), arg("tries", tries), arg("address", address),
      arg("share", fmt::format("meta l4proto {{ 6, 17 }} snat ip to {}:{}-65535", address, kFirstShared)),
      arg("priority", surroundings.only_masquerades ? "- 91" : "+ 89"),
      arg("phones", fmt::format(R"(iifname "{}" oifname "{}")", kHubName, uplink)),
      arg("routers", to_string(admin::kOutboundRange)),
      arg("next_hop", only_one ? "" : "rt ip nexthop " + to_string(source.first)));
}

std::vector<PortUse> read_port_uses(const Pool& pool) {
  std::vector<int64_t> timeouts;
  for (const std::string name : {"established", "unacknowledged", "max_retrans", "close_wait"})
    timeouts.push_back(std::stoll(Sysctls().read("netfilter/nf_conntrack_tcp_timeout_" + name)));
  std::vector<PortUse> uses;
  const std::set<Ipv4> own = own_addresses();
  const auto note_if_own = [&](const Attributes& tuple) {
    const auto [address, port] = destination_of(tuple);
    if (PortUse::in_block(port) && own.contains(address)) uses.push_back({address, port, address});
  };
  const auto on_entry = [&](const nfgenmsg&, const Attributes& entry) {
    if (is_long_idle(entry, timeouts)) return;
    const Attributes back = entry.nested(CTA_TUPLE_REPLY);
    const uint32_t status = Reader(entry.bytes(CTA_STATUS)).u32();
    // A stranger's packet that had no answer is no use of a port.
    if ((status & IPS_SEEN_REPLY) != 0) note_if_own(entry.nested(CTA_TUPLE_ORIG));
    if ((status & IPS_SRC_NAT) == 0) return note_if_own(back);
    const auto [outer, port] = destination_of(back);
    if (port == 0) return;
    const Ipv4 inner{Reader(entry.nested(CTA_TUPLE_ORIG).nested(CTA_TUPLE_IP).bytes(CTA_IP_V4_SRC)).u32()};
    if (inner == outer) return note_if_own(back);
    const Ipv4 alike = pool.at(inner.value % pool.size());
    uses.push_back({outer, PortUse::first_with(port), inner == stand_in_for(alike) ? alike : inner});
  };
  Netlink(0, NETLINK_NETFILTER).dump<nfgenmsg>(kGetTracked, on_entry, {.nfgen_family = AF_INET});
  std::ranges::sort(uses);
  uses.erase(std::unique(uses.begin(), uses.end()), uses.end());
  return uses;
}

}  // namespace tidemesh::os
