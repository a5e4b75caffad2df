#include "core/messages.hpp"

#include <gtest/gtest.h>

namespace tidemesh {
namespace {

struct Item {
  Mac phone;
  Duration left{};
  auto fields() { return std::tie(phone, left); }
  bool operator==(const Item&) const = default;
};

struct Sample {
  static constexpr Topic kTopic{200};
  uint8_t small = 0;
  bool flag = false;
  std::optional<Ipv4> address;
  std::vector<Item> items;
  auto fields() { return std::tie(small, flag, address, items); }
  bool operator==(const Sample&) const = default;
};

using Table = std::variant<Sample>;

Sample sample() { return {200, true, Ipv4{7}, {{{{2, 0, 0, 0, 0, 1}}, 5ms}, {{}, 1h}}}; }

std::optional<Table> read(Bytes bytes) {
  Reader in(bytes);
  const Topic topic{in.u8()};
  return decode<Table>(topic, in);
}

TEST(Messages, ComeBackAsTheyWereSent) { EXPECT_EQ(read(encode(sample())), Table(sample())); }

TEST(Messages, CarryTheUptimeOfAnOldRouter) {
  const Sample old{1, true, Ipv4{7}, {{{}, 50 * 24h}, {{}, 100 * 365 * 24h}}};
  EXPECT_EQ(read(encode(old)), Table(old));
}

TEST(Messages, SkipFieldsOfALaterRelease) {
  EXPECT_EQ(read(Writer().put(encode(sample())).u64(1).bytes()), Table(sample()));
}

TEST(Messages, OfAnUnknownTopicAreNotMalformed) {
  Reader in(Bytes{});
  EXPECT_FALSE(decode<Table>(Topic{201}, in));
  EXPECT_TRUE(in.ok());
}

TEST(Messages, GiveDefaultsToFieldsThatAnEarlierReleaseLacks) {
  EXPECT_EQ(read(message(Sample::kTopic).varint(200).u8(1).bytes()), Table(Sample{200, true}));
}

TEST(Messages, AreRefusedIfCutShortInsideAField) {
  const Buffer whole = encode(sample());
  std::vector<size_t> taken;
  for (size_t size = 0; size < whole.size(); ++size) {
    if (read(Bytes(whole).first(size))) taken.push_back(size);
  }
  const std::vector<size_t> between_fields{1, 3, 4, 9};
  EXPECT_EQ(taken, between_fields);
}

TEST(Messages, AreRefusedIfANumberDoesNotFit) {
  EXPECT_TRUE(read(message(Sample::kTopic).varint(255).zeros(3).bytes()));
  EXPECT_FALSE(read(message(Sample::kTopic).varint(256).zeros(3).bytes()));
}

}  // namespace
}  // namespace tidemesh
