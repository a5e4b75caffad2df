#include "base/private_ranges.hpp"

#include <algorithm>

namespace tidemesh {
namespace {

// The ranges of RFC 6890 that a site or its provider may use and the internet does not route.
constexpr std::array kPrivate{"0.0.0.0/8",      "10.0.0.0/8",    "100.64.0.0/10", "127.0.0.0/8",
                              "169.254.0.0/16", "172.16.0.0/12", "192.0.0.0/24",  "192.168.0.0/16",
                              "198.18.0.0/15",  "fc00::/7"};

}  // namespace

std::vector<Prefix> private_ranges() {
  std::vector<Prefix> ranges;
  ranges.reserve(kPrivate.size());
  for (const char* range : kPrivate) ranges.push_back(*parse_prefix(range));
  return ranges;
}

bool is_private(const Prefix& address) {
  return std::ranges::any_of(private_ranges(), [&](const Prefix& range) { return range.contains(address); });
}

}  // namespace tidemesh
