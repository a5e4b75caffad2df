#include "fuzz/recording.hpp"

#include <cassert>
#include <deque>
#include <set>
#include <utility>

#include "admin/second_copy.hpp"
#include "babel/wire.hpp"
#include "leasing/masks.hpp"
#include "mesh/messages.hpp"
#include "records/admissions.hpp"
#include "roaming/challenges.hpp"
#include "roaming/handover.hpp"
#include "support/phone_frames.hpp"
#include "table/bits.hpp"
#include "table/messages.hpp"

namespace tidemesh::fuzz {
namespace {

using namespace access::test;
using access::DhcpType;

// Enough for firm leases, even with two away.
constexpr uint8_t kRouters = 12;

// A star round router 2, with one more link between routers 0 and 1.
class Mesh {
 public:
  explicit Mesh(Mode mode) {
    for (uint8_t number = 0; number < kRouters; ++number) {
      routers_.emplace_back(mode, number);
      if (number != 2) link(number, 2, true);
    }
    link(0, 1, true);
  }

  void link(uint8_t a, uint8_t b, bool up) {
    for (const auto& ends : {std::pair(a, b), std::pair(b, a)}) {
      if (up) links_.insert(ends);
      if (!up) links_.erase(ends);
    }
  }

  void apply(uint8_t router, Step step) {
    routers_[router].apply(step);
    if (router != 0) return;
    for (; unrecorded_ >= 200ms; unrecorded_ -= 200ms) steps_.push_back({.kind = Step::Kind::idle, .who = 2});
    step.after_ms = std::exchange(unrecorded_, {}) / 1ms;
    steps_.push_back(std::move(step));
  }

  void hear(uint8_t router, Buffer frame) {
    apply(router, {.kind = Step::Kind::mended_frame, .bytes = std::move(frame)});
    run(150ms);
  }

  void run(Duration duration) {
    constexpr Duration kTick = 2ms;
    for (; duration > 0ms; duration -= kTick) {
      for (Subject& router : routers_) router.advance(kTick);
      unrecorded_ += kTick;
      for (uint8_t number = 0; number < kRouters; ++number) serve(number);
    }
  }

  void run_until(uint8_t router, bool (*done)(const Router&)) {
    for (int turns = 0; !done(routers_[router].router()); ++turns) {
      assert(turns < 100 && "the recording must reach the end of its story");
      run(100ms);
    }
  }

  Recording finish() { return {std::move(steps_), routers_[0].disk()}; }

 private:
  void serve(uint8_t number) {
    if (routers_[number].saving()) apply(number, {.kind = Step::Kind::saved});
    for (const auto& packet : routers_[number].take_packets()) {
      const bool multicast = packet.to == babel::kAllRouters;
      const auto kind = multicast ? Step::Kind::multicast : Step::Kind::unicast;
      for (const auto& [from, to] : links_) {
        if (from != number || (!multicast && packet.to != link_local(to))) continue;
        if (!random_.chance(0.05)) apply(to, {.kind = kind, .who = number, .bytes = packet.bytes});
      }
    }
  }

