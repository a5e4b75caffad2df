#pragma once

#include "base/signature.hpp"
#include "core/messages.hpp"

// What the operator signs of a bundle. docs/wire.md has the format.
namespace tidemesh::admin {

// A bundle's body is a chain: each block ends with the digest of the next, and the manifest has the first's.
// So a router can trust a block, and pass it on, before it has the rest.
using BlockDigest = std::array<uint8_t, 32>;
inline constexpr uint32_t kBlockSize = 16 << 10;
inline constexpr uint32_t kLargestBody = 64 << 20;

BlockDigest digest_of(Bytes block);
// If `expected` is the block's digest, it becomes that of the next.
bool follow_chain(BlockDigest& expected, Bytes block);

// When a bundle was signed, from 1970. It only orders bundles, and 0 stands for none.
using Serial = Duration;

struct Manifest {
  static constexpr size_t kLongest = 512;  // as signed

  struct Part {
    static constexpr uint32_t kSettings = 0;
    static constexpr uint32_t kRecords = 1;  // signed and packed, for when the last wave opens
    uint32_t processor = kSettings;          // for which it is a program
    uint32_t size = 0;
    auto fields() { return std::tie(processor, size); }
  };

  BlockDigest first{};
  Serial serial{};
  std::string label;
  Duration trial{};
  uint32_t size = 0;  // of the body
  std::vector<Part> parts;
  auto fields() { return std::tie(serial, label, trial, size, parts); }

  Buffer as_signed;  // with any fields of a later release

  // Of the block that holds that byte.
  uint32_t block_end(uint32_t offset) const { return std::min(size, (offset / kBlockSize + 1) * kBlockSize); }
};

Buffer sign_manifest(const Manifest& manifest, const SecretKey& secret);
// Nothing unless that key signed it.
std::optional<Manifest> open_manifest(Bytes as_signed, const std::optional<PublicKey>& key);

}  // namespace tidemesh::admin
