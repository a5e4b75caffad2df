#include "linux/programs.hpp"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <fcntl.h>
#include <sys/mman.h>

#include <cstdio>
#include <cstring>

asm(".pushsection .rodata\n"
    ".balign 8\n"
    "tidemesh_bpf_start: .incbin \"" TIDEMESH_BPF_OBJECT
    "\"\n"
    "tidemesh_bpf_end:\n"
    ".popsection");
extern "C" __attribute__((visibility("hidden"))) const char tidemesh_bpf_start[], tidemesh_bpf_end[];

namespace tidemesh::os {
namespace {

// Names our filters, so that a later daemon finds them.
constexpr uint32_t kHandle = 116;
constexpr uint32_t kPriority = 116;

Fd keep(int fd) { return Fd(check(fcntl(fd, F_DUPFD_CLOEXEC, 0), "cannot keep a BPF descriptor")); }

std::shared_ptr<void> map_memory(const bpf_map* map) {
  const size_t size = size_t{bpf_map__value_size(map)} * bpf_map__max_entries(map);
  void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, bpf_map__fd(map), 0);
  if (memory == MAP_FAILED) fail(errno, "cannot map a BPF table");
  return {memory, [size](void* start) { munmap(start, size); }};
}

bpf_tc_hook hook_at(int link, bpf_tc_attach_point point) {
  bpf_tc_hook hook;
  std::memset(&hook, 0, sizeof hook);  // libbpf wants the padding clear too
  hook.sz = sizeof hook;
  hook.ifindex = link;
  hook.attach_point = point;
  return hook;
}

bpf_tc_opts our_filter() {
  bpf_tc_opts filter;
  std::memset(&filter, 0, sizeof filter);
  filter.sz = sizeof filter;
  filter.handle = kHandle;
  filter.priority = kPriority;
  return filter;
}

void attach(const Fd& program, int link, bpf_tc_attach_point point) {
  bpf_tc_hook hook = hook_at(link, point);
  if (bpf_tc_hook_create(&hook) < 0 && errno != EEXIST) fail(errno, "cannot add a clsact queue");
  bpf_tc_opts filter = our_filter();
  filter.prog_fd = program.get();
  filter.flags = BPF_TC_F_REPLACE;
  check(bpf_tc_attach(&hook, &filter), "cannot attach a BPF program");
}

bpf::PrefixKey key_of(const Prefix& prefix) {
  Writer address;
  if (prefix.v4) address.zeros(10).u16(0xffff);
  address.put(prefix.bytes);
  bpf::PrefixKey key{.length = prefix.length + (prefix.v4 ? 96U : 0U)};
  std::memcpy(&key.address, address.bytes().data(), sizeof key.address);
  return key;
}

}  // namespace

Programs::Programs(const Pool& pool) {
  libbpf_set_print([](libbpf_print_level level, const char* format, va_list values) {
    return level == LIBBPF_WARN ? std::vfprintf(stderr, format, values) : 0;
  });
  const std::unique_ptr<bpf_object, void (*)(bpf_object*)> object(
      bpf_object__open_mem(tidemesh_bpf_start, tidemesh_bpf_end - tidemesh_bpf_start, nullptr),
      bpf_object__close);
  if (!object) fail(errno, "cannot open the BPF programs");
  const auto map = [&](const char* name) { return bpf_object__find_map_by_name(object.get(), name); };
  const auto program = [&](const char* name) {
    return keep(bpf_program__fd(bpf_object__find_program_by_name(object.get(), name)));
  };
  bpf_map__set_max_entries(map("hosts"), pool.size() * sizeof(uint16_t) / sizeof(bpf::HostGroup));
  check(bpf_object__load(object.get()), "cannot load the BPF programs");
  libbpf_set_print(nullptr);  // from here on it would only report the queues that exist already

  tables_ = map_memory(map(".bss"));
  hosts_ = map_memory(map("hosts"));
  prefixes_ = keep(bpf_map__fd(map("prefixes")));
  own_addresses_ = keep(bpf_map__fd(map("own_addresses")));
  copy_access_ = program("copy_access");
  access_in_ = program("access_in");
  port_in_ = program("port_in");
  mesh_in_ = program("mesh_in");
  mesh_out_ = program("mesh_out");
  hub_out_ = program("hub_out");

  tables().pool = pool.at(0).value;
  tables().size = pool.size();
  if (pool.ipv6) tables().pool6 = Reader(pool.ipv6->bytes).u64();
  std::ranges::copy(kGatewayMac.bytes, tables().gateway_mac);
}

void Programs::attach_mesh(int link) const {
  attach(mesh_in_, link, BPF_TC_INGRESS);
  attach(mesh_out_, link, BPF_TC_EGRESS);
}

void Programs::attach_access(int link) const { attach(access_in_, link, BPF_TC_INGRESS); }

void Programs::attach_port(int link) const { attach(port_in_, link, BPF_TC_INGRESS); }

void Programs::attach_hub(int link) const { attach(hub_out_, link, BPF_TC_EGRESS); }

void Programs::detach(int link) {
  libbpf_set_print(nullptr);
  for (const bpf_tc_attach_point point : {BPF_TC_INGRESS, BPF_TC_EGRESS}) {
    const bpf_tc_hook hook = hook_at(link, point);
    const bpf_tc_opts filter = our_filter();
    bpf_tc_detach(&hook, &filter);
  }
}

void Programs::set_prefix(const Prefix& prefix, std::optional<uint8_t> hop) {
  const bpf::PrefixKey key = key_of(prefix);
  if (hop) {
    check(bpf_map_update_elem(prefixes_.get(), &key, &*hop, BPF_ANY), "cannot add a route");
  } else {
    bpf_map_delete_elem(prefixes_.get(), &key);
  }
}

void Programs::set_own_addresses(const std::set<Prefix>& addresses) {
  std::erase_if(own_, [&](const Prefix& address) {
    const bpf::PrefixKey key = key_of(address);
    return !addresses.contains(address) && bpf_map_delete_elem(own_addresses_.get(), &key.address) == 0;
  });
  for (const Prefix& address : addresses) {
    if (own_.contains(address)) continue;
    const bpf::PrefixKey key = key_of(address);
    const uint8_t present = 1;
    check(bpf_map_update_elem(own_addresses_.get(), &key.address, &present, BPF_ANY),
          "cannot guard so many of the router's addresses");
    own_.insert(address);
  }
}

}  // namespace tidemesh::os
