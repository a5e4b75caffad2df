#include "table/table.hpp"

#include <fmt/format.h>

#include <utility>

#include "base/chore.hpp"

namespace tidemesh::table {
namespace {

constexpr Duration kSweepInterval = 500ms;
constexpr size_t kClaimSweepParts = 16;
// A round of them must outlast any difference between two routers' clocks.
constexpr size_t kLocationSweepParts = 94;
constexpr size_t kOriginsPerSweep = 3;
// A log that grows is compacted when it is full, and in so few rounds gives back the room of a busy time.
constexpr size_t kRoundsPerTrim = 8;
// More origins than this share the time that so many take, since a dead run is forgotten only after some
// rounds.
constexpr size_t kOriginsInLongestRound = 1200;
constexpr size_t kEntriesAtOnce = 128;
constexpr Stamp kTicksPerSecond = 1s / Ticks(1);

// A location can come before its lease, by as long as a merge takes.
constexpr Duration kUnleasedLocationLife = 2min;

// A router that delivers to a phone repeats an overdue location within this time.
constexpr Duration kTimeToRepeat = 1min;

// A location comes with its sender's clock, so only one that this router does not follow leads by so much.
constexpr Duration kMostLead = 1h;

constexpr uint32_t kRetired = 1 << kWalkedBits;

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
  grown_to(logs_, kSelf);
}

uint32_t Table::uptime() const { return (context_.now - context_.started) / 1s; }

std::optional<PhoneTag> Table::firm_holder(Ipv4 address) const {
  const auto claim = winner(claims_.at(address), context_.now);
  return claim && claim->firm() ? std::optional(tag_of(claim->phone)) : std::nullopt;
}

Location Table::unpack(const PackedLocation& packed) {
  return {.version = packed.version,
          .anchor = static_cast<Anchor>(packed.anchor),
          .phone = static_cast<PhoneTag>(packed.whose / (2 * kRetired)),
          .retired = (packed.whose & kRetired) != 0,
          .learnt = packed.learnt + packed.version / kTicksPerSecond,
          .exits = ExitList(uint64_t{packed.last_exits} << 32 | packed.first_exits),
          .seq = packed.seq,
          .walked = static_cast<Walked>(packed.whose % kRetired)};
}

Location Table::location(Ipv4 address) const {
  const auto packed = locations_.find(context_.settings.pool.index(address));
  return packed ? unpack(*packed) : Location{};
}

void Table::set_location(Ipv4 address, Location location) {
  Mark& last = grown_to(located_, location.anchor).last;
  last = std::max(last, location.seq);
  locations_.set(
      context_.settings.pool.index(address),
      {location.version, location.seq, location.anchor,
       (2U * location.phone + (location.retired ? 1 : 0)) * kRetired + location.walked,
       location.learnt - location.version / kTicksPerSecond, static_cast<uint32_t>(location.exits.bits()),
       static_cast<uint32_t>(location.exits.bits() >> 32)});
}

void Table::count_out(Ipv4 address, Location location) {
  Located& located = located_[location.anchor];
  located.sum -= checksum(address, location.version);
  if (--located.count == 0) located.last = 0;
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
  for (const Clock::FormerEra& former : saved.eras) clock_.remember(former);
  // A record has no more left than its disk says, so its era has come at least that near to its deadline.
  for (const Claim& record : disk) {
    if (record.recalled())
      clock_.remember(clock_.from_disk(record.deadline.era, record.until - Ticks(record.deadline.stamp)));
  }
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
  for (const Depth depth : kDepths) {
    for (const Log::Entry& entry : entries) claims_.prefetch(context_.settings.pool.at(entry.index), depth);
  }
  return entries;
}

std::vector<Move> Table::moves_in(std::span<const Tail> tails, size_t most) const {
  std::vector<Move> moves;
  std::vector<uint16_t> places;  // by anchor: one more than its tail's
  for (size_t place = tails.size(); place > 0; --place) {
    const auto [origin, after] = tails[place - 1];
    if (origin < located_.size() && located_[origin].last > after) grown_to(places, origin) = place;
  }
  if (places.empty()) return moves;
  const auto order = [&](const Move& move) { return std::pair(places[move.anchor], move.seq); };
  const auto keep_first = [&] {
    if (moves.size() <= most) return;
    std::ranges::nth_element(moves, moves.begin() + most, {}, order);
    moves.resize(most);
  };
  locations_.for_each_with<kAnchorField>(
      [&](uint32_t anchor) { return anchor < places.size() && places[anchor] != 0; },
      [&](uint32_t index, const PackedLocation& packed) {
        if (packed.seq <= tails[places[packed.anchor] - 1].after) return;
        moves.push_back(unpack(packed).move(context_.settings.pool.at(index)));
        if (moves.size() > 2 * most) keep_first();
      });
  keep_first();
  std::ranges::sort(moves, {}, order);
  return moves;
}

bool Table::read_recent(Anchor origin, Mark from, size_t limit, Run& run) const {
  boost::container::small_vector<Move, 16> moves;
  if (!recent_.back_to(origin, from, [&](const Move& move) { moves.push_back(move); })) return false;
  std::ranges::reverse(moves);
  run.assign(from, recent_.mark(origin), {moves.data(), moves.size()}, limit);
  return true;
}

void Table::read(LogId log, Mark from, size_t limit, Run& run) const {
  if (log.lane == kLocations) {
    if (read_recent(log.origin, from, limit, run)) return;
    return run.assign(from, mark(log), moves_in({{{log.origin, from}}}, limit + 1), limit);
  }
  run.lane = log.lane;
  run.from = from;
  run.to = std::max(from, mark(log));
  run.records.clear();
  for (Mark after = from; after < run.to;) {
    const Log::Entries entries = entries_after(log, after, kEntriesAtOnce);
    for (const Log::Entry& entry : entries) {
      if (run.records.size() == limit) {
        run.to = entry.seq - 1;
        return;
      }
      const Ipv4 address = context_.settings.pool.at(entry.index);
      if (const auto claim = claims_.find(address, log, entry.seq))
        run.records.push_back({.seq = entry.seq, .address = address, .claim = *claim});
    }
    after = entries.size() < kEntriesAtOnce ? run.to : entries.back().seq;
  }
}

void Table::prefetch_log(LogId log) const {
  if (log.lane == kLocations) return recent_.prefetch(log.origin);
  if (log.origin < origins()) prefetch_memory(&log_of(log));
}

void Table::prefetch_address(Lane lane, Ipv4 address, Depth depth) const {
  // What is done about a claim depends on its location too.
  locations_.prefetch(context_.settings.pool.index(address), depth);
  if (lane != kLocations) claims_.prefetch(address, depth);
}

void Table::compact(LogId log, size_t to_come) {
  Log::Entries entries = entries_after(log, 0);
  const auto gone = std::remove_if(entries.begin(), entries.end(), [&](const Log::Entry& entry) {
    return !claims_.find(context_.settings.pool.at(entry.index), log, entry.seq);
  });
  entries.erase(gone, entries.end());
  log_of(log).replace(entries, to_come);
}

void Table::make_room(LogId log, size_t entries) {
  if (!log_of(log).has_room(entries)) compact(log, entries);
}

void Table::append(const Move& move) {
  recent_.add(move);
  merge(move);
}

void Table::take_early(const Move& move) {
  const Location current = location(move.address);
  if (move.seq <= recent_.mark(move.anchor) && !move.is(current) && beats(move, current))
    recent_.on_filled_in(move.anchor);
  merge(move);
}

void Table::advance(LogId log, Mark mark) {
  log.lane == kLocations ? recent_.advance(log.origin, mark) : log_of(log).advance(mark);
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
  Location before = location(move.address);
  if (move.is(before) && move.seq > before.seq) {
    before.seq = move.seq;
    before.walked = move.walked;
    set_location(move.address, before);
  }
  if (move.is(before)) return;
  // It would never grow old, and might leave no higher version for the phone's next move.
  if (clock_.since(move.version) < -kMostLead) {
    return context_.problem(
        "clock_ahead", fmt::format("the clock of router {:06x} is far ahead of this one's, so its phones "
                                   "get no packets; empty the state_dir of whichever is the odd one",
                                   id_of_(move.anchor).hardware()));
  }
  if (!beats(move, before)) {
    // Its router was not told of the local one, and far tables may name it.
    if (before.anchor == kSelf && move.anchor != kSelf) spread(move.address, before.version);
    return observer_.on_outdated(move, before);
  }
  Location after{.version = move.version,
                 .anchor = move.anchor,
                 .phone = move.phone,
                 .learnt = uptime(),
                 .exits = move.exits,
                 .seq = move.seq,
                 .walked = move.walked};
  after.retired = abandoned(move.address, after);
  set_location(move.address, after);
  ++located_[after.anchor].count;
  located_[after.anchor].sum += checksum(move.address, after.version);
  if (before.known()) count_out(move.address, before);
  observer_.on_moved(move.address, before, after);
}

void Table::append(Anchor origin, const Run& run) {
  const LogId log{origin, run.lane};
  for (const Depth depth : kDepths) {
    for (const Run::Record& record : run.records) prefetch_address(run.lane, record.address, depth);
  }
  for (const Run::Record& record : run.records) {
    if (run.lane == kGrants) claims_.prefetch(record.claim.phone);
  }
  if (run.lane != kLocations) make_room(log, run.records.size());
  for (const Run::Record& record : run.records) {
    if (record.seq <= mark(log)) continue;
    if (run.lane == kLocations) {
      append(record.move(origin));
    } else {
      add(log, record.seq, record.claim);
    }
  }
  advance(log, run.to);
}

bool Table::fill_in(Anchor origin, const Run& run) {
  const LogId log{origin, kLocations};
  bool filled = false;
  for (const Run::Record& record : run.records) {
    const Move move = record.move(origin);
    const Location current = location(move.address);
    if (move.seq > mark(log) || move.is(current) || !beats(move, current) ||
        abandoned(move.address, {.version = move.version}))
      continue;
    take_early(move);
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
                             std::optional<ExitList> exits, bool arrived) {
  const LogId log{kSelf, kLocations};
  // A sleeper may have been seen long ago, but its location must not be retired as it arrives.
  age = std::min<Duration>(age, context_.settings.lease / 2);
  above = std::min(above, clock_.ago(-kMostLead / 2));
  const Location before = location(address);
  const Stamp version = std::max({clock_.ago(age), above + 1, before.version + 1});
  Move move{address, version, kSelf, mark(log) + 1, phone, exits.value_or(before.exits)};
  if (walked && arrived) move.walked = walked(move, before);
  append(move);
  observer_.on_published(log.lane);
  return move;
}

void Table::spread(Ipv4 address, Stamp version) {
  Location local = location(address);
  if (local.anchor != kSelf || local.version != version || local.walked == kFlooded) return;
  local.seq = recent_.mark(kSelf) + 1;
  local.walked = kFlooded;
  set_location(address, local);
  recent_.add(local.move(address));
  context_.count("local_roams_spread");
  observer_.on_published(kLocations);
}

bool Table::has_records(Anchor origin) const {
  return (origin < located_.size() && located_[origin].count > 0) ||
         (origin < origins() && !std::ranges::all_of(logs_[origin], &Log::empty));
}

void Table::forget(Anchor origin) {
  grown_to(logs_, origin) = {};
  recent_.forget(origin);
  absences_.forget(origin);
}

// Routers free a location at different times, and none that has is sent it again. So it must be one that
// stands for nothing: a phone that is still served has a later location.
//
// A router that has freed one, or has never been sent it, may have an older one. So it is first retired for a
// whole round, in which every other router retires both.
void Table::sweep_locations() {
  const Pool& pool = context_.settings.pool;
  const size_t part = sweeps_ % kLocationSweepParts;
  std::vector<Ipv4> found;
  locations_.for_each(pool.size() * part / kLocationSweepParts,
                      pool.size() * (part + 1) / kLocationSweepParts,
                      [&](uint32_t index, const PackedLocation& packed) {
                        if (abandoned(pool.at(index), unpack(packed))) found.push_back(pool.at(index));
                      });
  for (const Ipv4 address : found) {
    const Location last = location(address);
    if (!abandoned(address, last)) continue;
    if (!last.retired) {
      set_retired(address, last, true);
    } else if (age(last) >= kUnleasedLocationLife) {
      locations_.erase(pool.index(address));
      count_out(address, last);
      observer_.on_moved(address, last, {});
    }
  }
}

// A small district is not swept any faster for each of its logs than a large one.
void Table::sweep_logs() {
  const size_t round = std::max<size_t>(origins(), 256);
  const size_t count =
      std::max(kOriginsPerSweep, (origins() * kOriginsPerSweep - 1) / kOriginsInLongestRound + 1);
  for (size_t i = 0; i < count; ++i) {
    swept_origin_ = (swept_origin_ + 1) % round;
    if (swept_origin_ == 0) ++rounds_;
    const auto origin = static_cast<Anchor>(swept_origin_);
    if (swept_origin_ >= origins() ||
        (absences_.in_reach(origin) && (rounds_ + origin) % kRoundsPerTrim != 0))
      continue;
    for (const Lane lane : {kGrants, kRenewals}) compact({origin, lane}, 0);
  }
}

Time Table::poll() {
  if (!take_chore(context_.now, next_sweep_, kSweepInterval)) return next_sweep_;
  for (const Claim& record : claims_.sweep(context_.now, kClaimSweepParts)) observer_.on_claim_freed(record);
  sweep_logs();
  sweep_locations();
  recent_.grow_older();
  ++sweeps_;
  return next_sweep_;
}

}  // namespace tidemesh::table
