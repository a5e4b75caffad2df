// Cuts through a ring of routers, and times in virtual time how long all routes take to go the other way.
#include <fmt/core.h>

#include "unit/mesh/node.hpp"

namespace tidemesh::test {
namespace {

constexpr uint64_t kSeeds = 7;

struct Ring {
  size_t length;
  size_t width;
  double loss;
};

Duration outage(const Ring& ring, uint64_t seed) {
  MeshNetwork net(ring.length * ring.width, seed);
  net.lazy = true;
  const auto across = [&](size_t column, auto action) {
    for (size_t a = 0; a < ring.width; ++a) {
      for (size_t b = a > 0 ? a - 1 : 0; b < std::min(a + 2, ring.width); ++b)
        action(column * ring.width + a, (column + 1) % ring.length * ring.width + b);
    }
  };
  const auto link = [&](size_t a, size_t b) { net.link(a, b, {.loss = ring.loss}); };
  for (size_t column = 0; column < ring.length; ++column) across(column, link);
  for (size_t i = 0; i < net.size(); ++i) {
    if (i % ring.width != 0) link(i - 1, i);
  }

  Random random(seed);
  const auto run_with_news = [&](Duration time) {
    for (; time > 0s; time -= 5ms) {
      net[random.below(net.size())].step();
      net.run(5ms);
    }
  };
  net.run(6s);
  run_with_news(3s);
  across(0, [&](size_t a, size_t b) { net.cut(a, b); });
  const Time cut = net.now();
  while (!net.connected() && net.now() < cut + 10s) run_with_news(20ms);
  return net.now() - cut;
}

}  // namespace
}  // namespace tidemesh::test

int main() try {
  using namespace tidemesh;
  for (const test::Ring ring :
       {test::Ring{65, 1, 0.1}, {60, 1, 0.3}, {40, 3, 0.1}, {40, 3, 0.3}, {65, 3, 0.1}}) {
    std::vector<Duration> outages;
    for (uint64_t seed = 1; seed <= test::kSeeds; ++seed) outages.push_back(test::outage(ring, seed));
    std::ranges::sort(outages);
    fmt::print("{} long, {} wide, {:.0f}% loss: median {} ms, worst {} ms\n", ring.length, ring.width,
               100 * ring.loss, outages[outages.size() / 2] / 1ms, outages.back() / 1ms);
  }
} catch (const std::exception& error) {
  std::fprintf(stderr, "bench_detour: %s\n", error.what());
  return 2;
}
