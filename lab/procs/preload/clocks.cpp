// Preloaded into a daemon to set its wall clock wrong, which no Linux namespace can do. Unlike libfaketime it
// also shifts the kernel's timestamps on packets, as a wrong clock does.
//
// This library also slows the daemon. A cgroup's quota would let short work run at full speed, so here the
// daemon sleeps for its work instead: before it sends anything, and before it reads the time, as it does
// before it waits.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <ctime>

#include "procs/clocks.hpp"

namespace {

using tidemesh::lab::procs::ClockError;
using tidemesh::lab::procs::ClockFile;
constexpr int64_t kBillion = 1'000'000'000;

ClockFile& clock_file() {
  static ClockFile* const mapped = [] {
    const char* path = getenv(ClockFile::kVariable);
    const int file = path != nullptr ? open(path, O_RDWR | O_CLOEXEC) : -1;
    void* shared = mmap(nullptr, sizeof(ClockFile), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (shared == MAP_FAILED) abort();
    close(file);
    return static_cast<ClockFile*>(shared);
  }();
  return *mapped;
}

void shift(timespec& time) {
  const int64_t truth = time.tv_sec * kBillion + time.tv_nsec;
  const ClockError& error = clock_file().error;
  const int64_t shown = truth + (truth >= error.since_ns ? error.offset_ns : error.earlier_offset_ns);
  // The kernel's clock cannot be set before 1970 either.
  time = shown < 0 ? timespec{} : timespec{.tv_sec = shown / kBillion, .tv_nsec = shown % kBillion};
}

void shift_stamps(msghdr& message) {
  for (cmsghdr* part = CMSG_FIRSTHDR(&message); part != nullptr; part = CMSG_NXTHDR(&message, part)) {
    if (part->cmsg_level != SOL_SOCKET || part->cmsg_type != SCM_TIMESTAMPNS) continue;
    timespec stamp{};
    memcpy(&stamp, CMSG_DATA(part), sizeof stamp);
    shift(stamp);
    memcpy(CMSG_DATA(part), &stamp, sizeof stamp);
  }
}

template <auto function>
auto original(const char* name) {
  static const auto found = reinterpret_cast<decltype(function)>(dlsym(RTLD_NEXT, name));
  return found;
}

int64_t read_clock(clockid_t clock) {
  timespec time{};
  original<clock_gettime>("clock_gettime")(clock, &time);
  return time.tv_sec * kBillion + time.tv_nsec;
}

void pay_for_work() {
  // After each sleep the caches are cold, and that cost is multiplied too. So less work than this is paid for
  // later.
  constexpr int64_t kLeastWork = 100'000;
  constexpr int64_t kMostCredit = 1'000'000;
  thread_local int64_t paid_until = 0;
  thread_local int64_t debt = 0;
  const double slowness = clock_file().error.slowness;
  if (slowness == 0) return;
  const int64_t done = read_clock(CLOCK_THREAD_CPUTIME_ID);
  const int64_t work = paid_until == 0 ? 0 : done - paid_until;
  paid_until = done;
  std::atomic_ref(clock_file().busy_ns) += static_cast<int64_t>(slowness * work);
  debt += static_cast<int64_t>((slowness - 1) * work);
  if (debt <= (slowness - 1) * kLeastWork) return;
  const int error = errno;
  const int64_t began = read_clock(CLOCK_MONOTONIC);
  const timespec sleep{.tv_sec = debt / kBillion, .tv_nsec = debt % kBillion};
  nanosleep(&sleep, nullptr);
  // A little oversleeping is credited, but not a pause.
  debt = std::max(-kMostCredit, debt - (read_clock(CLOCK_MONOTONIC) - began));
  paid_until = read_clock(CLOCK_THREAD_CPUTIME_ID);
  errno = error;
}

}  // namespace

extern "C" {

int clock_gettime(clockid_t clock, timespec* time) {
  pay_for_work();
  const int result = original<clock_gettime>("clock_gettime")(clock, time);
  if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) shift(*time);
  return result;
}

int gettimeofday(timeval* time, void* /*zone*/) {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  TIMESPEC_TO_TIMEVAL(time, &now);
  return 0;
}

time_t time(time_t* copy) {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  if (copy != nullptr) *copy = now.tv_sec;
  return now.tv_sec;
}

ssize_t sendmsg(int socket, const msghdr* message, int flags) {
  pay_for_work();
  return original<sendmsg>("sendmsg")(socket, message, flags);
}

ssize_t sendto(int socket, const void* bytes, size_t size, int flags, const sockaddr* to, socklen_t to_size) {
  pay_for_work();
  return original<sendto>("sendto")(socket, bytes, size, flags, to, to_size);
}

ssize_t recvmsg(int socket, msghdr* message, int flags) {
  const ssize_t size = original<recvmsg>("recvmsg")(socket, message, flags);
  if (size >= 0) shift_stamps(*message);
  return size;
}

int recvmmsg(int socket, mmsghdr* messages, unsigned capacity, int flags, timespec* timeout) {
  const int count = original<recvmmsg>("recvmmsg")(socket, messages, capacity, flags, timeout);
  for (int i = 0; i < count; ++i) shift_stamps(messages[i].msg_hdr);
  return count;
}

}  // extern "C"
