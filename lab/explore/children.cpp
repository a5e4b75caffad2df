#include "explore/children.hpp"

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <map>
#include <sstream>

#include "procs/system.hpp"

namespace tidemesh::lab {
namespace {

using procs::must;

constexpr rlim_t kCpuSeconds = 600;

struct Child {
  size_t job;
  procs::Fd output;
};

[[noreturn]] void be_child(const Child& child, const std::function<std::string(size_t)>& job) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  const rlimit cpu{kCpuSeconds, kCpuSeconds + 1};
  setrlimit(RLIMIT_CPU, &cpu);
  const rlimit no_core{};
  setrlimit(RLIMIT_CORE, &no_core);
  dup2(child.output.get(), STDERR_FILENO);
  try {
    fmt::print(stderr, "{}", job(child.job));
    _exit(0);
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}", error.what());
    _exit(1);
  }
}

// A sanitizer's summary, or else the last line, which is where a failed assertion is.
std::string last_words(const std::string& output) {
  std::istringstream lines(output);
  std::string words;
  for (std::string line; !words.starts_with("SUMMARY") && std::getline(lines, line);) words = line;
  return words;
}

Ending ending_of(const Child& child, int status) {
  std::string output = procs::read_file(fmt::format("/proc/self/fd/{}", child.output.get()));
  if (status == 0) return {true, std::move(output)};
  return {false, fmt::format("{} {}", WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : "Failed",
                             last_words(output))};
}

}  // namespace

void run_in_children(size_t count, size_t width, const std::function<std::string(size_t)>& job,
                     const std::function<void(size_t, const Ending&)>& done) {
  std::map<pid_t, Child> children;
  for (size_t next = 0; next < count || !children.empty();) {
    if (next < count && children.size() < width) {
      Child child{next++, procs::Fd(must(memfd_create("output", 0), "memfd_create"))};
      const pid_t pid = must(fork(), "fork");
      if (pid == 0) be_child(child, job);
      children.emplace(pid, std::move(child));
      continue;
    }
    int status = 0;
    const auto ended = children.extract(must(wait(&status), "wait"));
    if (ended) done(ended.mapped().job, ending_of(ended.mapped(), status));
  }
}

}  // namespace tidemesh::lab
