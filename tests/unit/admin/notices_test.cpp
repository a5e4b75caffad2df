#include "unit/admin/town.hpp"

namespace tidemesh::test {
namespace {

using admin::Notices;
using testing::ElementsAre;

std::vector<std::string> values_at(AdminNet& net, size_t router) {
  std::vector<std::string> values;
  for (const Notices::Record& record : net[router].admin.notices.starting_with("x"))
    values.push_back(record.value);
  return values;
}

TEST(Notices, BothSidesOfASplitEndWithBothSidesChanges) {
  AdminNet net = town(12, 1);
  net[0].admin.notices.post("x1", "old");
  net.run(2s);
  EXPECT_THAT(values_at(net, 11), ElementsAre("old"));
  net.cut(5, 6);
  net.run(3s);
  net[2].admin.notices.post("x1", "");
  net[2].admin.notices.post("x2", "west");
  net[9].admin.notices.post("x3", "east");
  net.run(3s);
  net.mend(5, 6);
  net.run(15s);
  for (size_t i = 0; i < net.size(); ++i) EXPECT_THAT(values_at(net, i), ElementsAre("west", "east")) << i;
}

TEST(Notices, AnOldDiskDoesNotBringBackWhatWasWithdrawn) {
  AdminNet net = town(4, 1);
  net[0].admin.notices.post("x", "ban");
  net.run(1s);
  Buffer disk = net[3].admin.notices.save();
  net.kill(3);
  net[0].admin.notices.post("x", "");
  net.run(2s);
  net.start(3);
  net[3].admin.notices.load(disk);
  EXPECT_THAT(values_at(net, 3), ElementsAre("ban"));
  net.run(5s);
  for (size_t i = 0; i < net.size(); ++i) EXPECT_THAT(values_at(net, i), ElementsAre());
  net.start(3);
  disk.back() ^= 1;
  net[3].admin.notices.load(disk);
  EXPECT_THAT(values_at(net, 3), ElementsAre());
}

TEST(Notices, WhenFullTheyForgetWhatWasWithdrawnFirst) {
  AdminNet net = town(3, 1);
  Notices& notices = net[0].admin.notices;
  notices.post("x", "kept");
  for (size_t i = 0; i < Notices::kMost + 500; ++i) notices.post("x" + std::to_string(i), "");
  net.run(5s);
  EXPECT_THAT(values_at(net, 2), ElementsAre("kept"));
  EXPECT_EQ(net[2].admin.notices.save(), notices.save());
  EXPECT_LT(notices.save().size(), 10 * Notices::kMost);
}

}  // namespace
}  // namespace tidemesh::test
