#include "admin/terms.hpp"

#include <blake2.h>
#include <fmt/format.h>

#include "babel/wire.hpp"
#include "core/sealed.hpp"

namespace tidemesh::admin {

uint32_t fingerprint(const Key& key) {
  std::array<uint8_t, 3> digest{};
  blake2s(digest.data(), key.data(), nullptr, digest.size(), key.size(), 0);
  return Reader(digest).number(digest.size());
}

std::string terms_of(const Settings& settings) {
  Writer rest;
  rest.u8(babel::kWireVersion)
      .u8(static_cast<uint8_t>(settings.routes))
      .u8(static_cast<uint8_t>(settings.mac_algorithm));
  for (const Prefix& pool : {settings.pool.ipv4, settings.pool.ipv6.value_or(Prefix{})})
    rest.u8(pool.length).put(pool.bytes);
  return fmt::format("{:08x}", checksum(rest.bytes()));
}

}  // namespace tidemesh::admin
