#pragma once

#include "records/record_set.hpp"

// The file of the lasting records. They are few and seldom change, so it is replaced whole.
namespace tidemesh::records {

inline constexpr size_t kLargestNoticesFile = 16 << 20;

Buffer notices_file(const RecordSet& records);
// What one holds, in any released form. Nothing if it is damaged.
std::optional<std::vector<Record>> read_notices_file(Bytes file);
// False if it is damaged. It is then passed over, and the neighbours fill the gap.
bool load_notices_file(RecordSet& records, Bytes file);

}  // namespace tidemesh::records
