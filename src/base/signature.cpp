#include "base/signature.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <nettle/eddsa.h>

#include <charconv>

namespace tidemesh {
namespace {

Buffer with_purpose(std::string_view purpose, Bytes message) {
  return Writer().put(Buffer(purpose.begin(), purpose.end())).u8(0).put(message).take();
}

}  // namespace

PublicKey public_key_of(const SecretKey& secret) {
  PublicKey key{};
  ed25519_sha512_public_key(key.data(), secret.bytes.data());
  return key;
}

Signature sign(const SecretKey& secret, std::string_view purpose, Bytes message) {
  const Buffer text = with_purpose(purpose, message);
  Signature signature{};
  ed25519_sha512_sign(public_key_of(secret).data(), secret.bytes.data(), text.size(), text.data(),
                      signature.data());
  return signature;
}

bool verify(const PublicKey& signer, std::string_view purpose, Bytes message, Bytes signature) {
  const Buffer text = with_purpose(purpose, message);
  return signature.size() == sizeof(Signature) &&
         ed25519_sha512_verify(signer.data(), text.size(), text.data(), signature.data()) == 1;
}

std::string to_hex(Bytes bytes) { return fmt::format("{:02x}", fmt::join(bytes, "")); }

std::optional<Buffer> parse_hex(std::string_view digits) {
  if (digits.size() % 2 != 0) return std::nullopt;
  Buffer bytes(digits.size() / 2);
  for (size_t i = 0; i < bytes.size(); ++i) {
    const char* pair = &digits[2 * i];
    if (std::from_chars(pair, pair + 2, bytes[i], 16).ptr != pair + 2) return std::nullopt;
  }
  return bytes;
}

std::optional<std::array<uint8_t, 32>> parse_key(std::string_view digits) {
  const std::optional<Buffer> bytes = parse_hex(digits);
  if (!bytes || bytes->size() != 32) return std::nullopt;
  return Reader(*bytes).array<32>();
}

}  // namespace tidemesh
