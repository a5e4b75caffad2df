#include "leasing/table_copy.hpp"

#include "store/log.hpp"

namespace tidemesh::leasing {
namespace {

constexpr Duration kGather = 250ms;
// A lease must be on every disk within 5 s of its ACK. This router's clock may be behind its granter's.
constexpr Duration kSyncedWithin = 4250ms;
// For records that are late already, as in a merge.
constexpr Duration kLeastGap = 2s;
constexpr Duration kLookAgain = 20ms;
constexpr Duration kRestAfterFailure = 1min;
constexpr Duration kLongestRead = 10s;
// A save that comes while the copy is being synced waits for that. So until its deadline the copy takes at
// most one turn of the disk in this many.
constexpr int kTurns = 8;
// The loss of a router may take this many pages ahead of their time.
constexpr double kPagesOnCredit = 2;
// The file is replaced once it has this many more records than twice the table's.
constexpr size_t kSlackRecords = 1024;
constexpr size_t kRecordsAtOnce = 1024;
// Every router of a side has the same records to publish, so each leaves the others time to do their parts.
constexpr size_t kPublishedBySide = 2048;
constexpr size_t kLeastPublished = 64;
constexpr Duration kPublishEvery = 1s;

}  // namespace

TableCopy::TableCopy(Context& context, table::Table& table, const table::Readiness& readiness, Store& store)
    : context_(context),
      table_(table),
      readiness_(readiness),
      store_(store),
      file_(context.host.table_file()),
      changed_(context.settings.pool.size()) {}

TableCopy::Found TableCopy::read(Ipv4 own_seat, size_t routers) {
  published_at_once_ = std::max(kLeastPublished, kPublishedBySide / routers);
  if (file_ == nullptr || std::exchange(own_seat_, own_seat)) return Found::no_blackout;
  const size_t logged = table_.claims().size();
  size_t recalled = 0;
  table_.claims().for_each(
      [&](const Claim& record) { recalled += record.recalled() && !record.yields() ? 1 : 0; });
  const size_t shared = take_in(std::exchange(unread_, {})).shared + take_in(file_->take()).shared;
  write_by(context_.now);
  if (8 * recalled < logged) return Found::no_blackout;
  const bool empty = shared == 0 && unpublished_.empty();
  return empty || shared + logged / 8 < logged ? Found::scant : Found::sound;
}

void TableCopy::write_afresh() {
  must_replace_ = true;
  if (own_seat_) write_by(context_.now);
}

void TableCopy::read_again() {
  if (file_ == nullptr) return;
  must_read_ = true;
  reading_until_ = context_.now + kLongestRead;
  resting_until_ = Time::min();
  go_on_reading();
}

// The table has the lease file's clocks once the router has caught up.
void TableCopy::go_on_reading() {
  read_timer_.cancel();
  if (file_->state() != TableFile::State::busy && (!own_seat_ || readiness_.caught_up())) {
    if (own_seat_) {
      take_in(file_->take());
    } else if (unread_.empty()) {
      unread_ = file_->take();
      newest_found_ = read_newest(unread_);
    }
    if (!std::exchange(must_read_, false)) return write_afresh();
    file_->read_again();
  }
  if (context_.now < reading_until_ || own_seat_)
    context_.after(read_timer_, kLookAgain, [this] { go_on_reading(); });
}

// The lease file names the eras that this one was written in. A copy that no clock can date is therefore from
// some other life of the router, and all its leases are long over.
TableCopy::Taken TableCopy::take_in(Bytes file) {
  Taken taken;
  if (file.empty()) return taken;
  std::map<table::Era, size_t> records_by_era;
  // Each blackout adds an era, and the clock has room for few. Those that date the most records keep their
  // places.
  for (const table::Clock::FormerEra& former : table_.clock().former_eras()) {
    if (former.left > table_.clock().from_disk(former.era, {}).left) records_by_era[former.era] = 0;
  }
  read_copies(file, context_, [&](const Claim& filed, table::Reading written) {
    Claim record = dated(filed, table_.clock());
    // Its own era may have been dropped, after many blackouts.
    if (!table_.clock().time_of(record.deadline)) {
      const auto then = table_.clock().time_of(written);
      if (!then) return;
      record.until -= std::max<Duration>(0s, context_.now - *then);
    }
    if (record.until <= context_.now) return;
    ++records_by_era[record.deadline.era];
    ++taken.dated;
    const table::ClaimList held = table_.claims().at(record.address);
    taken.shared += std::ranges::count(held, record.name(), &Claim::name);
    if (accounts_for(held, record)) return;
    if (unpublished_.size() < kMaxCopiedRecords) unpublished_.push_back(record);
  });
  for (const auto& [era, records] : records_by_era)
    table_.keep_era(era, Seconds(1h) * records / std::max<size_t>(taken.dated, 1));
  // Each router begins at its own seat, and soon comes to what the next has published. Endings go first.
  std::ranges::sort(unpublished_, {}, [&](const Claim& record) {
    return std::tuple(record.address.value - own_seat_->value, !record.ended(), record.name(),
                      record.renewed);
  });
  // A renewal of what a lease file had counts only once it is published, so those go before the rest.
  std::stable_partition(unpublished_.begin(), unpublished_.end(),
                        [&](const Claim& record) { return !table_.take_early(record); });
  context_.count("claims_from_the_copy", unpublished_.size());
  publish_some();
  return taken;
}

// A router that has no copy gets only what is in a log.
void TableCopy::publish_some() {
  if (unpublished_.empty()) return unpublished_.shrink_to_fit();
  for (size_t count = 0; count < published_at_once_ && !unpublished_.empty() && readiness_.settled();) {
    const Claim record = dated(unpublished_.front(), table_.clock());
    unpublished_.pop_front();
    if (record.until <= context_.now || accounts_for(table_.claims().logged_at(record.address), record))
      continue;
    table_.publish(record);
    ++count;
  }
  context_.after(publish_timer_, kPublishEvery, [this] { publish_some(); });
}

void TableCopy::on_claim_merged(const Claim& record) {
  if (!own_seat_) return;
  changed_.set(context_.settings.pool.index(record.address));
  // The stamps of any other record do not say when it was made.
  if (!record.running() || record.ended()) return write_by(context_.now + kLeastGap);
  const Time made = std::min(context_.now, table_.clock().time_of(record.renewed));
  // The write may have to wait for a save that has just begun.
  write_by(made + kSyncedWithin - 2 * store_.least_sync_time());
}

bool TableCopy::keeps(Ipv4 address) const {
  const uint32_t index = context_.settings.pool.index(address);
  if (!own_seat_ || must_replace_ || changed_[index] || table_.claims().size() > kMaxCopiedRecords)
    return false;
  const TableFile::State state = file_->state();
  return state == TableFile::State::sound ||
         (state == TableFile::State::busy && !replacing_ && !std::ranges::binary_search(appended_, index));
}

void TableCopy::on_router_lost() {
  // A split calls this for every router beyond it, so the search of the addresses comes last.
  if (router_lost_ || write_timer_.due() == kNever || pages_.available(context_.now) < 1 - kPagesOnCredit ||
      file_->state() == TableFile::State::spoilt || changed_.none())
    return;
  router_lost_ = true;
  context_.after(write_timer_, 0s, [this] { write(); });
}

void TableCopy::write_by(Time deadline) {
  // The first change after a quiet spell waits for no others.
  const bool rested =
      pages_.available(context_.now) >= pages_.burst() && file_->state() != TableFile::State::busy;
  deadline_ = std::min(deadline_, std::max(deadline, last_write_ + kLeastGap));
  const Time wanted = std::min(pages_.ready_at(context_.now, 1), deadline_);
  const Time due = std::max(context_.now + (rested ? 0s : kGather), wanted);
  if (due < write_timer_.due() && context_.now >= resting_until_)
    write_timer_.set(context_.timers, due, [this] { write(); });
}

// A record can wait for four syncs: the last write, its own, and a save before each. Where those outlast the
// deadline anyway, the phones that wait go first.
Time TableCopy::yields_until() const {
  const Duration sync = store_.least_sync_time();
  if (router_lost_) return Time::min();
  const Time latest = 4 * sync > kSyncedWithin ? last_write_ + 2 * kTurns * sync : deadline_;
  return store_.busy() ? latest : std::min(latest, last_write_ + kTurns * sync);
}

void TableCopy::write() {
  const TableFile::State state = file_->state();
  if (state == TableFile::State::busy || reading() || context_.now < yields_until()) {
    const Time next = std::min(context_.now + store_.least_sync_time() / 4, yields_until());
    return write_timer_.set(context_.timers, std::max(next, context_.now + kLookAgain), [this] { write(); });
  }
  deadline_ = kNever;
  const bool on_credit = std::exchange(router_lost_, false);
  // A copy that nothing dates may be from a late disk, whose lease file is still to be found.
  const bool found = take_in(file_->take()).dated > 0;
  if (state == TableFile::State::spoilt && !std::exchange(must_replace_, true) && !found) {
    resting_until_ = context_.now + kRestAfterFailure;
    return write_timer_.set(context_.timers, resting_until_, [this] { write(); });
  }
  const size_t needed = std::min(table_.claims().size() + unpublished_.size(), kMaxCopiedRecords);
  if (must_replace_ ? needed == 0 : changed_.none()) return;
  replacing_ = std::exchange(must_replace_, false) || written_ > 2 * needed + kSlackRecords;
  const Buffer bytes = compose(replacing_);
  store_.note_eras();
  file_->write(bytes, replacing_);
  pages_.spend(context_.now, on_credit ? 1 : std::clamp(pages_.available(context_.now), 0.0, 1.0));
  last_write_ = context_.now;
  // To see how it went.
  write_by(context_.now + kSyncedWithin);
}

// An address's records take the place of all that the file had for it, so those that are still to be
// published go with the table's.
Buffer TableCopy::compose(bool replace) {
  const Pool& pool = context_.settings.pool;
  appended_ = std::vector<uint32_t>();
  Writer file;
  std::vector<Claim> records;
  const auto add = [&](const Claim& record) {
    if (record.until <= context_.now || (replace && written_ == kMaxCopiedRecords)) return;
    if (records.size() == kRecordsAtOnce)
      write_copies(file, std::exchange(records, {}), context_, table_.clock());
    records.push_back(record);
    ++written_;
    newest_ = std::max({newest_, record.renewed, record.ended_at});
  };
  if (replace) {
    store::write_header(file);
    written_ = newest_ = 0;
    const auto mark = [&](const Claim& record) { changed_.set(pool.index(record.address)); };
    table_.claims().for_each(mark);
    std::ranges::for_each(unpublished_, mark);
  }
  std::vector<const Claim*> waiting;
  for (const Claim& record : unpublished_) {
    if (changed_[pool.index(record.address)]) waiting.push_back(&record);
  }
  std::ranges::stable_sort(waiting, {}, &Claim::address);
  auto next = waiting.begin();
  for (size_t index = changed_.find_first(); index != Addresses::npos; index = changed_.find_next(index)) {
    const table::ClaimList held = table_.claims().at(pool.at(index));
    std::ranges::for_each(held, add);
    for (; next != waiting.end() && (*next)->address == pool.at(index); ++next) {
      if (!accounts_for(held, **next)) add(dated(**next, table_.clock()));
    }
    if (!replace) appended_.push_back(index);
  }
  changed_.reset();
  write_copies(file, records, context_, table_.clock());
  write_newest(file, newest_);
  return file.take();
}

}  // namespace tidemesh::leasing
