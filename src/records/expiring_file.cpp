#include "records/expiring_file.hpp"

#include <utility>

#include "core/messages.hpp"
#include "store/log.hpp"

// The file is framed as the store's is. Each entry is a reading of the clock, and then packed records.
namespace tidemesh::records {
namespace {

// After a quiet time, so many changes are each written at once.
constexpr int kBurst = 32;
// A power cut may itself split the district, so each router needs all that it has had time to hear.
constexpr Duration kGap = 5s;
// If every router loses power, admissions grow by the time since the last of them saved the clock.
constexpr Duration kClockSavedEvery = 15min;
// One of this size wastes little of the flash, and would waste memory if it waited.
constexpr size_t kLargeWrite = 64 << 10;
constexpr size_t kMostFresh = 256;
constexpr size_t kUsualRecordBytes = 16;
// After the reading, an entry may have this and then Clocks. It is a number too long to begin a record.
constexpr std::array<uint8_t, 10> kClocksMark{0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff};
constexpr size_t kNotWorthReplacing = 16 << 10;

static_assert(sizeof(Second) + kLongestPacked <= store::kMaxEntry);

// What other clocks read at an entry's reading.
struct Clocks {
  Stamp stamp;
  uint32_t boot = 0;
  Duration uptime{};
  std::vector<OtherEra> eras;
  auto fields() { return std::tie(stamp, boot, uptime, eras); }
};

OutsideTime outside_time(const Context& context) {
  return context.host.outside_time().value_or(OutsideTime());
}

void write_clocks(Writer& file, const RecordSet& records) {
  const Stamp stamp = records.stamp();
  if (!stamp.known()) return;
  const OutsideTime outside = outside_time(records.context());
  const Duration ago = records.clock() % 1s;
  const Duration time = std::max(std::chrono::floor<std::chrono::milliseconds>(stamp.time - ago), 1ms);
  Writer entry;
  wire::put(
      entry.u32(records.clock() / 1s).put(kClocksMark),
      Clocks{{time, stamp.era}, outside.boot, outside.uptime - ago, records.order_clock().other_eras()});
  store::write_entry(file, entry.bytes());
}

std::optional<Clocks> clocks_in(Reader rest) {
  if (rest.array<kClocksMark.size()>() != kClocksMark) return std::nullopt;
  Clocks clocks;
  wire::get_to_end(rest, clocks);
  return rest.ok() ? std::optional(clocks) : std::nullopt;
}

// The packed records of an entry, if it has any.
Bytes records_in(Bytes entry) {
  const Bytes rest = entry.subspan(std::min(entry.size(), sizeof(Second)));
  return clocks_in(Reader(rest)) ? Bytes() : rest;
}

void visit(Bytes file, const std::function<void(const Record&)>& act) {
  for (const Bytes entry : store::read(file).entries) {
    for (Unpacker in(records_in(entry)); const Record* record = in.next();) act(*record);
  }
}

// The phones for which the file has a word put aside, so that an order in this router's name may be
// another's. Such a word outlasts those orders. If it does not, 0.5.1 has given one since, which puts nothing
// aside.
std::map<uint64_t, Second> doubted_in(const RecordSet& records, Bytes file) {
  std::map<uint64_t, Second> ends;
  visit(file, [&](const Record& record) {
    if (record.is_private()) ends[record.name.subject] = std::max(ends[record.name.subject], record.ends);
  });
  if (ends.empty()) return ends;
  visit(file, [&](const Record& record) {
    const auto word = ends.find(record.name.subject);
    if (word != ends.end() && record.ends > word->second && records.is_in_own_name(record)) ends.erase(word);
  });
  return ends;
}

class Entries {
 public:
  Entries(Writer& file, Duration clock) : file_(file) { entry_.u32(clock / 1s); }

  void add(const Record& record) {
    const size_t before = entry_.size();
    pack(entry_, preceding_, record);
    if (entry_.size() <= store::kMaxEntry) return;
    entry_.truncate(before);
    finish();
    add(record);
  }
  void finish() {
    store::write_entry(file_, entry_.bytes());
    entry_.truncate(sizeof(Second));
    preceding_ = {};
  }

