#include "base/hpke.hpp"

#include <nettle/chacha-poly1305.h>
#include <nettle/curve25519.h>
#include <nettle/hmac.h>
#include <nettle/memops.h>

namespace tidemesh::hpke {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view kKem = "KEM\0\x20"sv;
constexpr std::string_view kSuite = "HPKE\0\x20\0\1\0\3"sv;

using Digest = std::array<uint8_t, SHA256_DIGEST_SIZE>;
using Tag = std::array<uint8_t, CHACHA_POLY1305_DIGEST_SIZE>;
// HMAC pads its key with zeros, so this is the RFC's empty salt.
constexpr Digest kNoSalt{};

Digest hmac(const Digest& key, Bytes text) {
  hmac_sha256_ctx state;
  hmac_sha256_set_key(&state, key.size(), key.data());
  hmac_sha256_update(&state, text.size(), text.data());
  Digest digest{};
  hmac_sha256_digest(&state, digest.size(), digest.data());
  return digest;
}

Buffer labelled(std::string_view suite, std::string_view label, Bytes text) {
  Writer out;
  for (const std::string_view part : {"HPKE-v1"sv, suite, label}) out.put(Buffer(part.begin(), part.end()));
  return out.put(text).take();
}

Digest extract(std::string_view suite, const Digest& salt, std::string_view label, Bytes text) {
  return hmac(salt, labelled(suite, label, text));
}

// Nothing here is longer than HKDF's first block.
template <size_t kLength>
std::array<uint8_t, kLength> expand(std::string_view suite, const Digest& key, std::string_view label,
                                    Bytes info) {
  const Digest block = hmac(key, Writer().u16(kLength).put(labelled(suite, label, info)).u8(1).bytes());
  return Reader(block).array<kLength>();
}

// §4.1 and §5.1.
std::optional<chacha_poly1305_ctx> cipher(const SecretKey& own, const PublicKey& other,
                                          const PublicKey& sender, const PublicKey& recipient, Bytes info,
                                          Bytes aad) {
  Digest point{};
  curve25519_mul(point.data(), own.bytes.data(), other.data());
  if (memeql_sec(point.data(), Digest{}.data(), point.size()) != 0) return std::nullopt;
  const Digest shared = expand<32>(kKem, extract(kKem, kNoSalt, "eae_prk", point), "shared_secret",
                                   Writer().put(sender).put(recipient).bytes());
  Writer context;
  context.u8(0)
      .put(extract(kSuite, kNoSalt, "psk_id_hash", {}))
      .put(extract(kSuite, kNoSalt, "info_hash", info));
  const Digest secret = extract(kSuite, shared, "secret", {});
  chacha_poly1305_ctx state;
  chacha_poly1305_set_key(&state, expand<32>(kSuite, secret, "key", context.bytes()).data());
  chacha_poly1305_set_nonce(&state, expand<12>(kSuite, secret, "base_nonce", context.bytes()).data());
  if (!aad.empty()) chacha_poly1305_update(&state, aad.size(), aad.data());
  return state;
}

}  // namespace

PublicKey recipient_of(const SecretKey& secret) {
  PublicKey key{};
  curve25519_mul_g(key.data(), secret.bytes.data());
  return key;
}

std::optional<Buffer> seal(const PublicKey& to, const SecretKey& fresh, Bytes info, Bytes aad, Bytes plain) {
  const PublicKey sender = recipient_of(fresh);
  std::optional<chacha_poly1305_ctx> state = cipher(fresh, to, sender, to, info, aad);
  if (!state) return std::nullopt;
  Buffer text(plain.size());
  Tag tag{};
  chacha_poly1305_encrypt(&*state, plain.size(), text.data(), plain.data());
  chacha_poly1305_digest(&*state, tag.size(), tag.data());
  return Writer().put(sender).put(text).put(tag).take();
}

std::optional<Buffer> open(const SecretKey& own, Bytes info, Bytes aad, Bytes sealed) {
  if (sealed.size() <= sizeof(PublicKey) + sizeof(Tag)) return std::nullopt;
  Reader in(sealed);
  const PublicKey sender = in.array<32>();
  const Bytes text = in.take(in.size() - sizeof(Tag));
  std::optional<chacha_poly1305_ctx> state = cipher(own, sender, sender, recipient_of(own), info, aad);
  if (!state) return std::nullopt;
  Buffer plain(text.size());
  Tag tag{};
  chacha_poly1305_decrypt(&*state, text.size(), plain.data(), text.data());
  chacha_poly1305_digest(&*state, tag.size(), tag.data());
  return memeql_sec(tag.data(), in.rest().data(), tag.size()) != 0 ? std::optional(plain) : std::nullopt;
}

}  // namespace tidemesh::hpke
