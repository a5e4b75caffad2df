#include "records/admissions.hpp"

#include "records/values.hpp"

namespace tidemesh::records {
namespace {

// A record must outlast the one that it replaces, or that could come back from a disk. So an admission that
// has been cut short ends before its record does.
struct Admission {
  uint32_t seconds_early = 0;
  auto fields() { return std::tie(seconds_early); }
};

}  // namespace

bool admit(RecordSet& records, Mac phone, Seconds length) {
  // An ending must hold even at a router whose clock is behind.
  const Second until = length > 0s ? records.after(length) : 0;
  Record record{.name = admission_of(phone), .ends = until, .own = length > 0s};
  if (const std::optional<Record> old = records.find(record.name)) {
    record.version = old->version;
    record.ends = std::max(until, old->ends + 1);
  } else if (records.count(RecordSet::admissions) >= kMostAdmissions) {
    return false;
  }
  if (record.ends != until) record.value = to_value(Admission{record.ends - until});
  return !record.expires() || records.merge(record);
}

Time admitted_until(const RecordSet& records, Mac phone) {
  const std::optional<Record> record = records.find(admission_of(phone));
  return record ? admitted_until(records, *record) : Time::min();
}

Time admitted_until(const RecordSet& records, const Record& admission) {
  const uint32_t early = value_of<Admission>(admission).seconds_early;
  const std::optional<Time> epoch = records.epoch();
  return epoch && early < admission.ends ? *epoch + Seconds(admission.ends - early) : Time::min();
}

}  // namespace tidemesh::records
