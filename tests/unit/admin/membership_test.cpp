#include "base/hpke.hpp"
#include "records/admissions.hpp"
#include "records/members.hpp"
#include "records/signing.hpp"
#include "support/lone_set.hpp"
#include "unit/admin/town.hpp"

namespace tidemesh::test {
namespace {

using records::Kind;
using records::Record;

const SecretKey kOperator{{1}};
const SecretKey kRouter{{0, 2}};

void with_operator(size_t, Settings& settings) { settings.operator_key = public_key_of(kOperator); }

Record sealed_for(uint32_t router, const records::DistrictKey& key) {
  return sealed_key_record(key, router, hpke::recipient_of(kRouter), {key.key}).value();
}

class SignedDistrict : public testing::Test {
 protected:
  records::RecordSet& at(size_t router) { return net_[router].admin.records; }
  void give(const std::vector<Record>& records) {
    for (const Record& record : records) EXPECT_TRUE(at(0).hear(signed_with(kOperator, record)));
    net_.run(3s);
  }
  void take_new_key(size_t router) {
    Settings& settings = net_.context(router).settings;
    settings.keys.insert(settings.keys.begin(), Key{9});
    settings.outgoing_keys = 1;
  }
  void restart_with_another_key(size_t router) {
    Settings settings = net_.context(router).settings;
    settings.keys = {Key{9}};
    net_.kill(router);
    net_.start(router, settings);
    net_.run(10s);
  }

