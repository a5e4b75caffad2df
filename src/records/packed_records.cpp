#include "records/packed_records.hpp"

namespace tidemesh::records {
namespace {

// A lookup reads half a block, and each block costs about 110 bytes beside its records.
constexpr size_t kLargestBlock = 768;
static_assert(kLargestBlock > 2 * kLongestPacked, "each half of a block must hold a record");

}  // namespace

class PackedRecords::Builder {
 public:
  void add(const Record& record) {
    pack(out_, preceding_, record);
    if (record.expires()) earliest_ = std::min(earliest_, record.ends);
  }
  void add_rest(Unpacker in) {
    while (const Record* record = in.next()) add(*record);
  }
  Block block() const { return {{out_.bytes().begin(), out_.bytes().end()}, earliest_}; }

 private:
  Writer out_;
  Preceding preceding_;
  Second earliest_ = kNoEnd;
};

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
    Unpacker all(out.bytes());
    Builder lower;
    while (all.bytes_left() > out.size() / 2) lower.add(*all.next());
    block = lower.block();
    Builder upper;
    upper.add_rest(all);
    blocks_[all.next()->name] = upper.block();
  }
}

void PackedRecords::revise(Second ending_by, const std::function<bool(Record&)>& keep) {
  for (auto place = blocks_.begin(); place != blocks_.end();) {
    Block& block = place->second;
    if (block.earliest > ending_by) {
      ++place;
      continue;
    }
    Builder kept;
    for (Unpacker in(block.packed); const Record* record = in.next();) {
      if (!record->expires() || record->ends > ending_by) {
        kept.add(*record);
      } else if (Record revised = *record; keep(revised)) {
        kept.add(revised);
      }
    }
    block = kept.block();
    // Blocks that have shrunk are joined, so that memory follows the records down.
    if (!block.packed.empty() && place != blocks_.begin()) {
      Block& earlier = std::prev(place)->second;
      if (earlier.packed.size() + block.packed.size() <= kLargestBlock * 3 / 4) {
        Builder both;
        both.add_rest(Unpacker(earlier.packed));
        both.add_rest(Unpacker(block.packed));
        earlier = both.block();
        block = {};
      }
    }
    place = block.packed.empty() ? blocks_.erase(place) : std::next(place);
  }
}

}  // namespace tidemesh::records
