#include "table/table.hpp"

#include <fmt/format.h>

#include <utility>

#include "base/chore.hpp"

namespace tidemesh::table {
namespace {

constexpr Duration kSweepInterval = 500ms;
constexpr size_t kClaimSweepParts = 16;
constexpr size_t kOriginsPerSweep = 3;
// More origins than this share the time that so many take, since a dead run is forgotten only after some
// rounds.
constexpr size_t kOriginsInLongestRound = 1200;
constexpr size_t kEntriesAtOnce = 128;
constexpr Stamp kTicksPerSecond = 1s / Ticks(1);

// A location can come before its lease, by as long as a merge takes.
constexpr Duration kUnleasedLocationLife = 2min;

// A router that delivers to a phone repeats an overdue location within this time.
constexpr Duration kTimeToRepeat = 1min;

// A superseded location is still passed on for a while, since a router that skips one cannot vouch for
// that log until the newer one must have reached it too.
constexpr Duration kSupersededLocationLife = 4s;
// So one this young is passed on in any case. Ages are kept in whole seconds, and stamps in ticks.
constexpr Stamp kFreshTicks = (kSupersededLocationLife - 1s) / Ticks(1) - 1;

// A location comes with its sender's clock, so only one that this router does not follow leads by so much.
constexpr Duration kMostLead = 1h;

bool is_fresh(Stamp version, Stamp now) { return now - version <= kFreshTicks; }

}  // namespace

Table::Table(Context& context, std::function<RouterId(Anchor)> id_of, Observer& observer)
    : context_(context),
      id_of_(std::move(id_of)),
      observer_(observer),
      clock_(context),
      absences_(clock_),
      claims_(context.settings.pool, context.now, id_of_),
      locations_(context.settings.pool.size()),
      next_sweep_(context.now + kSweepInterval) {
  grow_to(kSelf);
}

uint32_t Table::uptime() const { return (context_.now - context_.started) / 1s; }

std::optional<PhoneTag> Table::firm_holder(Ipv4 address) const {
  const auto claim = winner(claims_.at(address), context_.now);
  return claim && claim->firm() ? std::optional(tag_of(claim->phone)) : std::nullopt;
}

Location Table::location(Ipv4 address) const {
  const auto packed = locations_.find(context_.settings.pool.index(address));
  if (!packed) return {};
  return {.version = packed->version,
          .anchor = static_cast<Anchor>(packed->anchor),
          .phone = static_cast<PhoneTag>(packed->whose / 2),
          .retired = packed->whose % 2 != 0,
          .learnt = packed->learnt + packed->version / kTicksPerSecond,
          .exits = ExitList(uint64_t{packed->last_exits} << 32 | packed->first_exits)};
}

void Table::set_location(Ipv4 address, Location location) {
  locations_.set(
      context_.settings.pool.index(address),
      {location.version, location.anchor, 2U * location.phone + (location.retired ? 1 : 0),
       location.learnt - location.version / kTicksPerSecond, static_cast<uint32_t>(location.exits.bits()),
       static_cast<uint32_t>(location.exits.bits() >> 32)});
}

Seconds Table::age(Location location) const { return Seconds(uptime() - location.learnt); }

// The version tells its age, since a router that has restarted learnt it only lately.
bool Table::overdue(Location location) const {
  return clock_.since(location.version) > context_.settings.lease;
}

// All routers agree on this, however long each has known it. And it holds for any location that this one
// beats. Its router repeats it by its own setting, which may differ from ours, but shows in what it grants.
bool Table::abandoned(Ipv4 address, Location location) const {
  const Duration unrepeated = clock_.since(location.version) - kTimeToRepeat;
  const auto outlasts = [&](const Claim& record) { return !record.ended() && record.length >= unrepeated; };
  return unrepeated > context_.settings.lease && std::ranges::none_of(claims_.at(address), outlasts);
}

void Table::set_retired(Ipv4 address, Location location, bool retired) {
  location.retired = retired;
  set_location(address, location);
  observer_.on_retirement_changed(address);
}

bool Table::beats(const Move& move, Location location) const {
  if (move.version != location.version) return move.version > location.version;
  return id_of_(move.anchor) > id_of_(location.anchor);
}

Codec Table::start_reading(Reader& in) {
  const Codec codec = Codec::start_reading(context_, in);
  const Era before = clock_.era();
  if (in.ok()) clock_.observe(codec.reading());
  if (clock_.era() == before) return codec;
  date_claims();
  observer_.on_era_joined();
  return codec;
}

void Table::resume(std::span<const Claim> disk, const SavedClocks& saved) {
  clock_.resume(saved.stamp);
  // A loan keeps its borrower in place of an ending's stamp.
  for (const Claim& record : disk)
    clock_.resume_above(std::max(record.renewed, record.state == Claim::State::lent ? 0 : record.ended_at));
  // A record has no more left than its disk says, so its era has come at least that near to its deadline.
  for (const Claim& record : disk) {
    if (record.recalled())
      clock_.remember(clock_.from_disk(record.deadline.era, record.until - Ticks(record.deadline.stamp)));
  }
  for (const Clock::FormerEra& former : saved.eras) clock_.remember(former);
  date_claims();
  observer_.on_era_joined();
}

void Table::remember(std::span<const Clock::FormerEra> eras) {
  bool news = false;
  for (const Clock::FormerEra& former : eras) news = clock_.remember(former) || news;
  if (!news) return;
  date_claims();
  observer_.on_era_joined();
}

// A fragment that started alone from its disks has met the clock that they were written by.
void Table::date_claims() {
  std::vector<Claim> cut;
  claims_.for_each([&](const Claim& record) {
    if (const Claim left = dated(record, clock_); left.until < record.until) cut.push_back(left);
  });
  for (const Claim& record : cut) claims_.set_life(record);
}

Log::Entries Table::entries_after(LogId log, Mark mark, size_t limit) const {
  Log::Entries entries = log_of(log).after(mark, limit);
  const Stamp now = clock_.now();
  for (const Depth depth : kDepths) {
    for (const Log::Entry& entry : entries) {
      if (log.lane != kLocations) {
        claims_.prefetch(context_.settings.pool.at(entry.index), depth);
      } else if (!is_fresh(entry.version, now)) {
        locations_.prefetch(entry.index, depth);
      }
    }
  }
  return entries;
}

std::vector<Move> Table::moves_after(Anchor anchor, Mark mark) const {
  std::vector<Move> moves;
  if (mark >= this->mark({anchor, kLocations})) return moves;
  for (const Log::Entry& entry : entries_after({anchor, kLocations}, mark)) {
    const Move move{context_.settings.pool.at(entry.index), entry.version, anchor, entry.seq};
    if (move.is(location(move.address))) moves.push_back(move);
  }
  return moves;
}

bool Table::needed(Anchor origin, const Log::Entry& entry) const {
  const Move move{context_.settings.pool.at(entry.index), entry.version, origin};
  const Location current = location(move.address);
  if (move.is(current)) return true;
  // It has been freed. A neighbour that took it would route by a later location than this router does.
  if (beats(move, current)) return false;
  // The second test stops a phone that never stands still from keeping its whole trail alive.
  return age(current) < kSupersededLocationLife &&
         (clock_.since(entry.version) < 2 * kSupersededLocationLife ||
          mark({origin, kLocations}) - entry.seq < 16);
}

// A fresh location is needed whether or not it is in force. False unless the run
// is all of that kind.
bool Table::read_fresh(Anchor origin, Run& run) const {
  const Stamp now = clock_.now();
  const bool fresh = log_of({origin, kLocations}).all_back_to(run.from, [&](const Log::Entry& entry) {
    const Ipv4 address = context_.settings.pool.at(entry.index);
    run.records.push_back(
        {.seq = entry.seq, .address = address, .version = entry.version, .exits = location(address).exits});
    return is_fresh(entry.version, now);
  });
  if (!fresh) run.records.clear();
  std::ranges::reverse(run.records);
  return fresh;
}

void Table::read(LogId log, Mark from, size_t limit, Run& run) const {
  run.lane = log.lane;
  run.from = from;
  run.to = std::max(from, mark(log));
  run.records.clear();
  run.vouched = false;
  if (from == run.to || (log.lane == kLocations && run.to - from <= limit && read_fresh(log.origin, run)))
    return;
  for (Mark after = from; after < run.to;) {
    const Log::Entries entries = entries_after(log, after, kEntriesAtOnce);
    for (const Log::Entry& entry : entries) {
      if (run.records.size() == limit) {
        run.to = entry.seq - 1;
        return;
      }
      const Ipv4 address = context_.settings.pool.at(entry.index);
      if (log.lane == kLocations) {
        // One that has been superseded takes the later list, which lacks no border that is still in use.
        if (needed(log.origin, entry))
          run.records.push_back(
              {entry.seq, address, entry.version, entry.phone, {}, location(address).exits});
      } else if (const auto claim = claims_.find(address, log, entry.seq)) {
        run.records.push_back({.seq = entry.seq, .address = address, .claim = *claim});
      }
    }
    after = entries.size() < kEntriesAtOnce ? run.to : entries.back().seq;
  }
}

void Table::prefetch_log(LogId log) const {
  if (log.origin < origins()) prefetch_memory(&log_of(log));
}

void Table::prefetch_tail(LogId log) const {
  if (log.origin < origins() && !log_of(log).empty()) log_of(log).prefetch_last();
}

void Table::prefetch_last_record(LogId log, Depth depth) const {
  if (!log_of(log).empty())
    prefetch_address(log.lane, context_.settings.pool.at(log_of(log).last_index()), depth);
}

void Table::prefetch_address(Lane lane, Ipv4 address, Depth depth) const {
  // What is done about a claim depends on its location too.
  locations_.prefetch(context_.settings.pool.index(address), depth);
  if (lane != kLocations) claims_.prefetch(address, depth);
}

void Table::compact(LogId log, size_t to_come) {
  Log::Entries entries = entries_after(log, 0);
  const Stamp now = clock_.now();
  const auto gone = std::remove_if(entries.begin(), entries.end(), [&](const Log::Entry& entry) {
    if (log.lane == kLocations) return !is_fresh(entry.version, now) && !needed(log.origin, entry);
    return !claims_.find(context_.settings.pool.at(entry.index), log, entry.seq);
  });
  entries.erase(gone, entries.end());
  log_of(log).replace(entries, to_come);
}

void Table::make_room(LogId log, size_t entries) {
  if (!log_of(log).has_room(entries)) compact(log, entries);
}

void Table::append(const Move& move) {
  const LogId log{move.anchor, kLocations};
  grow_to(move.anchor);
  make_room(log, 1);
  log_of(log).add({move.seq, context_.settings.pool.index(move.address), move.version, move.phone});
  log_of(log).advance(move.seq);
  merge(move);
}

// Gives a record the lifetime that it is to have here. False if it is spent.
bool Table::admit(Claim& record) {
  clock_.on_used();
  record = dated(record, clock_);
  // A stamp past the end would spoil every message that carried it.
  if (record.until <= context_.now || !plausible(record.renewed)) return false;
  record.until = std::chrono::ceil<std::chrono::milliseconds>(record.until);  // so that it can be packed
  return true;
}

// It displaces no lease, since a router that pulled the logs from here would then have neither.
bool Table::take_early(Claim record) {
  if (claims_.size() >= Claims::kMaxRecords || !admit(record)) return false;
  const ClaimList held = claims_.at(record.address);
  const auto displaced = [&](const Claim& each) {
    return each.live(context_.now) && supersedes(record, each);
  };
  if (covers(held, record) || std::ranges::any_of(held, displaced) || !claims_.merge(record, kNoLog, 0))
    return false;
  observer_.on_claim_merged(record, kMaxAnchors);
  return true;
}

void Table::add(LogId log, Mark seq, Claim record) {
  if (claims_.size() >= Claims::kMaxRecords) {
    return context_.problem("table_full", "the lease table is full, and a record was dropped");
  }
  log_of(log).advance(seq);
  if (!admit(record)) return;
  make_room(log, 1);
  if (!claims_.merge(record, log, seq)) return;
  log_of(log).add({seq, context_.settings.pool.index(record.address)});
  // A location can come before the lease that shows how long it stands.
  if (record.length > context_.settings.lease) {
    const Location place = location(record.address);
    if (place.retired && !abandoned(record.address, place)) set_retired(record.address, place, false);
  }
  observer_.on_claim_merged(record, log.origin);
}

void Table::merge(const Move& move) {
  const Location before = location(move.address);
  if (move.is(before)) return;
  // It would never grow old, and might leave no higher version for the phone's next move.
  if (clock_.since(move.version) < -kMostLead) {
    return context_.problem(
        "clock_ahead", fmt::format("the clock of router {:06x} is far ahead of this one's, so its phones "
                                   "get no packets; empty the state_dir of whichever is the odd one",
                                   id_of_(move.anchor).hardware()));
  }
  if (!beats(move, before)) return observer_.on_outdated(move, before);
  Location after{.version = move.version,
                 .anchor = move.anchor,
                 .phone = move.phone,
                 .learnt = uptime(),
                 .exits = move.exits};
  after.retired = abandoned(move.address, after);
  set_location(move.address, after);
  observer_.on_moved(move.address, before, after);
}

void Table::append(Anchor origin, const Run& run) {
  const LogId log{origin, run.lane};
  grow_to(origin);
  for (const Depth depth : kDepths) {
    for (const Run::Record& record : run.records) prefetch_address(run.lane, record.address, depth);
  }
  for (const Run::Record& record : run.records) {
    if (run.lane == kGrants) claims_.prefetch(record.claim.phone);
  }
  make_room(log, run.records.size());
  for (const Run::Record& record : run.records) {
    if (record.seq <= mark(log)) continue;
    if (run.lane == kLocations) {
      append({record.address, record.version, origin, record.seq, record.phone, record.exits});
    } else {
      add(log, record.seq, record.claim);
    }
  }
  log_of(log).advance(run.to);
}

bool Table::fill_in(Anchor origin, const Run& run) {
  const LogId log{origin, kLocations};
  bool filled = false;
  for (const Run::Record& record : run.records) {
    const Move move{record.address, record.version, origin, record.seq, record.phone, record.exits};
    const Location current = location(move.address);
    if (move.seq > mark(log) || move.is(current) || !beats(move, current) ||
        abandoned(move.address, {.version = move.version}))
      continue;
    Log::Entries earlier = entries_after(log, 0);
    const Log::Entries later = entries_after(log, move.seq);
    earlier.erase(std::ranges::lower_bound(earlier, move.seq, {}, &Log::Entry::seq), earlier.end());
    log_of(log).replace(earlier, later.size() + 1);
    append(move);
    for (const Log::Entry& entry : later) log_of(log).add(entry);
    filled = true;
  }
  return filled;
}

void Table::publish(const Claim& record) {
  // A renewal takes the place of its grant, so it can wait only if everyone has the claim. Some router
  // is nearly always dead, and that looks like a split, so old claims are taken to be known.
  const Stamp known = std::max(absences_.horizon(), clock_.ago(context_.settings.lease * 2 / 5));
  const auto renews = [&](const Claim& held) {
    return held.same_claim(record) && held.state == record.state;
  };
  // Generation 0 tells no age, and such a claim is the likeliest to have a rival.
  const bool old = record.generation != 0 && record.generation < known;
  const bool routine = record.firm() && old && std::ranges::any_of(claims_.at(record.address), renews);
  const auto as_grant = routine ? std::nullopt : next_grant(mark({kSelf, kGrants}));
  const LogId log{kSelf, as_grant ? kGrants : kRenewals};
  add(log, as_grant.value_or(mark(log) + 1), record);
  observer_.on_published(log.lane);
}

void Table::say(Word word) {
  log_of({kSelf, kGrants}).advance(mark_saying(word, mark({kSelf, kGrants})));
  observer_.on_published(kGrants);
}

void Table::end_disk() {
  if (word_of(kSelf) == Word::reading) say(Word::behind);
}

Move Table::publish_location(Ipv4 address, Stamp above, Duration age, PhoneTag phone,
                             std::optional<ExitList> exits) {
  const LogId log{kSelf, kLocations};
  // A sleeper may have been seen long ago, but its location must not be retired as it arrives.
  age = std::min<Duration>(age, context_.settings.lease / 2);
  above = std::min(above, clock_.ago(-kMostLead / 2));
  const Stamp version = std::max({clock_.ago(age), above + 1, location(address).version + 1});
  const Move move{address, version, kSelf, mark(log) + 1, phone, exits.value_or(location(address).exits)};
  append(move);
  observer_.on_published(log.lane);
  return move;
}

bool Table::has_records(Anchor origin) const {
  return origin < origins() &&
         std::ranges::any_of(std::array{kLocations, kGrants, kRenewals}, [&](Lane lane) {
           return !log_of({origin, lane}).empty();
         });
}

void Table::forget(Anchor origin) {
  for (std::vector<Log>& logs : logs_) grown_to(logs, origin) = {};
  absences_.forget(origin);
}

// A small district is not swept any faster for each of its logs than a large one.
size_t Table::origins_in_a_round() const { return std::max<size_t>(origins(), 256); }

// Routers free a location at different times, and none that has is sent it again. So it must be one that
// stands for nothing: a phone that is still served has a later location.
//
// A router that has freed one, or has never been sent it, may have an older one. So it is first retired for a
// whole round, in which every other router retires both.
void Table::sweep_locations(Anchor origin) {
  const size_t sweeps = std::min(origins_in_a_round(), kOriginsInLongestRound) / kOriginsPerSweep + 1;
  const Duration round = kSweepInterval * static_cast<int>(sweeps);
  for (const Move& move : moves_after(origin, 0)) {
    Location last = location(move.address);
    if (!abandoned(move.address, last)) continue;
    if (!last.retired) {
      set_retired(move.address, last, true);
    } else if (age(last) >= std::max(kUnleasedLocationLife, round)) {
      locations_.erase(context_.settings.pool.index(move.address));
      observer_.on_moved(move.address, last, {});
    }
  }
}

Time Table::poll() {
  if (!take_chore(context_.now, next_sweep_, kSweepInterval)) return next_sweep_;
  for (const Claim& record : claims_.sweep(context_.now, kClaimSweepParts)) observer_.on_claim_freed(record);
  const size_t count =
      std::max(kOriginsPerSweep, (origins() * kOriginsPerSweep - 1) / kOriginsInLongestRound + 1);
  for (size_t i = 0; i < count; ++i) {
    swept_origin_ = (swept_origin_ + 1) % origins_in_a_round();
    if (swept_origin_ >= origins()) continue;
    const auto origin = static_cast<Anchor>(swept_origin_);
    for (const Lane lane : kLanes) compact({origin, lane}, 0);
    sweep_locations(origin);
  }
  return next_sweep_;
}

}  // namespace tidemesh::table
