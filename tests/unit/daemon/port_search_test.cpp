#include "history/port_search.hpp"

#include <gtest/gtest.h>

#include "unit/daemon/folder.hpp"

namespace tidemesh::shell {
namespace {

using Kind = os::PortUse::Kind;

const Ipv4 kPublic = parse_ipv4("198.51.100.1").value();
const Ipv4 kPhone = parse_ipv4("100.64.3.17").value();
const WallTime kBegun = parse_wall_time("2027-01-05T14:00:00Z").value();
const os::PortUse kAddress{Kind::address, kPublic, 0, kPublic};
const os::PortUse kBlock{Kind::block, kPublic, 1024, kPhone};

struct PortSearch : FolderTest {
  // Each look is 2 s after the last, and the first begins the file.
  void look(char sign = '+', const std::vector<os::PortUse>& uses = {}) {
    const WallTime time = kBegun + 2s * looks;
    HistoryFiles::Batch batch{.until = time};
    if (looks++ == 0) batch.opening = {time, Time{} + 1h};
    for (const os::PortUse& use : uses)
      batch.lines += fmt::format("{} {}{}\n", to_text(time), sign, describe(use));
    files.write(batch);
  }
  PortFindings find(uint16_t port, Seconds after) const {
    return search_ports(files.list(), kPublic, port, kBegun + after);
  }

  HistoryFiles files{folder_ + "ports", "boot"};
  int looks = 0;
};

TEST_F(PortSearch, AFileOfTheLastReleaseListsItsUsersAndProvesNothing) {
  look('+', {kBlock});
  look();
  const PortFindings found = find(1030, 1s);
  EXPECT_TRUE(found.recorded && found.users.contains(kPhone));
  EXPECT_FALSE(found.has_sole_owner());
}

TEST_F(PortSearch, AnotherUseSpoilsOnlyItsOwnPort) {
  look('+', {kAddress,
             kBlock,
             {Kind::port, kPublic, 1024, {kPhone.value + 1}},
             {Kind::port, kPublic, 1025, kPublic}});
  look();
  for (const uint16_t port : {1024, 1025}) EXPECT_EQ(find(port, 1s).users.size(), 2) << port;
  EXPECT_TRUE(find(1026, 1s).has_sole_owner());
}

TEST_F(PortSearch, TheBorderMustHaveHadTheAddressAtTheLooksOnBothSides) {
  look('+', {kBlock});
  look('+', {kAddress});
  look();
  look('-', {kAddress});
  look();
  for (const Seconds after : {1s, 3s, 5s, 7s}) EXPECT_EQ(find(1030, after).has_sole_owner(), after == 3s);
}

}  // namespace
}  // namespace tidemesh::shell
