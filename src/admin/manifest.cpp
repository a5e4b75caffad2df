#include "admin/manifest.hpp"

#include <blake2.h>

namespace tidemesh::admin {
namespace {

constexpr std::string_view kPurpose = "tidemesh bundle";

}  // namespace

BlockDigest digest_of(Bytes block) {
  BlockDigest digest{};
  blake2s(digest.data(), block.data(), nullptr, digest.size(), block.size(), 0);
  return digest;
}

bool follow_chain(BlockDigest& expected, Bytes block) {
  if (block.size() < expected.size() || digest_of(block) != expected) return false;
  std::ranges::copy(block.last(expected.size()), expected.begin());
  return true;
}

Buffer sign_manifest(const Manifest& manifest, const SecretKey& secret) {
  Writer text;
  wire::put(text.put(manifest.first), manifest);
  return Writer().put(sign(secret, kPurpose, text.bytes())).put(text.bytes()).take();
}

std::optional<Manifest> open_manifest(Bytes as_signed, const std::optional<PublicKey>& key) {
  Reader whole(as_signed);
  const Bytes signature = whole.take(Signature().size());
  const Bytes text = whole.rest();
  if (!key || !whole.ok() || as_signed.size() > Manifest::kLongest ||
      !verify(*key, kPurpose, text, signature))
    return std::nullopt;
  Reader in(text);
  Manifest manifest{.first = in.array<BlockDigest().size()>(),
                    .as_signed{as_signed.begin(), as_signed.end()}};
  wire::get_to_end(in, manifest);
  if (!in.ok() || manifest.size == 0 || manifest.size > kLargestBody) return std::nullopt;
  return manifest;
}

}  // namespace tidemesh::admin
