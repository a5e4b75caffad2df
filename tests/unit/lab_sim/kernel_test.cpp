#include "sim/kernel.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <set>

#include "linux/bpf/wrapped.hpp"
#include "sim/table_watch.hpp"
#include "tcp/segment.hpp"
#include "unit/lab_sim/rig.hpp"
#include "unit/lab_world/bench.hpp"
#include "world/datagram.hpp"
#include "world/transmitter.hpp"

namespace tidemesh::lab {
namespace {

constexpr Ipv4 kAddress{0x0a000005};
constexpr Mac kPhone = numbered_mac(3, 1);

class Kernels : public testing::Test {
 protected:
  Kernels() {
    for (RouterIndex router = 0; router <= kBorder; ++router) {
      rigs.emplace_back(RouterFacts{router, pool, router == kBorder, true, watch, bench.world.tracer(router)},
                        now);
      views.push_back(&rigs.back().kernel);
    }
  }

  ModelForwarding& at(RouterIndex router) { return rigs[router].kernel.newest(); }

  void check(Duration t) {
    truth.advance(t);
    watch.check(Time{t}, views, truth);
  }

  // To whom router 1 passes on a packet between the phone and the internet, or zeros.
  Mac next_hop(bool outward) {
    Packet header{.to = radio_mac(1), .source = kInternetIpv4, .destination = kAddress};
    if (outward) std::swap(header.source, header.destination);
    const Buffer sent = rigs[1].pass(Port::radio, udp_frame(header, {1, 2}));
    return sent.empty() ? Mac{} : destination_of(sent);
  }

  Packet from_phone(bool v6 = false) const {
    return {kGatewayMac,  kPhone, v6, kAddress, kInternetIpv4, Ipv6{pool.subnet_of(kAddress).bytes},
            kInternetIpv6};
  }

