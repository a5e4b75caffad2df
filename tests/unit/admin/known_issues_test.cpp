#include <gtest/gtest-spi.h>

#include "unit/admin/town.hpp"

namespace tidemesh::test {
namespace {

// How many of the surveys that so many routers begin at once lack a router.
size_t incomplete_of(size_t surveys) {
  AdminNet net = town(60, 2);
  // Slow links at the far end keep every wave open until the last has begun.
  for (const size_t from : {57, 58}) net.wire(from, 59).delay = net.wire(59, from).delay = 100ms;
  net.run(5s);
  for (size_t i = 0; i < surveys; ++i) net[i].admin.survey.refresh(net.now(), false);
  net.run(15s);
  size_t count = 0;
  for (size_t i = 0; i < surveys; ++i)
    count += net.peek(i).admin.survey.view().rows.size() < net.size() ? 1 : 0;
  return count;
}

TEST(ExpectedToFail, SixtySurveysAtOnceEachHearEveryRouter) {
  ASSERT_EQ(incomplete_of(5), 0U);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(incomplete_of(60), 0U), "incomplete_of");
}

TEST(ExpectedToFail, ASurveyOfLinksDoesNotWaitForOneOfRouters) {
  AdminNet net = town(10, 2);
  const Time asked = net.now();
  net[0].admin.survey.refresh(asked, false);
  const Time began = survey_from(net, 0, true).asked;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(began, asked), "began");
}

}  // namespace
}  // namespace tidemesh::test
