#include "admin/terms.hpp"

#include <blake2.h>
#include <fmt/format.h>

#include "babel/wire.hpp"
#include "core/sealed.hpp"

namespace tidemesh::admin {
namespace {

constexpr size_t kSumDigits = 8;

}  // namespace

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
  std::string terms = fmt::format("{:0{}x}", checksum(rest.bytes()), kSumDigits);
  std::vector<Key> keys = settings.keys;
  std::ranges::sort(keys);
  for (const Key& key : keys) terms += fmt::format(" {:06x}", fingerprint(key));
  return terms;
}

bool alike_but_for_keys(std::string_view terms, std::string_view others) {
  return terms.substr(0, kSumDigits) == others.substr(0, kSumDigits);
}

bool work_together(std::string_view terms, std::string_view others) {
  if (!alike_but_for_keys(terms, others)) return false;
  // Each fingerprint is taken with the space before it.
  constexpr size_t kKeyWidth = 7;
  for (size_t at = kSumDigits; at < terms.size(); at += kKeyWidth) {
    if (others.find(terms.substr(at, kKeyWidth)) != std::string_view::npos) return true;
  }
  return terms == others;
}

}  // namespace tidemesh::admin
