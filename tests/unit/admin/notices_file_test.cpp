#include "admin/notices_file.hpp"

#include "core/sealed.hpp"
#include "unit/admin/town.hpp"

namespace tidemesh::test {
namespace {

using admin::Notices;

constexpr Mac kPhone{{2, 0, 0, 0, 0, 1}};

std::string text_of(Bytes bytes) { return {bytes.begin(), bytes.end()}; }

Notices::Record listed_ban(uint32_t stamp, const std::string& value) {
  return {"b" + text_of(kPhone.bytes), stamp, value};
}

Buffer list_of(const std::vector<Notices::Record>& records) {
  Writer out;
  for (const Notices::Record& record : records) wire::put(out, record);
  return Writer().u32(checksum(out.bytes())).put(out.bytes()).take();
}

struct NoticesFile : testing::Test {
  Notices& notices() { return net[0].admin.notices; }
  void load(const Buffer& file) { EXPECT_TRUE(notices().load(file)); }
  // A daemon's id is odd, which a test router's need not be.
  void ban() {
    notices().on_message({}, Notices::Records{.bans = admin::BanList().to_ban(RouterId{1}, kPhone, "")});
  }
  bool banned() { return notices().bans().notes().contains(kPhone); }

  AdminNet net = town(1, 1);
};

TEST_F(NoticesFile, AListedBanOpensWithItsNoteAndCanBeLiftedForGood) {
  const Buffer file = list_of({listed_ban(3, "!spam")});
  load(file);
  EXPECT_EQ(notices().bans().notes().at(kPhone), "spam");
  notices().unban(kPhone);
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
  const Buffer file = list_of({listed_ban(1, "!"), {"notices since 0.4.0", 0, text_of(notices().save())}});
  notices().unban(kPhone);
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

TEST_F(NoticesFile, AnyDamagedByteIsNoticed) {
  ban();
  for (const Buffer& file : {notices().save(), list_of({listed_ban(1, "!")})}) {
    for (size_t at = 0; at < file.size(); ++at) {
      Buffer damaged = file;
      damaged[at] ^= 1;
      EXPECT_FALSE(admin::read_notices_file(damaged)) << at;
    }
  }
}

}  // namespace
}  // namespace tidemesh::test
