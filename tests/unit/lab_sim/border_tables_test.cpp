// Whose a border takes a flow to be, and what it does when its tables fill.
#include <gtest/gtest.h>
#include <netinet/in.h>

#include "linux/kernel/succession.hpp"
#include "sim/table_watch.hpp"
#include "table/locations.hpp"
#include "tcp/segment.hpp"
#include "unit/lab_sim/rig.hpp"
#include "unit/lab_world/bench.hpp"
#include "world/datagram.hpp"

namespace tidemesh::lab {
namespace {

constexpr Ipv4 kAddress{0x0a000005};
constexpr Mac kLast = numbered_mac(3, 1);
constexpr Mac kNext = numbered_mac(3, 2);

Holder leased_to(Mac phone) { return {table::tag_of(phone), phone}; }
Holder used_by(Mac phone) { return {table::tag_of(phone)}; }

// A lamppost, and a border with no NAT that cannot be sure of any holder.
class BorderTables : public testing::Test {
 protected:
  BorderTables() {
    post().anchor_router(kBorder, 1);
    post().route_anchor(1, via(kBorder));
    post().route_prefix(Prefix::of(Ipv4{}, 0), via(kBorder));
    border().route_prefix(Prefix::of(kAddress, 32), via(0));
    border_.kernel.sweep_bindings();
  }

  ModelForwarding& post() { return post_.kernel.newest(); }
  ModelForwarding& border() { return border_.kernel.newest(); }
  os::Bindings& bindings() { return border().exits().bindings(); }
  bpf::Occupancy& occupancy() { return border().maps().tables().occupancy; }

  void note(const Holder& holder) {
    border().maps().holdings()[pool_.index(kAddress)].tags = os::sender_tag_of(holder) << 16 | holder.tag;
  }

  // The only border gets bare packets, and others wrapped ones.
  void host(Mac phone, bool bare) {
    post().deliver_host(kAddress, phone);
    const Stops stops{.borders = {kBorder}, .opens = kBorder, .alone = bare};
    post().exits().set_plan(kAddress, ExitPlan{stops, stops});
    phone_ = phone;
  }

  bool leaves(const Buffer& frame) {
    const Buffer out = border_.pass(Port::radio, frame);
    return !out.empty() && destination_of(out) == kInternetMac;
  }

  bool phone_sends(bool syn) {
    const tcp::Segment segment{.source_port = 1, .destination_port = 2, .acknowledges = !syn, .syn = syn};
    const Packet header{kGatewayMac, phone_, false, kAddress, kInternetIpv4};
    return leaves(post_.pass(Port::access, tcp_frame(header, tcp::encode(segment, 0))));
  }

  bool is_delivered(const Buffer& frame) {
    const Buffer out = post_.pass(Port::radio, border_.pass(Port::wire, frame));
    return !out.empty() && destination_of(out) == phone_;
  }

  bool server_sends(bool syn) {
    return is_delivered(
        tcp_frame(inward_, tcp::encode({.source_port = 2, .destination_port = 1, .syn = syn}, 0)));
  }

  bool opens(Ipv4 from, uint16_t port) {
    const tcp::Segment syn{.source_port = port, .destination_port = 2, .acknowledges = false, .syn = true};
    const Packet header{radio_mac(kBorder), radio_mac(0), false, from, kInternetIpv4};
    return leaves(tcp_frame(header, tcp::encode(syn, 0)));
  }

  // Within its budget.
  int opens_many(Ipv4 from, int count) {
    int opened = 0;
    for (int port = 1; port <= count; ++port, now_ += 1ms) opened += opens(from, port) ? 1 : 0;
    return opened;
  }

  const Packet inward_{wire_mac(kBorder), kInternetMac, false, kInternetIpv4, kAddress};
  Time now_{100s};