  std::deque<Subject> routers_;
  std::set<std::pair<uint8_t, uint8_t>> links_;
  Random random_{1};
  Duration unrecorded_{};
  std::vector<Step> steps_;
};

Buffer request(uint16_t number, uint32_t index) {
  return naming(DhcpType::request, phone(number), address(index)).frame();
}

Buffer arrive(uint16_t number, uint32_t index) { return arp(1, phone(number), address(index), kGateway); }

Buffer packet_of(Bytes message) {
  Writer body;
  babel::write_message(body, message);
  Writer packet;
  babel::write_header(packet, body.size());
  return packet.put(body.bytes()).take();
}

// Only a far larger merge than this story's would send one. It names an address, and has a claim on it.
Buffer disputed(uint32_t index) {
  Writer claims;
  table::BitWriter bits(claims.varint(1).number(1, 3));
  bits.put(index, std::bit_width(settings_for(Mode::anchored).pool.size() - 1));
  bits.put(0, 5);
  bits.put(phone(23).number(), 48);
  bits.put(0, 12);
  bits.finish();
  return packet_of(encode(table::Disputed{1, Buffer{0x57}, claims.bytes()}));
}

void talk_with_borders(Mesh& mesh) {
  // Phones list both borders, and each is asked whether it is still needed. Their hints follow them.
  for (const uint8_t router : {5, 0}) mesh.hear(router, arrive(4, 14));
  for (const uint8_t router : {0, 5}) mesh.hear(router, arrive(2, 12));
  mesh.run(12s);
  // Phones leave a lost router, whose heir is told.
  for (const uint8_t number : {3, 4}) mesh.hear(2, arrive(number, 10 + number));
  for (const uint8_t leaf : {1, 0}) {
    mesh.link(leaf, 2, false);
    mesh.run(1s);
  }
  mesh.run_until(0, [](const Router& router) { return router.status().routers == 2; });
  for (const uint8_t number : {3, 4}) mesh.hear(1, arrive(number, 10 + number));
  for (const uint8_t leaf : {0, 1}) mesh.link(leaf, 2, true);
  mesh.run_until(0, [](const Router& router) { return router.status().routers == kRouters; });
  // Two phones leave a router that is cut off, so their lists lack a border.
  for (const uint8_t number : {3, 4}) mesh.hear(6, arrive(number, 10 + number));
  mesh.link(6, 2, false);
  mesh.run_until(0, [](const Router& router) { return router.status().routers < kRouters; });
  mesh.hear(0, arrive(3, 13));
  mesh.hear(4, arrive(4, 14));
  mesh.link(6, 2, true);
  mesh.run_until(0, [](const Router& router) { return router.status().routers == kRouters; });
}

Recording record(Mode mode) {
  Mesh mesh(mode);
  for (const uint8_t border : {0, 5}) mesh.apply(border, {.kind = Step::Kind::uplink, .who = 1});
  mesh.run_until(0, [](const Router& router) { return router.status().ready; });
  mesh.run(1s);

  // Leases, roams to, from and past router 0, and endings.
  for (uint8_t number = 0; number < 5; ++number) mesh.hear(number, request(number, 10 + number));
  for (const uint8_t router : {1, 0, 4, 0}) mesh.hear(router, arrive(0, 10));
  for (const uint8_t router : {1, 6}) mesh.hear(router, arrive(3, 13));
  mesh.hear(0, Dhcp{.type = DhcpType::request, .from = phone(0), .ciaddr = address(10)}.frame());
  mesh.hear(1, Dhcp{.type = DhcpType::release, .from = phone(1), .ciaddr = address(11)}.frame());
  mesh.hear(2, naming(DhcpType::decline, phone(2), address(12)).frame());

  // Router 0 lends, borrows and is a witness. The old router names the peers of a phone that it has lost.
  for (uint8_t number = 0; number < kRouters; ++number) {
    const Mac mac = phone(30 + number);
    mesh.hear(number, Dhcp{.type = DhcpType::discover, .from = mac}.frame());
    // An offer that stayed open might be of an address that the story needs.
    mesh.hear(number, Dhcp{.type = DhcpType::release, .from = mac, .ciaddr = address(9)}.frame());
  }
  for (const uint8_t router : {4, 0}) {
    const Mac mac = phone(3);
    mesh.apply(router, {.kind = Step::Kind::station, .bytes = {mac.bytes.begin(), mac.bytes.end()}});
    mesh.hear(router, arrive(3, 13));
    mesh.hear(router, arp(1, mac, address(13), address(14)));
  }

  talk_with_borders(mesh);

  // The operator's messages, to and from router 0.
  for (const uint8_t router : {0, 4}) {
    mesh.apply(
        router,
        {.kind = Step::Kind::order, .who = router == 0 ? uint8_t{14} : uint8_t{10}, .bytes = {router}});
    mesh.run(500ms);
  }

  // A split with one address granted on both sides, then catch-up and the conflict.
  for (const uint8_t leaf : {0, 1}) mesh.link(leaf, 2, false);
  mesh.run(1500ms);
  mesh.hear(0, request(20, 20));
  mesh.hear(3, request(21, 20));
  mesh.hear(7, arrive(4, 14));
  for (const uint8_t side : {0, 3}) {
    mesh.run_until(side, [](const Router& router) { return !router.leases(address(20), 1).empty(); });
  }
  // A phone that keeps changing its wish makes its router borrow from router 0 and give back.
  for (uint32_t index = 40; index < 240; index += 50) {
    Dhcp wish = naming(DhcpType::discover, phone(22), address(index));
    wish.xid = index;
    mesh.hear(1, wish.frame());
  }
  mesh.link(0, 3, true);  // a new link, since the old one's session would just go on
  mesh.run_until(0, [](const Router& router) { return !router.conflicts().empty(); });
  // Either may have lost, and its lease ends with its NAK. That needs the word of ten routers.
  mesh.run_until(0, [](const Router& router) { return router.status().routers == kRouters; });
  for (const uint16_t number : {20, 21}) mesh.hear(0, request(number, 20));
  mesh.run_until(0, [](const Router& router) {
    return std::ranges::any_of(router.conflicts(), &ConflictView::settled);
  });

  mesh.apply(0, {.kind = Step::Kind::unicast, .who = 3, .bytes = disputed(21)});
  if (mode != Mode::authenticated)
    mesh.run_until(1, [](const Router& router) { return !router.leases(phone(23)).empty(); });

  // What a neighbour says once the pool has grown, and after a blackout.
  for (const Buffer& message : {encode(leasing::FormerSizes{9999, 64}), encode(table::CopyWord{9, {1}})})
    mesh.apply(0, {.kind = Step::Kind::unicast, .who = 3, .bytes = packet_of(message)});

  // Questions about a lease that is in use, about one that has been released, and about their admissions.
  mesh.hear(0, Dhcp{.type = DhcpType::release, .from = phone(1), .ciaddr = address(11)}.frame());
  for (const uint16_t number : {0, 1}) {
    const roaming::Challenge challenge{
        {.address = address(10 + number), .renewed = 1, .phone = phone(number)}};
    for (const Buffer& letter :
         {encode(challenge), encode(roaming::Ruling{challenge, true}),
          encode(roaming::Outbid{.address = challenge.winner.address, .version = 999, .held_at_age = 9s}),
          encode(roaming::Conceded{challenge.winner.address, 999}),
          encode(ownership::AskQuiet{1, challenge.winner.address, phone(2)}), encode(ownership::Quiet{1, 9s}),
          encode(ownership::Lapsed{{{address(40), phone(2), 9s, true}}}),
          encode(admin::SecondCopy::Keep{number,
                                         admin::Replicator::Place::of(records::admission_of(phone(number)))}),
          encode(admin::SecondCopy::Kept{number})}) {
      const Buffer letters = encode(mesh::Letters{{{.payload = letter}}});
      mesh.apply(0, {.kind = Step::Kind::unicast, .who = 3, .bytes = packet_of(letters)});
    }
  }

  // One MAC address at two routers at once, and then a neighbour's clean stop.
  for (int round = 0; round < 6; ++round) {
    for (const uint8_t router : {0, 3}) {
      mesh.hear(router, arp(2, phone(0), address(10), kGateway, kGatewayMac));
    }
  }
  mesh.apply(1, {.kind = Step::Kind::drain});
  mesh.run(500ms);
  return mesh.finish();
}

}  // namespace

const Recording& recording(Mode mode) {
  static std::map<Mode, Recording> made;
  if (!made.contains(mode)) made[mode] = record(mode);
  return made[mode];
}

}  // namespace tidemesh::fuzz
