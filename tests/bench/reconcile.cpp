// Counts what it takes to find and move the locations that one router lacks, by marks and by range-based
// reconciliation. Nothing is lost or paced, so round trips are a lower bound on time.
#include <fmt/format.h>

#include "support/network.hpp"
#include "table/runs.hpp"
#include "table/table.hpp"

namespace tidemesh::table {
namespace {

constexpr Anchor kRouters = 1200;
constexpr uint32_t kPhones = 60'000;
constexpr uint32_t kRoamsPerTick = 72;  // each phone every 3.5 minutes

struct Replica : Table::Observer {
  Replica()
      : context(test::default_settings(), host, {0}, 1, Time{} + 1h),
        table(
            context, [](Anchor anchor) { return RouterId{anchor}; }, *this) {}
  void on_claim_merged(const Claim&, Anchor) override {}
  void on_claim_freed(const Claim&) override {}
  void on_moved(Ipv4, Location, Location) override {}
  void on_outdated(const Move&, Location) override {}
  void on_published(Lane) override {}

  void roam(Ipv4 address, Anchor to) {
    const Mark mark = table.mark({to, kLocations});
    table.append(to, {kLocations, mark, mark + 1, {{mark + 1, address, table.clock().now()}}});
  }

  test::RecordingHost host;
  Context context;
  Table table;
};

struct Cost {
  size_t finding = 0;
  size_t moving = 0;
  int round_trips = 0;
};

Cost by_marks(const Replica& ahead, const Replica& behind) {
  Writer rows;
  Writer pulls;
  Writer out;
  const Codec codec = ahead.table.start_writing(out);
  RunWriter writer(codec, out, SIZE_MAX);
  Run run;
  for (Anchor origin = 1; origin <= kRouters; ++origin) {
    const LogId log{origin, kLocations};
    rows.varint(ahead.table.mark(log)).varint(behind.table.mark(log));
    if (ahead.table.mark(log) == behind.table.mark(log)) continue;
    pulls.varint(origin).u8(kLocations).varint(behind.table.mark(log));
    ahead.table.read(log, behind.table.mark(log), SIZE_MAX, run);
    writer.write(origin, run);
  }
  writer.finish();
  return {rows.size() + pulls.size(), out.size(), 1};
}

// The two ends take turns. Each answers a range of addresses whose 4-byte sum differs with the sums of its 8
// parts, whose bounds are implied. The one that is ahead sends a range's locations once they are few.
Cost by_ranges(const Replica& ahead, const Replica& behind, size_t few) {
  using Range = std::pair<uint32_t, uint32_t>;
  const Pool& pool = ahead.context.settings.pool;
  const auto sum = [&](const Replica& replica, Range range) {
    uint32_t total = 0;
    for (uint32_t i = range.first; i < range.second; ++i) {
      const Location at = replica.table.location(pool.at(i));
      if (at.known()) total += mix(mix(uint64_t{i} << 16 | at.anchor) + at.version);
    }
    return total;
  };
  Writer sums;
  Writer out;
  BitWriter moves(out);
  Scale step(2);
  Scale age(8);
  int turns = 0;
  for (std::vector<Range> open{{0, pool.size()}}; !open.empty(); ++turns) {
    for (const Range& range : std::exchange(open, {})) {
      const uint32_t width = range.second - range.first;
      if (uint64_t{width} * kPhones / pool.size() <= few) {
        for (uint32_t i = range.first, last = i; i < range.second; ++i) {
          const Location at = ahead.table.location(pool.at(i));
          if (!at.known()) continue;
          moves.number(i - std::exchange(last, i), step);
          moves.put(at.anchor, std::bit_width(kRouters));
          moves.number(ahead.table.clock().now() - at.version, age);
        }
        continue;
      }
      for (uint32_t first = range.first; first < range.second; first += width / 8) {
        const Range part{first, first + width / 8};
        sums.u32(sum(ahead, part));
        if (sum(ahead, part) != sum(behind, part)) open.push_back(part);
      }
      sums.u8(0);  // which parts differ
    }
  }
  return {sums.size(), moves.size(), (turns + 1) / 2};
}

}  // namespace
}  // namespace tidemesh::table

int main() {
  using namespace tidemesh;
  using namespace table;
  Replica ahead;
  Replica behind;
  Random random(1);
  std::vector<Ipv4> phones;
  while (phones.size() < kPhones) {
    const Ipv4 address =
        ahead.context.settings.pool.at(2 + random.below(ahead.context.settings.pool.size() - 3));
    if (ahead.table.location(address).known()) continue;
    phones.push_back(address);
    const Anchor at = 1 + random.below(kRouters);
    for (Replica* replica : {&ahead, &behind}) replica->roam(address, at);
  }
  for (int tick = -2400; tick <= 4800; ++tick) {
    behind.context.now = ahead.context.now += Ticks(1);
    for (uint32_t i = 0; i < kRoamsPerTick; ++i) {
      const Ipv4 phone = phones[random.below(kPhones)];
      const Anchor to = 1 + random.below(kRouters);
      ahead.roam(phone, to);
      if (tick <= 0) behind.roam(phone, to);
    }
    if (tick != 0 && tick != 4 && tick != 40 && tick != 240 && tick != 4800) continue;
    fmt::print("{} s apart, as bytes to find + bytes to move, round trips:", tick / 4);
    for (const auto& [name, cost] : {std::pair("marks", by_marks(ahead, behind)),
                                     {"ranges of 2", by_ranges(ahead, behind, 2)},
                                     {"ranges of 15", by_ranges(ahead, behind, 15)}}) {
      fmt::print(" {} {} + {}, {};", name, cost.finding, cost.moving, cost.round_trips);
    }
    fmt::print("\n");
  }
}
