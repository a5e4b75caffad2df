#include "daemon/notices_file.hpp"

#include <gtest/gtest-spi.h>

#include "core/sealed.hpp"
#include "unit/admin/town.hpp"

namespace tidemesh::test {
namespace {

using admin::Notices;

constexpr Mac kPhone{{2, 0, 0, 0, 0, 1}};

// As 0.3.0 writes the file again, without the record that it skips.
Buffer through_last_release(const Buffer& file) {
  Writer out;
  for (Reader in(checked(file).value()); !in.empty();) {
    Notices::Record record;
    wire::get(in, record);
    if (record.key.size() <= Notices::kLongestKey) wire::put(out, record);
  }
  return Writer().u32(checksum(out.bytes())).put(out.bytes()).take();
}

struct NoticesFileTest : testing::Test {
  Notices& notices() { return net[0].admin.notices; }
  Buffer save() { return shell::NoticesFile().save(notices()); }
  void load(const Buffer& file) { EXPECT_TRUE(shell::NoticesFile().load(file, notices())); }
  void start_from(const Buffer& file) {
    net.start(0);
    load(file);
  }
  // A daemon's id is odd, which a test router's need not be.
  void ban() {
    notices().on_message({}, Notices::Records{.bans = admin::BanList().to_ban(RouterId{1}, kPhone, "")});
  }
  bool banned() { return notices().bans().notes().contains(kPhone); }

  AdminNet net = town(1, 1);
};

TEST_F(NoticesFileTest, ABanThatWasLiftedBeforeGoingBackStaysLifted) {
  ban();
  const Buffer backup = save();
  notices().unban(kPhone);
  start_from(through_last_release(save()));
  load(backup);
  EXPECT_FALSE(banned());
}

TEST_F(NoticesFileTest, ABanOutlastsGoingBackAndCanThenBeLiftedForGood) {
  ban();
  const Buffer backup = save();
  start_from(through_last_release(backup));
  EXPECT_TRUE(banned());
  notices().unban(kPhone);
  load(backup);
  EXPECT_FALSE(banned());
}

TEST_F(NoticesFileTest, ALaterBanDoesNotRenewOneFromTheLastRelease) {
  notices().on_message({}, Notices::Records{.bans = admin::BanList::from_notice(kPhone, 1, "")});
  notices().on_message({},
                       Notices::Records{.bans = admin::BanList::from_notice({{2, 0, 0, 0, 0, 2}}, 2, "")});
  const Buffer returning = through_last_release(save());
  notices().unban(kPhone);
  load(returning);
  EXPECT_FALSE(banned());
}

using NoticesFileExpectedToFail = NoticesFileTest;

TEST_F(NoticesFileExpectedToFail, ARouterThatWentBackAloneDoesNotBringALiftedBanBack) {
  ban();
  const Buffer returning = through_last_release(save());
  notices().unban(kPhone);
  load(returning);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(banned()), "banned");
}

}  // namespace
}  // namespace tidemesh::test
