#include "records/expiring_file.hpp"
#include "support/lone_set.hpp"
#include "unit/admin/town.hpp"

namespace tidemesh::test {
namespace {

using records::Record;
using records::RecordSet;
using testing::ElementsAre;

constexpr records::Kind kLater{77};

std::vector<std::string> values_at(AdminNet& net, size_t router) {
  std::vector<std::string> values;
  for (const Record& record : net[router].admin.records.all_of(kLater)) values.push_back(record.value);
  return values;
}

TEST(Records, BothSidesOfASplitEndWithBothSidesChanges) {
  AdminNet net = town(12, 1);
  net[0].admin.records.post({kLater, 1}, "old");
  net.run(2s);
  EXPECT_THAT(values_at(net, 11), ElementsAre("old"));
  net.cut(5, 6);
  net.run(3s);
  net[2].admin.records.post({kLater, 1}, "");
  net[2].admin.records.post({kLater, 2}, "west");
  net[9].admin.records.post({kLater, 3}, "east");
  net.run(3s);
  net.mend(5, 6);
  net.run(15s);
  for (size_t i = 0; i < net.size(); ++i) EXPECT_THAT(values_at(net, i), ElementsAre("west", "east")) << i;
}

TEST(Records, AnOldDiskDoesNotBringBackWhatWasWithdrawn) {
  AdminNet net = town(4, 1);
  net[0].admin.records.post({kLater}, "ban");
  net.run(1s);
  Buffer disk = notices_file(net[3].admin.records);
  net.kill(3);
  net[0].admin.records.post({kLater}, "");
  net.run(2s);
  net.start(3);
  load_notices_file(net[3].admin.records, disk);
  EXPECT_THAT(values_at(net, 3), ElementsAre("ban"));
  net.run(5s);
  for (size_t i = 0; i < net.size(); ++i) EXPECT_THAT(values_at(net, i), ElementsAre());
  net.start(3);
  disk.back() ^= 1;
  load_notices_file(net[3].admin.records, disk);
  EXPECT_THAT(values_at(net, 3), ElementsAre());
}

TEST(Records, WhenFullTheyForgetWhatWasWithdrawnFirst) {
  constexpr size_t kMost = RecordSet::kMost[RecordSet::withdrawn].records;
  AdminNet net = town(3, 1);
  RecordSet& own = net[0].admin.records;
  own.post({kLater}, "kept");
  for (size_t i = 1; i <= kMost + 500; ++i) own.post({kLater, i}, "");
  net.run(20s);
  EXPECT_THAT(values_at(net, 2), ElementsAre("kept"));
  EXPECT_EQ(notices_file(net[2].admin.records), notices_file(own));
  EXPECT_EQ(own.lasting().size(), kMost + 1);
}

TEST(Records, AnUnknownKindIsRelayedAndSavedWithItsSignature) {
  AdminNet net = town(3, 1);
  const std::string value(records::kLongestValue, 'v');
  const std::string signature(records::kLongestSignature, 's');
  const std::vector<Record> sent{
      {.name = {records::Kind::ban, 1, 1}, .value = value, .signature = signature},
      {.name = {kLater, 1, 4}, .void_from = 0, .signature = signature},
      {.name = {kLater, 1, 5}, .void_from = 5},
      {.name = {kLater, 2}, .ends = net[0].admin.records.after(1h), .value = value, .signature = signature},
      {.name = {kLater, UINT64_MAX, UINT32_MAX},
       .version = 1U << 31,
       .value = value,
       .signature = signature}};
  for (const Record& record : sent) net[0].admin.records.merge(record);
  net.run(3s);
  RecordSet& far = net[2].admin.records;
  LoneSet restarted;
  const records::ExpiringFile file(restarted.set, records::ExpiringFile(far, {}).whole());
  load_notices_file(restarted.set, notices_file(far));
  EXPECT_EQ(restarted.all(), sent);
}

TEST(Records, AnUnknownKindCannotCrowdOutBans) {
  LoneSet router;
  for (uint64_t i = 0; i < 10'000; ++i) router.set.post({kLater, i}, "value");
  EXPECT_EQ(router.all().size(), RecordSet::kMost[RecordSet::unknown].records);
  EXPECT_THAT(router.host.problems, ElementsAre(testing::HasSubstr("no room")));
  records::ban(router.set, Mac::of(2), "");
  EXPECT_EQ(banned_phones(router.set).size(), 1U);
}

TEST(Records, RoutersThatAgreeSendNothing) {
  AdminNet net = town(4, 2);
  net[0].admin.records.post({kLater}, "lasting");
  net[3].admin.records.merge({.name = {kLater, 1}, .ends = net[3].admin.records.after(1min)});
  net.run(10s);
  const uint64_t before = admin_bytes(net);
  net.run(5min);
  EXPECT_EQ(admin_bytes(net), before);
  for (size_t i = 0; i < net.size(); ++i) EXPECT_EQ(net[i].admin.records.count(RecordSet::unknown), 1U);
}

TEST(PackedRecords, BehaveAsAMapDoes) {
  Random random(1);
  records::PackedRecords packed;
  std::map<records::Name, Record> plain;
  for (int step = 1; step <= 30'000; ++step) {
    Record record{.name = {static_cast<records::Kind>(random.below(3)), mix(random.below(1000))},
                  .ends = static_cast<uint32_t>(random.next() >> (32 + random.below(32))),
                  .dated = random.chance(0.5)};
    if (random.chance(0.1)) record.value.assign(random.below(records::kLongestValue), 'v');
    if (random.chance(0.3)) record.version = random.next();
    if (random.chance(0.7)) {
      packed.put(plain[record.name] = record);
    } else {
      packed.erase(record.name);
      plain.erase(record.name);
    }
    if (step % 1000 != 0) continue;
    packed.revise(record.ends, [](const Record&) { return false; });
    std::erase_if(plain,
                  [&](const auto& each) { return each.second.expires() && each.second.ends <= record.ends; });
    auto expected = plain.lower_bound(record.name);
    packed.scan(record.name, [&](const Record& each) {
      EXPECT_TRUE(expected != plain.end() && expected++->second == each) << step;
      return !HasFailure();
    });
    ASSERT_EQ(expected, plain.end());
  }
}

}  // namespace
}  // namespace tidemesh::test
