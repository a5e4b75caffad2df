#include "records/packed_records.hpp"

namespace tidemesh::records {
namespace {

// A lookup reads half a block, and each block costs about 110 bytes beside its records.
constexpr size_t kLargestBlock = 768;

std::vector<Record> unpack_all(Bytes packed) {
  std::vector<Record> records;
  for (Unpacker in(packed); const Record* record = in.next();) records.push_back(*record);
  return records;
}

}  // namespace

PackedRecords::Block PackedRecords::block_of(std::span<const Record> records) {
  Writer out;
  Preceding preceding;
  Second earliest = kNoEnd;
  for (const Record& record : records) {
    pack(out, preceding, record);
    if (record.expires()) earliest = std::min(earliest, record.ends);
  }
  return {{out.bytes().begin(), out.bytes().end()}, earliest};
}

void PackedRecords::scan(const Name& from, const std::function<bool(const Record&)>& visit) const {
  auto block = blocks_.upper_bound(from);
  if (block != blocks_.begin()) --block;
  for (; block != blocks_.end(); ++block) {
    for (Unpacker in(block->second.packed); const Record* record = in.next();) {
      if (record->name >= from && !visit(*record)) return;
    }
  }
}

// Only the record after the change is packed anew.
void PackedRecords::splice(const Name& name, const Record* replacement) {
  const auto above = blocks_.upper_bound(name);
  const auto place = above == blocks_.begin() ? blocks_.try_emplace(Name{}).first : std::prev(above);
  Block& block = place->second;
  const Bytes old = block.packed;

  Unpacker in(old);
  Preceding preceding;
  size_t before = 0;
  const Record* next = in.next();
  for (; next != nullptr && next->name < name; next = in.next()) {
    preceding = in.preceding();
    before = old.size() - in.bytes_left();
  }
  if (next != nullptr && next->name == name) next = in.next();
  Writer out;
  out.put(old.first(before));
  if (replacement != nullptr) {
    pack(out, preceding, *replacement);
    if (replacement->expires()) block.earliest = std::min(block.earliest, replacement->ends);
  }
  if (next != nullptr) pack(out, preceding, *next);
  out.put(old.last(in.bytes_left()));

  if (out.empty()) {
    blocks_.erase(place);
  } else if (out.size() <= kLargestBlock) {
    block.packed = Buffer(out.bytes().begin(), out.bytes().end());  // with no spare capacity
  } else {
    const std::vector<Record> all = unpack_all(out.bytes());
    const size_t half = all.size() / 2;
    block = block_of(std::span(all).first(half));
    blocks_[all[half].name] = block_of(std::span(all).subspan(half));
  }
}

void PackedRecords::revise(Second ending_by, const std::function<bool(Record&)>& keep) {
  for (auto place = blocks_.begin(); place != blocks_.end();) {
    Block& block = place->second;
    if (block.earliest > ending_by) {
      ++place;
      continue;
    }
    std::vector<Record> kept;
    for (Record& record : unpack_all(block.packed)) {
      if (!record.expires() || record.ends > ending_by || keep(record)) kept.push_back(std::move(record));
    }
    block = block_of(kept);
    // Blocks that have shrunk are joined, so that memory follows the records down.
    if (!kept.empty() && place != blocks_.begin()) {
      Block& earlier = std::prev(place)->second;
      if (earlier.packed.size() + block.packed.size() <= kLargestBlock * 3 / 4) {
        std::vector<Record> both = unpack_all(earlier.packed);
        both.insert(both.end(), kept.begin(), kept.end());
        earlier = block_of(both);
        kept.clear();
      }
    }
    place = kept.empty() ? blocks_.erase(place) : std::next(place);
  }
}

}  // namespace tidemesh::records
