#include <gtest/gtest.h>
#include <netinet/in.h>

#include "sim/kernel.hpp"
#include "sim/table_watch.hpp"
#include "unit/lab_world/bench.hpp"

namespace tidemesh::lab {
namespace {

// A border that has started afresh, and finds a flow in its connection tracking.
class FirstSweep : public testing::Test, Kernel::Outside {
 protected:
  FirstSweep() {
    kernel_.load(1, true);
    kernel_.newest().take_over();
  }

  // Once its peer has answered it here.
  bpf::Bid bid_for(const os::TrackedFlow& flow) {
    os::Bindings& bindings = kernel_.newest().exits().bindings();
    bindings.sweep([&](const os::Bindings::Each& each) { each(flow); });
    bpf::Binding binding = bindings.find(flow).value();
    binding.answered = 1;
    return binding.bid(binding.used, {});
  }

  os::TrackedFlow call_{Ipv4{0x0a000005}, Prefix::of(kInternetIpv4, 32), IPPROTO_UDP, 5000 << 16 | 5001};
  const bpf::Bid younger_rival_ = bpf::Bid::of(true, 10 * bpf::kBeatsPerSecond, 0);

 private:
  void transmit(Port /*port*/, Bytes /*frame*/) override {}
  void wake_at(Time /*time*/) override {}
  void on_socket(Port /*port*/, Bytes /*frame*/) override {}
  void on_delivered(Bytes /*frame*/) override {}
  void on_alerts() override {}

  Bench bench_{R"({"scenario": "test", "seconds": 10, "pool": "10.0.0.0/24"}
{"router": 0})"};
  Pool pool_{bench_.scenario.pool, parse_prefix("2001:db8:1::/48")};
  TableWatch watch_{1};
  Time now_{100s};
  Kernel kernel_{RouterFacts{0, pool_, true, true, watch_, bench_.world.tracer(0)}, *this, now_};
};

TEST_F(FirstSweep, ACallThatWorkedHereComesBack) {
  call_.answered = true;
  EXPECT_TRUE(bid_for(call_).beats(younger_rival_));
}

TEST_F(FirstSweep, ACallThatWasNeverAnsweredHereGoesBackToItsExit) {
  EXPECT_TRUE(younger_rival_.beats(bid_for(call_)));
}

}  // namespace
}  // namespace tidemesh::lab
