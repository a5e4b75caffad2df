// What one misbehaving phone can do to a whole router, and to the other phones there.
#include <gmock/gmock.h>

#include "router/router.hpp"
#include "support/idle_host.hpp"
#include "support/phone_frames.hpp"

namespace tidemesh::access::test {
namespace {

constexpr Ipv4 kHeld = address(9);

// A lone router, where phone 1 holds kHeld.
class Misbehaving : public testing::Test, public IdleHost {
 public:
  Misbehaving() : router(settings(true), *this, {.hardware = phone(0)}, now) {
    router.on_interface(now, 0, kLinkLocal);
    wait(10s);
    hear(naming(DhcpType::request, phone(1), kHeld).frame());
    wait(5s);
  }

  void hear(const Buffer& frame) { router.on_access_frame(now, now, frame); }
  void wait(Duration duration) {
    const Time end = now + duration;
    for (Time due = now; due <= end; due = saving ? now : due) {
      now = std::max(now, due);
      if (std::exchange(saving, false)) router.on_saved(now, "");
      due = router.poll(now);
    }
    now = end;
  }
  uint64_t count(std::string_view counter) const { return router.status().counters[counter]; }
  bool renews() {
    const uint64_t before = count("dhcp_acks");
    hear(Dhcp{.type = DhcpType::request, .ciaddr = kHeld}.frame());
    wait(2s);
    return count("dhcp_acks") == before + 1;
  }

  void save(Bytes /*bytes*/, bool /*replace*/) override {
    saving = true;
    ++saves;
  }
  void send_access(Bytes frame) override { sent.put(frame); }
  void deliver_host(Ipv4 to, Mac mac) override { deliveries.emplace_back(to, mac); }
  void drop_host(Ipv4 to) override { deliveries.emplace_back(to, Mac{}); }
  void deauthenticate(Mac mac) override { ousted.push_back(mac); }

  Time now = Time{} + 1h;
  bool saving = false;
  int saves = 0;
  Writer sent;
  std::vector<std::pair<Ipv4, Mac>> deliveries;
  std::vector<Mac> ousted;
  Router router;
};

TEST_F(Misbehaving, NothingThatItSaysTakesAnothersAddressOrRoute) {
  const Mac thief = phone(2);
  ASSERT_EQ(deliveries.back(), std::pair(kHeld, phone(1)));
  deliveries.clear();
  for (const Buffer& frame :
       {Dhcp{.type = DhcpType::release, .from = thief, .ciaddr = kHeld}.frame(),
        naming(DhcpType::decline, thief, kHeld).frame(), naming(DhcpType::request, thief, kHeld).frame(),
        Dhcp{.type = DhcpType::request, .from = thief, .ciaddr = kHeld}.frame(),
        arp(1, thief, kHeld, kGateway), arp(2, thief, kHeld, kHeld), udp(thief, kHeld, kGateway, 53, {}),
        ping6(thief, address6(9))}) {
    for (int second = 0; second < 5; ++second) {
      hear(frame);
      wait(1s);
    }
    ASSERT_TRUE(renews());
  }
  for (const auto& [to, mac] : deliveries) EXPECT_EQ(to == kHeld, mac == phone(1));
  EXPECT_THAT(ousted, testing::Not(testing::Contains(phone(1))));
}

TEST_F(Misbehaving, ThePrefixOfAnAddressThatItWasRefusedIsDeprecated) {
  hear(arp(1, phone(2), kHeld, kGateway));
  hear(ping6(phone(2), address6(9)));
  hear(naming(DhcpType::request, phone(2), address(10)).frame());
  wait(3s);
  const Buffer deprecated = Writer().zeros(12).put(Prefix::of(address6(9), 64).bytes).take();
  const Buffer all = sent.take();
  EXPECT_NE(std::search(all.begin(), all.end(), deprecated.begin(), deprecated.end()), all.end());
}

TEST_F(Misbehaving, ExchangesThatItKeepsOpenLeaveRoomForARenewal) {
  for (uint16_t stations = 2000; stations <= 7000; stations += 1000) {
    for (uint16_t number = 2; number < stations; ++number) {
      hear(Dhcp{.type = DhcpType::discover, .from = phone(number)}.frame());
    }
    wait(5s);
  }
  EXPECT_GT(count("dhcp_exchanges_full"), 0);
  EXPECT_TRUE(renews());
}

TEST_F(Misbehaving, RenewingAllTheTimeDoesNotWearOutTheFlash) {
  saves = 0;
  for (int second = 0; second < 3600; ++second) {
    hear(Dhcp{.type = DhcpType::request, .ciaddr = kHeld}.frame());
    wait(1s);
  }
  // The burst, the rate, and one free renewal for each quarter of a tentative lease.
  EXPECT_LE(saves, 120 + 3600 / 30 + 3600 / 30);
  wait(30s);
  EXPECT_TRUE(renews());
}

TEST_F(Misbehaving, MadeUpAddressesPushOutEachOtherAndNoGuest) {
  deliveries.clear();
  for (uint16_t number = 2; number < 20000; ++number) {
    hear(Dhcp{.type = DhcpType::discover, .from = phone(number)}.frame());
  }
  wait(1s);
  EXPECT_GT(count("stations_evicted"), 11000);
  EXPECT_THAT(deliveries, testing::IsEmpty());
  EXPECT_TRUE(renews());
}

TEST_F(Misbehaving, MadeUpAddressesPushOutNoListedStationEvenIfItsLeaseIsUnknown) {
  router.on_station(now, now, phone(30000), StationEvent::connected);
  hear(arp(1, phone(30000), address(10), kGateway));
  wait(1s);
  ASSERT_EQ(deliveries.back(), std::pair(address(10), phone(30000)));
  deliveries.clear();
  for (uint16_t number = 2; number < 20000; ++number) hear(solicit_router(phone(number)));
  EXPECT_GT(count("stations_evicted"), 0);
  EXPECT_THAT(deliveries, testing::IsEmpty());
}

}  // namespace
}  // namespace tidemesh::access::test
