#pragma once

#include "core/settings.hpp"

namespace tidemesh::admin {

uint32_t fingerprint(const Key& key);
// A checksum of what routers must agree on to work together, and only a switch can change: the pools, routes,
// MAC algorithm and wire format.
std::string terms_of(const Settings& settings);

}  // namespace tidemesh::admin
