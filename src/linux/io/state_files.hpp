#pragma once

#include <array>
#include <string>

#include "records/expiring_file.hpp"
#include "records/notices_file.hpp"

// The files of the state folder that are merged. Each has one owner, which reads it as a WatchedFile, so that
// the same merge serves a start, a disk that is mounted late and a restore. docs/wire.md says what they
// hold.
namespace tidemesh::os {

struct StateFile {
  // How a restore checks a backup's copy.
  enum class Format : uint8_t { not_restored, identity, log, notices, routers };

  const char* name;
  size_t largest;
  Format format = Format::not_restored;

  std::string in(const std::string& folder) const { return folder + '/' + name; }
};

inline constexpr StateFile kIdentityFile{"identity", 1 << 20, StateFile::Format::identity};
inline constexpr StateFile kLeasesFile{"leases", 64 << 20, StateFile::Format::log};
inline constexpr StateFile kAdmissionsFile{"admissions", records::ExpiringFile::kLargest,
                                           StateFile::Format::log};
// 0.5.0 and 0.5.1 kept admissions here.
inline constexpr StateFile kExpiringFile{"expiring", kAdmissionsFile.largest, kAdmissionsFile.format};
inline constexpr StateFile kNoticesFile{"notices", records::kLargestNoticesFile, StateFile::Format::notices};
inline constexpr StateFile kRoutersFile{"routers", 4 << 20, StateFile::Format::routers};
inline constexpr StateFile kNeighboursFile{"neighbours", kRoutersFile.largest, kRoutersFile.format};
inline constexpr StateFile kForgottenFile{"forgotten", kRoutersFile.largest, kRoutersFile.format};
// A backup's keys may have been revoked since, and the other two say how the machine stands now.
inline constexpr StateFile kKeysFile{"keys", 4096};
inline constexpr StateFile kRadiosFile{"radios", 1 << 20};
inline constexpr StateFile kSeqnosFile{"seqnos", 4096};
// A backup may be another router's, whose totals a report would then have twice.
inline constexpr StateFile kTotalsFile{"totals", 1 << 16};

inline constexpr std::array kStateFiles{kIdentityFile, kLeasesFile,  kAdmissionsFile, kExpiringFile,
                                        kNoticesFile,  kRoutersFile, kNeighboursFile, kForgottenFile,
                                        kKeysFile,     kRadiosFile,  kSeqnosFile,     kTotalsFile};

}  // namespace tidemesh::os
