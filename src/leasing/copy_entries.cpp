#include "leasing/copy_entries.hpp"

#include <boost/range/adaptor/reversed.hpp>

#include "store/log.hpp"
#include "table/runs.hpp"

namespace tidemesh::leasing {
namespace {

using table::Claim;

// With every number at its widest.
constexpr size_t kLargestClaim = 56;
constexpr uint8_t kNarrowestPool = 30;
// In place of a pool's name.
constexpr uint32_t kNewestEntry = 0;

// Addresses are written as offsets into the pool, and no two pools have the same middle.
uint32_t name_of(const Pool& pool) { return pool.at(pool.size() / 2).value; }

std::vector<Claim> read_entry(Reader in, const Context& context, table::Reading& written) {
  std::vector<Claim> records;
  const uint32_t name = in.u32();
  // The pool may have grown since.
  Pool pool = context.settings.pool;
  while (name_of(pool) != name && pool.ipv4.length < kNarrowestPool) ++pool.ipv4.length;
  if (name_of(pool) != name) return records;
  const table::Codec codec = table::Codec::start_reading(pool, context.now, in);
  if (!in.ok()) return records;
  written = codec.reading();
  for (table::RunReader reader(codec, in); !reader.empty();) {
    Claim record = reader.read_claim();
    if (!reader.ok()) break;
    const auto left =
        static_cast<table::Stamp>(std::chrono::ceil<table::Ticks>(record.until - context.now).count());
    if (!record.recalled()) record.deadline = {codec.reading().era, codec.reading().stamp + left};
    if (table::plausible(record.deadline.stamp)) records.push_back(record);
  }
  return records;
}

}  // namespace

void write_copies(Writer& file, std::span<const Claim> records, const Context& context,
                  const table::Clock& clock) {
  for (auto next = records.begin(); next != records.end();) {
    Writer entry;
    entry.u32(name_of(context.settings.pool));
    const table::Codec codec = table::Codec::start_writing(context, clock, entry);
    table::RunWriter writer(codec, entry, store::kMaxEntry);
    while (next != records.end() && entry.size() + kLargestClaim <= store::kMaxEntry)
      writer.write_claim(*next++);
    writer.finish();
    store::write_entry(file, entry.bytes());
  }
}

void write_newest(Writer& file, table::Stamp newest) {
  store::write_entry(file, Writer().u32(kNewestEntry).u32(newest).bytes());
}

table::Stamp read_newest(Bytes file) {
  const std::vector<Bytes> entries = store::read(file).entries;
  for (const Bytes entry : boost::adaptors::reverse(entries)) {
    Reader in(entry);
    if (in.u32() == kNewestEntry) return in.u32();
  }
  return entries.empty() ? 0 : 1;
}

void read_copies(Bytes file, const Context& context, const VisitCopy& visit) {
  const std::vector<Bytes> entries = store::read(file).entries;
  std::vector<bool> seen(context.settings.pool.size());
  std::optional<Ipv4> in_hand;
  size_t shown = 0;
  for (const Bytes entry : boost::adaptors::reverse(entries)) {
    table::Reading written;
    const std::vector<Claim> records = read_entry(Reader(entry), context, written);
    for (const Claim& record : boost::adaptors::reverse(records)) {
      const uint32_t index = context.settings.pool.index(record.address);
      if (record.address != in_hand) in_hand = seen[index] ? std::nullopt : std::optional(record.address);
      seen[index] = true;
      if (in_hand && shown++ < kMaxCopiedRecords) visit(record, written);
    }
  }
}

}  // namespace tidemesh::leasing
