#include "leasing/store.hpp"

#include <fmt/format.h>

#include "leasing/spare_entry.hpp"
#include "ownership/environment.hpp"
#include "store/log.hpp"

namespace tidemesh::leasing {
namespace {

constexpr size_t kMaxKept = 131072;
constexpr size_t kMaxWithRenewals = 2 * kMaxKept;
constexpr size_t kMaxUnwritten = 4096;
// The file is rewritten once it has this many more entries than twice those that matter.
constexpr size_t kSlackEntries = 1024;
constexpr Duration kLongestLaziness = 30s;
constexpr Duration kLongestIdleness = 1min;
constexpr Duration kSoon = table::kRest / 2;
// A crowd's arrivals share a write, and the phones' own requests are ahead of it.
constexpr Duration kAtOnce = 250ms;
// Far beyond a sync on worn flash, and soon enough for a phone to be served by other means in its 10 s.
constexpr Seconds kLongestSync = 5s;
// Borrowers give a steward up after this long, so from then on the operator is shown why.
constexpr Seconds kSlowWrite = 2s;
// After a failure, so that a quiet router learns that its disk is mended.
constexpr Duration kRetryAfter = 10s;
// An entry that starts with address 0 lists routers, in three bytes each.
constexpr size_t kRoutersInEntry = 80;
// One that starts with this has the ring's agreed size.
constexpr Ipv4 kSizeEntry{1};
// And one with this, a router and the hours for which it has been absent.
constexpr Ipv4 kAbsenceEntry{2};
// And one with this, the table's clock and those of its eras.
constexpr Ipv4 kClocksEntry{3};
// And one with this, a border and its hours out of reach. With nothing more, it begins their list afresh.
constexpr Ipv4 kBorderEntry{5};
// By their numbers in the file. Older files have 2 for a release, which still ends its lease.
constexpr std::array kStates{Claim::State::tentative, Claim::State::firm,    Claim::State::revoked,
                             Claim::State::declined,  Claim::State::revoked, Claim::State::lent};

uint8_t number_of(Claim::State state) {
  return kStates.rend() - std::find(kStates.rbegin(), kStates.rend(), state) - 1;
}

// A router that is unheard may have renewed it.
bool rests(const Claim& spent, Time now) {
  return !spent.ended() && now < spent.lapses() + ownership::kLongestTransit;
}

// For as long as a phone may have been told of a renewal that this disk has missed.
Claim resting_anew(Claim spent, const Context& context) {
  const Duration rest = context.settings.tentative_lease() + table::kRest - ownership::kLongestTransit;
  spent.until = std::max(spent.until, context.now + rest);
  return spent;
}

}  // namespace

Store::Store(Context& context, const table::Clock& clock, Bytes file)
    : context_(context), clock_(clock), epoch_(context.now), last_write_(context.now) {
  load(file);
  can_append_ = !file.empty();
  for (const auto& [key, record] : kept_) recalled_.push_back(record);
  prune();
  // The first write replaces the file, and so has this.
  told_.review();
  review_told();
}

boost::container::flat_set<uint32_t> Store::routers_in(Bytes file) {
  boost::container::flat_set<uint32_t> routers;
  for (const Bytes entry : store::read(file).entries) {
    Reader in(entry);
    if (in.u32() != 0) continue;
    while (in.size() >= 3 && routers.size() < ownership::Ring::kMaxSeats) routers.insert(in.number(3));
  }
  return routers;
}

// The two files have different clocks.
void Store::absorb(Bytes file) {
  Store other(context_, clock_, file);
  foreign_ = other.foreign_;
  if (foreign_) error_ = other.error_;
  clocks_ = other.clocks_;
  landmarks_.absorb(other.landmarks_);
  told_.absorb(other.told_);
  review_told();
  for (const Claim& filed : other.recall()) {
    const Claim record = dated(filed, clock_);
    if (record.until <= context_.now || (kept_.size() >= kMaxWithRenewals && !keeps(record))) continue;
    keep(record);
    if (recalled_.size() < kMaxWithRenewals) recalled_.push_back(kept_.at(record.name()));
  }
  for (const Claim& record : other.lapsed_) keep_lapse(record);
  for (const uint32_t hardware : other.routers_) {
    if (routers_.size() < ownership::Ring::kMaxSeats) routers_.insert(hardware);
  }
  must_replace_ = true;
  can_append_ = false;
  write_within(0s);
}

void Store::load(Bytes file) {
  const store::Contents contents = store::read(file);
  if (contents.newer_format) {
    foreign_ = true;
    error_ = "the lease file was written by a later release";
    return context_.problem("disk_errors", error_ + ", so this router grants nothing");
  }
  if (contents.damaged_bytes > 0) {
    context_.problem("disk_damage",
                     fmt::format("skipped {} damaged bytes in the lease file", contents.damaged_bytes));
  }
  std::vector<FiledClaim> loaded;
  for (const Bytes entry : contents.entries) {
    Reader in(entry);
    Claim record{.address = {in.u32()}};
    if (in.ok() && record.address == Ipv4{}) {
      // A ring may be appended, and is followed by those of its absences that still last.
      while (in.size() >= 3) {
        const uint32_t hardware = in.number(3);
        if (routers_.size() < ownership::Ring::kMaxSeats) routers_.insert(hardware);
        absences_.erase(hardware);
      }
      continue;
    }
    if (record.address == kSizeEntry) {
      agreed_size_ = in.u32();
      // A file of 0.5.0 has no entry for its pool, which has three addresses more than the ring.
      told_.on_former_pool(*agreed_size_ + 3);
      continue;
    }
    if (record.address == kPoolEntry || record.address == kResolverEntry) {
      record.address == kPoolEntry ? told_.read_pool(in) : told_.read_resolver(in);
      continue;
    }
    if (record.address == kClocksEntry) {
      read_clocks(in);
      continue;
    }
    if (record.address == kLandmarkEntry) {
      landmarks_.read(in);
      continue;
    }
    if (record.address == kSparesEntry) {
      std::ranges::copy_if(read_spares(in), std::back_inserter(loaded), [&](const FiledClaim& spare) {
        return table::well_formed(spare.record, context_.settings.pool);
      });
      continue;
    }
    if (record.address == kAbsenceEntry) {
      const uint32_t hardware = in.number(3);
      if (routers_.contains(hardware)) absences_[hardware] = 1h * in.u8();
      continue;
    }
    if (record.address == kBorderEntry) {
      read_border(in);
      continue;
    }
    record.generation = in.u32();
    record.renewed = in.u32();
    record.phone = {in.array<6>()};
    const uint8_t state = in.u8();
    if (state >= kStates.size()) in.fail();
    record.state = kStates[state % kStates.size()];
    const Seconds written(in.u32());
    const Seconds until(in.u32());
    read_later_fields(in, record);
    if (!in.ok() || !table::well_formed(record, context_.settings.pool)) {
      context_.count("disk_entries_ignored");
      continue;
    }
    // It takes back a save that was given up.
    if (until == 0s && !record.ended())
      std::erase_if(loaded,
                    [&](const FiledClaim& earlier) { return alike_but_for_dates(earlier.record, record); });
    loaded.push_back({record, written, until});
  }
  for (const FiledClaim& filed : loaded) epoch_ = std::min<Time>(epoch_, context_.now - filed.written);
  for (auto& [record, written, until] : loaded) {
    record.until = epoch_ + until;
    if (record.until > context_.now) {
      keep(record);
      // It was written to cover the earlier entries, whose deadlines may be of another era.
      if (Claim& kept = kept_.at(record.name());
          record.until >= kept.until && record.state != Claim::State::lent) {
        kept.extend_to(record.until);
        kept.deadline = record.deadline;
      }
    } else if (record.state == Claim::State::lent) {
      erase_loan(record);
    } else if (until != 0s) {
      // A failed write may have moved the file's clock, and left out the renewals.
      if (contents.damaged_bytes > 0) record = resting_anew(record, context_);
      keep_lapse(record);
    }
  }
}

// Older files end their entries sooner.
void Store::read_later_fields(Reader& in, Claim& record) const {
  if (!in.empty()) record.nonce = in.u8();
  if (!in.empty()) record.nonce |= in.u8() << 8;
  if (record.ended()) record.ended_at = in.empty() ? record.renewed : in.u32();
  if (record.state == Claim::State::lent) return;
  if (!in.empty()) record.deadline = {static_cast<table::Era>(in.number(table::kEraBits / 8)), in.u32()};
  if (record.deadline.era > table::kLastEra) record.deadline = {};
  const Settings& settings = context_.settings;
  if (!in.empty()) record.length = Claim::Length(in.varint());
  // A witness of release 0.5.0 wrote 0.
  if (record.length == 0s)
    record.length = record.state == Claim::State::tentative ? settings.tentative_lease() : settings.lease;
  // Nothing can date a lease with no deadline, and every file that has them is later.
  record.doubted = !record.ended() && (!record.recalled() || (!in.empty() && in.u8() != 0));
}

void Store::encode(Writer& file, const Claim& record) const {
  Writer entry;
  entry.u32(record.address.value).u32(record.generation).u32(record.renewed).put(record.phone.bytes);
  entry.u8(number_of(record.state));
  entry.u32(std::chrono::floor<Seconds>(context_.now - epoch_).count());
  entry.u32(std::chrono::ceil<Seconds>(std::max(record.until, epoch_) - epoch_).count())
      .u8(record.nonce)
      .u8(record.nonce >> 8);
  if (record.ended()) entry.u32(record.ended_at);
  if (record.state != Claim::State::lent) {
    const table::Reading deadline = record.recalled() ? record.deadline : clock_.reading_at(record.until);
    entry.number(deadline.era, table::kEraBits / 8).u32(deadline.stamp).varint(record.length.count());
    if (record.doubted) entry.u8(1);
  }
  store::write_entry(file, entry.bytes());
}

void Store::encode_ring(Writer& file) const {
  if (agreed_size_) store::write_entry(file, Writer().u32(kSizeEntry.value).u32(*agreed_size_).bytes());
  told_.write(file);
  for (auto next = routers_.begin(); next != routers_.end();) {
    Writer entry;
    entry.u32(0);
    for (size_t count = 0; count < kRoutersInEntry && next != routers_.end(); ++count)
      entry.number(*next++, 3);
    store::write_entry(file, entry.bytes());
  }
  for (const auto& [hardware, hours] : absences_)
    store::write_entry(file, Writer().u32(kAbsenceEntry.value).number(hardware, 3).u8(hours.count()).bytes());
  if (!borders_.empty()) store::write_entry(file, Writer().u32(kBorderEntry.value).bytes());
  for (const auto& [hardware, saved] : borders_) {
    Writer entry;
    entry.u32(kBorderEntry.value).number(hardware, 3).u8(saved.lost_for.count()).u8(saved.translates ? 1 : 0);
    store::write_entry(file, entry.bytes());
  }
}

void Store::read_border(Reader& in) {
  if (in.empty()) return borders_.clear();
  const uint32_t hardware = in.number(3);
  const uint8_t hours = in.u8();
  // 0.5.0 did not save it.
  const bool translates = in.empty() ? context_.settings.translates : in.u8() != 0;
  if (in.ok() && borders_.size() < ownership::Ring::kMaxSeats) borders_[hardware] = {1h * hours, translates};
}

Store::ClockState Store::clock_state() const {
  const OutsideTime time = context_.host.outside_time().value_or(OutsideTime{});
  return {clock_.era(), clock_.eras_to_save().size(),
          clock_.former_eras().empty() ? 0 : clock_.former_eras().back().left, time.synchronised,
          std::chrono::floor<Seconds>(time.wall - time.uptime)};
}

// Time that passes after this entry is not counted, which only leaves those clocks further behind.
void Store::encode_clocks(Writer& file) {
  clocks_written_ = clock_state();
  if (const auto time = context_.host.outside_time())
    landmarks_.write_new(file, {clock_.era(), clock_.now()}, *time);
  Writer entry;
  // Until they are recalled, the table lacks the clocks that the file has.
  entry.u32(kClocksEntry.value).u32(std::max(clock_.now(), clocks_.stamp));
  std::vector<table::Clock::FormerEra> eras = clocks_.eras;
  for (const table::Clock::FormerEra& former : clock_.eras_to_save()) {
    if (eras.size() <= table::Clock::kMaxFormerEras &&
        std::ranges::count(eras, former.era, &table::Clock::FormerEra::era) == 0)
      eras.push_back(former);
  }
  for (table::Clock::FormerEra former : eras) {
    // The present era dates the whole of the table's copy, so the next start must not drop it.
    if (former.era == clock_.era()) former.left = std::max(former.left, std::ranges::max(eras).left + 1);
    entry.u32(former.left).number(former.era, table::kEraBits / 8);
    entry.u32(std::chrono::floor<table::Ticks>(context_.now - former.epoch).count());
  }
  store::write_entry(file, entry.bytes());
}

void Store::read_clocks(Reader& in) {
  table::SavedClocks saved{.stamp = in.u32()};
  while (!in.empty() && in.ok()) {
    const table::Clock::FormerEra former{in.u32(), static_cast<table::Era>(in.number(table::kEraBits / 8)),
                                         context_.now - table::Ticks(in.u32())};
    if (table::plausible(former.left) && former.era != 0) saved.eras.push_back(former);
  }
  if (in.ok() && table::plausible(saved.stamp)) clocks_ = std::move(saved);
}

Claim Store::covering(Claim record) const {
  const auto kept = kept_.find(record.name());
  if (kept != kept_.end() && kept->second.state != Claim::State::lent && record.state != Claim::State::lent)
    record.outlast(kept->second);
  return record;
}

// A loan has the name of the claim that follows it, and gives way to that.
void Store::keep(const Claim& record) {
  Claim& kept = kept_.try_emplace(record.name(), record).first->second;
  if (kept.state == Claim::State::lent) kept = record;
  if (record.state == Claim::State::lent) return;
  // As in the table, a renewal from a side that knew the claim only as tentative leaves it firm.
  const bool ranks_differ = !record.ended() && !kept.ended() && record.firm() != kept.firm();
  const bool later =
      supersedes(record, kept) || (!supersedes(kept, record) && compare_records(record, kept) > 0);
  const bool replaces = ranks_differ ? record.firm() : later;
  const Claim other = replaces ? std::exchange(kept, record) : record;
  kept.outlast(other);
}

std::vector<Claim> Store::kept_of_generation(const Claim& record) const {
  const auto first_of = [&](table::Stamp generation) {
    return kept_.lower_bound({record.address, record.phone, generation, 0});
  };
  std::vector<Claim> found;
  for (auto next = first_of(record.generation); next != first_of(record.generation + 1); ++next)
    found.push_back(next->second);
  return found;
}

// A recalled lease is renewed as a new claim, which must fit beside it.
bool Store::has_room_for(const Claim& record) const {
  if (kept_.size() < kMaxKept || keeps(record)) return true;
  return kept_.size() < kMaxWithRenewals &&
         std::ranges::any_of(kept_of_generation(record), [](const Claim& kept) { return !kept.running(); });
}

void Store::save(const Claim& record, Done done) {
  if (waiting_.size() >= kMaxUnwritten || !has_room_for(record)) {
    context_.problem("disk_queue_full", "the lease file has no room for more leases, so one was not saved");
    refused_.push_back(std::move(done));
    return context_.after(refusal_timer_, 0s, [this] {
      for (const Done& each : std::exchange(refused_, {})) each(false);
    });
  }
  waiting_.emplace_back(record, std::move(done));
  // Waiting for the end of this batch of inputs lets them share one sync.
  write_within(0s);
}

// Others wait this long before they try again, so one slow write must not make it long.
Duration Store::sync_time() const { return std::min<Duration>(sync_time_.timeout(), 1s); }

bool Store::saving(Ipv4 address) const {
  const auto claims = [&](const auto& entry) { return entry.first.address == address; };
  return std::ranges::any_of(waiting_, claims) || std::ranges::any_of(syncing_, claims);
}

bool Store::adopt(const Claim& record) {
  if (record.until <= context_.now) return false;
  if (!keeps(record) && kept_.size() >= kMaxKept / 2) return false;
  if (keeps(record) && copies(kept_.at(record.name()), record)) return false;
  keep(record);
  return true;
}

bool Store::add_note(const Claim& record) {
  // After a restart, most of what the table brings is what the file has.
  const auto kept = kept_.find(record.name());
  const bool filed = kept != kept_.end() && kept->second.deadline.era == clock_.era() && !record.recalled() &&
                     alike_but_for_dates(kept->second, record) && !unwritten(record);
  if (!adopt(record) || filed) return false;
  write_lazily(record);
  return true;
}

// An ending is written before the address can go to another phone, or a power cut would bring its lease back
// against that one.
void Store::note(const Claim& record) {
  if (add_note(record) && record.ended()) write_within(kSoon);
}

// One that the phone left behind by a DISCOVER has no ending of its own in the table, and a restart makes it
// seem too long for this one to supersede.
void Store::note_ending(const Claim& ending) {
  std::vector<Claim> ended;
  for (Claim record : kept_of_generation(ending)) {
    if (record.same_claim(ending)) {
      ended.push_back(ending);
    } else if (supersedes(ending, record)) {
      record.state = ending.state;
      record.ended_at = ending.ended_at;
      ended.push_back(record);
    }
  }
  for (const Claim& record : ended) note(record);
}

void Store::note_remnant(const Claim& remnant) {
  if (!kept_of_generation(remnant).empty()) note(remnant);
}

void Store::lift_doubt(const Claim& record) {
  const auto kept = kept_.find(record.name());
  if (kept == kept_.end() || !kept->second.doubted || !record.running()) return;
  // Of two entries of one renewal, the doubted one stands when they are read.
  must_replace_ |= record.renewed == kept->second.renewed;
  if (add_note(record)) write_within(kAtOnce);
}

bool Store::unwritten(const Claim& record) const {
  const auto same = [&](const Claim& waiting) { return waiting.same_claim(record); };
  return unwritten_.size() >= kMaxUnwritten || std::ranges::any_of(unwritten_, same);
}

void Store::note_soon(const Claim& record) {
  if (add_note(record) || unwritten(record)) write_within(kAtOnce);
}

// The ending is for a file that cannot be replaced.
void Store::end_spares(const Claim& ending) {
  add_note(ending);
  must_replace_ = true;
  write_within(kSoon);
}

bool Store::erase_loan(const Claim& loan) {
  const auto kept = kept_.find(loan.name());
  if (kept == kept_.end() || kept->second.state != Claim::State::lent) return false;
  kept_.erase(kept);
  return true;
}

void Store::forget_loan(Claim loan) {
  if (!erase_loan(loan)) return;
  loan.until = epoch_;
  write_lazily(loan);
}

void Store::write_lazily(const Claim& record) {
  if (unwritten_.size() < kMaxUnwritten) {
    unwritten_.push_back(record);
  } else {
    must_replace_ = true;
  }
  write_within(std::min<Duration>(kLongestLaziness, context_.settings.lease / 4));
}

void Store::set_ring(std::span<const uint32_t> routers, uint32_t agreed_size,
                     ownership::Ring::Absences absences) {
  boost::container::flat_set<uint32_t> now(routers.begin(), routers.end());
  if (now == routers_ && agreed_size == agreed_size_ && absences == absences_) return;
  absences_ = std::move(absences);
  agreed_size_ = agreed_size;
  routers_ = std::move(now);
  must_replace_ = ring_unwritten_ = true;
  write_within(0s);
}

void Store::set_borders(const std::map<uint32_t, SavedBorder>& borders) {
  if (std::exchange(borders_, borders) != borders) write_ring_within(kSoon);
}

void Store::set_former_sizes(uint32_t sizes) {
  if (std::exchange(context_.settings.pool.former_sizes, sizes) != sizes) write_ring_within(kAtOnce);
}

void Store::review_told() {
  if (told_.review()) write_ring_within(kSoon);
  if (const Time due = told_.next_review(); due != kNever)
    told_timer_.set(context_.timers, due, [this] { review_told(); });
}

void Store::write_ring_within(Duration delay) {
  ring_unwritten_ = true;
  write_within(delay);
}

void Store::note_eras() {
  if (error_.empty() && clocks_written_ != clock_state()) write_within(kAtOnce);
}

void Store::note_time() {
  const bool dates_nothing = kept_.empty() && clock_.eras_to_save().empty();
  if (dates_nothing || !error_.empty() || std::exchange(time_noted_, true)) return;
  must_replace_ = true;
  write_within(0s);
}

void Store::keep_time(Time until) {
  const bool keeping = time_timer_.due() != kNever;
  time_needed_until_ = std::max(time_needed_until_, until);
  if (!keeping) write_time_when_idle();
}

// Any write shows how far the clock has come, so a busy router adds none.
void Store::write_time_when_idle() {
  if (last_write_ >= time_needed_until_) return;
  const Duration gap = std::min<Duration>(kLongestIdleness, context_.settings.lease / 4);
  const bool idle = context_.now >= last_write_ + gap;
  if (idle && error_.empty()) write_within(0s);
  context_.after(time_timer_, idle ? gap : last_write_ + gap - context_.now,
                 [this] { write_time_when_idle(); });
}

bool Store::hurry() {
  if (!error_.empty()) return false;
  if (write_by_ != kNever) write_within(0s);
  return write_by_ != kNever || disk_ == Disk::busy;
}

void Store::on_era_joined() {
  for (auto& [name, record] : kept_) record = dated(record, clock_);
  const size_t over = drop_spent();
  const auto dated_here = [](const auto& entry) {
    return entry.second.state != Claim::State::lent && !entry.second.recalled();
  };
  if (over == 0 && spares_written_ == 0 && std::ranges::none_of(kept_, dated_here)) return;
  must_replace_ = true;
  write_within(kSoon);
}

void Store::write_within(Duration delay) {
  write_by_ = std::min(write_by_, context_.now + delay);
  if (disk_ != Disk::busy) write_timer_.set(context_.timers, write_by_, [this] { write(); });
}

bool Store::mostly_spent() const {
  // With no record to move the file's clock, the spares would never run out.
  if (spares_written_ > 0 && kept_.empty()) return true;
  const size_t needed = kept_.size() + (spares_written_ > 0 ? spares_->wanted() : 0);
  return written_ + spares_written_ > 2 * needed + kSlackEntries;
}

void Store::write() {
  write_by_ = kNever;
  if (foreign_ || disk_ == Disk::overdue) {
    syncing_ = std::exchange(waiting_, {});
    return answer(std::string(error_));
  }
  // No save rides on the write that cleans up, or a slow disk would give that up too, and never be clean.
  if (!std::exchange(has_given_up_, false)) syncing_ = std::exchange(waiting_, {});
  if (!waiting_.empty()) write_by_ = context_.now;
  writing_ = std::exchange(unwritten_, {});
  ring_writing_ = std::exchange(ring_unwritten_, false);
  send(std::exchange(must_replace_, false) || mostly_spent() ? Write::replacement : Write::append);
}

void Store::encode_all(Writer& file) {
  store::write_header(file);
  encode_ring(file);
  landmarks_.write_all(file);
  encode_clocks(file);
  for (const auto& [key, record] : kept_) encode(file, covering(record));
  // Rounded up, a record that is only just spent would count again.
  for (Claim record : lapsed_) {
    record.until = std::max(epoch_ + 1s, std::min(record.until, context_.now - 1s));
    if (record.until <= context_.now - 1s) encode(file, record);
  }
  written_ = kept_.size();
  if (spares_ != nullptr) spares_->on_replacing();
}

void Store::encode_notes(Writer& file, bool with_clocks) {
  if (ring_writing_) encode_ring(file);
  const bool only_time = writing_.empty() && syncing_.empty();
  if (with_clocks || only_time || clocks_written_ != clock_state()) encode_clocks(file);
  // The file's own clock is in its records.
  if (only_time && !kept_.empty()) encode(file, kept_.begin()->second);
  for (const Claim& record : writing_) encode(file, covering(record));
  written_ += only_time ? 2 : writing_.size();
  if (spares_ == nullptr || kept_.empty()) return;
  std::vector<Claim> spares = spares_->take();
  for (Claim& record : spares) record = covering(record);
  write_spares(file, spares, clock_, context_.now, epoch_);
  spares_written_ += spares.size();
}

// Without these, a power cut could bring back another phone's claim on an address that is being saved.
void Store::encode_what_saves_need(Writer& file, bool with_endings) const {
  for (Claim record : given_up_) {
    if (keeps(record) && kept_.at(record.name()).state != Claim::State::lent &&
        kept_.at(record.name()).renewed >= record.renewed)
      continue;
    record.until = epoch_;
    encode(file, record);
  }
  if (!with_endings) return;
  for (const auto& [record, done] : syncing_) {
    for (auto next = kept_.lower_bound({record.address, {}, 0, 0});
         next != kept_.end() && next->second.address == record.address; ++next) {
      if (next->second.ended()) encode(file, next->second);
    }
  }
}

void Store::send(Write kind) {
  Writer file;
  const bool replace = kind == Write::replacement;
  replace ? encode_all(file) : encode_what_saves_need(file, kind == Write::saves_alone);
  const size_t needed = file.size();
  if (!replace && kind != Write::saves_alone) encode_notes(file, kind == Write::append_instead);
  sent_notes_ = file.size() > needed;
  for (const auto& [record, done] : syncing_) encode(file, covering(record));
  written_ += syncing_.size();
  sent_ = kind;
  disk_ = Disk::busy;
  last_write_ = context_.now;
  // A new file and its folder are synced in turn, after the table's copy if that is being written.
  TableFile* copy = context_.host.table_file();
  const bool queued = copy != nullptr && copy->state() == TableFile::State::busy;
  watch_write(0s, kLongestSync * (1 + int{replace} + int{queued}));
  context_.host.save(file.bytes(), replace);
}

// Those that are dropped here are still kept, for the next replacement.
void Store::put_notes_off() {
  ring_unwritten_ |= std::exchange(ring_writing_, false);
  unwritten_.insert(unwritten_.begin(), writing_.begin(), writing_.end());
  unwritten_.resize(can_append_ ? std::min(unwritten_.size(), kMaxUnwritten) : 0);
  writing_.clear();
  if (!foreign_) write_by_ = std::min(write_by_, context_.now + kRetryAfter);
}

// Second by second, since a pause of the whole router is not the disk's fault.
void Store::watch_write(Seconds taken, Seconds limit) {
  if (taken >= kSlowWrite) error_ = fmt::format("a write has not finished in {} s", taken.count());
  if (taken < limit) return context_.after(watch_timer_, 1s, [=, this] { watch_write(taken + 1s, limit); });
  disk_ = Disk::overdue;
  has_given_up_ = !syncing_.empty();
  // A loan stands whether or not it was saved.
  for (const auto& [record, done] : syncing_) {
    if (record.state != Claim::State::lent && given_up_.size() < kMaxUnwritten) given_up_.push_back(record);
  }
  answer(std::string(error_));
}

void Store::on_saved(std::string_view error) {
  watch_timer_.cancel();
  // A disk is mended only when a write has finished in time.
  const bool late = std::exchange(disk_, Disk::idle) == Disk::overdue;
  const std::string failure = late && error.empty() ? error_ : std::string(error);
  const bool replacing = sent_ == Write::replacement;
  if (spares_ != nullptr) {
    spares_->on_written(failure.empty());
    if (failure.empty() && replacing && std::exchange(spares_written_, 0) > 0) spares_->on_replaced();
  }
  // A disk may have room for more leases, though not for a second copy of the file.
  if (!failure.empty() && replacing && can_append_) {
    context_.problem("disk_cramped", "cannot replace the lease file, so it can only grow: " + failure);
    must_replace_ = true;
    return send(Write::append_instead);
  }
  can_append_ |= failure.empty() && replacing && !must_replace_;
  must_replace_ |= !failure.empty();
  // Nor need it have room for what only rides along.
  if (!failure.empty() && sent_notes_ && !syncing_.empty() && can_append_) {
    put_notes_off();
    return send(Write::saves_alone);
  }
  if (failure.empty()) given_up_.clear();
  has_given_up_ ? write_within(0s) : answer(failure);
}

void Store::answer(std::string_view error) {
  error_ = error;
  // What failed is not kept: it was never acknowledged, and must not be written later.
  if (error.empty()) {
    sync_time_.sample(context_.now - last_write_);
    last_syncs_ = {last_syncs_[1], context_.now - last_write_};
    for (const auto& [record, done] : syncing_) keep(record);
  } else {
    put_notes_off();
    context_.problem("disk_errors",
                     fmt::format("cannot save leases, so no new one is acknowledged: {}", error));
  }
  writing_.clear();
  for (const auto& [record, done] : std::exchange(syncing_, {})) done(error.empty());
  if (write_by_ != kNever) write_within(write_by_ - context_.now);
}

void Store::keep_lapse(const Claim& record) {
  if (rests(record, context_.now) && lapsed_.size() < kMaxKept) lapsed_.push_back(record);
}

size_t Store::drop_spent() {
  return std::erase_if(kept_, [&](const auto& entry) {
    if (entry.second.until > context_.now) return false;
    keep_lapse(entry.second.recalled() ? resting_anew(entry.second, context_) : entry.second);
    return true;
  });
}

void Store::prune() {
  std::erase_if(lapsed_, [&](const Claim& record) { return !rests(record, context_.now); });
  const size_t spent = drop_spent();
  // With no record left to write, nothing else would show that the last ones have run out.
  if (spent > 0 && kept_.empty()) {
    must_replace_ = true;
    write_within(0s);
  }
  context_.after(prune_timer_, kLongestIdleness, [this] { prune(); });
}

}  // namespace tidemesh::leasing