 private:
  Bench bench_{R"({"scenario": "test", "seconds": 10, "pool": "10.0.0.0/14"}
{"router": 0}
{"router": 1}
{"router": 2})"};
  Pool pool_{bench_.scenario.pool};
  TableWatch watch_{1};
  Rig post_{RouterFacts{0, pool_, false, false, watch_, bench_.world.tracer(0)}, now_};
  Rig border_{RouterFacts{kBorder, pool_, true, false, watch_, bench_.world.tracer(kBorder)}, now_};
  Mac phone_;
};

TEST_F(BorderTables, AConnectionThatBeganBareUnderTheLastHoldersNoteGoesOnWrapped) {
  note(leased_to(kLast));
  host(kNext, true);
  ASSERT_TRUE(phone_sends(true));
  note(leased_to(kNext));
  EXPECT_TRUE(server_sends(true));
  EXPECT_TRUE(phone_sends(false));
  host(kNext, false);
  EXPECT_TRUE(phone_sends(false));
  EXPECT_TRUE(server_sends(false));
}

TEST_F(BorderTables, TheNextHolderGetsNoAnswerOfABareConnection) {
  note(leased_to(kLast));
  host(kLast, true);
  ASSERT_TRUE(phone_sends(true));
  ASSERT_TRUE(server_sends(true));
  host(kNext, true);
  EXPECT_FALSE(server_sends(false));
}

TEST_F(BorderTables, WhatAnswersNoPhoneReachesWhoeverHasTheAddress) {
  note(leased_to(kLast));
  host(kNext, true);
  EXPECT_TRUE(is_delivered(udp_frame(inward_, {7, 9})));
  EXPECT_TRUE(is_delivered(udp_frame(inward_, {7, 9})));
}

TEST_F(BorderTables, AFlowFromOutsideBelongsToThePhoneThatAnswersIt) {
  note(leased_to(kLast));
  host(kLast, true);
  ASSERT_TRUE(is_delivered(udp_frame(inward_, {7, 9})));
  ASSERT_TRUE(leaves(udp_frame({radio_mac(kBorder), radio_mac(0), false, kAddress, kInternetIpv4}, {9, 7})));
  host(kNext, true);
  EXPECT_FALSE(is_delivered(udp_frame(inward_, {7, 9})));
}

TEST_F(BorderTables, AWholeDistrictsPhonesAndConnectionsAreKnown) {
  for (uint32_t phone = 0; phone < 60'000; ++phone) ASSERT_EQ(opens_many({kAddress.value + phone}, 5), 5);
  for (uint32_t phone = 0; phone < 60'000; ++phone) ASSERT_TRUE(bindings().idle({kAddress.value + phone}));
}

TEST_F(BorderTables, GreedyPhonesLeaveRoomForOthersAndRecover) {
  occupancy().places = 900;
  EXPECT_EQ(opens_many(kAddress, 900), 100);
  for (uint32_t phone = 1; phone < 8; ++phone) opens_many({kAddress.value + phone}, 900);
  EXPECT_EQ(opens_many({kAddress.value + 8}, 30), 30);
  now_ += 3s;
  bindings().sweep([](const os::Bindings::Each&) {});
  EXPECT_EQ(occupancy().bound, 0);
  EXPECT_EQ(opens_many(kAddress, 900), 100);
}

TEST_F(BorderTables, ASweepCountsAPhonesFlowsAgain) {
  occupancy().places = 900;
  ASSERT_EQ(opens_many(kAddress, 900), 100);
  now_ += 3s;
  const os::TrackedFlow kept{kAddress, Prefix::of(kInternetIpv4, 32), IPPROTO_TCP, 1 << 16 | 2};
  bindings().sweep([&](const os::Bindings::Each& each) { each(kept); });
  EXPECT_EQ(occupancy().bound, 1);
  EXPECT_TRUE(opens(kAddress, 5000));
}

TEST_F(BorderTables, TheRestAfterASlowSweepEndsSoon) {
  bindings().sweep([&](const os::Bindings::Each&) { now_ += 20s; });
  now_ += 19s;
  EXPECT_FALSE(bindings().sweep_is_due());
  now_ += 1s;
  EXPECT_TRUE(bindings().sweep_is_due());
}

TEST_F(BorderTables, TheRestEndsWhenTheTableIsFilling) {
  occupancy().places = 900;
  bindings().sweep([&](const os::Bindings::Each&) { now_ += 20s; });
  now_ += 2s;
  for (uint32_t phone = 0; phone < 449; ++phone) opens({kAddress.value + phone}, 1);
  EXPECT_FALSE(bindings().sweep_is_due());
  opens(kAddress, 2);
  EXPECT_TRUE(bindings().sweep_is_due());
}

// In every combination of what a border has noted and is shown, and of what a flow names.
TEST(Succession, KeepsAPhonesOwnFlowsAndLeavesItNoneOfAnothers) {
  const auto sender = [](Mac phone) { return os::sender_tag_of(leased_to(phone)); };
  for (const Mac before : {kLast, kNext}) {
    for (const Holder& noted : {leased_to(before), used_by(before)}) {
      for (const Holder& shown : {leased_to(kNext), used_by(kNext)}) {
        const os::Succession step{noted, shown};
        const bool leased = shown.phone == kNext;
        EXPECT_EQ(step.changes_hands(), before == kLast);
        EXPECT_EQ(step.changes_note(), before == kLast || (leased && noted.phone != kNext));
        EXPECT_TRUE(step.spares(sender(kNext)));
        EXPECT_EQ(step.spares(0), before == kNext);
        EXPECT_EQ(step.spares(sender(kLast)), !leased);
      }
    }
  }
}

TEST(Succession, SparesNothingIfTheTwoPhonesAreNamedAlike) {
  const os::Succession step{leased_to(kLast), leased_to(numbered_mac(3, 4097))};
  ASSERT_EQ(os::sender_tag_of(step.shown), os::sender_tag_of(step.noted));
  EXPECT_FALSE(step.spares(os::sender_tag_of(step.shown)));
}

}  // namespace
}  // namespace tidemesh::lab
