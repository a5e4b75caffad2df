// Whole routers, whose stewards are asked for addresses that are not simply free.
#include "../roaming/street.hpp"

namespace tidemesh::roaming::test {
namespace {

using Steward = Street;

TEST_F(Steward, APhoneThatNamesAnAddressKeepsItThoughAnotherHasDeclinedIt) {
  uint16_t number = 0;
  for (const Duration later : {1s, 181s}) {
    for (const bool renews : {false, true}) {
      number += 2;
      const Phone& first = join(number, address(7 + number), 0);
      send(first, naming(DhcpType::decline, first.mac, first.address).frame());
      run(later);
      const Phone& second = stranger(number + 1, first.address);
      const Dhcp renewal{.type = DhcpType::request, .from = second.mac, .ciaddr = second.address};
      renews ? send(second, renewal.frame()) : ask_for_lease(second);
      EXPECT_TRUE(run_until(2s, [&] { return second.acks > 0; })) << number;
    }
  }
}

TEST_F(Steward, ARapidCommitThatHasWaitedMakesNoClaimUntilThePhoneAsksAgain) {
  cut_power();
  const Phone& asker = stranger(1, {});
  const Buffer discover = Dhcp{.type = DhcpType::discover, .from = asker.mac, .options = {{80, {}}}}.frame();
  send(asker, discover);
  run(5s);
  EXPECT_TRUE(posts[0].router->leases(asker.mac).empty());
  send(asker, discover);
  run(1s);
  EXPECT_EQ(posts[0].router->leases(asker.mac).size(), 1);
}

TEST_F(Steward, AnOfferBeyondACutDoesNotHoldUpAPhoneThatUsesTheAddress) {
  // Some of these are borrowed from the routers beyond.
  constexpr uint16_t kOffers = 8;
  const auto wished = [](uint16_t number) { return address(7 + 8000 * number); };
  for (uint16_t number = 0; number < kOffers; ++number) {
    const Phone& gone = stranger(1 + number, wished(number));
    send(gone, naming(DhcpType::discover, gone.mac, gone.address).frame());
  }
  run(1s);
  cut(0);
  run(3s);
  for (uint16_t number = 0; number < kOffers; ++number)
    EXPECT_EQ(join(11 + number, wished(number), 1).acks, 1);
}

TEST_F(Steward, AnOfferThatAPowerCutLeftOpenIsRecalled) {
  // At least two of these routers borrow from another.
  for (uint16_t at = 0; at < 3; ++at) {
    Phone& gone = stranger(1 + at, address(7 + at));
    gone.at = at;
    send(gone, naming(DhcpType::discover, gone.mac, gone.address).frame());
  }
  run(1s);
  cut_power();
  run(5s);
  for (uint16_t number = 0; number < 3; ++number)
    EXPECT_EQ(join(11 + number, address(7 + number), 1).acks, 1);
}

}  // namespace
}  // namespace tidemesh::roaming::test
