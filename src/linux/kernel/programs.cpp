#include "linux/kernel/programs.hpp"

#include <linux/if_ether.h>
#include <linux/pkt_cls.h>
#include <netinet/in.h>

#include <cstring>

// On MIPS, the compiler's reference to an external name is wrong if the assembler finds the name local.
asm(".pushsection .rodata\n"
    ".globl tidemesh_bpf_start, tidemesh_bpf_end\n"
    ".balign 8\n"
    "tidemesh_bpf_start: .incbin \"" TIDEMESH_BPF_OBJECT
    "\"\n"
    "tidemesh_bpf_end:\n"
    ".popsection");
extern "C" __attribute__((visibility("hidden"))) const uint8_t tidemesh_bpf_start[], tidemesh_bpf_end[];

namespace tidemesh::os {
namespace {

// Names our filters, so that a later daemon finds them.
constexpr uint32_t kHandle = 116;
constexpr uint32_t kPriority = 116;

// `side` is TC_H_MIN_INGRESS or TC_H_MIN_EGRESS.
Request filter_request(uint16_t type, uint16_t flags, int link, uint32_t side) {
  const tcmsg header{.tcm_ifindex = link,
                     .tcm_handle = kHandle,
                     .tcm_parent = TC_H_MAKE(TC_H_CLSACT, side),
                     .tcm_info = TC_H_MAKE(kPriority << 16, htons(ETH_P_ALL))};
  return Request(type, flags, header).text(TCA_KIND, "bpf");
}

void attach(Netlink& netlink, const Fd& program, int link, uint32_t side) {
  const tcmsg queue{.tcm_ifindex = link, .tcm_handle = TC_H_MAJ(TC_H_CLSACT), .tcm_parent = TC_H_CLSACT};
  // One that is there already will do.
  netlink.require(Request(RTM_NEWQDISC, NLM_F_CREATE, queue).text(TCA_KIND, "clsact"),
                  "cannot add a clsact queue (is sch_ingress missing, or an ingress queue in its place?)");
  netlink.require(filter_request(RTM_NEWTFILTER, kReplace, link, side)
                      .nest(TCA_OPTIONS,
                            [&](Request& options) {
                              options.number(TCA_BPF_FD, program.get())
                                  .text(TCA_BPF_NAME, "tidemesh")
                                  .number<uint32_t>(TCA_BPF_FLAGS, TCA_BPF_FLAG_ACT_DIRECT);
                            }),
                  "cannot attach a BPF program");
}

bpf::PrefixKey key_of(const Prefix& prefix) {
  Writer address;
  if (prefix.v4) address.zeros(10).u16(0xffff);
  address.put(prefix.bytes);
  bpf::PrefixKey key{.length = prefix.length + (prefix.v4 ? 96U : 0U)};
  std::memcpy(&key.address, address.bytes().data(), sizeof key.address);
  return key;
}

void set_entry(BpfMap& map, const void* key, std::optional<uint8_t> value, const char* failure) {
  if (value) {
    if (!map.set(key, &*value)) fail(errno, failure);
  } else {
    map.erase(key);
  }
}

}  // namespace

Programs::Programs(const Pool& pool, Netlink& netlink)
    : Programs(pool, netlink, BpfObject(Bytes(&tidemesh_bpf_start[0], &tidemesh_bpf_end[0]))) {}

Programs::Programs(const Pool& pool, Netlink& netlink, BpfObject object)
    : netlink_(netlink),
      tables_map_(object.make_variable("tables")),
      hosts_map_(object.make_map("hosts", pool.size() * sizeof(uint16_t) / sizeof(bpf::HostGroup))),
      prefixes_(object.make_map("prefixes")),
      own_addresses_(object.make_map("own_addresses")),
      places_(object.make_map("places")),
      copy_access_(object.load_program("copy_access")),
      access_in_(object.load_program("access_in")),
      port_in_(object.load_program("port_in")),
      mesh_in_(object.load_program("mesh_in")),
      mesh_out_(object.load_program("mesh_out")),
      hub_out_(object.load_program("hub_out")) {
  tables().pool = pool.at(0).value;
  tables().size = pool.size();
  if (pool.ipv6) tables().pool6 = Reader(pool.ipv6->bytes).u64();
  std::ranges::copy(kGatewayMac.bytes, tables().gateway_mac);
}

void Programs::attach_mesh(int link) const {
  attach(netlink_, mesh_in_, link, TC_H_MIN_INGRESS);
  attach(netlink_, mesh_out_, link, TC_H_MIN_EGRESS);
}

void Programs::attach_access(int link) const { attach(netlink_, access_in_, link, TC_H_MIN_INGRESS); }

void Programs::attach_port(int link) const { attach(netlink_, port_in_, link, TC_H_MIN_INGRESS); }

void Programs::attach_hub(int link) const { attach(netlink_, hub_out_, link, TC_H_MIN_EGRESS); }

void Programs::detach(Netlink& netlink, int link) {
  for (const uint32_t side : {TC_H_MIN_INGRESS, TC_H_MIN_EGRESS})
    netlink.attempt(filter_request(RTM_DELTFILTER, 0, link, side));
}

std::map<std::string_view, uint64_t> Programs::counters() {
  constexpr std::array kNames{"kernel_no_route",       "kernel_not_routable", "kernel_over_pace",
                              "kernel_left_to_daemon", "guard_not_ip",        "guard_wrong_source",
                              "guard_not_for_phones",  "guard_management",    "guard_over_rate"};
  static_assert(kNames.size() == bpf::drop_kinds);
  std::map<std::string_view, uint64_t> counters;
  for (size_t kind = 0; kind < kNames.size(); ++kind) counters[kNames[kind]] = tables().drops[kind];
  return counters;
}

void Programs::set_prefix(const Prefix& prefix, std::optional<uint8_t> hop) {
  const bpf::PrefixKey key = key_of(prefix);
  set_entry(prefixes_, &key, hop, "cannot add a route");
}

void Programs::set_place(const bpf::HopKey& key, std::optional<uint8_t> place) {
  set_entry(places_, &key, place, "cannot add a neighbour");
}

void Programs::set_own_addresses(const std::set<Prefix>& addresses) {
  std::erase_if(own_, [&](const Prefix& address) {
    const bpf::PrefixKey key = key_of(address);
    return !addresses.contains(address) && own_addresses_.erase(&key.address);
  });
  for (const Prefix& address : addresses) {
    if (own_.contains(address)) continue;
    const bpf::PrefixKey key = key_of(address);
    const uint8_t present = 1;
    if (!own_addresses_.set(&key.address, &present))
      fail(errno, "cannot guard so many of the router's addresses");
    own_.insert(address);
  }
}

}  // namespace tidemesh::os
