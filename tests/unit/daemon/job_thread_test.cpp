#include "linux/io/job_thread.hpp"

#include <gmock/gmock.h>

#include <future>

#include "linux/kernel/netlink.hpp"

namespace tidemesh::os {
namespace {

TEST(JobThread, ABlockedJobHoldsUpLaterJobsButNotTheCaller) {
  std::promise<void> lock;
  std::vector<int> done;
  JobThread thread;
  thread.add([&] {
    lock.get_future().wait();
    done.push_back(1);
  });
  thread.add([&] { done.push_back(2); });
  thread.wait(std::chrono::milliseconds(1));
  EXPECT_FALSE(thread.idle());

  lock.set_value();
  thread.finish();
  EXPECT_TRUE(thread.idle());
  EXPECT_THAT(done, testing::ElementsAre(1, 2));
}

TEST(JobThread, LosesNoJobWhenFullOrDestroyed) {
  size_t done = 0;
  {
    JobThread thread;
    for (size_t job = 0; job < 10 * JobThread::kMaxJobs; ++job) thread.add([&] { ++done; });
  }
  EXPECT_EQ(done, 10 * JobThread::kMaxJobs);
}

TEST(JobThread, ChangesOfRouteGatherWhileTheKernelIsBusy) {
  std::promise<void> lock;
  Netlink netlink;
  netlink.write_behind();
  std::future_status waited{};
  const std::future<void> released = lock.get_future();
  netlink.defer([&](const Netlink::Attempt&) { waited = released.wait_for(std::chrono::seconds(20)); });
  for (size_t change = 0; change < 4 * JobThread::kMaxJobs; ++change) {
    netlink.queue(Request(NLMSG_NOOP, 0, rtmsg{}));
    netlink.flush();
  }
  lock.set_value();
  netlink.finish();
  EXPECT_EQ(waited, std::future_status::ready);
}

}  // namespace
}  // namespace tidemesh::os
