#pragma once

#include <vector>

#include "base/signature.hpp"
#include "records/record.hpp"

namespace tidemesh::records {

// Routers cannot join signed spans, so the operator signs these in their place. They void only names that
// spans among `known` void already, with that signer's signature.
std::vector<Record> joined_spans(const std::vector<Record>& known, const PublicKey& signer);

}  // namespace tidemesh::records
