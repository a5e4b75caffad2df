#include "daemon/key_ring.hpp"

#include <gmock/gmock.h>

#include "records/signing.hpp"
#include "support/lone_set.hpp"
#include "unit/daemon/folder.hpp"

namespace tidemesh::shell {
namespace {

using testing::ElementsAre;

const SecretKey kOperator{{1}};
constexpr uint32_t kRouter = 5;
constexpr Key kStolen{1};
constexpr Key kSent{2};
constexpr Key kOther{3};

struct KeyRingTest : FolderTest {
  KeyRingTest() { boot(); }

  void boot(uint32_t hardware = kRouter) {
    disk.finish();
    router = std::make_unique<test::LoneSet>();
    router->context.settings.operator_key = configured.operator_key;
    ring = std::make_unique<KeyRing>(disk, folder_, copies_, configured);
    ring->start(hardware);
    run(0s);
    disk.finish();
    run(0s);
  }
  void run(Duration time) { ring->poll(now += time, router->set); }
  void send(const records::DistrictKey& key, const SecretKey& signer = kOperator, uint32_t copies = 1) {
    const auto sealed = sealed_key_record(key, kRouter, ring->public_key().value(), {{0, 7}});
    for (const auto& record : {sealed.value(), key_change_record(key, copies, {})})
      router->set.merge(signed_with(signer, record));
    run(0s);
  }
  std::vector<Key> keys() const { return ring->settings().keys; }

  const std::string copies_ = std::string(folder_) + "/copies";
  os::EventLoop loop;
  os::Disk disk{loop};
  Settings configured{.keys = {kStolen}, .operator_key = public_key_of(kOperator)};
  Time now;
  std::unique_ptr<test::LoneSet> router;
  std::unique_ptr<KeyRing> ring;
};

TEST_F(KeyRingTest, TheOldKeyIsOutgoingForTheOverlapAndThenOnlyTheSentOneIsUsed) {
  send({1, kSent});
  run(KeyRing::kOverlap - 1ms);
  EXPECT_THAT(keys(), ElementsAre(kSent, kStolen));
  EXPECT_EQ(ring->settings().outgoing_keys, 1U);
  run(1ms);
  configured.keys.push_back(kOther);
  run(0s);
  EXPECT_THAT(keys(), ElementsAre(kSent));
  EXPECT_EQ(ring->settings().outgoing_keys, 0U);
}

TEST_F(KeyRingTest, TheOldKeyGoesThoughTheOtherCopiesNeverCome) {
  send({1, kSent}, kOperator, 3);
  run(KeyRing::kOverlap);
  EXPECT_THAT(keys(), ElementsAre(kSent));
  send({2, kOther}, kOperator, 3);
  boot();
  EXPECT_THAT(keys(), ElementsAre(kOther));
}

TEST_F(KeyRingTest, LacksTheSentKeyOnlyOnceNoCopyIsStillToCome) {
  router->set.merge(signed_with(kOperator, records::key_change_record({1, kSent}, 1, {})));
  run(0s);
  EXPECT_FALSE(ring->lacks_sent_key());
  router->set.merge(records::passed_on_key({1, kSent}, kRouter + 1, ring->public_key().value()).value());
  run(0s);
  EXPECT_TRUE(ring->lacks_sent_key());
  configured.keys.push_back(kSent);
  run(0s);
  EXPECT_FALSE(ring->lacks_sent_key());
}

TEST_F(KeyRingTest, AChangeThatTheOperatorDidNotSignShutsNothing) {
  router->set.merge(signed_with({{2}}, records::key_change_record({1, kSent}, 0, {})));
  run(0s);
  EXPECT_FALSE(ring->lacks_sent_key());
}

TEST_F(KeyRingTest, CopiesTheSentKeyThatAnEarlierReleaseSaved) {
  disk.finish();
  write("keys", fmt::format("district {} 1\nretired {}\n", to_hex(kSent), to_hex(kStolen)));
  boot();
  EXPECT_THAT(keys(), ElementsAre(kSent));
  std::filesystem::remove(std::string(folder_) + "/keys");
  boot();
  EXPECT_THAT(keys(), ElementsAre(kSent));
}

TEST_F(KeyRingTest, TheSentKeyReplacesTheOthersWhenItIsGivenByHand) {
  router->set.merge(signed_with(kOperator, records::key_change_record({1, kSent}, 1, {})));
  run(0s);
  configured.keys.push_back(kSent);
  run(0s);
  boot();
  EXPECT_THAT(keys(), ElementsAre(kSent));
}

TEST_F(KeyRingTest, AKeyThatWasReplacedDoesNotComeBackThroughTheFile) {
  send({1, kSent});
  configured.keys = {kSent};
  send({2, kOther});
  run(KeyRing::kOverlap);
  configured.keys = {kStolen, kSent};
  EXPECT_THAT(keys(), ElementsAre(kOther));
}

TEST_F(KeyRingTest, IgnoresAReplayOfAnEarlierKeyEvenAfterLosingItsRecords) {
  send({2, kSent});
  boot();
  send({1, kOther});
  EXPECT_THAT(keys(), ElementsAre(kSent));
}

TEST_F(KeyRingTest, IgnoresAKeyThatAnotherOperatorSigned) {
  send({1, kSent}, {{2}});
  EXPECT_THAT(keys(), ElementsAre(kStolen));
}

TEST_F(KeyRingTest, KeepsItsSecretAcrossARestartButNotUnderAnotherId) {
  const PublicKey first = ring->public_key().value();
  boot();
  EXPECT_EQ(ring->public_key(), first);
  boot(kRouter + 1);
  EXPECT_NE(ring->public_key().value(), first);
}

TEST_F(KeyRingTest, TakesTheSecretAndTheKeyFromADiskThatIsMountedLate) {
  const PublicKey enrolled = ring->public_key().value();
  send({1, kSent});
  disk.finish();
  const std::string path = std::string(folder_) + "/keys";
  std::filesystem::rename(path, path + ".away");
  std::filesystem::remove_all(copies_);
  boot();
  EXPECT_THAT(keys(), ElementsAre(kStolen));
  std::filesystem::rename(path + ".away", path);
  disk.settle();
  run(0s);
  disk.finish();
  run(0s);
  EXPECT_THAT(keys(), ElementsAre(kSent));
  EXPECT_EQ(ring->public_key(), enrolled);
}

}  // namespace
}  // namespace tidemesh::shell
