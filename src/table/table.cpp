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

std::vector<Move> Table::moves_after(Anchor anchor, Mark mark) const {
  std::vector<Move> moves;
  if (mark >= this->mark({anchor, kLocations})) return moves;
  for (const MoveEntry& entry : logs_[anchor].moves.after(mark)) {
    const Move move{entry.address, entry.version, anchor, entry.seq};
    if (move.is(location(move.address))) moves.push_back(move);
  }
  return moves;
}

bool Table::needed(Anchor origin, const MoveEntry& entry) const {
  const Location current = location(entry.address);
  if (current.version == entry.version && current.anchor == origin) return true;
  // The second test stops a phone that never stands still from keeping its whole trail alive.
  return current.known() && age(current) < kSupersededLocationLife &&
         (clock_.since(entry.version) < 2 * kSupersededLocationLife ||
          mark({origin, kLocations}) - entry.seq < 16);
}

void Table::read(LogId log, Mark from, size_t limit, Run& run) const {
  run.lane = log.lane;
  run.from = from;
  run.to = std::max(from, mark(log));
  run.records.clear();
  if (run.to == from) return;
  const auto has_room = [&](Mark seq) {
    if (run.records.size() == limit) run.to = seq - 1;
    return run.records.size() < limit;
  };
  if (log.lane == kLocations) {
    for (const MoveEntry& entry : logs_[log.origin].moves.after(from)) {
      if (!has_room(entry.seq)) return;
      if (needed(log.origin, entry)) run.records.push_back({entry.seq, entry.address, entry.version});
    }
    return;
  }
  for (const ClaimEntry& entry : claim_log(log).after(from)) {
    if (!has_room(entry.seq)) return;
    if (const Claim* claim = claims_.find(entry.position, log, entry.seq)) {
      run.records.push_back({.seq = entry.seq, .address = claim->address, .claim = *claim});
    }
  }
}

void Table::prefetch_log(LogId log) const {
  if (log.origin >= logs_.size()) return;
  __builtin_prefetch(&logs_[log.origin].marks);
  if (log.lane != kLocations) __builtin_prefetch(&claim_log(log));
}

void Table::prefetch_tail(LogId log) const {
  if (log.origin >= logs_.size()) return;
  if (log.lane == kLocations) return __builtin_prefetch(logs_[log.origin].moves.last());
  __builtin_prefetch(claim_log(log).last());
}

void Table::prefetch_last_record(LogId log) const {
  if (log.lane == kLocations) {
    if (const MoveEntry* last = logs_[log.origin].moves.last()) prefetch_address(log.lane, last->address);
  } else if (const ClaimEntry* last = claim_log(log).last()) {
    claims_.prefetch(last->position);
  }
}

void Table::prefetch_address(Lane lane, Ipv4 address) const {
  if (lane == kLocations) return locations_.prefetch(context_.settings.pool.index(address));
  claims_.prefetch(address);
}

void Table::compact(LogId log) {
  if (log.lane == kLocations) {
    auto& moves = logs_[log.origin].moves;
    for (const MoveEntry& entry : moves.after(0)) prefetch_address(kLocations, entry.address);
    return moves.compact([&](const MoveEntry& entry) { return needed(log.origin, entry); });
  }
  for (const ClaimEntry& entry : claim_log(log).after(0)) claims_.prefetch(entry.position);
  claim_log(log).compact(
      [&](const ClaimEntry& entry) { return claims_.find(entry.position, log, entry.seq); });
}

void Table::add(const Move& move) {
  Logs& logs = logs_[move.anchor];
  if (logs.moves.full()) compact({move.anchor, kLocations});
  logs.moves.add({move.seq, move.address, move.version});
  logs.marks[kLocations] = move.seq;
  merge(move);
}

void Table::add(LogId log, Mark seq, const Claim& record) {
  if (claims_.size() >= Claims::kMaxRecords) {
    return context_.problem("table_full", "the lease table is full, and a record was dropped");
  }
  logs_[log.origin].marks[log.lane] = seq;
  if (record.until <= context_.now) return;
  const auto position = claims_.merge(record, log, seq);
  if (!position) return;
  if (claim_log(log).full()) compact(log);
  claim_log(log).add({seq, *position});
  observer_.on_claim_merged(record, log.origin);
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
  grown_to(logs_, origin);
  for (const Run::Record& record : run.records) prefetch_address(run.lane, record.address);
  for (const Run::Record& record : run.records) {
    if (record.seq <= mark(log)) continue;
    if (run.lane == kLocations) {
      add({record.address, record.version, origin, record.seq});
    } else {
      add(log, record.seq, record.claim);
    }
  }
  logs_[origin].marks[run.lane] = std::max(mark(log), run.to);
}

void Table::publish(const Claim& record) {
  // A renewal takes the place of its grant, so it can wait only if everyone has the claim. Some router
  // is nearly always dead, and that looks like a split, so old claims are taken to be known.
  const Stamp known = std::max(absences_.horizon(), clock_.ago(context_.settings.lease * 2 / 5));
  const bool routine = !record.ended() && !record.recalled && record.granted < known;
  const LogId log{kSelf, routine ? kRenewals : kGrants};
  add(log, mark(log) + 1, record);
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
  add(move);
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
  if (origin >= logs_.size()) return false;
  return !logs_[origin].moves.empty() || !std::ranges::all_of(logs_[origin].claims, &Log<ClaimEntry>::empty);
}

void Table::forget(Anchor origin) {
  grown_to(logs_, origin) = {};
  absences_.forget(origin);
}

void Table::free_unleased_locations(Anchor origin) {
  const std::vector<Move> moves = moves_after(origin, 0);
  for (const Move& move : moves) claims_.prefetch(move.address);
  for (const Move& move : moves) {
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
    for (const Lane lane : kLanes) compact({origin, lane});
    free_unleased_locations(origin);
  }
  return next_sweep_ = context_.now + kSweepInterval;
}

}  // namespace tidemesh::table
