#include "border/port_uses.hpp"

#include <arpa/inet.h>
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>

#include "linux/io/nft.hpp"
#include "linux/kernel/links.hpp"
#include "linux/kernel/sysctls.hpp"
#include "linux/kernel/tracked_entry.hpp"
#include "linux/kernel/tracked_flows.hpp"

namespace tidemesh::os {
namespace {

using Kind = PortUse::Kind;

constexpr Seconds kLongIdle = 1min;

// An open connection is tracked for days after its phone has left, and its block has passed to another.
bool is_long_idle(const Attributes& entry, std::span<const Seconds> timeouts) {
  const Seconds left(Reader(entry.bytes(CTA_TIMEOUT)).u32());
  const auto has_just_begun = [&](Seconds timeout) { return left <= timeout && left >= timeout - kLongIdle; };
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

// Whichever NAT chose them. Of the border's own, only those among the blocks.
std::vector<PortUse> tracked_uses(const std::set<Ipv4>& own) {
  std::vector<Seconds> timeouts;
  for (const std::string name : {"established", "unacknowledged", "max_retrans", "close_wait"})
    timeouts.emplace_back(std::stoll(Sysctls().read("netfilter/nf_conntrack_tcp_timeout_" + name)));
  std::vector<PortUse> uses;
  const auto note_if_own = [&](const Attributes& tuple) {
    const auto [address, port] = destination_of(tuple);
    if (among_blocks(port) && own.contains(address)) uses.push_back({Kind::port, address, port, address});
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
    uses.push_back({Kind::port, outer, port, inner});
  };
  Netlink(0, NETLINK_NETFILTER).dump<nfgenmsg>(kGetTracked, on_entry, {.nfgen_family = AF_INET});
  return uses;
}

// A table that is not there has none.
void each_element(const char* set, const std::function<void(Reader key, const Attributes& element)>& visit) {
  const auto on_part = [&](const nfgenmsg&, const Attributes& part) {
    part.nested(NFTA_SET_ELEM_LIST_ELEMENTS).each(NFTA_LIST_ELEM, [&](Bytes bytes) {
      const Attributes element(bytes);
      visit(Reader(element.nested(NFTA_SET_ELEM_KEY).bytes(NFTA_DATA_VALUE)), element);
    });
  };
  Request request(NFNL_SUBSYS_NFTABLES << 8 | NFT_MSG_GETSETELEM, NLM_F_DUMP,
                  nfgenmsg{.nfgen_family = NFPROTO_INET});
  request.text(NFTA_SET_ELEM_LIST_TABLE, kPortsTable).text(NFTA_SET_ELEM_LIST_SET, set);
  const int error = Netlink(0, NETLINK_NETFILTER).query<nfgenmsg>(request, on_part);
  if (error != 0 && error != ENOENT && error != EINTR) fail(error, "cannot ask the kernel for the blocks");
}

uint64_t table_handle() {
  uint64_t handle = 0;
  Request request(NFNL_SUBSYS_NFTABLES << 8 | NFT_MSG_GETTABLE, NLM_F_DUMP,
                  nfgenmsg{.nfgen_family = NFPROTO_INET});
  Netlink(0, NETLINK_NETFILTER).query<nfgenmsg>(request, [&](const nfgenmsg&, const Attributes& table) {
    if (table.text(NFTA_TABLE_NAME) == kPortsTable) handle = Reader(table.bytes(NFTA_TABLE_HANDLE)).u64();
  });
  return handle;
}

}  // namespace

// The connections are read first, so the block of each has been dealt by the time that the blocks are read.
// The table's handle is last, so that it shows a loss of any that were.
PortUses read_port_uses(const Pool& pool) {
  const std::set<Ipv4> own = own_addresses();
  const std::vector<PortUse> tracked = tracked_uses(own);
  PortUses uses;
  std::optional<Ipv4> source;
  each_element(kBlocksAddress, [&](Reader key, const Attributes&) { source = Ipv4{key.u32()}; });
  std::map<Ipv4, uint16_t> blocks;
  each_element(kBlocksOwners, [&](Reader key, const Attributes& element) {
    const Ipv4 owner{key.u32()};
    const auto number = element.nested(NFTA_SET_ELEM_DATA).get<uint32_t>(NFTA_DATA_VALUE);
    blocks[owner] = kFirstInBlocks + (number - 1) * kPortsInBlock;
    const uint64_t left_ms = Reader(element.bytes(NFTA_SET_ELEM_EXPIRATION)).u64();
    if (source && std::cmp_greater_equal(left_ms, (kBlockKeptFor - kLongIdle) / 1ms))
      uses.all.push_back({Kind::block, *source, blocks[owner], owner});
  });

  std::set<uint16_t> explained;
  std::set<Ipv4> without_block;
  for (const PortUse& use : tracked) {
    const auto block = blocks.find(use.inner);
    if (block == blocks.end() && pool.leasable(use.inner)) without_block.insert(use.inner);
    if (use.outer == source && block != blocks.end() && block->second == first_of_block(use.port)) continue;
    uses.all.push_back(use);
    if (use.outer == source) explained.insert(use.port);
  }
  uses.phones_without_block = without_block.size();
  each_element(kBlocksStrays, [&](Reader key, const Attributes&) {
    if (const uint16_t port = key.u16(); source && !explained.contains(port))
      uses.all.push_back({Kind::port, *source, port, *source});
  });
  if (source && own.contains(*source))
    uses.all.push_back({Kind::address, *source, 0, *source, table_handle()});

  for (PortUse& use : uses.all) {
    if (const Ipv4 alike = pool.at(use.inner.value % pool.size()); use.inner == stand_in_for(alike))
      use.inner = alike;
  }
  std::ranges::sort(uses.all);
  uses.all.erase(std::unique(uses.all.begin(), uses.all.end()), uses.all.end());
  return uses;
}

}  // namespace tidemesh::os
