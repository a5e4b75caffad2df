#include "unit/admin/town.hpp"

namespace tidemesh::test {
namespace {

using admin::BanList;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

Mac phone(uint32_t number) { return {Reader(Writer().u16(0x0200).u32(number).bytes()).array<6>()}; }

class Bans : public testing::Test {
 protected:
  admin::Notices& at(size_t router) { return net_[router].admin.notices; }
  void split() {
    net_.run(2s);
    net_.cut(1, 2);
    net_.run(3s);
  }
  // What all routers agree on afterwards.
  std::map<Mac, std::string> merged(Duration time = 15s) {
    net_.mend(1, 2);
    net_.run(time);
    for (size_t i = 1; i < net_.size(); ++i) EXPECT_EQ(at(i).save(), at(0).save()) << i;
    return at(0).bans().notes();
  }
  void come_and_go(size_t router, uint32_t count) {
    for (uint32_t number = 1000; number < 1000 + count; ++number) {
      at(router).ban(phone(number), "");
      at(router).unban(phone(number));
    }
  }

  AdminNet net_ = town(4, 1);
};

TEST_F(Bans, AnUnbanLiftsOnlyWhatItsRouterHadSeen) {
  split();
  come_and_go(0, 5);
  at(0).ban(phone(1), "west");
  at(0).unban(phone(1));
  at(3).ban(phone(1), "east");
  EXPECT_THAT(merged(), ElementsAre(Pair(phone(1), "east")));
}

TEST_F(Bans, OneUnbanLiftsTheBansOfBothSides) {
  split();
  at(0).ban(phone(1), "west");
  at(3).ban(phone(1), "east");
  EXPECT_EQ(merged().size(), 1U);
  at(1).unban(phone(1));
  EXPECT_THAT(merged(), IsEmpty());
}

TEST_F(Bans, ANewNoteIsNoNewBan) {
  at(0).ban(phone(1), "spam");
  at(0).ban(phone(2), "spam");
  split();
  come_and_go(3, 5);
  at(3).ban(phone(1), "reworded");
  at(3).ban(phone(2), "reworded");
  at(1).unban(phone(1));
  EXPECT_THAT(merged(), ElementsAre(Pair(phone(2), "reworded")));
}

TEST_F(Bans, AnOldDiskBringsBackOnlyWhatWasNeverLifted) {
  at(0).ban(phone(1), "lifted");
  split();
  at(3).ban(phone(2), "only here");
  const Buffer disk = at(3).save();
  net_.kill(3);
  net_.start(2);
  at(0).unban(phone(1));
  come_and_go(0, 50'000);
  EXPECT_LT(at(0).save().size(), 100U);
  net_.start(3);
  EXPECT_TRUE(at(3).load(disk));
  EXPECT_THAT(merged(), ElementsAre(Pair(phone(2), "only here")));
}

TEST_F(Bans, ARouterThatHasLostItsDiskGivesNewBans) {
  at(3).ban(phone(1), "first");
  at(3).unban(phone(1));
  split();
  net_.start(3);
  at(3).ban(phone(1), "second");
  EXPECT_THAT(merged(), ElementsAre(Pair(phone(1), "second")));
}

TEST_F(Bans, BothSidesOfASplitMayBeFull) {
  split();
  come_and_go(0, 3000);
  for (uint32_t number = 0; number < BanList::kMostPhones; ++number) {
    at(0).ban(phone(10'000 + number), std::string(BanList::kLongestNote, 'w'));
    at(3).ban(phone(20'000 + number), std::string(BanList::kLongestNote, 'e'));
  }
  at(0).post("s", "order");
  EXPECT_EQ(merged(120s).size(), 2 * BanList::kMostPhones);
  EXPECT_EQ(at(3).starting_with("s").size(), 1U);
}

TEST(BanList, TheOrderOfNewsDoesNotMatter) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    Random random(seed);
    std::array<BanList, 3> lists;
    std::vector<BanList::News> orders;
    std::set<BanList::Name> given;
    std::set<BanList::Name> lifted;
    for (int step = 0; step < 60; ++step) {
      const size_t router = random.below(lists.size());
      BanList& list = lists.at(router);
      if (random.below(5) == 0) list.merge(lists.at(random.below(lists.size())).all());
      const Mac pest = phone(random.below(4));
      orders.push_back(random.below(2) == 0 ? list.to_lift(pest)
                                            : list.to_ban({2 * router + 1}, pest, std::to_string(step)));
      list.merge(orders.back());
      for (const BanList::Ban& ban : orders.back().bans) given.insert(ban.name);
      for (const BanList::Span& span : orders.back().lifted) lifted.insert(span.first);
    }
    BanList shuffled;
    for (; !orders.empty(); orders.pop_back()) {
      std::swap(orders.back(), orders[random.below(orders.size())]);
      shuffled.merge(orders.back());
    }
    for (const size_t other : {1, 2}) lists[0].merge(lists.at(other).all());
    EXPECT_EQ(encode(admin::Notices::Records{.bans = shuffled.all()}),
              encode(admin::Notices::Records{.bans = lists[0].all()}));
    for (const BanList::Name& name : lifted) given.erase(name);
    std::set<BanList::Name> standing;
    for (const BanList::Ban& ban : shuffled.all().bans) standing.insert(ban.name);
    EXPECT_EQ(standing, given) << seed;
  }
}

TEST(BanList, AFullMemoryStillPassesOnAnUnbanFromLongAgo) {
  BanList list;
  BanList cut_off;
  list.merge(list.to_ban({1}, phone(1), ""));
  cut_off.merge(list.all());
  for (uint32_t run = 0; run <= BanList::kMostSpans; ++run)
    list.merge({.lifted = {{{{101 + 2 * run}, 1}, 1, 10 + run}}});
  BanList further = list;
  list.merge(cut_off.to_lift(phone(1)));
  further.merge(list.all());
  EXPECT_THAT(further.notes(), IsEmpty());
  EXPECT_EQ(list.all().lifted.size(), BanList::kMostSpans);
}

}  // namespace
}  // namespace tidemesh::test