  AdminNet net_ = town(4, 1, 1, with_operator);
};

TEST_F(SignedDistrict, ABanSpreadsOnlyIfSignedAndAnAdmissionNeedsNoSignature) {
  records::ban(at(3), visitor(1), "by a thief");
  admit(at(3), visitor(3), 1h);
  give(at(0).draft([&] { records::ban(at(0), visitor(2), "by the operator"); }));
  records::unban(at(3), visitor(2));
  net_.run(3s);
  EXPECT_THAT(banned_phones(at(2)), testing::ElementsAre(testing::Key(visitor(2))));
  EXPECT_GT(admitted_until(at(0), visitor(3)), net_.now());
}

TEST_F(SignedDistrict, RoutersFallSilentThoughOneHasARecordThatTheOthersRefuse) {
  records::ban(at(3), visitor(1), "");
  net_.run(10s);
  const uint64_t before = admin_bytes(net_);
  net_.run(30s);
  EXPECT_EQ(admin_bytes(net_), before);
}

TEST_F(SignedDistrict, AnOrderThatWasRefusedArrivesOnceItsKeyIsAccepted) {
  const SecretKey next{{2}};
  net_.context(0).settings.operator_key = public_key_of(next);
  at(0).hear(signed_with(next, at(0).draft([&] { records::ban(at(0), visitor(1), ""); }).at(0)));
  for (size_t router = 1; router < net_.size(); ++router) {
    net_.run(3s);
    net_.context(router).settings.operator_key = public_key_of(next);
  }
  net_.run(3s);
  EXPECT_EQ(banned_phones(at(3)).size(), 1U);
}

TEST_F(SignedDistrict, ARecordThatFoundNoRoomArrivesOnceThereIsSome) {
  net_ = town(2, 1);
  const records::Second ends = at(1).after(1min);
  for (uint32_t i = 0; at(1).merge({.name = {Kind{200}, i}, .ends = ends, .value = std::string(144, 'v')});)
    ++i;
  at(0).post({Kind{77}}, std::string(144, 'v'));
  net_.run(30s);
  EXPECT_FALSE(at(1).find({Kind{77}}));
  net_.run(admin::Replicator::kAskAgainAfter);
  EXPECT_TRUE(at(1).find({Kind{77}}));
}

// Its neighbour has heard only the change, and none of the copies or revocations that went with it.
TEST_F(SignedDistrict, TheKeyIsPassedOnOnlyToAMemberThatTheChangeDoesNotShutOut) {
  const records::DistrictKey key{7, default_settings().keys.at(0)};
  records::Member member{.key = hpke::recipient_of(kRouter)};
  give({records::member_record(hardware_of(3), member, 1), key_change_record(key, 9, {hardware_of(3), 99})});
  restart_with_another_key(3);
  EXPECT_TRUE(net_.context(3).passed_on_key.empty());
  member.recoveries = 1;
  give({records::member_record(hardware_of(3), member, 2)});
  EXPECT_EQ(unseal_key(records::unpack_alone(net_.context(3).passed_on_key).value(), kRouter).value().key,
            key.key);
}

TEST_F(SignedDistrict, AnOutgoingKeyKeepsAMembersLinkAliveButCarriesNoWordOfIt) {
  for (size_t router = 0; router < net_.size(); ++router)
    give({records::member_record(hardware_of(router), {.revoked = router == 3}, 1)});
  const uint64_t downs = net_.context(1).counters["neighbour_downs"];
  take_new_key(2);
  admit(at(1), visitor(1), 1h);
  admit(at(3), visitor(3), 1h);
  net_.run(8s);
  EXPECT_EQ(at(2).expiring(), 0U);
  EXPECT_EQ(net_.context(1).counters["neighbour_downs"], downs);
  const auto is_up = [](const NeighbourView& each) { return each.up; };
  EXPECT_EQ(std::ranges::count_if(net_[2].speaker.neighbours(), is_up), 1) << "the revoked one's is not";
  take_new_key(1);
  net_.run(8s);
  EXPECT_GT(admitted_until(at(2), visitor(1)), net_.now());
  EXPECT_LT(admitted_until(at(2), visitor(3)), net_.now());
}

TEST_F(SignedDistrict, AThiefWithAMembersIdCannotUseAnOutgoingKey) {
  constexpr uint32_t kFarMember = 99;
  give({records::member_record(kFarMember, {}, 1)});
  take_new_key(2);
  const uint64_t sessions = net_.context(2).counters["neighbour_sessions"];
  net_.start(3, default_settings(), kFarMember);
  admit(at(3), visitor(1), 1h);
  net_.run(10s);
  EXPECT_EQ(at(2).expiring(), 0U);
  EXPECT_EQ(net_.context(2).counters["neighbour_sessions"], sessions);
}

TEST_F(SignedDistrict, AMemberThatIsMutedIsHandedItsCopy) {
  const records::DistrictKey key{7, {1, 2, 3}};
  give({records::member_record(hardware_of(3), {}, 1)});
  take_new_key(2);
  // More than its stream sends with no answer comes first.
  for (uint32_t i = 0; i < 500; ++i) at(2).merge(signed_with(kOperator, records::border_record(i, true, 1)));
  for (const Record& record : {sealed_for(hardware_of(3), key), key_change_record(key, 1, {})})
    at(2).merge(signed_with(kOperator, record));
  net_.run(3s);
  EXPECT_TRUE(find_sealed_key(at(3), hardware_of(3)));
}

TEST_F(SignedDistrict, TheSignatureCoversEveryFieldOfARecord) {
  const Record good = records::signed_with(kOperator, {.name = {Kind::ban, 5, 5}, .version = 1});
  std::vector<Record> changed(7, good);
  changed[0].name.kind = Kind::border;
  ++changed[1].name.subject;
  ++changed[2].name.number;
  ++changed[3].version;
  changed[4].ends = 1000;
  changed[5].void_from = 0;
  changed[6].value = "x";
  for (const Record& record : changed) EXPECT_FALSE(at(0).hear(record));
  EXPECT_TRUE(at(0).hear(good));
}

TEST_F(SignedDistrict, AnAdmissionCannotUseUpTheVersionsOfOrders) {
  EXPECT_TRUE(at(0).hear({.name = {Kind::admission}, .version = UINT32_MAX, .ends = 1000}));
  EXPECT_EQ(at(0).next_version(), 1U);
}

TEST_F(SignedDistrict, OnlyAListedBorderIsUsedOnceRoutersAreEnrolled) {
  net_.context(3).settings.uplink_preference = 200;
  net_.context(3).settings.operator_key.reset();
  for (const size_t border : {0, 3}) net_[border].admin.border.on_upstream(Upstream::working);
  net_.run(3s);
  EXPECT_EQ(net_[2].borders.best(true), hardware_of(3));
  const std::optional<NextHop> to_thief = net_.peek(2).speaker.default_route(true).via;
  give({records::border_record(hardware_of(0), true, 1), records::member_record(hardware_of(0), {}, 1)});
  EXPECT_EQ(net_[2].borders.best(true), hardware_of(0));
  EXPECT_THAT(net_.peek(2).speaker.default_route(true).via, testing::Optional(testing::Ne(to_thief.value())));
}

TEST_F(SignedDistrict, ABorderThatIsNotYetListedPassesOnTheDefaultRouteOfOneThatIs) {
  for (const size_t border : {0, 2}) net_[border].admin.border.on_upstream(Upstream::working);
  net_.run(3s);
  give({records::border_record(hardware_of(0), true, 1), records::member_record(hardware_of(0), {}, 1)});
  EXPECT_EQ(net_[3].admin.border.way_out(), Upstream::working);
  EXPECT_EQ(net_[3].borders.best(true), hardware_of(0));
  give({records::border_record(hardware_of(2), true, 1)});
  EXPECT_EQ(net_[3].borders.best(true), hardware_of(2));
}

TEST_F(SignedDistrict, AHelloAloneDoesNotOrderASwitch) {
  Settings foreign = default_settings();
  foreign.routes = RouteMode::plain;
  net_.kill(3);
  net_.start(3, foreign);
  net_[2].admin.switchover.set_staged({"plain", "terms"});
  net_[3].admin.switchover.recall("plain", "");
  net_.run(10s);
  EXPECT_FALSE(net_.peek(2).admin.switchover.due());
}

TEST_F(SignedDistrict, AMemberWithAnotherKeyIsHandedItsSealedKeyUnlessItIsRevoked) {
  const records::DistrictKey key{7, {1, 2, 3}};
  const uint32_t late = hardware_of(3);
  give({records::member_record(late, {}, 1), sealed_for(late, key), key_change_record(key, 1, {})});
  restart_with_another_key(3);
  EXPECT_EQ(unseal_key(find_sealed_key(at(3), late).value(), kRouter).value().key, key.key);
  give({records::member_record(late, {.revoked = true}, 2)});
  restart_with_another_key(3);
  EXPECT_FALSE(find_sealed_key(at(3), late));
}

TEST_F(SignedDistrict, TheLastOf1200SealedKeysCrossesALinkWithinHalfAMinute) {
  const records::DistrictKey key{7, {1, 2, 3}};
  Record sealed = sealed_for(0, key);
  constexpr uint32_t kLast = 1200;
  while (++sealed.name.subject <= kLast) at(0).merge(signed_with(kOperator, sealed));
  at(0).merge(signed_with(kOperator, key_change_record(key, 1, {})));
  for (const Time given = net_.now(); !find_sealed_key(at(1), kLast); net_.run(50ms))
    ASSERT_LT(net_.now(), given + 30s);
  net_.run(3s);
  EXPECT_TRUE(find_sealed_key(at(3), kLast));
}

TEST(SealedKey, CountsOnlyOnceItsChangeIsGiven) {
  LoneSet router;
  const records::DistrictKey key{7, {1, 2, 3}};
  router.set.merge(sealed_for(1, key));
  router.set.merge(records::key_change_record({6, {4}}, 1, {}));
  EXPECT_FALSE(find_sealed_key(router.set, 1));
  router.set.merge(key_change_record(key, 1, {}));
  EXPECT_TRUE(find_sealed_key(router.set, 1));
}

TEST(SealedKey, OfTwoWithOneVersionEveryRouterGetsTheSame) {
  LoneSet district;
  for (const records::DistrictKey& key : {records::DistrictKey{7, {0, 1}}, {7, {0, 2}}}) {
    for (uint32_t router = 0; router < 8; ++router) district.set.merge(sealed_for(router, key));
    district.set.merge(key_change_record(key, 1, {}));
  }
  std::set<Key> keys;
  for (uint32_t router = 0; router < 8; ++router)
    keys.insert(unseal_key(find_sealed_key(district.set, router).value(), kRouter).value().key);
  EXPECT_EQ(keys.size(), 1U);
}

TEST(Members, AChangeOfKeyShutsOutAllThatWereRevokedAndFewOthers) {
  constexpr uint32_t kRevoked = 50;
  LoneSet router;
  std::set<uint32_t> revoked;
  for (uint32_t id = 1; id <= 1200; ++id) router.set.merge(records::member_record(id, {}, 1));
  for (uint32_t id = 1; id <= kRevoked; ++id) revoked.insert(id);
  router.set.merge(records::key_change_record({7, {1}}, 0, revoked));
  size_t barred = 0;
  for (uint32_t id = 1; id <= 1200; ++id) barred += is_member(router.set, id) ? 0 : 1;
  for (const uint32_t id : revoked) EXPECT_FALSE(is_member(router.set, id));
  EXPECT_LE(barred, kRevoked + 6);
}

TEST(Members, TenThousandRoutersCanEachBeSentANewKey) {
  LoneSet router;
  Record sealed = signed_with(kOperator, sealed_for(0, {1, {2}}));
  Record member =
      signed_with(kOperator, records::member_record(0, {.name = std::string(kLongestName, 'x')}, 1));
  for (uint32_t id = 0; id < 10'000; ++id) {
    for (Record* record : {&member, &sealed}) {
      record->name.subject = id;
      ASSERT_TRUE(router.set.merge(*record)) << id;
    }
  }
  EXPECT_LT(notices_file(router.set).size(), records::kLargestNoticesFile);
}

}  // namespace
}  // namespace tidemesh::test
