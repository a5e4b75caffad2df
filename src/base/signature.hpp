#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.hpp"

// Ed25519 (RFC 8032). What is signed is a purpose, a zero byte and the message, so that a signature for one
// use is good for no other.
namespace tidemesh {

using PublicKey = std::array<uint8_t, 32>;
using Signature = std::array<uint8_t, 64>;

// Any 32 random bytes.
struct SecretKey {
  std::array<uint8_t, 32> bytes{};
};

PublicKey public_key_of(const SecretKey& secret);
Signature sign(const SecretKey& secret, std::string_view purpose, Bytes message);
bool verify(const PublicKey& signer, std::string_view purpose, Bytes message, Bytes signature);

// A key of any kind is written as 64 hex digits.
std::string to_hex(Bytes bytes);
std::optional<Buffer> parse_hex(std::string_view digits);
std::optional<std::array<uint8_t, 32>> parse_key(std::string_view digits);

}  // namespace tidemesh
