#include "core/settings.hpp"

#include <cmath>

#include "base/bytes.hpp"

namespace tidemesh {

Prefix Pool::subnet_of(Ipv4 address) const {
  Writer subnet;
  subnet.u64(Reader(ipv6->bytes).u64() + index(address)).u64(0);
  return Prefix::of(Ipv6{Reader(subnet.bytes()).array<16>()}, 64);
}

Ipv6 Pool::gateway6() const {
  Ipv6 address{subnet_of(gateway()).bytes};
  address.bytes.back() = 1;
  return address;
}

std::optional<Ipv4> Pool::address_of(const Ipv6& address) const {
  const uint64_t subnet = Reader(address.bytes).u64() - Reader(ipv6->bytes).u64();
  if (subnet >= size() || !leasable(at(subnet))) return std::nullopt;
  return at(subnet);
}

Position Position::at(double latitude, double longitude) {
  return {static_cast<uint32_t>(std::lround((latitude + 90) * 1e6)),
          static_cast<uint32_t>(std::lround((longitude + 180) * 1e6))};
}

std::optional<Prefix> reserved_overlap(const Prefix& prefix) {
  for (const char* text : {"0.0.0.0/8", "127.0.0.0/8", "224.0.0.0/3", "::/8", "fe00::/7"}) {
    const Prefix reserved = *parse_prefix(text);
    if (reserved.contains(prefix) || prefix.contains(reserved)) return reserved;
  }
  return std::nullopt;
}

}  // namespace tidemesh
