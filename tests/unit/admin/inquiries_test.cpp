#include "unit/admin/town.hpp"

namespace tidemesh::test {
namespace {

using admin::Inquiries;
using enum Inquiries::Of;

// It does not compress, and differs by router and query.
Buffer answer_of(uint32_t hardware, const std::string& query, size_t size) {
  Random random(hardware + 1000 * query.size());
  Buffer bytes(size);
  for (uint8_t& byte : bytes) byte = random.next();
  return bytes;
}

AdminNet answering_town(size_t routers, uint64_t seed, size_t size) {
  AdminNet net = town(routers, 3, seed);
  for (size_t i = 0; i < routers; ++i) {
    net[i].admin.survey.inquiries.answer = [=](const std::string& query) {
      return query == "last" && i + 1 != routers ? Buffer() : answer_of(hardware_of(i), query, size);
    };
  }
  return net;
}

size_t right_answers(AdminNet& net, const Inquiries::Result& result, const std::string& query, size_t size) {
  while (!result.finished) net.run(10ms);
  for (const auto& [router, bytes] : result.answers)
    EXPECT_EQ(bytes, answer_of(router.hardware(), query, size));
  return result.answers.size();
}

TEST(Inquiry, ARouterThatDiesDuringItHidesNoOther) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    AdminNet net = answering_town(40, seed, 40);
    const auto result = net[0].admin.survey.inquiries.ask("q", all);
    net.run(10ms * seed);
    net.kill(3 + seed % 3 * 3);
    EXPECT_GE(right_answers(net, *result, "q", 40), 39) << seed;
  }
}

TEST(Inquiry, TheLongestAnswerComesWhole) {
  constexpr size_t kSize = Inquiries::kMostParts * Inquiries::kPartBytes;
  AdminNet net = answering_town(30, 1, kSize);
  EXPECT_EQ(right_answers(net, *net[0].admin.survey.inquiries.ask("last", one_router), "last", kSize), 1);
}

TEST(Inquiry, AnAnswerThatLacksAPartIsNone) {
  AdminNet net = answering_town(1, 1, 3000);
  const std::vector<Buffer> rows = net[0].admin.survey.inquiries.own_rows("q");
  EXPECT_EQ(Inquiries::answers_in({rows.rbegin(), rows.rend()}).size(), 1);
  for (size_t lost = 0; lost < rows.size(); ++lost) {
    std::vector<Buffer> rest = rows;
    rest.erase(rest.begin() + lost);
    EXPECT_TRUE(Inquiries::answers_in(rest).empty()) << lost;
  }
}

TEST(Inquiry, ItsRowsAreLentToNoSurvey) {
  AdminNet net = answering_town(60, 1, 400);
  const auto result = net[0].admin.survey.inquiries.ask("q", all);
  // These come while its wave is on the way back.
  net.run(150ms);
  const Time since = net.now();
  for (size_t i = 0; i < 30; ++i) net[i].admin.survey.refresh(since, false);
  EXPECT_EQ(right_answers(net, *result, "q", 400), 60);
  net.run(5s);
  for (size_t i = 0; i < 30; ++i) {
    const std::vector<admin::Row>& rows = net[i].admin.survey.view().rows;
    EXPECT_EQ(
        std::ranges::count_if(rows, [](const admin::Row& row) { return row.name.starts_with("lamp-"); }), 60);
  }
  EXPECT_EQ(net.context(0).counters["admin.surveys_lent"], 0);
}

TEST(Inquiry, TooManyAtOnceAreRefusedUntilOneHasEnded) {
  AdminNet net = answering_town(5, 1, 10);
  for (size_t i = 0; i < Inquiries::kMostAtOnce; ++i)
    ASSERT_TRUE(net[0].admin.survey.inquiries.ask("q", all));
  EXPECT_FALSE(net[0].admin.survey.inquiries.ask("q", all));
  net.run(5s);
  EXPECT_TRUE(net[0].admin.survey.inquiries.ask("q", all));
}

}  // namespace
}  // namespace tidemesh::test
