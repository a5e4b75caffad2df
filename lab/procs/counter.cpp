#include "procs/counter.hpp"

#include <sys/syscall.h>
#include <unistd.h>

namespace tidemesh::lab::procs {

Counter::Counter(pid_t process, perf_type_id type, uint64_t event) {
  perf_event_attr wanted{.type = type, .size = sizeof wanted, .config = event, .inherit = 1};
  fd_ = Fd(static_cast<int>(syscall(SYS_perf_event_open, &wanted, process, -1, -1, PERF_FLAG_FD_CLOEXEC)));
}

std::optional<uint64_t> Counter::count() const {
  uint64_t count = 0;
  return read(fd_.get(), &count, sizeof count) == sizeof count ? std::optional(count) : std::nullopt;
}

}  // namespace tidemesh::lab::procs