 private:
  Writer& file_;
  Writer entry_;
  Preceding preceding_;
};

}  // namespace

ExpiringFile::ExpiringFile(RecordSet& records, Bytes file)
    : Watcher(records),
      records_(records),
      context_(records.context()),
      ration_(1.0s / kGap, kBurst),
      written_(context_.now),
      size_(file.size()),
      replace_(file.empty() && records.expiring() > 0) {
  if (file.empty()) records.note_empty_disk();
  load(file, false);
}

uint32_t ExpiringFile::load_clocks(RecordSet& records, Bytes file) {
  const std::vector<Bytes> entries = store::read(file).entries;
  Seconds latest = 0s;
  Seconds saved_at = 0s;
  Clocks saved;
  for (const Bytes entry : entries) {
    Reader in(entry);
    const Seconds reading(in.u32());
    latest = std::max(latest, reading);
    if (const std::optional<Clocks> clocks = clocks_in(in); clocks && reading >= saved_at) {
      saved = *clocks;
      saved_at = reading;
    }
  }
  if (!saved.stamp.known()) {
    records.hear_clock(latest);
    return Stamp::kInterrupted;
  }
  // The machine's uptime runs on while its daemon restarts, so no time is lost.
  const OutsideTime now = outside_time(records.context());
  const bool ran_on =
      now.boot != 0 && now.boot == saved.boot && now.uptime - saved.uptime >= latest - saved_at;
  const Duration passed = ran_on ? now.uptime - saved.uptime : latest - saved_at;
  const uint32_t era = ran_on ? saved.stamp.era : Stamp::kInterrupted;
  for (OtherEra& other : saved.eras) other.exact = other.exact && ran_on;
  saved.eras.push_back({.era = saved.stamp.era, .noted = UINT32_MAX});
  records.hear_clock(saved_at > 0s ? saved_at + passed : latest, {saved.stamp.time + passed, era},
                     saved.eras);
  return era;
}

// A backup may have a word put aside that this router has since replaced.
void ExpiringFile::load(Bytes file, bool found) {
  saved_era_ = load_clocks(records_, file);
  saved_others_ = records_.order_clock().other_eras();
  const auto doubted = doubted_in(records_, file);
  loading_ = true;
  visit(file, [&](const Record& record) {
    has_records_ = true;
    const bool in_doubt = doubted.contains(record.name.subject);
    if (record.is_private() && (!in_doubt || (found && !records_.find(record.name)))) return;
    records_.load(record, !in_doubt && records_.is_in_own_name(record));
  });
  loading_ = false;
}

void ExpiringFile::on_found(Bytes file) {
  replace_ = hurried_ = true;
  load_clocks(records_, file);
  // Until now this router could not know which of the orders in its name it gave.
  const auto doubted = doubted_in(records_, file);
  visit(file, [&](Record record) {
    record.dated = false;
    if (!records_.is_in_own_name(record)) return;
    doubted.contains(record.name.subject) ? records_.hear(record) : records_.give(record);
  });
  load(file, true);
}

// A file only grows, so the next start would find it there again.
void ExpiringFile::on_dropped(const Name& name) { replace_ |= name.kind == Kind::put_aside; }

void ExpiringFile::on_record(const Record& record) {
  if (!record.expires() || loading_ || replace_) return;
  // The steps of one phone's merge are kept together.
  if (fresh_.size() >= kMostFresh &&
      (fresh_.back().name.subject != record.name.subject || fresh_.size() == 2 * kMostFresh))
    pack_fresh();
  fresh_.push_back(record);
  unsaved_.push_back(mix(record.name.subject));
}

void ExpiringFile::on_relied_on(const Name& name) {
  if (replace_ || std::ranges::count(unsaved_, static_cast<uint32_t>(mix(name.subject))) != 0) hurry();
}

size_t ExpiringFile::needed_bytes() const {
  return records_.expiring() * std::max(kUsualRecordBytes, record_bytes_);
}

// The file is replaced once half of it is outdated. That also bounds what waits for a disk that has failed.
void ExpiringFile::pack_fresh() {
  // Only a name's last form is written. A start may not know the clocks by which an earlier one was ranked.
  std::ranges::reverse(fresh_);
  std::ranges::stable_sort(fresh_, {}, &Record::name);
  const auto same_name = [](const Record& one, const Record& other) { return one.name == other.name; };
  fresh_.erase(std::unique(fresh_.begin(), fresh_.end(), same_name), fresh_.end());
  Entries entries(unwritten_, records_.clock());
  for (const Record& record : std::exchange(fresh_, {})) entries.add(record);
  entries.finish();
  if (size_ + unwritten_.size() > std::min(2 * needed_bytes() + kNotWorthReplacing, kLargest))
    replace_ = true;
}

bool ExpiringFile::may_write() const {
  return hurried_ || unwritten_.size() >= kLargeWrite || ration_.available(context_.now) >= 1;
}

std::optional<ExpiringFile::Write> ExpiringFile::next_write() {
  if (!may_write()) return std::nullopt;
  const Time now = context_.now;
  const size_t count = records_.expiring();
  const bool clock_due = now - written_ >= (std::exchange(hurried_, false) ? 1s : kClockSavedEvery);
  const std::vector<OtherEra>& others = records_.order_clock().other_eras();
  const bool new_eras = saved_era_ != records_.stamp().era || saved_others_ != others;
  if (!has_unwritten() && !(has_records_ && clock_due) && !new_eras) return std::nullopt;
  saved_era_ = records_.stamp().era;
  saved_others_ = others;
  ration_.try_spend(now);
  written_ = now;
  has_records_ = count > 0;
  write_clocks(unwritten_, records_);
  pack_fresh();
  unsaved_ = std::vector<uint32_t>();
  Write write{std::exchange(unwritten_, {}).take(),
              std::exchange(replace_, false) || size_ == 0 || count == 0};
  if (write.replaces) {
    write.bytes = whole();
    record_bytes_ = count >= kMostFresh ? write.bytes.size() / count : 0;
    size_ = 0;
  }
  size_ += write.bytes.size();
  return write;
}

Buffer ExpiringFile::whole() const {
  Writer file;
  file.zeros(needed_bytes()).clear();  // or as it grew, it would be in memory twice
  store::write_header(file);
  write_clocks(file, records_);
  Entries entries(file, records_.clock());
  records_.scan({}, [&](const Record& record) {
    if (record.expires()) entries.add(record);
    return true;
  });
  entries.finish();
  return file.take();
}

}  // namespace tidemesh::records
