// Measures what a district's admissions cost a router: memory, flash, and traffic on lossy 2 Mbit/s links.
// Each lasts a day, and they come at an even rate. Links are in virtual time.
// Usage: bench_records ADMISSIONS [SEED]

#include <fmt/format.h>
#include <malloc.h>

#include "records/admissions.hpp"
#include "records/expiring_file.hpp"
#include "support/lone_set.hpp"
#include "unit/admin/town.hpp"

namespace tidemesh::test {
namespace {

struct Visitors {
  void admit_one(records::RecordSet& set) {
    set.consult_wall_clock(57 * 365 * 24h + set.context().now.time_since_epoch(), true);
    admit(set, visitor(random.next()), 24h);
  }
  Duration gap() const { return Duration(24h) / daily; }

  uint32_t daily;
  Random random;
};

double seconds_taken(const std::function<void()>& work) {
  const auto start = std::chrono::steady_clock::now();
  work();
  return (std::chrono::steady_clock::now() - start) / 1.0s;
}

// Returns the router's file after five days.
Buffer measure_one_router(Visitors& visitors) {
  const auto heap = [] { return mallinfo2().arena; };
  Buffer disk;
  disk.reserve(records::ExpiringFile::kLargest);
  const size_t heap_before = heap();
  LoneSet router(RouterId::first_of(1).value);
  records::ExpiringFile file(router.set, {});
  for (int day = 1; day <= 5; ++day) {
    size_t writes = 0;
    size_t bytes = 0;
    const double took = seconds_taken([&] {
      for (uint32_t i = 0; i < visitors.daily; ++i) {
        visitors.admit_one(router.set);
        router.run(visitors.gap());
        const auto write = file.next_write();
        if (!write) continue;
        carry_out(*write, disk);
        ++writes;
        bytes += write->bytes.size();
      }
    });
    fmt::print("day {}: heap {} kB; {} writes of {} kB in all; file {} kB; {:.1f} us for each admission\n",
               day, (heap() - heap_before) / 1000, writes, bytes / 1000, disk.size() / 1000,
               took * 1e6 / visitors.daily);
  }
  LoneSet restarted;
  fmt::print("loading the file: {:.2f} s\n",
             seconds_taken([&] { records::ExpiringFile(restarted.set, disk); }));
  return disk;
}

void measure_catch_up(AdminNet& net, std::string_view what) {
  const auto behind = [&] {
    bool any = false;
    for (size_t i = 0; i < net.size(); ++i) any |= net.peek(i).admin.replicator.catching_up();
    return any;
  };
  const uint64_t before = admin_bytes(net);
  net.run_until(behind, 1min);
  const Time start = net.now();
  if (!net.run_until([&] { return records_agree(net); }, 10min))
    throw std::runtime_error("the routers differ");
  const Duration took = net.now() - start;
  net.run(10s);
  fmt::print("{}: {:.1f} s, and {} kB on all links together\n", what, took / 1.0s,
             (admin_bytes(net) - before) / 1000);
}

void measure_links(Visitors& visitors, const Buffer& disk, uint64_t seed) {
  constexpr size_t kRouters = 12;
  constexpr size_t kReach = 3;
  constexpr size_t kMiddle = kRouters / 2;
  AdminNet net = town(kRouters, kReach, seed);
  net.lazy = true;
  for (size_t i = 0; i < kRouters; ++i) {
    net.start(i);
    records::ExpiringFile(net[i].admin.records, disk);
  }
  net.run(20s);
  const auto admit_for = [&](Duration time, Duration gap) {
    for (const Time end = net.now() + time; net.now() < end; net.run(gap))
      visitors.admit_one(net[visitors.random.chance(0.5) ? 0 : kRouters - 1].admin.records);
  };
  for (const int busier : {0, 1, 20}) {
    const auto [wake_ups, bytes] = std::pair(net.wake_ups, net.wire(kMiddle, kMiddle + 1).bytes);
    busier == 0 ? net.run(100s) : admit_for(100s, visitors.gap() / busier);
    fmt::print("{:.1f} admissions a second: {:.1f} wake-ups a second, and {:.1f} kbit/s on a link\n",
               1.0s * busier / visitors.gap(), (net.wake_ups - wake_ups) / 100.0 / kRouters,
               (net.wire(kMiddle, kMiddle + 1).bytes - bytes) * 8 / 100e3);
    net.run(20s);
  }
  for (const std::chrono::minutes length : {10min, 120min}) {
    const auto each_link_across = [&](void (AdminNet::*change)(size_t, size_t)) {
      for (size_t a = kMiddle - kReach; a < kMiddle; ++a) {
        for (size_t b = kMiddle; b <= a + kReach; ++b) (net.*change)(a, b);
      }
    };
    each_link_across(&AdminNet::cut);
    admit_for(length, visitors.gap());
    each_link_across(&AdminNet::mend);
    measure_catch_up(net, fmt::format("a merge after {} minutes", length.count()));
  }
  net.start(kMiddle);
  measure_catch_up(net, "a start with an empty disk");
}

}  // namespace
}  // namespace tidemesh::test

int main(int argc, char** argv) try {
  using namespace tidemesh::test;
  if (argc < 2) return std::fputs("Usage: bench_records ADMISSIONS [SEED]\n", stderr), 2;
  mallopt(M_MMAP_THRESHOLD, 64 << 10);  // as in the daemon
  const uint64_t seed = argc > 2 ? std::stoi(argv[2]) : 1;
  Visitors visitors{static_cast<uint32_t>(std::max(1, std::stoi(argv[1]))), tidemesh::Random(seed)};
  measure_links(visitors, measure_one_router(visitors), seed);
} catch (const std::exception& error) {
  std::fprintf(stderr, "bench_records: %s\n", error.what());
  return 1;
}
