#include "records/packing.hpp"

#include "core/messages.hpp"

namespace tidemesh::records {
namespace {

// A record starts with a number that holds these, below the step from the last subject.
constexpr uint64_t kHasFields = 1;  // all of them if there is no step, and else a version and a value
constexpr uint64_t kDated = 2;
constexpr int kFlagBits = 2;
constexpr unsigned kLongestNumber = 10;

bool has_rare_fields(const Record& record) {
  return record.name.number != 0 || record.void_from || !record.signature.empty();
}

// Small steps of either sign become small numbers.
uint32_t zigzag(uint32_t step) { return step << 1 ^ (0 - (step >> 31)); }
uint32_t unzigzag(uint32_t number) { return number >> 1 ^ (0 - (number & 1)); }

// Values often end as the one before does. The count of such bytes goes below that of the others.
constexpr int kSharedBits = 3;
constexpr size_t kMostShared = (1 << kSharedBits) - 1;

void put_brief(Writer& out, std::string_view value, std::string_view before) {
  const auto unlike = std::mismatch(value.rbegin(), value.rend(), before.rbegin(), before.rend()).first;
  const size_t shared = std::min<size_t>(unlike - value.rbegin(), kMostShared);
  value.remove_suffix(shared);
  out.varint(value.size() << kSharedBits | shared);
  for (const char byte : value) out.u8(byte);
}

// `value` is the one before.
void get_brief(Reader& in, std::string& value) {
  const uint32_t counts = in.varint();
  const size_t shared = counts & kMostShared;
  if (shared > value.size()) return in.fail();
  const Bytes own = in.take(counts >> kSharedBits);
  if (own.size() + shared != value.size()) value.replace(0, value.size() - shared, own.size(), '\0');
  std::ranges::copy(own, value.begin());
}

}  // namespace

void pack(Writer& out, Preceding& preceding, const Record& record) {
  const Name& name = record.name;
  const uint64_t step = name.subject - preceding.subject;
  const uint64_t dated = record.dated ? kDated : 0;
  const uint32_t later = record.ends - preceding.ends;
  const bool follows =
      name.kind == preceding.kind && step >> (64 - kFlagBits) == 0 && !has_rare_fields(record);
  if (follows && record.version == 0 && record.value.empty()) {
    out.long_varint(step << kFlagBits | dated);
  } else if (follows && step != 0) {
    // What was ordered so much later mostly ends as much later.
    out.long_varint(step << kFlagBits | dated | kHasFields)
        .varint(zigzag(record.version - preceding.version - later));
    put_brief(out, record.value, preceding.value);
  } else {
    out.u8(kHasFields | dated).u8(static_cast<uint8_t>(name.kind)).long_varint(name.subject);
    out.varint(name.number).varint(record.version);
    wire::put(out, record.void_from);
    wire::put(out, record.value);
    wire::put(out, record.signature);
  }
  out.varint(zigzag(later));
  preceding = {name.kind, name.subject, record.ends, record.version, record.value};
}

const Record* Unpacker::next() {
  if (in_.empty()) return nullptr;
  const uint64_t start = in_.long_varint(kLongestNumber);
  record_.dated = (start & kDated) != 0;
  record_.void_from.reset();
  const uint64_t step = start >> kFlagBits;
  const bool brief = (start & kHasFields) != 0 && step != 0;
  if ((start & kHasFields) != 0 && !brief) {
    record_.name = {static_cast<Kind>(in_.u8()), in_.long_varint(kLongestNumber), in_.varint()};
    record_.version = in_.varint();
    wire::get(in_, record_.void_from);
    wire::get(in_, record_.value);
    wire::get(in_, record_.signature);
  } else {
    record_.name = {record_.name.kind, record_.name.subject + step};
    record_.version = brief ? record_.version + unzigzag(in_.varint()) : 0;
    brief ? get_brief(in_, record_.value) : record_.value.clear();
    record_.signature.clear();
  }
  const uint32_t later = unzigzag(in_.varint());
  record_.ends += later;
  if (brief) record_.version += later;
  return in_.ok() ? &record_ : nullptr;
}

}  // namespace tidemesh::records
