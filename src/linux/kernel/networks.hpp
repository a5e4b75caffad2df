#pragma once

#include <map>

#include "base/private_ranges.hpp"
#include "core/settings.hpp"
#include "linux/bpf/tables.hpp"

namespace tidemesh::os {

inline constexpr size_t kMaxOpenPrefixes = 64;

// The longest prefix that holds an address decides. An address in none is on the internet.
using Networks = std::map<Prefix, bpf::Reach>;

// The host of a URI, if it is written as an address.
std::optional<Prefix> address_in(std::string_view uri);
std::vector<Prefix> resolvers_of(const Settings& settings);
// `open`, and the portal if it is named by its address.
std::vector<Prefix> opened_by(const Settings& settings, std::vector<Prefix> open);

// Private networks are closed to phones, but for the resolvers, the portal and `open`.
Networks networks_behind_border(const Settings& settings, const std::vector<Prefix>& open);

}  // namespace tidemesh::os
