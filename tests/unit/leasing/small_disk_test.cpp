// A disk with room for more leases, and for little else.
#include <gtest/gtest.h>

#include "leasing/store.hpp"
#include "support/network.hpp"

namespace tidemesh::leasing {
namespace {

struct SmallDisk : testing::Test, test::RecordingHost {
  static constexpr uint32_t kLeases = 200;

  SmallDisk() {
    for (uint32_t number = 0; number < kLeases; ++number) EXPECT_TRUE(saves(lease(number)));
    capacity = file.size() + 1000;
  }

  void save(Bytes bytes, bool replace) override {
    pending.emplace(Buffer(bytes.begin(), bytes.end()), replace);
  }
  void run(Duration length) {
    for (const Time end = context.now + length; context.now < end; context.now += 10ms) {
      context.timers.run(context.now);
      if (!pending || stalled) continue;
      const auto [bytes, replace] = *std::exchange(pending, {});
      const bool fits = file.size() + bytes.size() <= capacity;
      if (fits && replace) file.clear();
      if (fits) file.insert(file.end(), bytes.begin(), bytes.end());
      store->on_saved(fits ? "" : "No space left on device");
    }
  }
  bool saves(const Claim& record) {
    std::optional<bool> saved;
    store->save(record, [&](bool ok) { saved = ok; });
    while (!saved) run(10ms);
    return *saved;
  }
  Claim lease(uint32_t number) const {
    return {.until = Time{} + 2h,
            .address = context.settings.pool.at(2 + number % 500),
            .renewed = 9,
            .state = Claim::State::firm,
            .nonce = static_cast<uint16_t>(number / 500)};
  }
  bool on_disk(const Claim& wanted) {
    return std::ranges::any_of(Store(context, clock, file).recall(), [&](const Claim& record) {
      return record.same_claim(wanted) && record.state == wanted.state;
    });
  }

  Buffer file;
  size_t capacity = 1 << 20;
  bool stalled = false;
  std::optional<std::pair<Buffer, bool>> pending;
  Context context{test::default_settings(), *this, {1}, 1, Time{} + 1h};
  table::Clock clock{context};
  std::unique_ptr<Store> store = std::make_unique<Store>(context, clock, file);
};

TEST_F(SmallDisk, SavesAgainAfterAStallAndTakesBackWhatWasGivenUp) {
  stalled = true;
  EXPECT_FALSE(saves(lease(kLeases)));
  stalled = false;
  run(1s);
  EXPECT_TRUE(saves(lease(kLeases + 1)));
  EXPECT_FALSE(on_disk(lease(kLeases)));
  EXPECT_TRUE(on_disk(lease(kLeases + 1)));
}

struct BehindTheCopy : SmallDisk, TableFile {
  TableFile* table_file() override { return this; }
  State state() override { return State::busy; }
  Buffer take() override { return {}; }
  void write(Bytes /*bytes*/, bool /*replace*/) override {}
};

TEST_F(BehindTheCopy, ASaveIsNotGivenUpForTheTimeThatTheCopyTakes) {
  std::optional<bool> saved;
  stalled = true;
  store->save(lease(kLeases), [&](bool ok) { saved = ok; });
  run(2 * 2600ms);
  stalled = false;
  run(1s);
  EXPECT_EQ(saved, true);
}

TEST_F(SmallDisk, ARenewalThatWasGivenUpLeavesItsLease) {
  Claim renewal = lease(0);
  ++renewal.renewed;
  stalled = true;
  EXPECT_FALSE(saves(renewal));
  stalled = false;
  run(1s);
  EXPECT_TRUE(on_disk(lease(0)));
}

TEST_F(SmallDisk, SavesWithoutTheNotesButWithTheEndingThatFreedTheAddress) {
  for (uint32_t number = kLeases; number < 5000; ++number) store->note(lease(number));
  Claim ending = lease(0);
  ending.state = Claim::State::revoked;
  store->note(ending);
  Claim next = lease(0);
  next.phone = Mac::of(2);
  EXPECT_TRUE(saves(next));
  EXPECT_TRUE(on_disk(ending));
  capacity = 1 << 20;
  run(11s);
  EXPECT_TRUE(on_disk(lease(4999)));
}

TEST_F(SmallDisk, ARestartDoesNotWriteAgainWhatTheFileHas) {
  store = std::make_unique<Store>(context, clock, file);
  const size_t before = file.size();
  for (uint32_t number = 0; number < 15; ++number) store->note(lease(number));
  EXPECT_TRUE(saves(lease(kLeases)));
  EXPECT_LT(file.size(), before + 200);
}

}  // namespace
}  // namespace tidemesh::leasing
