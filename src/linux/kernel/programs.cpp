#include "linux/kernel/programs.hpp"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/random.h>

#include <cstdio>
#include <cstring>

#include "linux/io/text.hpp"
#include "linux/kernel/bpf_object.hpp"
#include "linux/kernel/put_entry.hpp"
#include "linux/kernel/tracked_flows.hpp"

namespace tidemesh::os {
namespace {

constexpr size_t kShownWarnings = 8;  // the last lines, which have the verifier's reason

Fd keep(int fd) { return Fd(check(fcntl(fd, F_DUPFD_CLOEXEC, 0), "cannot keep a BPF descriptor")); }

Fd keep_map(const bpf_object* object, const char* name) {
  return keep(bpf_object__find_map_fd_by_name(object, name));
}

class KernelMap final : public Map {
 public:
  explicit KernelMap(Fd fd) : fd_(std::move(fd)) {}

  bool read(const void* key, void* value) override { return bpf_map_lookup_elem(fd_.get(), key, value) == 0; }
  int put(const void* key, const void* value, uint64_t flags) override {
    return put_entry(fd_, key, value, flags);
  }
  bool erase(const void* key) override { return bpf_map_delete_elem(fd_.get(), key) == 0; }
  bool next_key(const void* last, void* key) override {
    return bpf_map_get_next_key(fd_.get(), last, key) == 0;
  }
  std::shared_ptr<void> share(size_t bytes) override {
    void* memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, fd_.get(), 0);
    if (memory == MAP_FAILED) fail(errno, "cannot map a BPF table");
    return {memory, [bytes](void* start) { munmap(start, bytes); }};
  }

 private:
  Fd fd_;
};

Maps::Place place_of(const bpf_object* object) {
  Maps::Place place{[=](const char* name) { return std::make_shared<KernelMap>(keep_map(object, name)); },
                    now};
  check(getrandom(&place.salt, sizeof place.salt, 0), "cannot get random bytes");
  return place;
}

Program keep_program(const bpf_object* object, const char* name) {
  Fd fd = keep(bpf_program__fd(bpf_object__find_program_by_name(object, name)));
  bpf_prog_info info;
  std::memset(&info, 0, sizeof info);  // the kernel wants the padding clear too
  uint32_t size = sizeof info;
  check(bpf_obj_get_info_by_fd(fd.get(), &info, &size), "cannot name a BPF program");
  return {name, std::move(fd), info.id};
}

// libbpf warns at length, so its words are kept, and shown only if loading fails.
std::string& warnings() {
  static std::string text;
  return text;
}

int keep_warning(libbpf_print_level level, const char* format, va_list values) {
  char* text = nullptr;
  if (level != LIBBPF_WARN || vasprintf(&text, format, values) < 0) return 0;
  warnings() += text;
  std::free(text);
  return 0;
}

void load(bpf_object* object) {
  libbpf_set_print(keep_warning);
  const int result = bpf_object__load(object);
  libbpf_set_print(nullptr);
  const std::string said = std::exchange(warnings(), {});
  if (result == 0) return;
  const std::vector<std::string_view> lines = split(trim(said), '\n');
  for (const std::string_view line : std::span(lines).last(std::min<size_t>(lines.size(), kShownWarnings)))
    log_line(std::string(line));
  fail(-result, "cannot load the BPF programs");
}

uint32_t bindings_for(bool border) { return border ? std::min(most_connections(), bpf::kMostBindings) : 0; }

std::shared_ptr<bpf_object> load_for(const Pool& pool, bool border) {
  libbpf_set_print(nullptr);
  const Buffer file = bpf_object_file();
  std::shared_ptr<bpf_object> object(bpf_object__open_mem(file.data(), file.size(), nullptr),
                                     bpf_object__close);
  if (!object) fail(errno, "cannot open the BPF programs");
  for (const auto& [name, entries] : Maps::sizes(pool, bindings_for(border)))
    bpf_map__set_max_entries(bpf_object__find_map_by_name(object.get(), name.c_str()), entries);
  const uint32_t has_uplink = border ? 1 : 0;
  check(bpf_map__set_initial_value(bpf_object__find_map_by_name(object.get(), ".rodata"), &has_uplink,
                                   sizeof has_uplink),
        "cannot tell the BPF programs their role");
  load(object.get());
  return object;
}

}  // namespace

Programs::Programs(const Pool& pool, bool border) : Programs(pool, border, load_for(pool, border).get()) {}

Programs::Programs(const Pool& pool, bool border, const bpf_object* object)
    : Maps(pool, bindings_for(border), place_of(object)) {
  const auto map = [&](const char* name) { return keep_map(object, name); };
  alerts_ = map("alerts");
  windows_ = map("windows");
  const auto program = [&](const char* name) { return keep_program(object, name); };
  copy_access_ = program("copy_access");
  copy_delivered_ = program("copy_delivered");
  copy_report_ = program("copy_report");
  access_in = program("access_in");
  port_in = program("port_in");
  access_latch = program("access_latch");
  port_latch = program("port_latch");
  port_out = program("port_out");
  mesh_port_in = program("mesh_port_in");
  mesh_in = program("mesh_in");
  mesh_out = program("mesh_out");
  hub_out = program("hub_out");
  lan_in = program("lan_in");
  tunnel_in = program("tunnel_in");
  uplink_in = program("uplink_in");
}

}  // namespace tidemesh::os
