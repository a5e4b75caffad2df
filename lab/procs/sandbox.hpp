#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "procs/system.hpp"

namespace tidemesh::lab::procs {

struct Command {
  std::vector<std::string> arguments;  // the first is the program's path
  std::vector<std::string> environment;
  fs::path log;  // takes its output
};

struct CpuUse {
  Duration running{};
  // Of the main thread: how long it was ready but had no processor, and how often it got one.
  Duration waiting{};
  int64_t turns = 0;

  CpuUse operator-(const CpuUse& other) const {
    return {running - other.running, waiting - other.waiting, turns - other.turns};
  }
  void operator+=(const CpuUse& other) {
    *this = {running + other.running, waiting + other.waiting, turns + other.turns};
  }
};

// A child process. It is killed and reaped when this is destroyed.
class Process {
 public:
  explicit Process(pid_t pid);
  Process(const Process&) = delete;
  ~Process();

  pid_t pid() const { return pid_; }
  void signal(int number) const;
  // How it ended, such as "signal 11", if it has. It stays unreaped, so its number is not reused.
  std::optional<std::string> ending() const;

  // Enlarges the buffers of its first sockets, as the machine-wide net.core.rmem_default and wmem_default
  // would.
  void widen_sockets(int bytes) const;

  // These two are for its main thread, and do nothing if the kernel refuses.
  void set_nice(int nice) const;
  // How long it may keep a core that others wait for. Linux heeds this from 6.12.
  void set_slice(Duration slice) const;
  // Gives its other threads the greatest weight. They do little, but take the routing lock that all
  // namespaces share. While one waits for a core with that lock, no router can change a route.
  void favour_helpers() const;

  CpuUse cpu_use() const;
  // The same without `running`, and cheap enough to ask often.
  CpuUse waits() const;
  // Of its own program, so 0 until that is loaded.
  uint64_t peak_resident_bytes() const;
  // The kernel memory of the BPF maps and programs that it has open, less the part that is in its RSS.
  uint64_t bpf_bytes() const;

 private:
  std::string read_proc(const std::string& name) const;

  pid_t pid_;
  Fd schedstat_;
};

// Keeps a run apart from the machine, in such a way that the kernel cleans up however the lab ends.
//
// The thread that makes it, and the threads that this starts later, see an empty /run of
// their own. Children go in a PID namespace whose first process waits for the end of a pipe from the lab.
class Sandbox {
 public:
  static constexpr const char* kRoot = "/run";

  Sandbox();

  // The child takes the calling thread's network namespace and seccomp filter. The thread can start no
  // other thread afterwards, so call this inside in_new_thread().
  pid_t spawn(const Command& command) const;

 private:
  Fd lifeline_;
  std::optional<Process> first_;
  Fd pid_namespace_;
};

// Throws BadInput, with the cause, if this user or this machine's limits cannot hold such a district.
void require_capacity(size_t routers, size_t links, size_t power_cuts);

}  // namespace tidemesh::lab::procs
