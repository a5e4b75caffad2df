#include "table/table.hpp"

namespace tidemesh::table {
namespace {

constexpr Duration kSweepInterval = 500ms;
constexpr size_t kClaimSweepParts = 16;
constexpr size_t kOriginsPerSweep = 3;

// A location can come before its lease, by as long as a merge takes.
constexpr Duration kUnleasedLocationLife = 2min;

// A superseded location is still passed on for a while. A router that skipped it before it had heard
// of the newer one would vouch for a route that it does not have.
constexpr Duration kSupersededLocationLife = 4s;

}  // namespace

Table::Table(Context& context, std::function<RouterId(Anchor)> id_of, Observer& observer)
    : context_(context),
      id_of_(std::move(id_of)),
      observer_(observer),
      clock_(context),
      absences_(clock_),
      claims_(id_of_),
      locations_(context.settings.pool),
      logs_(1),
      next_sweep_(context.now + kSweepInterval) {}

uint16_t Table::uptime() const { return (context_.now - context_.started) / 1s; }

Seconds Table::age(Location location) const {
  return Seconds(static_cast<uint16_t>(uptime() - location.learnt));
}

bool Table::beats(const Move& move, Location location) const {
  if (move.version != location.version) return move.version > location.version;
  return id_of_(move.anchor) > id_of_(location.anchor);
}

Codec Table::start_reading(Reader& in) {
  const Codec codec = Codec::start_reading(context_, in);
  if (in.ok()) clock_.observe(codec.reading());
  return codec;
}

std::span<const Table::Entry> Table::entries_after(LogId log, Mark mark) const {
  if (log.origin >= logs_.size()) return {};
  const auto& entries = logs_[log.origin][log.lane].entries;
  // The tail is what is nearly always wanted, and it is the part that is in the cache.
  const size_t most = std::min<size_t>(entries.size(), std::max(this->mark(log), mark) - mark);
  const auto tail = std::span(entries).last(most);
  return {std::ranges::upper_bound(tail, mark, {}, &Entry::seq), tail.end()};
}

std::vector<Move> Table::moves_after(Anchor anchor, Mark mark) const {
  std::vector<Move> moves;
  for (const Entry& entry : entries_after({anchor, kLocations}, mark)) {
    const Move move{entry.address, entry.version, anchor, entry.seq};
    if (move.is(location(move.address))) moves.push_back(move);
  }
  return moves;
}

bool Table::needed(LogId log, const Entry& entry) const {
  if (log.lane != kLocations) return claims_.find(entry.address, log, entry.seq) != nullptr;
  const Location current = location(entry.address);
  if (current.version == entry.version && current.anchor == log.origin) return true;
  // The second test stops a phone that never stands still from keeping its whole trail alive.
  return current.known() && age(current) < kSupersededLocationLife &&
         (clock_.since(entry.version) < 2 * kSupersededLocationLife ||
          entries_after(log, entry.seq).size() < 16);
}

void Table::read(LogId log, Mark from, size_t limit, Run& run) const {
  run.lane = log.lane;
  run.from = from;
  run.to = std::max(from, mark(log));
  run.records.clear();
  for (const Entry& entry : entries_after(log, from)) {
    if (run.records.size() == limit) {
      run.to = entry.seq - 1;
      break;
    }
    if (log.lane == kLocations) {
      if (needed(log, entry)) run.records.push_back({entry.seq, entry.address, entry.version});
    } else if (const Claim* claim = claims_.find(entry.address, log, entry.seq)) {
      run.records.push_back({.seq = entry.seq, .address = entry.address, .claim = *claim});
    }
  }
}

void Table::compact(LogId log) {
  auto& entries = logs_[log.origin][log.lane].entries;
  std::vector<Entry> kept;
  std::ranges::copy_if(entries, std::back_inserter(kept), [&](const Entry& e) { return needed(log, e); });
  entries = std::vector<Entry>();
  if (kept.empty()) return;
  entries.reserve(kept.size() + kept.size() / 2 + 4);
  entries.assign(kept.begin(), kept.end());
}

void Table::add(LogId log, const Run::Record& record) {
  if (log.lane != kLocations && claims_.size() >= Claims::kMaxRecords) {
    return context_.problem("table_full", "the lease table is full, and a record was dropped");
  }
  Log& own = logs_[log.origin][log.lane];
  if (own.entries.size() == own.entries.capacity()) compact(log);
  own.entries.push_back({record.seq, record.address, record.version});
  own.mark = record.seq;
  if (log.lane == kLocations) return merge({record.address, record.version, log.origin, record.seq});
  if (record.claim.until > context_.now && claims_.merge(record.claim, log, record.seq)) {
    observer_.on_claim_merged(record.claim);
  }
}

void Table::merge(const Move& move) {
  const Location before = location(move.address);
  if (move.is(before)) return;
  if (!beats(move, before)) return observer_.on_outdated(move, before);
  const Location after{move.version, move.anchor, uptime()};
  locations_.set(context_.settings.pool.index(move.address), after);
  observer_.on_moved(move.address, before, after);
}

void Table::append(Anchor origin, const Run& run) {
  const LogId log{origin, run.lane};
  grown(logs_, origin);
  for (const Run::Record& record : run.records) {
    if (record.seq > mark(log)) add(log, record);
  }
  logs_[origin][run.lane].mark = std::max(mark(log), run.to);
}

void Table::publish(const Claim& record) {
  // A renewal takes the place of its grant, so it can wait only if everyone has the claim. Some router
  // is nearly always dead, and that looks like a split, so old claims are taken to be known.
  const Stamp known = std::max(absences_.horizon(), clock_.ago(context_.settings.lease * 2 / 5));
  const bool routine = !record.ended() && !record.recalled && record.granted < known;
  const LogId log{kSelf, routine ? kRenewals : kGrants};
  add(log, {.seq = mark(log) + 1, .address = record.address, .claim = record});
  observer_.on_published(log.lane);
}

Claim Table::new_claim(Mac phone, Ipv4 address, Claim::State state, Seconds lease) const {
  Stamp stamp = clock_.now();
  for (const Claim& record : claims_.at(address)) stamp = std::max(stamp, record.granted + 1);
  return {until_for(context_.now, lease),         address, stamp, stamp,
          state > Claim::State::firm ? stamp : 0, phone,   state};
}

Move Table::publish_location(Ipv4 address, Stamp above, Duration age) {
  const LogId log{kSelf, kLocations};
  const Stamp version = std::max({clock_.ago(age), above + 1, location(address).version + 1});
  const Move move{address, version, kSelf, mark(log) + 1};
  add(log, {move.seq, address, move.version});
  observer_.on_published(log.lane);
  return move;
}

ClaimList Table::end_claims(Mac phone, Ipv4 address, Claim::State how, Duration at_least) {
  ClaimList endings;
  for (const Claim& record : claims_.at(address)) {
    if (record.phone != phone || !record.live(context_.now)) continue;
    Claim& ending = endings.emplace_back(record);
    ending.state = how;
    ending.recalled = false;
    ending.ended_at = clock_.now();
    ending.until = std::max(record.until, context_.now + at_least);
  }
  for (const Claim& ending : endings) publish(ending);
  return endings;
}

bool Table::has_records(Anchor origin) const {
  return origin < logs_.size() &&
         std::ranges::any_of(logs_[origin], [](const Log& log) { return !log.entries.empty(); });
}

void Table::forget(Anchor origin) {
  grown(logs_, origin) = {};
  absences_.forget(origin);
}

void Table::free_unleased_locations(Anchor origin) {
  for (const Move& move : moves_after(origin, 0)) {
    const Location before = location(move.address);
    if (age(before) < kUnleasedLocationLife || !claims_.at(move.address).empty()) continue;
    locations_.set(context_.settings.pool.index(move.address), {});
    observer_.on_moved(move.address, before, {});
  }
}

Time Table::poll() {
  if (context_.now < next_sweep_) return next_sweep_;
  for (const Claim& record : claims_.sweep(context_.now, kClaimSweepParts)) observer_.on_claim_freed(record);
  // A small district is not swept any faster for each of its logs than a large one.
  for (size_t i = 0; i < kOriginsPerSweep; ++i) {
    swept_origin_ = (swept_origin_ + 1) % std::max<size_t>(logs_.size(), 256);
    if (swept_origin_ >= logs_.size()) continue;
    const auto origin = static_cast<Anchor>(swept_origin_);
    free_unleased_locations(origin);
    for (const Lane lane : kLanes) compact({origin, lane});
  }
  return next_sweep_ = context_.now + kSweepInterval;
}

}  // namespace tidemesh::table
