#include "linux/io/errands.hpp"

#include <gmock/gmock.h>

#include <future>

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

}  // namespace
}  // namespace tidemesh::os
