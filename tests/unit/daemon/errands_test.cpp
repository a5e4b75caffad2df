#include "linux/io/errands.hpp"

#include <gmock/gmock.h>

#include <future>

#include "linux/kernel/netlink.hpp"

namespace tidemesh::os {
namespace {

TEST(Errands, ABlockedJobHoldsUpLaterJobsButNotTheCaller) {
  std::promise<void> lock;
  std::vector<int> done;
  Errands errands;
  errands.add([&] {
    lock.get_future().wait();
    done.push_back(1);
  });
  errands.add([&] { done.push_back(2); });
  errands.wait(std::chrono::milliseconds(1));
  EXPECT_FALSE(errands.idle());

  lock.set_value();
  errands.finish();
  EXPECT_TRUE(errands.idle());
  EXPECT_THAT(done, testing::ElementsAre(1, 2));
}

TEST(Errands, LosesNoJobWhenFullOrDestroyed) {
  size_t done = 0;
  {
    Errands errands;
    for (size_t job = 0; job < 10 * Errands::kMaxJobs; ++job) errands.add([&] { ++done; });
  }
  EXPECT_EQ(done, 10 * Errands::kMaxJobs);
}

TEST(Errands, ChangesOfRouteGatherWhileTheKernelIsBusy) {
  std::promise<void> lock;
  Netlink netlink;
  netlink.write_behind();
  std::future_status waited{};
  const std::future<void> released = lock.get_future();
  netlink.defer([&](const Netlink::Attempt&) { waited = released.wait_for(std::chrono::seconds(20)); });
  for (size_t change = 0; change < 4 * Errands::kMaxJobs; ++change) {
    netlink.queue(Request(NLMSG_NOOP, 0, rtmsg{}));
    netlink.flush();
  }
  lock.set_value();
  netlink.finish();
  EXPECT_EQ(waited, std::future_status::ready);
}

}  // namespace
}  // namespace tidemesh::os
