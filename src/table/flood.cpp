#include "table/flood.hpp"

#include <boost/range/iterator_range_core.hpp>
#include <utility>

namespace tidemesh::table {
namespace {

// More pulled records than this are a backlog. Multicasting one would load every link of this router,
// the one that it came in by included, so the neighbours are left to pull it too.
constexpr size_t kMaxPulledToMulticast = 4;
// Records that are still spreading are news, however many. A log that fell to being pulled at one hop
// would otherwise be pulled at every later one, just when links have no room for pulls.
constexpr Duration kStillSpreading = 4s;

constexpr size_t kMaxRunRecords = 64;
// About as many logs as fit one batch.
constexpr size_t kMaxPrefetched = 100;

// A session that takes longer is being fetched slowly, because it leads nowhere new.
constexpr Duration kMaxJoin = 2s;

}  // namespace

Flood::Flood(Context& context, Table& table, mesh::Mesh& mesh, OnBehind on_behind)
    : context_(context),
      table_(table),
      mesh_(mesh),
      on_behind_(std::move(on_behind)),
      vouching_(context, [this](Anchor origin) {
        queue({origin, kLocations});
        progress_[origin].healed = true;
      }) {}

void Flood::on_session_opened(NeighbourId neighbour) {
  open_.push_back(neighbour);
  unsynced_[neighbour] = context_.now;
}

void Flood::on_session_synced(NeighbourId neighbour) { unsynced_.erase(neighbour); }

void Flood::on_session_closed(NeighbourId neighbour) {
  std::erase(open_, neighbour);
  unsynced_.erase(neighbour);
  heard_[neighbour] = std::vector<Marks>();
  vouching_.on_session_closed(neighbour);
}

bool Flood::joining() const {
  return std::ranges::any_of(unsynced_,
                             [&](const auto& entry) { return context_.now - entry.second < kMaxJoin; });
}

void Flood::on_next_hop_changed(Anchor anchor) {
  table_.absences().on_route(anchor, mesh_.next_hop(anchor).has_value());
  const LogId log{anchor, kLocations};
  if (std::ranges::any_of(open_, [&](NeighbourId n) { return offers(n, log); })) on_behind_(log, false);
}

void Flood::forget(Anchor anchor) {
  grown_to(progress_, anchor) = {};
  vouching_.forget(anchor);
  for (auto& queue : queues_) std::erase(queue, anchor);
  for (const NeighbourId neighbour : open_) grown_to(heard_[neighbour], anchor) = {};
}

Mark Flood::heard(NeighbourId neighbour, LogId log) const {
  return log.origin < heard_[neighbour].size() ? heard_[neighbour][log.origin][log.lane] : 0;
}

// With no route to a router, its locations forward nothing and so cannot loop.
bool Flood::usable(NeighbourId neighbour, LogId log) const {
  return log.origin != kSelf &&
         (log.lane != kLocations || mesh_.next_hop(log.origin).value_or(neighbour) == neighbour);
}

Mark Flood::wanted_from(NeighbourId neighbour, LogId log) const {
  const auto found = log.lane == kLocations ? rechecks_.find(log.origin) : rechecks_.end();
  if (found == rechecks_.end()) return table_.mark(log);
  const Mark from = std::max(found->second.from, vouched(neighbour, log.origin));
  return from < found->second.to ? from : table_.mark(log);
}

bool Flood::offers(NeighbourId neighbour, LogId log) const {
  return heard(neighbour, log) > wanted_from(neighbour, log) && usable(neighbour, log);
}

void Flood::recheck(Anchor origin, Mark mark) {
  rechecks_.erase(origin);
  if (mark > 0) rechecks_[origin].to = mark;
}

std::vector<Mark> Flood::take_shown(Anchor origin) {
  const auto found = rechecks_.find(origin);
  return found == rechecks_.end() ? std::vector<Mark>() : std::exchange(found->second.shown, {});
}

void Flood::note_shown(NeighbourId neighbour, Anchor origin, const Run& run) {
  const auto found = rechecks_.find(origin);
  if (found == rechecks_.end() || run.lane != kLocations || mesh_.next_hop(origin) != neighbour) return;
  const Mark from = wanted_from(neighbour, {origin, kLocations});
  if (run.from > from || run.to <= from) return;
  for (const Run::Record& record : run.records) {
    if (record.seq > from) found->second.shown.push_back(record.seq);
  }
  found->second.from = run.to;
}

void Flood::note(NeighbourId neighbour, LogId log, Mark mark) {
  Mark& known = grown_to(heard_[neighbour], log.origin)[log.lane];
  known = std::max(known, mark);
}

void Flood::write_row(Anchor anchor, Writer& out) const {
  for (const Lane lane : kLanes) out.varint(table_.mark({anchor, lane}));
  if (const auto limit = vouching_.own_limit(anchor)) out.varint(*limit);
}

void Flood::read_row(NeighbourId neighbour, Anchor anchor, Reader& in) {
  const Marks marks{in.varint(), in.varint(), in.varint()};
  const Mark vouched = in.empty() ? marks[kLocations] : in.varint();
  if (!in.ok()) return;
  table_.absences().on_heard_of(anchor);
  vouching_.note(neighbour, anchor, vouched);
  for (const Lane lane : kLanes) {
    note(neighbour, {anchor, lane}, marks[lane]);
    if (offers(neighbour, {anchor, lane})) on_behind_({anchor, lane}, false);
  }
}

void Flood::queue(LogId log) {
  if (!std::exchange(grown_to(progress_, log.origin).queued[log.lane], true)) {
    queues_[log.lane].push_back(log.origin);
  }
}

mesh::Mesh::Listener::News Flood::news() const {
  size_t logs = 0;
  for (const auto& queue : queues_) logs += queue.size();
  return {logs, urgent_};
}

// True once all of the log has been written.
bool Flood::write_log(const Codec& codec, Writer& out, LogId log, size_t limit) {
  Progress& progress = progress_[log.origin];
  const Mark mark = table_.mark(log);
  const bool wanted = std::ranges::any_of(open_, [&](NeighbourId n) { return heard(n, log) < mark; });
  const bool records = wanted && !std::exchange(progress.mark_only[log.lane], false);
  table_.read(log, records ? progress.sent[log.lane] : mark, kMaxRunRecords, run_);
  if (log.lane == kLocations) {
    if (run_.skips_after(run_.from)) vouching_.on_skip(log.origin, run_.from);
    run_.vouched = !vouching_.own_limit(log.origin);
    if (run_.from == run_.to) progress.healed = false;
  }
  mesh_.write_anchor(out, log.origin);
  progress.sent[log.lane] = codec.write_run(out, run_, limit - out.size());
  return progress.sent[log.lane] == mark && !(log.lane == kLocations && progress.healed);
}

void Flood::prefetch_queued(Lane lane) const {
  const auto& queue = queues_[lane];
  const auto soon = boost::make_iterator_range_n(queue.begin(), std::min(queue.size(), kMaxPrefetched));
  for (const Anchor origin : soon) {
    table_.prefetch_log({origin, lane});
    __builtin_prefetch(&progress_[origin]);
  }
  for (const Anchor origin : soon) table_.prefetch_tail({origin, lane});
  for (const Anchor origin : soon) table_.prefetch_last_record({origin, lane});
}

void Flood::write_batch(Writer& out, size_t room) {
  const size_t limit = out.size() + room;
  const auto fits = [&] { return out.size() + Codec::kMaxRunOverhead + Codec::kMaxRecordSize <= limit; };
  if (!fits()) return;
  const Codec codec = table_.start_writing(out);
  for (const Lane lane : {kGrants, kRenewals, kLocations}) {
    auto& queue = queues_[lane];
    if (fits()) prefetch_queued(lane);
    while (!queue.empty() && fits()) {
      const Anchor origin = queue.front();
      queue.pop_front();
      if (write_log(codec, out, {origin, lane}, limit)) {
        progress_[origin].queued[lane] = false;
      } else {
        queue.push_back(origin);
      }
    }
  }
  urgent_ = false;
}

bool Flood::take(NeighbourId neighbour, Anchor origin, const Run& run) {
  const LogId log{origin, run.lane};
  note(neighbour, log, run.to);
  vouching_.note(neighbour, origin, run);
  if (!offers(neighbour, log) || run.to <= table_.mark(log)) return false;
  if (run.from > table_.mark(log)) {
    on_behind_(log, run.from != run.to);
    return false;
  }
  const Mark mark = table_.mark(log);
  if (run.lane == kLocations && run.skips_after(mark)) vouching_.on_skip(origin, mark);
  table_.append(origin, run);
  queue(log);
  return true;
}

// Most runs are old news that another neighbour brought first, so the batch is skimmed for the rest.
void Flood::read_batch(NeighbourId neighbour, Reader& in) {
  if (in.empty()) return;
  const Codec codec = table_.start_reading(in);
  struct Skimmed {
    LogId log;
    Mark to;
    Ipv4 address;
    Reader in;
  };
  boost::container::small_vector<Skimmed, 128> runs;
  while (!in.empty()) {
    const auto origin = mesh_.read_anchor(neighbour, in);
    const Reader start = in;
    codec.read_run(in, run_);
    if (!in.ok() || !origin) continue;
    vouching_.note(neighbour, *origin, run_);
    const Ipv4 address = run_.records.empty() ? context_.settings.pool.at(0) : run_.records[0].address;
    runs.push_back({{*origin, run_.lane}, run_.to, address, start});
    __builtin_prefetch(&grown_to(heard_[neighbour], *origin));
    table_.prefetch_log(runs.back().log);
  }
  for (const Skimmed& run : runs) {
    note(neighbour, run.log, run.to);
    if (rechecks_.contains(run.log.origin) && offers(neighbour, run.log)) on_behind_(run.log, false);
    if (run.to <= table_.mark(run.log)) continue;
    __builtin_prefetch(&grown_to(progress_, run.log.origin));
    table_.prefetch_tail(run.log);
    table_.prefetch_address(run.log.lane, run.address);
  }
  for (Skimmed& run : runs) {
    if (run.to <= table_.mark(run.log) || !usable(neighbour, run.log)) continue;
    codec.read_run(run.in, run_);
    take(neighbour, run.log.origin, run_);
  }
}

void Flood::take_pulled(NeighbourId neighbour, Anchor origin, const Run& run) {
  note_shown(neighbour, origin, run);
  if (!take(neighbour, origin, run) || run.records.size() <= kMaxPulledToMulticast) return;
  const Run::Record& oldest = run.records.front();
  const Stamp stamp = run.lane == kLocations ? oldest.version : oldest.claim.renewed;
  if (table_.clock().since(stamp) > kStillSpreading) progress_[origin].mark_only[run.lane] = true;
}

}  // namespace tidemesh::table
