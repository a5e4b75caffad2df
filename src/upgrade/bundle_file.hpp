#pragma once

#include <map>

#include "admin/manifest.hpp"
#include "linux/io/system.hpp"

namespace tidemesh::shell {

// A bundle on a disk, whole or in part. All of this waits for files, and holds one block in memory.
class BundleFile {
 public:
  explicit BundleFile(std::string path) : path_(std::move(path)) {}

  const std::string& path() const { return path_; }
  // Throws std::invalid_argument unless it is a bundle which that key has signed.
  admin::Manifest manifest(const std::optional<PublicKey>& key) const;
  // Says how much of the body is sound, and shows the contents of that much.
  uint32_t scan(const admin::Manifest& manifest, const std::function<void(Bytes)>& show = nullptr) const;
  // Makes a synced file of the part for that processor. False if there is none.
  bool unpack(const admin::Manifest& manifest, uint32_t processor, const std::string& to) const;
  // Empty if there is none.
  Buffer small_part(const admin::Manifest& manifest, uint32_t which) const;

  Buffer read(const admin::Manifest& manifest, uint32_t offset, uint32_t size) const;
  // Nothing is synced, since what a power cut spoils is fetched again.
  void write(const admin::Manifest& manifest, uint32_t offset, Bytes block) const;

 private:
  void inflate_part(const admin::Manifest& manifest, uint32_t which,
                    const std::function<void(Bytes)>& show) const;

  std::string path_;
};

// The file for those parts, by processor. It fills in what the manifest says of the body.
Buffer make_bundle(admin::Manifest manifest, const std::map<uint32_t, Buffer>& parts,
                   const SecretKey& secret);

// The machine, width and byte order in a program's ELF header, or nothing for another kind of file.
std::optional<uint32_t> processor_of(const std::string& program);

}  // namespace tidemesh::shell
