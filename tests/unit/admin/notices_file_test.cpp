#include "core/sealed.hpp"
#include "records/values.hpp"
#include "unit/admin/town.hpp"

namespace tidemesh::test {
namespace {

// As releases 0.3.0 and 0.4.0 wrote one.
struct Notice {
  std::string key;
  uint32_t stamp = 0;
  std::string value;
  auto fields() { return std::tie(key, stamp, value); }
};

constexpr Mac kPhone{{2, 0, 0, 0, 0, 1}};

std::string text_of(Bytes bytes) { return {bytes.begin(), bytes.end()}; }

Notice listed_ban(uint32_t stamp, const std::string& value) {
  return {"b" + text_of(kPhone.bytes), stamp, value};
}

Buffer list_of(const std::vector<Notice>& records) {
  Writer out;
  for (const Notice& record : records) wire::put(out, record);
  return Writer().u32(checksum(out.bytes())).put(out.bytes()).take();
}

struct NoticesFile : testing::Test {
  records::RecordSet& set() { return net[0].admin.records; }
  void load(const Buffer& file) { EXPECT_TRUE(load_notices_file(set(), file)); }
  // A daemon's id is odd, which a test router's need not be.
  void ban() { set().post({records::Kind::ban, 1, 1}, records::to_value(records::Ban{kPhone})); }
  bool banned() { return banned_phones(set()).contains(kPhone); }

  AdminNet net = town(1, 1);
};

TEST_F(NoticesFile, AListedBanOpensWithItsNoteAndCanBeLiftedForGood) {
  const Buffer file = list_of({listed_ban(3, "!spam")});
  load(file);
  EXPECT_EQ(banned_phones(set()).at(kPhone), "spam");
  records::unban(set(), kPhone);
  load(file);
  EXPECT_FALSE(banned());
}

TEST_F(NoticesFile, AListedUnbanLiftsOnlyEarlierListedBans) {
  load(list_of({listed_ban(4, "")}));
  load(list_of({listed_ban(3, "!")}));
  EXPECT_FALSE(banned());
  load(list_of({listed_ban(5, "!")}));
  EXPECT_TRUE(banned());
}

TEST_F(NoticesFile, ASealedCopySpeaksForTheListAroundIt) {
  ban();
  const Buffer file = list_of({listed_ban(1, "!"), {"notices since 0.4.0", 0, text_of(notices_file(set()))}});
  records::unban(set(), kPhone);
  load(file);
  EXPECT_FALSE(banned());
  net.start(0);
  load(file);
  EXPECT_TRUE(banned());
}

TEST_F(NoticesFile, AListedUnbanLiftsTheBansWhoseNamesTheListCarries) {
  for (const uint8_t kind : {'h', 'n'}) {
    net.start(0);
    ban();
    load(list_of({listed_ban(2, ""), {text_of(Writer().u8(kind).u64(1).u32(1).bytes()), 1}}));
    EXPECT_FALSE(banned()) << kind;
  }
}

TEST_F(NoticesFile, AListedBanStandsThoughTheListCarriesItsName) {
  const Buffer name = Writer().u8('n').u64(kPhone.number() << 1).u32(2).take();
  load(list_of({listed_ban(2, "!"), {text_of(name), 2}}));
  EXPECT_TRUE(banned());
}

TEST_F(NoticesFile, OrdersToSwitchOpenAndBordersStandingsAreLeftOut) {
  load(
      list_of({{"s", 1, "old"}, {"s000000a1", 3, "new"}, {"S000000a1", 2, "terms"}, {"B000001", 4, "gone"}}));
  using enum records::Kind;
  const std::vector<records::Record> expected{{.name = {switch_terms, 0xa1}, .version = 2, .value = "terms"},
                                              {.name = {switch_order}, .version = 1, .value = "old"},
                                              {.name = {switch_order, 0xa1}, .version = 3, .value = "new"}};
  EXPECT_EQ(set().lasting(), expected);
}

TEST_F(NoticesFile, AnyDamagedByteIsNoticed) {
  ban();
  for (const Buffer& file : {notices_file(set()), list_of({listed_ban(1, "!")})}) {
    for (size_t at = 0; at < file.size(); ++at) {
      Buffer damaged = file;
      damaged[at] ^= 1;
      EXPECT_FALSE(records::read_notices_file(damaged)) << at;
    }
  }
}

}  // namespace
}  // namespace tidemesh::test