  Bench bench{R"({"scenario": "test", "seconds": 10, "pool": "10.0.0.0/24"}
{"router": 0}
{"router": 1}
{"router": 2}
{"link": [0, 1]}
{"link": [1, 2]}
{"t": 5, "do": "cut", "links": [[0, 1]]})"};
  Pool pool{bench.scenario.pool, parse_prefix("2001:db8:1::/48")};
  Truth truth{bench.scenario};
  TableWatch watch{1};
  Time now{10s};
  std::deque<Rig> rigs;
  std::vector<const Kernel*> views;
};

TEST_F(Kernels, ThePoolNeverFallsToAShorterRoute) {
  at(1).route_prefix(Prefix::of(Ipv4{}, 0), via(0));
  EXPECT_EQ(next_hop(true), radio_mac(0));
  EXPECT_EQ(next_hop(false), Mac{});
  at(1).route_prefix(Prefix::of(kAddress, 32), via(2));
  EXPECT_EQ(next_hop(false), radio_mac(2));
  at(1).anchor_host(kAddress, {7, 7});
  EXPECT_EQ(next_hop(false), Mac{});
}

TEST_F(Kernels, APhoneMaySendOnlyFromTheAddressDeliveredToIt) {
  const auto admits = [&](Mac sender) {
    Packet header = from_phone();
    header.from = sender;
    return !rigs[0].pass(Port::access, udp_frame(header, {1, 2})).empty();
  };
  at(0).route_prefix(Prefix::of(Ipv4{}, 0), via(1));
  at(0).deliver_host(kAddress, kPhone);
  EXPECT_TRUE(admits(kPhone));
  EXPECT_FALSE(admits(numbered_mac(3, 2)));
  at(0).anchor_host(kAddress, {1, 1});
  EXPECT_FALSE(admits(kPhone));
}

TEST_F(Kernels, TheLastDaemonsRoutesHoldUntilTheNextTakesOver) {
  at(1).preserve(kSelf, {RouterId{1}});
  at(1).route_prefix(Prefix::of(kAddress, 32), via(0));
  rigs[1].start();
  at(1).route_prefix(Prefix::of(kAddress, 32), via(2));
  EXPECT_EQ(next_hop(false), radio_mac(0));
  at(1).take_over();
  EXPECT_EQ(next_hop(false), radio_mac(2));
}

TEST_F(Kernels, TheLabReadsAProbeThroughEitherWrappingInEitherFamily) {
  at(0).deliver_host(kAddress, kPhone);
  const Stops stops{.borders = {kBorder}, .opens = kBorder};
  at(0).exits().set_plan(kAddress, ExitPlan{stops, stops});
  at(0).anchor_router(kBorder, 1);
  at(0).route_anchor(1, via(kBorder));
  at(0).number_link(1, via(1));
  at(1).number_link(1, via(kBorder));
  at(0).set_detour(1, {.end = kBorder, .hops = {1, 1}});
  rigs[kBorder].kernel.sweep_bindings();
  for (const bool v6 : {false, true}) {
    for (const bool detoured : {false, true}) {
      at(0).detour_anchor(1, detoured ? 1 : 0);
      const Buffer plain = datagram_frame(from_phone(v6), {.id = {1, 2, 3}}, 160);
      const Buffer wrapped = rigs[0].pass(Port::access, plain);
      ASSERT_EQ(wrapped.size(), plain.size() + (detoured ? 32 : 8));
      const Packet packet = parse_packet(wrapped).value();
      EXPECT_EQ(packet.wrapping.size(), 4);
      EXPECT_EQ(Reader(packet.wrapping).u32(), bpf::Wrapping::of(kBorder, bpf::Purpose::last_stop, 0).word);
      EXPECT_EQ(packet.detour.size(), detoured ? 20 : 0);
      EXPECT_EQ(parse_datagram(packet).value().id.number, 3);
      EXPECT_FALSE(is_control(wrapped));

      Buffer out = rigs[kBorder].pass(Port::radio, detoured ? rigs[1].pass(Port::radio, wrapped) : wrapped);
      ASSERT_EQ(out.size(), plain.size());
      readdress(out, kGatewayMac, kPhone);
      set_ttl(out, v6, from_phone().ttl);
      EXPECT_EQ(out, plain);
    }
  }
}

TEST_F(Kernels, ARivalsConnectionIsToldApartAfterItsBorderRestarts) {
  const Stops stops{.borders = {kBorder}, .opens = kBorder};
  at(0).exits().set_plan(kAddress, ExitPlan{stops, stops});
  at(0).anchor_router(kBorder, 1);
  at(0).route_anchor(1, via(kBorder));
  Kernel& border = rigs[kBorder].kernel;
  const auto gets_out = [&](Mac phone, bool syn) {
    at(0).deliver_host(kAddress, phone);
    Packet header = from_phone();
    header.from = phone;
    const tcp::Segment segment{.source_port = 1, .destination_port = 2, .acknowledges = !syn, .syn = syn};
    const Buffer wrapped = rigs[0].pass(Port::access, tcp_frame(header, tcp::encode(segment, 0)));
    const Buffer out = rigs[kBorder].pass(Port::radio, wrapped);
    return !out.empty() && destination_of(out) == kInternetMac;
  };
  border.sweep_bindings();
  ASSERT_TRUE(gets_out(kPhone, true));
  Packet answer{wire_mac(kBorder), kInternetMac, false, kInternetIpv4, kAddress};
  rigs[kBorder].pass(
      Port::wire, tcp_frame(answer, tcp::encode({.source_port = 2, .destination_port = 1, .syn = true}, 0)));
  ASSERT_TRUE(gets_out(kPhone, false));

  at(kBorder).preserve(kSelf, {RouterId{1}});
  rigs[kBorder].start();
  border.sweep_bindings();
  at(kBorder).take_over();
  border.sweep_bindings();
  EXPECT_FALSE(gets_out(numbered_mac(3, 2), false));
  EXPECT_TRUE(gets_out(kPhone, false));
}

TEST_F(Kernels, NoPhoneIsGivenAWrongChecksum) {
  at(0).deliver_host(kAddress, kPhone);
  for (const bool v6 : {false, true}) {
    Buffer frame = datagram_frame(
        {radio_mac(0), {}, v6, kInternetIpv4, kAddress, kInternetIpv6, from_phone().source6}, {}, 161);
    count_replay(frame);
    EXPECT_FALSE(rigs[0].pass(Port::radio, frame).empty());
    ++frame.back();
    EXPECT_THROW(rigs[0].pass(Port::radio, frame), std::logic_error);
  }
}

TEST_F(Kernels, AShortFragmentWaitsBehindItsFirst) {
  at(1).route_prefix(Prefix::of(Ipv4{}, 0), via(0));
  at(1).pace(via(0), 4000);
  const auto leaves_at_once = [&](size_t bytes, uint8_t flags, uint8_t offset) {
    const Buffer payload(bytes);
    Buffer frame =
        udp_frame({.to = radio_mac(1), .source = kAddress, .destination = kInternetIpv4}, {1, 2, payload});
    frame[kEthernetHeader + 6] = flags;
    frame[kEthernetHeader + 7] = offset;
    set_ttl(frame, false, 64);
    return !rigs[1].pass(Port::radio, frame).empty();
  };
  constexpr uint8_t kMoreFragments = 0x20;
  ASSERT_TRUE(leaves_at_once(1400, 0, 0));
  ASSERT_FALSE(leaves_at_once(1400, kMoreFragments, 0));
  EXPECT_FALSE(leaves_at_once(100, 0, 176));
}

TEST_F(Kernels, ALoopIsTimedFromTheChangeThatMakesItToTheOneThatEndsIt) {
  for (Rig& rig : rigs) {
    rig.kernel.newest().anchor_host(kAddress, {1, 9});
    rig.kernel.newest().anchor_router(9, 1);
  }
  at(0).route_anchor(1, via(1));
  at(1).route_anchor(1, via(2));
  check(1s);
  EXPECT_TRUE(watch.idle());
  at(1).route_anchor(1, via(0));
  check(2s);
  at(0).route_anchor(1, std::nullopt);
  check(3s);
  ASSERT_EQ(watch.loops().size(), 1);
  EXPECT_EQ(watch.loops()[0].first, 2s);
  EXPECT_EQ(watch.loops()[0].last, 3s);
  EXPECT_TRUE(watch.idle());
}

// A daemon that is paused leaves an old location in its kernel, and one that restarts may have any or none.
// So this tries every location at each of three routers in a line, and every choice of heirs for one of them.
// The parameters are the family and the length of the IP packet.
class Stamps : public Kernels, public testing::WithParamInterface<std::pair<bool, size_t>> {
 protected:
  static constexpr RouterIndex kRouters = kBorder + 1;
  static constexpr std::array<uint16_t, 3> kVersions{0, 0xffff, 1};  // rising, across the wrap

