#pragma once

#include <functional>
#include <set>

#include "core/settings.hpp"

namespace tidemesh::os {

// Each live connection of a phone's that the kernel tracks, and so may be translating, whichever daemon or
// release let it out. Throws if the kernel cannot list them.
void read_tracked_flows(const Pool& pool, const std::function<void(Ipv4 phone, uint32_t fingerprint)>& each);

// Has the kernel forget the connections that it translates to these IPv4 addresses. It walks them all, so it
// is not for the event loop. Throws if the kernel refuses.
void forget_translations(const std::set<Prefix>& addresses);

}  // namespace tidemesh::os
