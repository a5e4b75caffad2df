#include "records/district_settings.hpp"

#include "records/signing.hpp"
#include "support/lone_set.hpp"
#include "unit/admin/town.hpp"

namespace tidemesh::test {
namespace {

using records::DistrictSettings;
using records::Record;

const SecretKey kOperator{{1}};
const DistrictSettings kLong{5000ms, std::string(1000, 'a')};
const DistrictSettings kLaterInThatSecond{5001ms, std::string(200, 'A')};

std::vector<Record> signed_parts(const DistrictSettings& settings, const SecretKey& secret = kOperator) {
  std::vector<Record> parts = settings_records(settings);
  for (Record& part : parts) part = signed_with(secret, part);
  return parts;
}

std::string text_at(const records::RecordSet& set) {
  return settings_signed_after(set, {}).value_or(DistrictSettings{.text = "none"}).text;
}

struct DistrictSettingsTest : testing::Test {
  DistrictSettingsTest() { router.context.settings.operator_key = public_key_of(kOperator); }
  void hear(const std::vector<Record>& parts) {
    for (const Record& part : parts) router.set.hear(part);
  }
  LoneSet router;
};

TEST_F(DistrictSettingsTest, TheLaterWinWholeInEitherOrder) {
  hear(signed_parts(kLong));
  EXPECT_EQ(text_at(router.set), kLong.text);
  hear(signed_parts(kLaterInThatSecond));
  hear(signed_parts(kLong));
  EXPECT_EQ(text_at(router.set), kLaterInThatSecond.text);
  EXPECT_FALSE(settings_signed_after(router.set, kLaterInThatSecond.signed_at));
}

TEST_F(DistrictSettingsTest, PartsOfTwoTextsAreNeverJoined) {
  hear(signed_parts(kLong));
  hear({signed_parts(kLaterInThatSecond).at(0)});
  EXPECT_EQ(text_at(router.set), "none");
}

TEST_F(DistrictSettingsTest, AnEmptyTextEndsTheEarlierOne) {
  hear(signed_parts(kLong));
  hear(signed_parts({6s, ""}));
  EXPECT_EQ(text_at(router.set), "");
}

TEST_F(DistrictSettingsTest, ThoseOfAnotherKeyCountOnlyOnceTheyAreSignedAnew) {
  for (const Record& part : signed_parts(kLong, {{2}})) router.set.merge(part);
  EXPECT_EQ(text_at(router.set), "none");
  hear(signed_parts(kLong));
  EXPECT_EQ(text_at(router.set), kLong.text);
}

TEST_F(DistrictSettingsTest, ARouterWithNoOperatorsKeyTakesNone) {
  router.context.settings.operator_key.reset();
  EXPECT_FALSE(router.set.hear(signed_parts(kLong).at(0)));
}

TEST_F(DistrictSettingsTest, ASingleSettingCountsOnlyWholeAndSigned) {
  const records::SingleSetting single{5s, "pier-*", "portal", std::string(200, 'a')};
  const auto singles = [&] {
    return singles_in(router.all(), public_key_of(kOperator), [](const auto&) { return true; });
  };
  const std::vector<Record> parts = records::settings_records({5s, single.text()}, single.subject());
  hear(signed_parts(kLong));
  hear({signed_with(kOperator, parts.at(0))});
  EXPECT_TRUE(singles().empty());
  router.set.merge(signed_with({{2}}, parts.at(1)));
  EXPECT_TRUE(singles().empty());
  hear({signed_with(kOperator, parts.at(1))});
  EXPECT_EQ(singles(), (records::SingleSettings{{single.subject(), single}}));
  EXPECT_EQ(text_at(router.set), kLong.text);
}

TEST(DistrictSettings, ANewRouterAwaitsThemFromTheMomentThatItHasANeighbour) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    AdminNet net = town(2, 1, seed,
                        [](size_t, Settings& settings) { settings.operator_key = public_key_of(kOperator); });
    EXPECT_FALSE(net.peek(1).admin.replicator.awaits_orders()) << "its neighbour has none";
    const Settings settings = net.context(1).settings;
    net.kill(1);
    for (const Record& part : signed_parts(kLong)) net[0].admin.records.hear(part);
    net.start(1, settings);
    EXPECT_FALSE(net.peek(1).admin.replicator.awaits_orders()) << "it is alone";
    for (const Time end = net.now() + 10s; text_at(net.peek(1).admin.records) != kLong.text; net.run(1ms)) {
      ASSERT_LT(net.now(), end);
      ASSERT_TRUE(net.context(1).counters["neighbour_ups"] == 0 ||
                  net.peek(1).admin.replicator.awaits_orders());
    }
    net.run(2s);
    EXPECT_FALSE(net.peek(1).admin.replicator.awaits_orders());
  }
}

}  // namespace
}  // namespace tidemesh::test
