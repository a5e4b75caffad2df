#include "border/port_blocks.hpp"

#include "admin/management.hpp"
#include "linux/io/nft.hpp"
#include "linux/kernel/interfaces.hpp"
#include "linux/kernel/networks.hpp"

namespace tidemesh::os {
namespace {

// With nine blocks in ten taken, a new phone then finds one 24 times in 25. Its next connection tries again.
constexpr int kTries = 32;

// The sets outlast a load, and an uplink that has lost its address. `busy` is 0.6's, which all phones shared.
constexpr const char* kSets = R"(table inet {table} {{
set {address} {{ type ipv4_addr; }}
map {owners} {{ type ipv4_addr : classid; flags dynamic, timeout; timeout {kept}s; size 65536; }}
set taken {{ type classid; flags dynamic, timeout; timeout {kept}s; size 65536; }}
set {strays} {{ type inet_service; flags dynamic, timeout; timeout 30s; size 65536; }}
set rates {{ type classid . ipv4_addr . inet_proto; flags dynamic, timeout; timeout 3m; size 262144; }}
set busy {{ type ipv4_addr . ipv4_addr; flags dynamic, timeout; timeout 3m; size 65536; }}
chain translate {{}}
chain keep {{}}
}}
flush table inet {table}
flush set inet {table} {address}
delete set inet {table} busy
delete chain inet {table} translate
delete chain inet {table} keep
)";

// A packet's priority holds its block's number meanwhile, since a mark may be the operator's. A block
// outlasts its quiet UDP flows. One host can have only 64 flows from it, so `rates` lets in fewer in a flow's
// 3 minutes. It goes by a part of the host's address, so that no phone can fill it. Linux forgets a refused
// connection at once, so `keep` notes each that begins at a block's port and is not its owner's.
constexpr const char* kChains = R"(add element inet {table} {address} {{ {source} }}
table inet {table} {{
chain take {{
update @{owners} {{ ct original ip saddr : meta priority }} update @taken {{ meta priority }}
update @rates {{ meta priority . ip daddr & 0.0.0.127 . meta l4proto limit rate 12/minute burst 24 packets }} meta l4proto {{ 6, 17 }} snat ip to meta priority map {{ {ranges} }}
{share}
}}
chain choose {{
ct original ip saddr {routers} {share}
meta priority set ct original ip saddr map @{owners} goto take
{tries}{share}
}}
chain translate {{
type nat hook postrouting priority srcnat {priority}
iifname "{hub}" oifname "{uplink}" meta l4proto {{ 6, 17 }} {next_hop} ip saddr set {source} fib saddr type local goto choose
}}
chain keep {{
type filter hook postrouting priority srcnat + 150
oifname != "{uplink}" accept
iifname != "{hub}" {begins} update @{strays} {{ th sport }}
iifname != "{hub}" accept
meta nfproto != ipv4 accept
meta priority set 0
meta priority set ct original ip saddr map @{owners} update @{owners} {{ ct original ip saddr : meta priority }} update @taken {{ meta priority }}
{begins} meta priority . th sport != {{ {blocks} }} update @{strays} {{ th sport }}
meta priority set 0
}}
}}
)";

}  // namespace

std::string port_blocks_table(const std::string& uplink, const Surroundings& surroundings) {
  using fmt::arg;
  const auto fill = [](const char* form, auto&&... rest) {
    return fmt::format(fmt::runtime(form), arg("table", kPortsTable), arg("address", kBlocksAddress),
                       arg("owners", kBlocksOwners), arg("strays", kBlocksStrays),
                       std::forward<decltype(rest)>(rest)...);
  };
  std::string sets = fill(kSets, arg("kept", kBlockKeptFor / 1s));
  const auto& sources = surroundings.nat_sources;
  if (sources.empty()) return sets;
  const auto is_public = [](const auto& source) { return !is_private(Prefix::of(source.second, 32)); };
  const auto found = std::ranges::find_if(sources, is_public);
  const std::pair<Prefix, Ipv4>& chosen = found == sources.end() ? sources.front() : *found;
  const bool only_one =
      std::ranges::all_of(sources, [&](const auto& each) { return each.second == chosen.second; });
  const std::string source = to_string(chosen.second);
  std::string ranges;
  std::string blocks;
  for (size_t block = 0; block < kPortBlocks; ++block) {
    const size_t first = kFirstInBlocks + block * kPortsInBlock;
    ranges += fmt::format("0:{:x} : {} . {}-{}, ", block + 1, source, first, first + kPortsInBlock - 1);
    blocks += fmt::format("0:{:x} . {}-{}, ", block + 1, first, first + kPortsInBlock - 1);
  }
  std::string tries;
  for (int count = 0; count < kTries; ++count)
    tries += fmt::format(
        "meta priority set numgen random mod {} offset 1 meta priority != @taken goto take\n", kPortBlocks);
  const std::string begins =
      fmt::format("ct state new,untracked ip saddr {} meta l4proto {{ 6, 17, 33, 132, 136 }} th sport {}-{}",
                  source, kFirstInBlocks, kFirstShared - 1);
  // It comes just before the firewall's own NAT, which takes what this leaves.
  return sets + fill(kChains, arg("source", source), arg("ranges", ranges), arg("blocks", blocks),
                     arg("tries", tries), arg("begins", begins),
                     arg("share", fmt::format("meta l4proto {{ 6, 17 }} snat ip to {}:{}-65535", source,
                                              kFirstShared)),
                     arg("priority", surroundings.only_masquerades ? "- 91" : "+ 89"), arg("hub", kHubName),
                     arg("uplink", uplink), arg("routers", to_string(admin::kOutboundRange)),
                     arg("next_hop", only_one ? "" : "rt ip nexthop " + to_string(chosen.first)));
}

}  // namespace tidemesh::os
