#include "world/log.hpp"

#include <algorithm>
#include <numeric>
#include <tuple>

namespace tidemesh::lab {
namespace {

template <class Items>
auto gather(std::vector<Log>& logs, Items Log::*member) {
  std::vector<typename Items::value_type> all;
  for (Log& log : logs) {
    std::ranges::move(log.*member, std::back_inserter(all));
    log.*member = {};
  }
  return all;
}

// Each router's entries are in one log, in the order in which they happened.
template <class Items>
auto gather_in_order(std::vector<Log>& logs, Items Log::*member, Duration origin) {
  auto all = gather(logs, member);
  std::ranges::stable_sort(all, {}, [](const auto& item) { return std::pair(item.t, item.router); });
  for (auto& item : all) item.t -= origin;
  return all;
}

// Returns the position of each phone's first series.
std::vector<uint32_t> merge_series(std::vector<Log>& logs, Duration origin, size_t phones, Record& record) {
  auto opened = gather(logs, &Log::opened);
  std::vector<uint32_t> first(phones + 1);
  for (const Log::Opened& entry : opened) ++first[entry.series.phone + 1];
  std::partial_sum(first.begin(), first.end(), first.begin());
  record.series.resize(opened.size());
  for (Log::Opened& entry : opened)
    record.series.at(size_t{first[entry.series.phone]} + entry.number) = std::move(entry.series);

  for (const Log::Sent& sent : gather(logs, &Log::sent)) {
    std::vector<Probe>& probes = record.series.at(size_t{first[sent.id.phone]} + sent.id.series).probes;
    if (probes.size() <= sent.id.number) probes.resize(sent.id.number + 1);
    probes[sent.id.number] = {.sent = sent.t - origin,
                              .from = sent.from,
                              .address = sent.address,
                              .off_prefix = sent.off_prefix,
                              .exit = sent.exit};
  }
  for (const Log::Seen& seen : gather_in_order(logs, &Log::arrived, origin)) {
    Probe& probe = record.series.at(first.at(seen.id.phone) + seen.id.series).probes.at(seen.id.number);
    if (seen.stranger != kNone) {
      probe.stranger = seen.stranger;
    } else if (probe.arrived == kLost) {
      probe.arrived = seen.t;
      probe.to = seen.router;
    } else {
      probe.again = std::min(probe.again, seen.t);
    }
  }
  for (const ProbeId id : gather(logs, &Log::faded))
    record.series.at(first.at(id.phone) + id.series).probes.at(id.number).faded = true;
  return first;
}

std::vector<Path> merge_paths(std::vector<Log::Seen> passed, const std::vector<uint32_t>& first_series) {
  const auto probe_of = [&](const Log::Seen& seen) {
    return std::pair(first_series[seen.id.phone] + seen.id.series, seen.id.number);
  };
  std::ranges::stable_sort(passed, {}, probe_of);
  std::vector<Path> paths;
  for (const Log::Seen& seen : passed) {
    const auto [series, probe] = probe_of(seen);
    if (paths.empty() || paths.back().series != series || paths.back().probe != probe)
      paths.push_back({series, probe});
    paths.back().routers.push_back(seen.router);
  }
  return paths;
}

}  // namespace

void merge_logs(std::vector<Log>& logs, Time origin, const Scenario& scenario, Record& record) {
  const Duration shift = origin - Time{};
  record.sights = gather_in_order(logs, &Log::sights, shift);
  for (Sight& sight : record.sights) {
    if (sight.saw != Saw::ack && sight.saw != Saw::nak && sight.saw != Saw::request) continue;
    sight.asked -= shift;
    sight.requested -= shift;
  }
  record.table_events = gather_in_order(logs, &Log::table_events, shift);
  record.notices = gather_in_order(logs, &Log::notices, shift);
  record.connections = gather_in_order(logs, &Log::connections, shift);
  // Each is in the log of its phone's router, and not of its own.
  std::ranges::sort(record.connections);
  record.tables = gather_in_order(logs, &Log::tables, shift);
  std::ranges::sort(record.tables, {}, &TableDump::router);

  record.loops = gather(logs, &Log::loops);
  for (Loop& loop : record.loops) {
    loop.first -= shift;
    loop.last -= shift;
  }
  merge_loops(record.loops);

  const auto first_series = merge_series(logs, shift, scenario.phones.size(), record);
  record.paths = merge_paths(gather_in_order(logs, &Log::passed, shift), first_series);
  for (const Path& path : record.paths) std::ignore = record.series.at(path.series).probes.at(path.probe);

  record.deliveries = gather_in_order(logs, &Log::deliveries, shift);
  std::ranges::stable_sort(record.deliveries, {}, &Delivery::step);

  record.air = gather(logs, &Log::air);
  record.links.resize(scenario.links.size());
  for (Log::Used& used : gather(logs, &Log::used)) record.links[used.link][used.end] = std::move(used.use);
}

void merge_loops(std::vector<Loop>& loops) {
  std::ranges::sort(loops, {}, [](const Loop& loop) {
    return std::tuple(loop.in_tables, loop.address, loop.first, loop.last, loop.router);
  });
  std::vector<Loop> merged;
  for (const Loop& loop : loops) {
    if (!merged.empty() && merged.back().in_tables == loop.in_tables &&
        merged.back().address == loop.address && loop.first <= merged.back().last) {
      merged.back().last = std::max(merged.back().last, loop.last);
    } else {
      merged.push_back(loop);
    }
  }
  std::ranges::stable_sort(merged, {}, &Loop::first);
  loops = std::move(merged);
}

}  // namespace tidemesh::lab
