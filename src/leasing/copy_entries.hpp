#pragma once

#include "table/claim.hpp"

// The entries of the table's copy. Claims are packed as on the wire, and an address's records stand together.
namespace tidemesh::leasing {

inline constexpr size_t kMaxCopiedRecords = 262144;

void write_copies(Writer& file, std::span<const table::Claim> records, const Context& context,
                  const table::Clock& clock);

// Ends each write, with the latest stamp in the file.
void write_newest(Writer& file, table::Stamp newest);
// 0 for an empty file.
table::Stamp read_newest(Bytes file);

// Shows the records that were written last for each address, as recalled ones with the lifetimes that they
// had when they were `written`. It stops after kMaxCopiedRecords.
using VisitCopy = std::function<void(const table::Claim& record, table::Reading written)>;
void read_copies(Bytes file, const Context& context, const VisitCopy& visit);

}  // namespace tidemesh::leasing