  struct Location {
    int rank = -1;  // of its version
    RouterIndex router = 0;
    auto operator<=>(const Location&) const = default;
  };
  struct Journey {
    std::optional<RouterIndex> delivered_by;
    bool repeats = false;  // a router with the same stamp, but for its count of turns
  };

  Stamps() {
    for (RouterIndex here = 0; here < kRouters; ++here) {
      for (RouterIndex to = 0; to < kRouters; ++to) {
        if (to == here) continue;
        at(here).anchor_router(to, to + 1);
        at(here).route_anchor(to + 1, via(to > here ? here + 1 : here - 1));
      }
    }
  }

  void install(RouterIndex here, Location location) {
    if (location.rank < 0) return at(here).drop_host(kAddress);
    const uint16_t version = kVersions.at(location.rank);
    if (location.router != here)
      return at(here).anchor_host(kAddress,
                                  {static_cast<Anchor>(location.router + 1), location.router, version});
    at(here).deliver_host(kAddress, kPhone);
    at(here).set_version(kAddress, version);
  }

  Journey send_from(RouterIndex here, size_t length = GetParam().second) {
    const bool v6 = GetParam().first;
    now += 1s;  // or it would wait in a queue
    const Buffer payload(length - (v6 ? 48 : 28));
    const Buffer sent =
        udp_frame({radio_mac(here), {}, v6, kInternetIpv4, kAddress, kInternetIpv6, from_phone().source6},
                  {1, 2, payload});
    Buffer frame = sent;
    Journey journey;
    std::set<std::tuple<RouterIndex, uint32_t, uint16_t>> seen;
    std::set<std::tuple<RouterIndex, uint32_t, uint16_t>> seen_but_for_turns;
    for (long rank = 0;;) {
      frame = rigs[here].pass(Port::radio, frame);
      if (frame.empty()) return journey;
      Packet packet = parse_packet(frame).value();
      if (packet.to == kPhone) {
        set_ttl(frame, v6, parse_packet(sent).value().ttl);
        readdress(frame, destination_of(sent), {});
        EXPECT_EQ(frame, sent);
        return {here, journey.repeats};
      }
      EXPECT_LE(frame.size(), kEthernetHeader + kMtu);
      const uint32_t word = Reader(unfold(packet, pool.ipv6)).u32();
      const uint16_t version = packet.tag;
      const long next_rank = std::ranges::find(kVersions, version) - kVersions.begin();
      if (next_rank < std::exchange(rank, next_rank) || !seen.emplace(here, word, version).second) {
        ADD_FAILURE() << "a stamp has fallen, or come round again, at router " << here;
        return journey;
      }
      journey.repeats |= !seen_but_for_turns.emplace(here, word & ~bpf::Wrapping::kTurns, version).second;
      here = number_of(packet.to);
    }
  }
};

TEST_P(Stamps, NoTablesMakeALoopAndThoseThatRoamsLeaveDeliver) {
  constexpr int kLocations = 1 + kVersions.size() * kRouters;
  size_t sound_tables = 0;
  for (int choice = 0; choice < kLocations * kLocations * kLocations; ++choice) {
    std::array<Location, kRouters> held;
    for (int here = 0, rest = choice; here < int{kRouters}; ++here, rest /= kLocations) {
      if (const int own = rest % kLocations - 1; own >= 0)
        held.at(here) = {own / int{kRouters}, own % kRouters};
      install(here, held.at(here));
    }
    // The router that a location names has it or a later one, and only the latest is still delivered.
    const Location latest = std::ranges::max(held);
    const bool sound = std::ranges::all_of(held, [&](Location each) {
      return each.rank >= 0 && (each == latest ? held.at(each.router) == each : held.at(each.router) > each);
    });
    sound_tables += sound ? 1 : 0;
    for (int heirs = 0; heirs < 81; ++heirs) {
      const RouterIndex lost = heirs / 27;
      for (RouterIndex here = 0, rest = heirs; here < kRouters; ++here, rest /= kRouters) {
        for (RouterIndex other = 0; other < kRouters; ++other) {
          const bool has_heir = other == lost && rest % kRouters != lost;
          at(here).set_heir(other + 1, has_heir ? std::optional(rest % kRouters) : std::nullopt);
        }
      }
      const bool no_heirs = heirs % 27 == int(lost) * 13;
      for (RouterIndex first = 0; first < kRouters; ++first) {
        const Journey journey = send_from(first);
        if (!sound || !no_heirs) continue;
        EXPECT_EQ(journey.delivered_by, latest.router);
        EXPECT_FALSE(journey.repeats);
      }
      ASSERT_FALSE(HasFailure()) << "locations " << choice << ", heirs " << heirs;
    }
  }
  EXPECT_GT(sound_tables, 0U);
}

TEST_P(Stamps, APacketOfAnyLengthIsTurnedAndGivenAnHeir) {
  install(0, {1, 1});
  install(1, {2, 2});
  install(2, {2, 2});
  at(1).set_heir(3, 1);
  // Longer IPv4 goes in fragments, each of which is stamped.
  const size_t longest = GetParam().first ? kMtu : kMtu - bpf::kWrappingBytes;
  for (size_t length = GetParam().second; length <= longest; ++length)
    ASSERT_EQ(send_from(0, length).delivered_by, 2) << length;
}

INSTANTIATE_TEST_SUITE_P(Packets, Stamps,
                         testing::Values(std::pair(false, 28), std::pair(true, 48), std::pair(true, kMtu)));

TEST_F(Kernels, ALoopEndsWhenOneOfItsLinksIsCut) {
  at(0).route_prefix(Prefix::of(Ipv4{}, 0), via(1));
  at(1).route_prefix(Prefix::of(Ipv4{}, 0), via(0));
  for (const Duration t : {4s, 5s, 6s, 7s}) check(t);
  ASSERT_FALSE(watch.loops().empty());
  EXPECT_EQ(watch.loops().back().last, 5s);
}

}  // namespace
}  // namespace tidemesh::lab
