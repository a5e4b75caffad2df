#pragma once

#include <functional>

#include "core/settings.hpp"

namespace tidemesh::os {

// Each live connection of a phone's that the kernel tracks, and so may be translating, whichever daemon or
// release let it out. Throws if the kernel cannot list them.
void read_tracked_flows(const Pool& pool, const std::function<void(Ipv4 phone, uint32_t fingerprint)>& each);

}  // namespace tidemesh::os
