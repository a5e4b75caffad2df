#include <gmock/gmock.h>

#include "bench.hpp"

namespace tidemesh::lab {
namespace {

using testing::ElementsAre;
using testing::Pair;

constexpr Mac kEveryone{{0x33, 0x33, 0, 0, 0, 1}};
// Of 750 bytes at 6 Mbit/s.
constexpr Duration kMulticast = 1120us;
constexpr Duration kUnicast = 1180us;
constexpr Duration kDelay = 2ms;

// Routers 0 to 3 in a line on one channel. They send only what the test gives them, all at time 0.
class Line : Engine {
 public:
  explicit Line(const std::string& first_link = R"("kbps": 100000)")
      : scenario_(scenario_from(R"({"scenario": "air", "seconds": 1, "channel_kbps": 6000}
{"router": 0}
{"router": 1}
{"router": 2}
{"router": 3}
{"link": [1, 2], "jitter_ms": 0, "kbps": 100000}
{"link": [2, 3], "jitter_ms": 0, "kbps": 100000}
{"link": [0, 1], "jitter_ms": 0, )" +
                                first_link + "}")),
        world_(scenario_, {.tail = 0s}, 1, *this) {}

  void send(RouterIndex from, Mac to) { offered_.emplace(from, to); }
  Record run() {
    for (Time now; !world_.finished(0);) now = world_.advance(0, now);
    return world_.take_record();
  }

  std::vector<std::pair<RouterIndex, Duration>> heard;

 private:
  void apply(Time now, RouterIndex router, const Step& /*step*/) override {
    world_.report(now, router, {.kind = EventKind::ready});
  }
  void begin(Time now, RouterIndex router) override {
    for (const auto& [from, to] : offered_) {
      const Packet header{.to = to, .v6 = true, .destination6 = link_local(to)};
      if (from == router) world_.transmit(now, from, Port::radio, udp_frame(header, {1, 1, Buffer(688)}));
    }
  }
  void receive(Time now, RouterIndex router, Port /*port*/, Bytes /*frame*/) override {
    heard.emplace_back(router, now - world_.origin(0).value_or(Time{}));
  }
  void set_radio(Time, RouterIndex, bool) override {}
  void end(Time, RouterIndex) override {}
  void station(Time, RouterIndex, Mac, bool) override {}

  Scenario scenario_;
  World world_;
  std::multimap<RouterIndex, Mac> offered_;
};

TEST(Air, AMulticastIsOneTransmissionThatOccupiesTheSenderAndItsNeighbours) {
  Line line;
  line.send(1, kEveryone);
  const Record record = line.run();
  EXPECT_THAT(line.heard, ElementsAre(Pair(2, kMulticast + kDelay), Pair(0, kMulticast + kDelay)));
  EXPECT_THAT(record.air,
              ElementsAre(ElementsAre(1120), ElementsAre(1120), ElementsAre(1120), ElementsAre(0)));
}

TEST(Air, NeighboursTakeTurns) {
  Line line;
  line.send(1, radio_mac(0));
  line.send(1, radio_mac(0));
  line.send(2, radio_mac(3));
  line.run();
  EXPECT_THAT(line.heard, ElementsAre(Pair(0, kUnicast + kDelay), Pair(3, 2 * kUnicast + kDelay),
                                      Pair(0, 3 * kUnicast + kDelay)));
}

TEST(Air, RoutersThatAreNotLinkedSendAtOnce) {
  Line line;
  line.send(0, radio_mac(1));
  line.send(2, radio_mac(3));
  const Record record = line.run();
  EXPECT_THAT(line.heard, ElementsAre(Pair(1, kUnicast + kDelay), Pair(3, kUnicast + kDelay)));
  EXPECT_THAT(record.air[1], ElementsAre(1180));
}

TEST(Air, EveryRetryTakesTheAir) {
  Line line(R"("loss": [1, 0])");
  line.send(0, radio_mac(1));
  EXPECT_THAT(line.run().air[1], ElementsAre(4 * 1180));
}

TEST(Air, ASlowLinkKeepsItsRateAndHoldsUpNoOther) {
  Line line(R"("kbps": 600)");
  line.send(1, radio_mac(0));
  line.send(1, radio_mac(0));
  line.send(1, radio_mac(2));
  line.run();
  EXPECT_THAT(line.heard,
              ElementsAre(Pair(2, 2 * kUnicast + kDelay), Pair(0, 10ms + kDelay), Pair(0, 20ms + kDelay)));
}

TEST(Air, DropsWhatWouldWaitOverATenthOfASecond) {
  Line line;
  for (int i = 0; i < 200; ++i) line.send(0, radio_mac(1));
  const Record record = line.run();
  EXPECT_EQ(line.heard.size(), 1 + 100ms / kUnicast);
  EXPECT_EQ(record.links[2][0].queue_drops, 200 - line.heard.size());
}

}  // namespace
}  // namespace tidemesh::lab
