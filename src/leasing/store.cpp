#include "leasing/store.hpp"

#include <fmt/format.h>

#include "store/log.hpp"

namespace tidemesh::leasing {
namespace {

constexpr size_t kMaxKept = 65536;
constexpr size_t kMaxUnwritten = 4096;
// The file is rewritten once it has this many more entries than twice those that matter.
constexpr size_t kSlackEntries = 1024;
constexpr Duration kPruneInterval = 1min;

}  // namespace

Store::Store(Context& context, Bytes file)
    : context_(context), epoch_(context.now), last_write_(context.now) {
  load(file);
  for (const auto& [key, record] : kept_) {
    Claim& claim = recalled_.emplace_back(record);
    claim.recalled = claim.stretched = !record.ended();
  }
  prune();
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
  std::vector<std::pair<Claim, Seconds>> loaded;
  for (const Bytes entry : contents.entries) {
    Reader in(entry);
    Claim record{.address = {in.u32()},
                 .granted = in.u32(),
                 .renewed = in.u32(),
                 .phone = {in.array<6>()},
                 .state = static_cast<Claim::State>(in.u8())};
    const Seconds written(in.u32());
    const Seconds until(in.u32());
    // Release 0.1.0 wrote none, and reads no further.
    if (!in.empty()) record.salt = in.u8() % (1 << Claim::kSaltBits);
    if (!in.ok() || record.state > Claim::State::revoked ||
        !context_.settings.pool.leasable(record.address) || !table::plausible(record.granted) ||
        !table::plausible(record.renewed)) {
      context_.count("disk_entries_ignored");
      continue;
    }
    epoch_ = std::min<Time>(epoch_, context_.now - written);
    loaded.emplace_back(record, until);
  }
  for (auto& [record, until] : loaded) {
    record.until = epoch_ + until;
    // When it ended is not on the disk. A revocation must not pass for a refusal.
    if (record.ended()) record.ended_at = record.renewed + (record.state == Claim::State::revoked ? 1 : 0);
    if (record.until > context_.now) keep(record);
  }
}

void Store::encode(Writer& file, const Claim& record) const {
  Writer entry;
  entry.u32(record.address.value).u32(record.granted).u32(record.renewed).put(record.phone.bytes);
  entry.u8(static_cast<uint8_t>(record.state));
  entry.u32(std::chrono::floor<Seconds>(context_.now - epoch_).count());
  entry.u32(std::chrono::ceil<Seconds>(record.until - epoch_).count()).u8(record.salt);
  store::write_entry(file, entry.bytes());
}

void Store::keep(const Claim& record) {
  Claim& kept = kept_.try_emplace(record.name(), record).first->second;
  const Time until = std::max(kept.until, record.until);
  if (compare_records(record, kept) > 0) kept = record;
  kept.until = until;
}

table::ClaimList Store::kept(Mac phone, Ipv4 address) const {
  table::ClaimList records;
  const auto end = kept_.upper_bound({address, phone, UINT32_MAX, UINT8_MAX});
  for (auto it = kept_.lower_bound({address, phone, 0, 0}); it != end; ++it) records.push_back(it->second);
  return records;
}

void Store::save(const Claim& record, Done done) {
  if (foreign_ || waiting_.size() >= kMaxUnwritten || kept_.size() >= kMaxKept) return done(false);
  unwritten_.push_back(record);
  waiting_.emplace_back(record, std::move(done));
  write_soon();
}

void Store::note(const Claim& record) {
  if (!kept_.contains(record.name())) return;
  keep(record);
  if (unwritten_.size() < kMaxUnwritten) unwritten_.push_back(record);
  // Losing a release only reserves an address for longer, but this would bring back a loser.
  if (record.state == Claim::State::revoked) write_soon();
}

void Store::forget(const Claim& record) {
  const auto kept = kept_.find(record.name());
  if (kept == kept_.end() || compare_records(kept->second, record) != 0) return;
  kept_.erase(kept);
  must_replace_ = true;
}

// Waiting for the end of this batch of inputs lets them share one sync.
void Store::write_soon() {
  if (!busy_) context_.after(write_timer_, 0s, [this] { write(); });
}

void Store::write() {
  const bool replace = std::exchange(must_replace_, false) || written_ > 2 * kept_.size() + kSlackEntries;
  Writer file;
  if (replace) {
    store::write_header(file);
    for (const auto& [key, record] : kept_) encode(file, record);
    written_ = kept_.size();
  }
  for (const Claim& record : unwritten_) encode(file, record);
  written_ += unwritten_.size();
  unwritten_.clear();
  syncing_ = std::exchange(waiting_, {});
  busy_ = true;
  last_write_ = context_.now;
  context_.host.save(file.bytes(), replace);
}

void Store::on_saved(std::string_view error) {
  busy_ = false;
  error_ = error;
  // What failed is not kept: it was never acknowledged, and must not be written later.
  if (error.empty()) {
    for (const auto& [record, done] : syncing_) keep(record);
  } else {
    must_replace_ = true;
    context_.problem("disk_errors", fmt::format("cannot save leases, so none is acknowledged: {}", error));
  }
  for (const auto& [record, done] : std::exchange(syncing_, {})) done(error.empty());
  if (!waiting_.empty()) write_soon();
}

void Store::prune() {
  const size_t spent =
      std::erase_if(kept_, [&](const auto& entry) { return entry.second.until <= context_.now; });
  // The file's clock moves only with a write, and a quiet router should not recall long-gone leases.
  if (spent > 0 && (kept_.empty() || context_.now - last_write_ > context_.settings.lease / 2)) {
    must_replace_ = true;
    write_soon();
  }
  context_.after(prune_timer_, kPruneInterval, [this] { prune(); });
}

}  // namespace tidemesh::leasing
