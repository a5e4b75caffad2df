#include "procs/system.hpp"

#include <fcntl.h>
#include <malloc.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <future>
#include <system_error>

namespace tidemesh::lab::procs {
namespace {

sockaddr_un unix_address(const fs::path& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  path.native().copy(address.sun_path, sizeof address.sun_path - 1);
  return address;
}

}  // namespace

int must(long result, std::string_view what) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), std::string(what));
  return static_cast<int>(result);
}

Time monotonic_now() {
  return Time{std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now().time_since_epoch())};
}

void sleep_until(Time time) {
  const int64_t micros = time.time_since_epoch().count();
  const timespec until{.tv_sec = micros / 1'000'000, .tv_nsec = micros % 1'000'000 * 1000};
  clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &until, nullptr);
}

std::vector<int> allowed_cpus() {
  cpu_set_t set;
  must(sched_getaffinity(0, sizeof set, &set), "list the processors");
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &set)) cpus.push_back(cpu);
  }
  return cpus;
}

void allow_cpus(const std::vector<int>& cpus) { must(set_affinity(0, cpus), "pin a thread"); }

int set_affinity(pid_t thread, const std::vector<int>& cpus) {
  cpu_set_t set;
  CPU_ZERO(&set);
  for (const int cpu : cpus) CPU_SET(cpu, &set);
  return sched_setaffinity(thread, sizeof set, &set);
}

void run_before_daemons(const char* name, Urgency urgency) {
  const sched_param priority{.sched_priority = static_cast<int>(urgency)};
  sched_setscheduler(0, SCHED_FIFO | SCHED_RESET_ON_FORK, &priority);
  prctl(PR_SET_TIMERSLACK, 1);
  prctl(PR_SET_NAME, name);
}

void keep_heap() {
  constexpr int kThreadsHeap = 64 << 20;  // glibc's size for one
  mallopt(M_TOP_PAD, kThreadsHeap);
  mallopt(M_MMAP_THRESHOLD, kThreadsHeap / 2);
  mallopt(M_TRIM_THRESHOLD, -1);
}

Duration cpu_time(clockid_t clock) {
  timespec used{};
  clock_gettime(clock, &used);
  return Seconds(used.tv_sec) + Duration(used.tv_nsec / 1000);
}

std::string read_file(const fs::path& path, size_t from) {
  const Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (from != 0) lseek(file.get(), static_cast<off_t>(from), SEEK_SET);
  std::string text;
  std::array<char, 16384> block;
  for (ssize_t size = 0; file && (size = read(file.get(), block.data(), block.size())) > 0;) {
    text.append(block.data(), size);
  }
  return text;
}

void write_file(const fs::path& path, std::string_view text) {
  const Fd file(must(open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0644), path.native()));
  while (!text.empty()) text.remove_prefix(must(write(file.get(), text.data(), text.size()), path.native()));
}

uint64_t number_after(std::string_view text, std::string_view key) {
  const size_t digits = text.find_first_of("0123456789", text.find(key));
  uint64_t number = 0;
  if (digits != std::string_view::npos) std::from_chars(&text[digits], text.data() + text.size(), number);
  return number;
}

void in_new_thread(const std::function<void()>& job) { std::async(std::launch::async, job).get(); }

Fd bind_unix(const fs::path& path, int type) {
  Fd fd(must(socket(AF_UNIX, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "open a local socket"));
  const sockaddr_un address = unix_address(path);
  unlink(path.c_str());
  must(bind(fd.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), path.native());
  return fd;
}

Fd connect_unix(const fs::path& path) {
  Fd fd(must(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "open a local socket"));
  const sockaddr_un address = unix_address(path);
  if (connect(fd.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) < 0) return {};
  return fd;
}

}  // namespace tidemesh::lab::procs
