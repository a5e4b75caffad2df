#include <gtest/gtest.h>

#include <optional>
#include <utility>

#include "base/time.hpp"
#include "linux/bpf/provider_gauge.hpp"

namespace tidemesh::bpf {
namespace {

constexpr __u32 kNearServer = 1;
constexpr __u32 kFarServer = 2;

class ProvidersQueue : public testing::Test {
 protected:
  void pass(Duration time) { now_ += time / 1ns; }
  void shake_hands(__u32 server, Duration trip) {
    gauge_.on_syn(now_, server, ++flow_);
    pass(trip);
    gauge_.on_syn_ack(now_, server, flow_);
  }
  std::optional<Duration> wait() {
    const __u32 least = std::exchange(gauge_.least_wait, 0);
    return least != 0 ? std::optional(1us * least) : std::nullopt;
  }

  ProviderGauge gauge_{};
  __u64 now_ = 1;
  __u32 flow_ = 0;
};

TEST_F(ProvidersQueue, IsWhatAHandshakeTakesBeyondItsOwnServersLeast) {
  shake_hands(kNearServer, 10ms);
  shake_hands(kFarServer, 200ms);
  EXPECT_EQ(wait(), std::nullopt);
  shake_hands(kFarServer, 200ms);
  EXPECT_LT(wait().value(), 1ms);
  shake_hands(kFarServer, 260ms);
  shake_hands(kNearServer, 100ms);
  EXPECT_NEAR(wait().value() / 1ms, 60, 2);
}

TEST_F(ProvidersQueue, IsNotTimedByARepeatedSyn) {
  shake_hands(kFarServer, 200ms);
  gauge_.on_syn(now_, kFarServer, flow_ + 1);
  pass(1s);
  shake_hands(kFarServer, 5ms);
  EXPECT_EQ(wait(), std::nullopt);
}

TEST_F(ProvidersQueue, IsNotSeenForEverInAPathThatHasGrownLonger) {
  shake_hands(kNearServer, 10ms);
  pass(4min);
  shake_hands(kNearServer, 60ms);
  EXPECT_LT(wait().value(), 1ms);
}

}  // namespace
}  // namespace tidemesh::bpf
