#include "records/packing.hpp"

#include "core/messages.hpp"

namespace tidemesh::records {
namespace {

// A record starts with a number that holds these, below the step from the last subject.
constexpr uint64_t kInFull = 1;
constexpr uint64_t kOwn = 2;
constexpr int kFlagBits = 2;
constexpr unsigned kLongestNumber = 10;

bool has_only_subject_and_end(const Record& record) {
  return record.name.number == 0 && record.version == 0 && !record.void_from && record.value.empty() &&
         record.signature.empty();
}

// Small steps of either sign become small numbers.
uint32_t zigzag(uint32_t step) { return step << 1 ^ (0 - (step >> 31)); }
uint32_t unzigzag(uint32_t number) { return number >> 1 ^ (0 - (number & 1)); }

}  // namespace

void pack(Writer& out, Preceding& preceding, const Record& record) {
  const Name& name = record.name;
  const uint64_t step = name.subject - preceding.subject;
  const uint64_t own = record.own ? kOwn : 0;
  if (name.kind == preceding.kind && step >> (64 - kFlagBits) == 0 && has_only_subject_and_end(record)) {
    out.long_varint(step << kFlagBits | own);
  } else {
    out.u8(kInFull | own).u8(static_cast<uint8_t>(name.kind)).long_varint(name.subject);
    out.varint(name.number).varint(record.version);
    wire::put(out, record.void_from);
    wire::put(out, record.value);
    wire::put(out, record.signature);
  }
  out.varint(zigzag(record.ends - preceding.ends));
  preceding = {name.kind, name.subject, record.ends};
}

const Record* Unpacker::next() {
  if (in_.empty()) return nullptr;
  const uint64_t start = in_.long_varint(kLongestNumber);
  record_.own = (start & kOwn) != 0;
  record_.void_from.reset();
  if ((start & kInFull) != 0) {
    record_.name = {static_cast<Kind>(in_.u8()), in_.long_varint(kLongestNumber), in_.varint()};
    record_.version = in_.varint();
    wire::get(in_, record_.void_from);
    wire::get(in_, record_.value);
    wire::get(in_, record_.signature);
  } else {
    record_.name = {record_.name.kind, record_.name.subject + (start >> kFlagBits)};
    record_.version = 0;
    record_.value.clear();
    record_.signature.clear();
  }
  record_.ends += unzigzag(in_.varint());
  return in_.ok() ? &record_ : nullptr;
}

}  // namespace tidemesh::records
