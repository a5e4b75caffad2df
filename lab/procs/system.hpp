#pragma once

#include <filesystem>
#include <functional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "linux/io/system.hpp"

// Small wrappers round system calls.
namespace tidemesh::lab::procs {

namespace fs = std::filesystem;
using os::Fd;

// Gives back a system call's result, or throws std::system_error if it is negative.
int must(long result, std::string_view what);

// CLOCK_MONOTONIC, which the daemons share.
Time monotonic_now();
void sleep_until(Time time);

// The processors that this thread may use.
std::vector<int> allowed_cpus();
// Threads and processes that it starts later stay there too.
void allow_cpus(const std::vector<int>& cpus);
// The same for any thread. Gives the system call's result.
int set_affinity(pid_t thread, const std::vector<int>& cpus);
enum class Urgency : uint8_t { chores = 1, frames = 2 };
// Gives this thread real-time priority if it may: the lag is measured either way. What it starts has none.
void run_before_daemons(const char* name, Urgency urgency = Urgency::frames);
// From now on the heap grows in large steps and never shrinks. Each change to the process's memory map stops
// the threads that touch a new page, and each page given back interrupts every core.
void keep_heap();
Duration cpu_time(clockid_t clock);

// Empty if the file is missing.
std::string read_file(const fs::path& path, size_t from = 0);
void write_file(const fs::path& path, std::string_view text);
// The number after `key` in a file such as /proc/PID/status, or 0.
uint64_t number_after(std::string_view text, std::string_view key);

// Runs `job` in a thread of its own and waits, so that the namespaces and filters that it takes end with it.
void in_new_thread(const std::function<void()>& job);

Fd bind_unix(const fs::path& path, int type);
// Gives no descriptor if nothing listens there.
Fd connect_unix(const fs::path& path);

}  // namespace tidemesh::lab::procs
