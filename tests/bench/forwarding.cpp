// What a change of route costs. It needs root, and works in a network namespace of its own.
#include <sched.h>

#include <cstdlib>
#include <ctime>
#include <filesystem>

#include "base/random.hpp"
#include "linux/kernel/interfaces.hpp"

namespace {

using namespace tidemesh;

constexpr uint32_t kHosts = 60'000;
constexpr Anchor kAnchors = 1200;
// About what one wake-up brings in a storm.
constexpr uint32_t kBatch = 16;

struct Links final : os::Interfaces::Listener {
  explicit Links(os::NextHops& hops) : next_hops(hops) {}
  void on_mesh_link(InterfaceId interface, const std::optional<os::MeshLink>& link) override {
    next_hops.set_link(interface, link);
  }
  void on_links() override {}

  os::NextHops& next_hops;
};

void measure() {
  os::check(unshare(CLONE_NEWNET), "cannot make a network namespace");
  if (std::system("ip link add mesh0 up type veth peer name peer && ip link set peer up") != 0) {
    throw std::runtime_error("cannot make a veth pair");
  }
  const Pool pool{.ipv4 = *parse_prefix("100.64.0.0/14")};
  const std::string undo = std::filesystem::temp_directory_path() / fmt::format("bench-{}.undo", getpid());
  os::EventLoop loop;
  os::Kernel kernel(pool, undo);
  Links links(kernel.next_hops);
  os::Interfaces interfaces({.mesh = {"mesh0"}}, loop, kernel, links);
  kernel.forwarding.take_over();
  for (interfaces.poll(os::now()); !kernel.next_hops.link(0); interfaces.poll(os::now())) {
    loop.wait(kNever);
    loop.run_handlers();
  }

  while (kernel.routes.comparing()) kernel.routes.compare_more();

  const auto micros_each = [&](uint32_t count, const std::function<void(uint32_t)>& change) {
    const std::clock_t start = std::clock();
    for (uint32_t i = 0; i < count; ++i) {
      change(i);
      if (i % kBatch == kBatch - 1) kernel.netlink.flush();
    }
    kernel.netlink.flush();
    return 1e6 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC / count;
  };
  Random random(1);
  const auto move_anchor = [&](uint32_t i) {
    Ipv6 neighbour = kGatewayLinkLocal;
    neighbour.bytes.back() = 10 + random.below(6);
    kernel.forwarding.route_anchor(1 + i % kAnchors, NextHop{0, neighbour});
  };
  const auto move_host = [&](uint32_t i) {
    const auto anchor = static_cast<Anchor>(1 + random.below(kAnchors));
    kernel.forwarding.anchor_host(pool.at(2 + mix(i % kHosts) % (pool.size() - 3)), {anchor, anchor, 1});
  };
  micros_each(kAnchors, move_anchor);
  const double fill = micros_each(kHosts, move_host) * kHosts / 1000;
  const double host = micros_each(2 * kHosts, move_host);
  const double anchor = micros_each(5 * kAnchors, move_anchor);
  const os::Netlink::Batch written = kernel.netlink.done();
  os::Listing listing{.after = written};
  const double list = micros_each(1, [&](uint32_t) {
    listing.read(kernel.netlink);
    listing.routes = os::read_routes(kernel.netlink);
  });
  double step = micros_each(1, [&](uint32_t) { kernel.routes.compare(std::move(listing)); });
  double compare = step;
  while (kernel.routes.comparing()) {
    const double one = micros_each(1, [&](uint32_t) { kernel.routes.compare_more(); });
    compare += one;
    step = std::max(step, one);
  }
  std::filesystem::remove(undo);
  if (kernel.netlink.done() != written) throw std::runtime_error("the comparison found a difference");
  if (kernel.netlink.failures() != 0) throw std::runtime_error("the kernel refused some changes");
  fmt::print("{:8} {:9.1f} ms {:9.3f} us {:11.3f} us {:7.2f} ms {:7.2f} ms {:9.2f} ms\n", "", fill, host,
             anchor, list / 1000, compare / 1000, step / 1000);
}

}  // namespace

int main() try {
  fmt::print("CPU time {:>12} {:>12} {:>14} {:>10} {:>10} {:>12}\n", "60,000 hosts", "move a host",
             "move an anchor", "list", "compare", "longest step");
  measure();
  return 0;
} catch (const std::exception& error) {
  os::log_line(error.what());
  return 1;
}
