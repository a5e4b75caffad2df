#include "records/joined_spans.hpp"
#include "records/signing.hpp"
#include "records/values.hpp"
#include "support/lone_set.hpp"
#include "unit/admin/town.hpp"

namespace tidemesh::test {
namespace {

using records::Kind;
using records::Name;
using records::Record;
using records::RecordSet;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

Mac phone(uint32_t number) { return {Reader(Writer().u16(0x0200).u32(number).bytes()).array<6>()}; }

class Bans : public testing::Test {
 protected:
  RecordSet& at(size_t router) { return net_[router].admin.records; }
  void split() {
    net_.run(2s);
    net_.cut(1, 2);
    net_.run(3s);
  }
  // What all routers agree on afterwards.
  std::map<Mac, std::string> merged(Duration time = 15s) {
    net_.mend(1, 2);
    net_.run(time);
    for (size_t i = 1; i < net_.size(); ++i) EXPECT_EQ(notices_file(at(i)), notices_file(at(0))) << i;
    return banned_phones(at(0));
  }
  void come_and_go(size_t router, uint32_t count) {
    for (uint32_t number = 1000; number < 1000 + count; ++number) {
      records::ban(at(router), phone(number), "");
      records::unban(at(router), phone(number));
    }
  }

  AdminNet net_ = town(4, 1);
};

TEST_F(Bans, AnUnbanLiftsOnlyWhatItsRouterHadSeen) {
  split();
  come_and_go(0, 5);
  records::ban(at(0), phone(1), "west");
  records::unban(at(0), phone(1));
  records::ban(at(3), phone(1), "east");
  EXPECT_THAT(merged(), ElementsAre(Pair(phone(1), "east")));
}

TEST_F(Bans, OneUnbanLiftsTheBansOfBothSides) {
  split();
  records::ban(at(0), phone(1), "west");
  records::ban(at(3), phone(1), "east");
  EXPECT_EQ(merged().size(), 1U);
  records::unban(at(1), phone(1));
  EXPECT_THAT(merged(), IsEmpty());
}

TEST_F(Bans, ASecondBanStandsBesideAnUnbanThatNothingCanOrder) {
  records::ban(at(0), phone(1), "spam");
  records::ban(at(0), phone(2), "spam");
  split();
  come_and_go(3, 5);
  records::ban(at(3), phone(1), "reworded");
  records::ban(at(3), phone(2), "reworded");
  records::unban(at(1), phone(1));
  EXPECT_THAT(merged(), ElementsAre(Pair(phone(1), "reworded"), Pair(phone(2), "reworded")));
}

TEST_F(Bans, OfABanAndAnUnbanAcrossASplitTheLaterWins) {
  at(0).consult_wall_clock(24h, false);
  for (const uint32_t number : {1, 2}) records::ban(at(0), phone(number), "first");
  split();
  records::unban(at(0), phone(1));
  records::ban(at(3), phone(2), "second");
  net_.run(1s);
  records::ban(at(3), phone(1), "second");
  records::unban(at(0), phone(2));
  EXPECT_THAT(merged(), ElementsAre(Pair(phone(1), "second")));
  void_pardoned_bans(at(0));
  EXPECT_EQ(at(0).all_of(Kind::ban).size(), 1U);
}

TEST_F(Bans, AnUnbanByAClockThatIsAheadLiftsNoBanThatItHadNotSeen) {
  split();
  at(0).consult_wall_clock(48h, false);
  records::ban(at(0), phone(1), "west");
  records::unban(at(0), phone(1));
  at(3).consult_wall_clock(24h, false);
  records::ban(at(3), phone(1), "east");
  EXPECT_THAT(merged(), ElementsAre(Pair(phone(1), "east")));
}

TEST_F(Bans, RepeatedBansAndPardonsTakeBoundedRoom) {
  at(0).consult_wall_clock(24h, false);
  for (int i = 0; i < 100; ++i) records::ban(at(0), phone(1), std::to_string(i));
  come_and_go(0, 1100);
  EXPECT_THAT(merged(), ElementsAre(Pair(phone(1), "99")));
  EXPECT_EQ(at(3).count(RecordSet::bans), 2U);
  EXPECT_EQ(at(3).count(RecordSet::pardons), RecordSet::kMost[RecordSet::pardons].records);
}

TEST_F(Bans, AnOldDiskBringsBackOnlyWhatWasNeverLifted) {
  records::ban(at(0), phone(1), "lifted");
  split();
  records::ban(at(3), phone(2), "only here");
  const Buffer disk = notices_file(at(3));
  net_.kill(3);
  net_.start(2);
  records::unban(at(0), phone(1));
  come_and_go(0, 50'000);
  EXPECT_LT(notices_file(at(0)).size(), 100U);
  net_.start(3);
  EXPECT_TRUE(load_notices_file(at(3), disk));
  EXPECT_THAT(merged(), ElementsAre(Pair(phone(2), "only here")));
}

TEST_F(Bans, ARouterThatHasLostItsDiskGivesNewBans) {
  records::ban(at(3), phone(1), "first");
  records::unban(at(3), phone(1));
  split();
  net_.start(3);
  records::ban(at(3), phone(1), "second");
  EXPECT_THAT(merged(), ElementsAre(Pair(phone(1), "second")));
}

TEST_F(Bans, BothSidesOfASplitMayBeFull) {
  split();
  come_and_go(0, 3000);
  for (uint32_t number = 0; number < records::kMostBannedPhones; ++number) {
    records::ban(at(0), phone(10'000 + number), std::string(records::kLongestNote, 'w'));
    records::ban(at(3), phone(20'000 + number), std::string(records::kLongestNote, 'e'));
  }
  at(0).post({Kind::switch_order}, "order");
  EXPECT_EQ(merged(120s).size(), 2 * records::kMostBannedPhones);
  EXPECT_EQ(at(3).all_of(Kind::switch_order).size(), 1U);
}

// Gives a ban or an unban, and returns what other routers would be sent.
std::vector<Record> random_order(RecordSet& set, Random& random, std::set<Name>& given,
                                 std::set<Name>& lifted) {
  const std::vector<Record> before = set.lasting();
  const Mac pest = phone(random.below(4));
  if (random.below(2) == 0) {
    for (const Record& ban : set.all_of(Kind::ban)) {
      if (value_of<records::Ban>(ban).phone == pest) lifted.insert(ban.name);
    }
    records::unban(set, pest);
  } else {
    records::ban(set, pest, std::to_string(random.next()));
    for (const Record& old : before) {
      if (value_of<records::Ban>(old).phone == pest && set.find(old.name) != old) lifted.insert(old.name);
    }
  }
  for (const Record& ban : set.all_of(Kind::ban)) given.insert(ban.name);
  std::vector<Record> news = set.lasting();
  std::erase_if(news, [&](const Record& each) { return std::ranges::count(before, each) != 0; });
  return news;
}

TEST(BanRecords, TheOrderOfNewsDoesNotMatter) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    Random random(seed);
    std::array<LoneSet, 3> routers{LoneSet(1), LoneSet(3), LoneSet(5)};
    std::vector<Record> orders;
    std::set<Name> given;
    std::set<Name> lifted;
    for (int step = 0; step < 60; ++step) {
      LoneSet& router = routers.at(random.below(routers.size()));
      if (random.below(5) == 0) router.hear(routers.at(random.below(routers.size())));
      std::ranges::copy(random_order(router.set, random, given, lifted), std::back_inserter(orders));
    }
    LoneSet shuffled;
    for (; !orders.empty(); orders.pop_back()) {
      std::swap(orders.back(), orders[random.below(orders.size())]);
      shuffled.set.merge(orders.back());
    }
    for (const size_t other : {1, 2}) routers[0].hear(routers.at(other));
    EXPECT_EQ(shuffled.all(), routers[0].all());
    EXPECT_EQ(shuffled.set.sum(), routers[0].set.sum());
    for (const Name& name : lifted) given.erase(name);
    std::set<Name> standing;
    for (const Record& ban : shuffled.set.all_of(Kind::ban)) standing.insert(ban.name);
    EXPECT_EQ(standing, given) << seed;
  }
}

TEST(BanRecords, AFullMemoryStillPassesOnAnUnbanFromLongAgo) {
  constexpr size_t kMostSpans = RecordSet::kMost[RecordSet::withdrawn].records;
  LoneSet desk;
  LoneSet cut_off;
  LoneSet further;
  records::ban(desk.set, phone(1), "");
  cut_off.hear(desk);
  for (uint32_t run = 0; run <= kMostSpans; ++run)
    desk.set.merge({.name = {Kind::ban, 101 + 2 * run, 1}, .version = 10 + run, .void_from = 1});
  further.hear(desk);
  records::unban(cut_off.set, phone(1));
  desk.hear(cut_off);
  further.hear(desk);
  EXPECT_THAT(banned_phones(further.set), IsEmpty());
  EXPECT_EQ(desk.all().size(), kMostSpans);
}

TEST(BanRecords, SignedSpansAreJoinedAndKeepTheirSignatures) {
  const SecretKey secret{{1}};
  const auto span = [&](uint32_t number, uint32_t version) {
    return records::signed_with(secret,
                                {.name = {Kind::ban, 7, number}, .version = version, .void_from = number});
  };
  constexpr uint32_t kNames = 2048;
  constexpr uint32_t kStanding = 100;
  constexpr uint32_t kForged = 200;
  LoneSet desk;
  for (uint32_t number = 1; number < kNames; ++number) {
    if (number != kStanding && number != kForged) desk.set.merge(span(number, number));
  }
  std::vector<Record> known = desk.set.lasting();
  known.emplace_back(span(kForged, 1)).version = 2;
  for (const Record& joined : joined_spans(known, public_key_of(secret)))
    EXPECT_TRUE(desk.set.merge(signed_with(secret, joined)));
  EXPECT_LT(desk.all().size(), 30U);
  for (uint32_t number = 1; number < kNames; ++number)
    ASSERT_EQ(desk.set.find({Kind::ban, 7, number}).has_value(), number != kStanding && number != kForged);

  LoneSet beyond(3);
  for (const uint32_t number : {512, 600, 1023}) beyond.set.merge(span(number, 9999));
  desk.hear(beyond);
  beyond.hear(desk);
  EXPECT_EQ(beyond.all(), desk.all());
  for (const Record& record : desk.all()) ASSERT_TRUE(signed_by(public_key_of(secret), record));
}

// A desk whose orders are signed, and dated by the operator's clock.
struct SignedBans : testing::Test {
  static constexpr SecretKey kSecret{{1}};

  static records::Stamp at(Duration time) { return {time, records::Stamp::kTrue}; }
  static std::vector<Record> give(LoneSet& router, const records::BanRequest& request) {
    std::vector<Record> drafts = router.set.draft([&] {
      request.lifts ? unban(router.set, request.phone, request.given)
                    : ban(router.set, request.phone, "", request.given);
    });
    for (const Record& draft : drafts) EXPECT_TRUE(signs(draft, request, router.set.lasting()));
    for (const Record& draft : drafts) router.set.merge(signed_with(kSecret, draft));
    return drafts;
  }
  static bool signs(const Record& draft, const records::BanRequest& request,
                    const std::vector<Record>& known) {
    return was_asked_for(draft, request, known, public_key_of(kSecret));
  }

  LoneSet west{1};
  LoneSet east{3};
};

// No router may void a ban by itself there.
TEST_F(SignedBans, OfABanAndAnUnbanBeyondASplitTheLaterWinsAfterABlackout) {
  for (LoneSet* side : {&west, &east}) side->set.consult_wall_clock(24h, false);
  give(west, {phone(1), false, at(1h)});
  give(east, {phone(1), true, at(2h)});
  give(east, {phone(2), true, at(3h)});
  give(west, {phone(2), false, at(4h)});
  east.hear(west);
  EXPECT_THAT(banned_phones(east.set), ElementsAre(Pair(phone(2), "")));
  EXPECT_EQ(give(east, {phone(2), true, at(5h)}).size(), 3U) << "both bans are voided";
}

TEST_F(SignedBans, AHostileRouterGetsNoOtherPhonesBanLifted) {
  const Record other = give(west, {phone(2), false, at(1h)}).at(0);
  const records::BanRequest request{phone(1), true, at(2h)};
  const Record voiding{.name = other.name, .version = 9, .void_from = other.name.number};
  EXPECT_FALSE(signs(voiding, request, west.set.lasting()));
  EXPECT_FALSE(signs(voiding, request, {}));

  Record made_up = signed_with(kSecret, other);
  made_up.value = records::to_value(records::Ban{phone(1)});
  EXPECT_FALSE(signs(voiding, request, {made_up}));

  const Record pardon = give(east, {phone(2), true, at(2h)}).at(0);
  EXPECT_FALSE(signs(voiding, request, {signed_with(kSecret, other), pardon}));
  EXPECT_FALSE(signs(pardon, request, {}));
  EXPECT_FALSE(signs(give(east, {phone(1), true, at(900h)}).at(0), request, {})) << "from the future";
}

}  // namespace
}  // namespace tidemesh::test
