#include "linux/kernel/latches.hpp"

#include <linux/bpf.h>
#include <sys/syscall.h>

namespace tidemesh::os {
namespace {

// Older headers lack these.
constexpr uint32_t kTcxIngress = 46;
constexpr uint32_t kBefore = 1 << 3;
constexpr uint32_t kAfter = 1 << 4;
constexpr uint32_t kById = 1 << 5;
constexpr uint32_t kMostPrograms = 64;

struct Attachment {
  int link = 0;
  int program = 0;
  uint32_t type = kTcxIngress;
  uint32_t flags = 0;
  uint32_t replaced = 0;
  uint32_t neighbour = 0;
};

struct Query {
  int link = 0;
  uint32_t type = kTcxIngress;
  uint64_t flags = 0;
  uint64_t ids = 0;
  uint32_t count = kMostPrograms;
  std::array<uint32_t, 9> unused{};  // the kernel writes here whatever size it is given
};

template <typename Request>
long ask(bpf_cmd command, Request&& request) {
  return syscall(SYS_bpf, command, &request, sizeof request);
}

}  // namespace

std::optional<std::vector<uint32_t>> latches_on(int link) {
  std::vector<uint32_t> ids(kMostPrograms);
  Query query{.link = link, .ids = reinterpret_cast<uintptr_t>(ids.data())};
  if (ask(BPF_PROG_QUERY, query) < 0) return std::nullopt;
  ids.resize(query.count);
  return ids;
}

void attach_latch(int link, const Program& program) {
  check(ask(BPF_PROG_ATTACH, Attachment{.link = link, .program = program.fd.get(), .flags = kBefore}),
        "cannot attach a BPF program");
}

// With no descriptor for it, it is named by its place.
void detach_latch(int link, uint32_t id) {
  Attachment place{.link = link, .flags = kBefore};
  for (const uint32_t each : latches_on(link).value_or(std::vector<uint32_t>())) {
    if (each == id) ask(BPF_PROG_DETACH, place);
    place = {.link = link, .flags = kAfter | kById, .neighbour = each};
  }
}

}  // namespace tidemesh::os
