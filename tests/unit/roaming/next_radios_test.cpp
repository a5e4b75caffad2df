#include "unit/admin/town.hpp"

namespace tidemesh::test {
namespace {

using testing::Contains;
using testing::Not;

// Each router's channel is its number.
class NextRadios : public testing::Test {
 protected:
  NextRadios() {
    for (size_t router = 0; router < net.size(); ++router) tune(router, router);
    net.run(20s);
  }

  void tune(uint8_t router, uint8_t channel) {
    net[router].next_radios.set_own({{{{2, 0, 0, 0, 0, router}}, "Town", 81, channel}});
  }
  void roam_to(size_t router, int phones) {
    for (int phone = 0; phone < phones; ++phone)
      net[kHome].next_radios.on_phone_left_for(net.context(router).id);
    net.run(20s);
  }
  std::vector<int> listed() const {
    std::vector<int> channels;
    for (const roaming::Radio& radio : net.peek(kHome).next_radios.list()) channels.push_back(radio.channel);
    return channels;
  }

  static constexpr size_t kHome = 0;
  AdminNet net = town(20, 1);
};

TEST_F(NextRadios, AreTheNearestBeforeAnyRoamAndThenCostNothing) {
  EXPECT_EQ(listed(), (std::vector{1, 2, 3, 4, 5, 6}));
  const uint64_t questions = net.context(kHome).counters.at("radio_questions");
  net.run(11min);
  EXPECT_EQ(net.context(kHome).counters.at("radio_questions"), questions);
}

TEST_F(NextRadios, FollowWherePhonesGoAndForgetAStray) {
  roam_to(12, 5);
  roam_to(19, 1);
  roam_to(3, 2);
  EXPECT_EQ(listed(), (std::vector{12, 3, 19, 1, 2, 4}));
  roam_to(3, 50);
  EXPECT_EQ(listed(), (std::vector{3, 12, 1, 2, 4, 5}));
}

TEST_F(NextRadios, FollowAChangeOfChannelADeathAndARestart) {
  roam_to(19, 3);
  tune(19, 36);
  net.run(20s);
  EXPECT_EQ(listed().at(0), 36);
  net.kill(19);
  net.run(30s);
  EXPECT_THAT(listed(), Not(Contains(36)));
  net.start(19, named_settings(19));
  tune(19, 40);
  net.run(40s);
  EXPECT_EQ(listed().at(0), 40);
}

}  // namespace
}  // namespace tidemesh::test
