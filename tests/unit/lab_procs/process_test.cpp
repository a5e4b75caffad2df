#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "procs/sandbox.hpp"

namespace tidemesh::lab::procs {
namespace {

pid_t fork_stopping_before_and_after_exec() {
  if (const pid_t pid = must(fork(), "fork"); pid != 0) return pid;
  kill(getpid(), SIGSTOP);
  execl("/bin/sh", "sh", "-c", "kill -STOP $$", nullptr);
  _exit(1);
}

bool stops(const Process& process) {
  siginfo_t info{};
  must(waitid(P_PID, process.pid(), &info, WSTOPPED | WEXITED | WNOWAIT), "wait for a child");
  return info.si_code == CLD_STOPPED;
}

TEST(Process, PeakMemoryLeavesOutTheLabsOwnBeforeExec) {
  const Process child(fork_stopping_before_and_after_exec());
  ASSERT_TRUE(stops(child));
  EXPECT_EQ(child.peak_resident_bytes(), 0U);

  child.signal(SIGCONT);
  ASSERT_TRUE(stops(child));
  EXPECT_GT(child.peak_resident_bytes(), 0U);
}

}  // namespace
}  // namespace tidemesh::lab::procs
