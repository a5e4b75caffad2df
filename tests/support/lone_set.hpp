#pragma once

#include "records/expiring_file.hpp"
#include "support/network.hpp"

namespace tidemesh::test {

// As random as phones make them.
inline Mac visitor(uint64_t number) { return Mac::of((mix(number) & 0xfcff'ffff'ffff) | 0x0200'0000'0000); }

inline void carry_out(const records::ExpiringFile::Write& write, Buffer& disk) {
  if (write.replaces) disk.clear();
  disk.insert(disk.end(), write.bytes.begin(), write.bytes.end());
}

// A router's records, with no network.
struct LoneSet {
  explicit LoneSet(uint64_t id = 1) : context(default_settings(), host, {id}, id, Time{} + 1h) {}

  std::vector<records::Record> all() const {
    std::vector<records::Record> found;
    set.scan({}, [&](const records::Record& record) {
      if (!record.is_private()) found.emplace_back(record).dated = false;
      return true;
    });
    return found;
  }
  void hear(const LoneSet& other) {
    set.hear_clock(other.set.clock());
    for (const records::Record& record : other.all())
      record.is_admission_order() ? set.hear(record) : set.merge(record);
  }
  void run(Duration time) {
    context.now += time;
    set.poll();
  }

  struct : RecordingHost {
    std::optional<OutsideTime> outside_time() const override { return outside; }
    std::optional<OutsideTime> outside;
  } host;
  Context context;
  records::RecordSet set{context};
};

}  // namespace tidemesh::test
