#pragma once

#include "core/settings.hpp"

// A router's terms are all that routers must agree on to work together. They are text: a checksum of the
// pools, routes, MAC algorithm and wire format, and then a fingerprint of each key.
namespace tidemesh::admin {

uint32_t fingerprint(const Key& key);
std::string terms_of(const Settings& settings);
bool alike_but_for_keys(std::string_view terms, std::string_view others);
// They are alike but for keys, and share a key or have none.
bool work_together(std::string_view terms, std::string_view others);

}  // namespace tidemesh::admin
