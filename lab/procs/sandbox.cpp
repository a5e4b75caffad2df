#include "procs/sandbox.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <spawn.h>
#include <sys/mount.h>
#include <sys/personality.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>

#include "scenario/scenario.hpp"

namespace tidemesh::lab::procs {
namespace {

// A namespace, two TAPs, netlink, hostapd, events, syncs, chores, waits, instructions, and one for passing
// use.
constexpr size_t kFilesPerRouter = 11;
constexpr size_t kFilesPerDeadBoard = 5;
constexpr size_t kSpareFiles = 200;
constexpr int kFirstFiles = 32;

std::vector<char*> pointers_to(const std::vector<std::string>& words) {
  std::vector<char*> pointers;
  pointers.reserve(words.size() + 1);
  for (const std::string& word : words) pointers.push_back(const_cast<char*>(word.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

// The child gets a process group of its own, so that Ctrl-C reaches only the lab.
pid_t spawn_reading(int input, const Command& command) {
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_adddup2(&files, input, STDIN_FILENO);
  posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, command.log.c_str(), O_WRONLY | O_CREAT | O_APPEND,
                                   0600);
  posix_spawn_file_actions_adddup2(&files, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP);

  pid_t pid = 0;
  const int error =
      posix_spawn(&pid, command.arguments[0].c_str(), &files, &attributes,
                  pointers_to(command.arguments).data(), pointers_to(command.environment).data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  errno = error;
  return must(error == 0 ? pid : -1, "start " + command.arguments[0]);
}

void require_privilege() {
  in_new_thread([] {
    if (unshare(CLONE_NEWNET | CLONE_NEWNS | CLONE_NEWPID) < 0) {
      throw BadInput(fmt::format("the procs engine needs root to make namespaces ({}); --engine sim does not",
                                 std::strerror(errno)));
    }
  });
  if (!Fd(open("/dev/net/tun", O_RDWR | O_CLOEXEC))) {
    throw BadInput(
        fmt::format("the procs engine needs /dev/net/tun ({}); --engine sim does not", std::strerror(errno)));
  }
}

void require_files(size_t needed) {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  if (files.rlim_max < needed) {
    throw BadInput(fmt::format("this district needs {} open files, but the hard limit (ulimit -Hn) is {}",
                               needed, files.rlim_max));
  }
  files.rlim_cur = files.rlim_max;
  must(setrlimit(RLIMIT_NOFILE, &files), "raise the limit on open files");
}

// The neighbour tables are shared by all namespaces. Their limits show only in the machine's own.
void require_neighbours(const char* family, size_t needed) {
  const std::string text = read_file(fmt::format("/proc/sys/net/{}/neigh/default/gc_thresh3", family));
  if (text.empty() || number_after(text, "") >= needed) return;
  throw BadInput(fmt::format(
      "this district needs {1} neighbour entries, but the machine allows {2}; raise the limit with: "
      "sysctl net.{0}.neigh.default.gc_thresh2={1} net.{0}.neigh.default.gc_thresh3={1}",
      family, needed, number_after(text, "")));
}

}  // namespace

Process::Process(pid_t pid)
    : pid_(pid), schedstat_(open(fmt::format("/proc/{}/schedstat", pid).c_str(), O_RDONLY | O_CLOEXEC)) {}

Process::~Process() {
  signal(SIGKILL);
  waitpid(pid_, nullptr, 0);
}

void Process::signal(int number) const { kill(pid_, number); }

std::optional<std::string> Process::ending() const {
  siginfo_t info{};
  waitid(P_PID, pid_, &info, WEXITED | WNOHANG | WNOWAIT);
  if (info.si_pid == 0) return std::nullopt;
  return fmt::format("{} {}", info.si_code == CLD_EXITED ? "exit status" : "signal", info.si_status);
}

void Process::widen_sockets(int bytes) const {
  const Fd process(must(syscall(SYS_pidfd_open, pid_, 0), "open a daemon's pidfd"));
  for (int fd = 0; fd < kFirstFiles; ++fd) {
    const Fd copy(static_cast<int>(syscall(SYS_pidfd_getfd, process.get(), fd, 0)));
    for (const int buffer : {SO_RCVBUFFORCE, SO_SNDBUFFORCE}) {
      setsockopt(copy.get(), SOL_SOCKET, buffer, &bytes, sizeof bytes);
    }
  }
}

std::string Process::read_proc(const std::string& name) const {
  return read_file(fmt::format("/proc/{}/{}", pid_, name));
}

void Process::set_nice(int nice) const { setpriority(PRIO_PROCESS, pid_, nice); }

void Process::set_slice(Duration slice) const {
  // The kernel's sched_attr, whose header clashes with the C library's.
  struct {
    uint32_t size = 48;
    uint32_t policy = SCHED_OTHER;
    uint64_t flags = 0;
    int32_t nice = 0;
    uint32_t priority = 0;
    uint64_t runtime = 0;
    std::array<uint64_t, 2> deadline_and_period{};
  } attributes;
  attributes.runtime = slice / 1ns;
  syscall(SYS_sched_setattr, pid_, &attributes, 0);
}

void Process::favour_helpers() const {
  std::error_code gone;
  for (const auto& task : fs::directory_iterator(fmt::format("/proc/{}/task", pid_), gone)) {
    const pid_t thread = std::stoi(task.path().filename());
    if (thread != pid_) setpriority(PRIO_PROCESS, thread, PRIO_MIN);
  }
}

CpuUse Process::cpu_use() const {
  CpuUse use = waits();
  if (clockid_t clock{}; clock_getcpuclockid(pid_, &clock) == 0) use.running = cpu_time(clock);
  return use;
}

CpuUse Process::waits() const {
  std::array<char, 80> text{};
  std::ignore = pread(schedstat_.get(), text.data(), text.size() - 1, 0);
  std::array<int64_t, 3> numbers{};
  char* next = text.data();
  for (int64_t& number : numbers) number = std::strtoll(next, &next, 10);
  const auto [ran_ns, waited_ns, turns] = numbers;
  return {.waiting = Duration(waited_ns / 1000), .turns = turns};
}

uint64_t Process::peak_resident_bytes() const {
  // posix_spawn returns just before the child gives up the lab's memory, and the child may then wait long
  // for a core. Its `exe` changes together with its memory.
  if (std::error_code gone; fs::equivalent(fmt::format("/proc/{}/exe", pid_), "/proc/self/exe", gone))
    return 0;
  return number_after(read_proc("status"), "VmHWM:") * 1024;
}

uint64_t Process::bpf_bytes() const {
  uint64_t locked = 0;
  std::error_code gone;
  for (const auto& file : fs::directory_iterator(fmt::format("/proc/{}/fdinfo", pid_), gone)) {
    locked += number_after(read_file(file.path()), "memlock:");
  }
  const std::string maps = locked == 0 ? "" : read_proc("smaps");
  for (size_t at = 0; (at = maps.find("anon_inode:bpf-map", at)) != std::string::npos; ++at) {
    locked -= std::min(locked, number_after(std::string_view(maps).substr(at), "Rss:") * 1024);
  }
  return locked;
}

Sandbox::Sandbox() {
  must(unshare(CLONE_NEWNS), "make a mount namespace");
  must(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), "make the lab's mounts private");
  must(mount("tidemesh-lab", kRoot, "tmpfs", MS_NOSUID | MS_NODEV, "mode=755"), "mount a private /run");
  // To open a network setting, the kernel goes through every namespace that has used the same /proc, under a
  // spin lock. With a /proc of their own, routers that start do not stall the cores of other runs.
  mount("proc", "/proc", "proc", MS_NOSUID | MS_NODEV | MS_NOEXEC, nullptr);
  std::array<int, 2> ends{};
  must(pipe2(ends.data(), O_CLOEXEC), "open a pipe");
  const Fd far_end(ends[0]);
  lifeline_ = Fd(ends[1]);
  in_new_thread([&] {
    must(unshare(CLONE_NEWPID), "make a PID namespace");
    first_.emplace(spawn_reading(far_end.get(), {.arguments = {"/bin/cat"}, .log = "/dev/null"}));
    pid_namespace_ =
        Fd(must(open("/proc/thread-self/ns/pid_for_children", O_RDONLY | O_CLOEXEC), "open a PID namespace"));
  });
}

pid_t Sandbox::spawn(const Command& command) const {
  must(setns(pid_namespace_.get(), CLONE_NEWPID), "enter the PID namespace");
  // With their code at the same addresses, daemons share what the processor has learned of its branches.
  personality(ADDR_NO_RANDOMIZE);
  const Fd nothing(must(open("/dev/null", O_RDONLY | O_CLOEXEC), "/dev/null"));
  return spawn_reading(nothing.get(), command);
}

void require_capacity(size_t routers, size_t links, size_t power_cuts) {
  require_privilege();
  require_files(routers * kFilesPerRouter + std::min(power_cuts, routers) * kFilesPerDeadBoard + kSpareFiles);
  // Each end of a link, and the multicast groups of each router.
  require_neighbours("ipv6", 2 * links + 6 * routers);
  require_neighbours("ipv4", 2 * routers);
}

}  // namespace tidemesh::lab::procs
