#pragma once

#include "base/signature.hpp"

// One message of RFC 9180's base mode, with X25519, HKDF-SHA256 and ChaCha20-Poly1305. It does not show who
// sent it.
namespace tidemesh::hpke {

PublicKey recipient_of(const SecretKey& secret);
// Gives the RFC's `enc` and then its `ct`. `fresh` must never be used again. Nothing if `to` is no real key.
std::optional<Buffer> seal(const PublicKey& to, const SecretKey& fresh, Bytes info, Bytes aad, Bytes plain);
std::optional<Buffer> open(const SecretKey& own, Bytes info, Bytes aad, Bytes sealed);

}  // namespace tidemesh::hpke
