#pragma once

#include "table/claim.hpp"

// The lease file's entry for spare copies. These are most of what is written, so they take half the usual
// room.
namespace tidemesh::leasing {

// An entry's first field.
inline constexpr Ipv4 kSparesEntry{4};

// The leases must be firm and running. The file's clock read zero at `epoch`.
void write_spares(Writer& file, std::span<const table::Claim> leases, const table::Clock& clock, Time now,
                  Time epoch);

struct FiledClaim {
  table::Claim record;  // with no `until`
  Seconds written;      // by the file's clock
  Seconds until;        // likewise
};

// Reads the rest of one entry. It gives none if the entry is cut short.
std::vector<FiledClaim> read_spares(Reader& in);

}  // namespace tidemesh::leasing
