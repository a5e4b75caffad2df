#pragma once

#include "linux/kernel/bindings.hpp"

namespace tidemesh::os {

// For an address whose lease ran out at `lapsed`, and whose connections a border still keeps. A new holder's
// first packets outrun its lease, so this gives the fingerprints of the flows that have only just begun,
// unless the last holder is still there.
std::vector<uint64_t> flows_of_new_holder(std::span<const Bindings::Entry> flows, Ipv4 address, Mac phone,
                                          Time lapsed, Time now);

}  // namespace tidemesh::os
