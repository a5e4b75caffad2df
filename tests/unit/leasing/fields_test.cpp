// Every field of a claim survives every way that it travels.
#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "leasing/copy_entries.hpp"
#include "leasing/spare_entry.hpp"
#include "leasing/witness.hpp"
#include "support/network.hpp"

namespace tidemesh::leasing {
namespace {

struct Fields : testing::Test, test::RecordingHost {
  void save(Bytes bytes, bool replace) override {
    if (replace) file.clear();
    file.insert(file.end(), bytes.begin(), bytes.end());
  }

  static uint32_t pick(uint32_t from, uint32_t below) {
    return *rc::gen::resize(100, rc::gen::inRange(from, below));
  }
  // A new field does not compile until it is drawn here.
  Claim any_record() const {
    Claim record;
    auto& [until, address, generation, renewed, ended_at, phone, state, nonce, deadline, length, doubted] =
        record;
    until = context.now + 1s * pick(1, 100'000);
    address = context.settings.pool.at(pick(2, 500));
    generation = pick(0, 1'000'000);
    renewed = generation + pick(1, 1'000'000);
    phone = Mac::of(mix(pick(0, 1000)) >> 16);
    state = static_cast<Claim::State>(pick(0, 4));
    ended_at = record.ended() ? pick(1, 3'000'000) : 0;
    nonce = pick(0, 1 << Claim::kNonceBits);
    if (pick(0, 2) == 0) deadline = {pick(1, table::kLastEra), pick(1, 3'000'000)};
    length = Claim::Length(pick(1, 1 << Claim::kLengthBits));
    doubted = record.recalled() && !record.ended() && pick(0, 2) == 0;
    return record;
  }
  Claim any_grant() const {
    Claim record = any_record();
    record.state = static_cast<Claim::State>(pick(0, 2));
    record.ended_at = 0;
    record.deadline = {};
    record.doubted = false;
    return record;
  }
  Claim as_recalled(Claim record) const {
    if (!record.recalled()) record.deadline = clock.reading_at(record.until);
    return record;
  }
  void sync(Store& store, const Claim& record) {
    store.save(record, [](bool /*saved*/) {});
    context.timers.run(context.now);
    store.on_saved({});
  }
  Claim through_a_file(const Claim& record) {
    Store store(context, clock, {});
    sync(store, record);
    return Store(context, clock, file).recall().at(0);
  }
  Claim lease() const {
    return {.until = table::until_for(context.now, 1h),
            .address = context.settings.pool.at(2),
            .renewed = 1,
            .state = Claim::State::firm,
            .length = 1h};
  }

  Buffer file;
  Context context{test::default_settings(), *this, {1}, 1, Time{} + 1h};
  table::Clock clock{context};
};

TEST_F(Fields, SurviveTheFlood) {
  EXPECT_TRUE(rc::check([&] {
    const Claim record = any_record();
    Writer out;
    table::Codec::start_writing(context, clock, out).write_claim(out, record);
    Reader in(out.bytes());
    RC_ASSERT(table::Codec::start_reading(context, in).read_claim(in) == record);
    RC_ASSERT(in.ok());
  }));
}

TEST_F(Fields, SurviveTheWayToAWitness) {
  EXPECT_TRUE(rc::check([&] {
    Claim record = any_grant();
    if (*rc::gen::arbitrary<bool>()) record.deadline = clock.reading_at(record.until);
    const Buffer sent = encode(Keep{1, record, record.until - context.now});
    Reader in(sent);
    Keep keep = std::get<Keep>(decode<Witness::Message>(static_cast<Topic>(in.u8()), in).value());
    keep.record.until = context.now + keep.left;
    RC_ASSERT(keep.record == record);
  }));
}

TEST_F(Fields, SurviveTheFile) {
  EXPECT_TRUE(rc::check([&] {
    const Claim record = any_record();
    RC_ASSERT(through_a_file(record) == as_recalled(record));
  }));
}

TEST_F(Fields, SurviveTheCopyOfTheTable) {
  EXPECT_TRUE(rc::check([&] {
    std::vector<Claim> records(40);
    for (uint32_t number = 0; number < records.size(); ++number)
      (records[number] = any_record()).address = context.settings.pool.at(2 + number);
    Writer out;
    write_copies(out, records, context, clock);
    read_copies(out.bytes(), context, [&](const Claim& record, table::Reading /*written*/) {
      RC_ASSERT(record == as_recalled(records.back()));
      records.pop_back();
    });
    RC_ASSERT(records.empty());
  }));
}

TEST_F(Fields, SurviveASpareCopy) {
  EXPECT_TRUE(rc::check([&] {
    Claim record = any_grant();
    record.state = Claim::State::firm;
    Writer out;
    write_spares(out, std::array{record}, clock, context.now, context.now - 1000s);
    Claim read = Store(context, clock, out.bytes()).recall().at(0);
    RC_ASSERT(read.until >= record.until);
    read.until = record.until;
    RC_ASSERT(read == as_recalled(record));
  }));
}

TEST_F(Fields, ALengthThatAnEarlierReleasesWitnessLeftOutIsTheConfiguredOne) {
  Claim record = lease();
  record.length = {};
  EXPECT_EQ(through_a_file(record).length, context.settings.lease);
}

TEST_F(Fields, ABackupDoesNotLengthenARunningLease) {
  for (const bool era_known : {true, false}) {
    Store store(context, clock, {});
    const Claim record = lease();
    sync(store, record);
    const Buffer backup = file;
    context.now += 50min;
    if (!era_known) clock.resume(clock.now() + 1000);
    store.absorb(backup);
    context.timers.run(context.now);
    EXPECT_EQ(Store(context, clock, file).recall().at(0), as_recalled(record));
  }
}

}  // namespace
}  // namespace tidemesh::leasing
