#include "upgrade/bundle_file.hpp"

#include <elf.h>
#include <fcntl.h>
#define ZLIB_CONST
#include <zlib.h>

#include <memory>

namespace tidemesh::shell {
namespace {

using admin::Manifest;

constexpr std::string_view kMagic = "tidemesh bundle\n";
constexpr size_t kManifestAt = kMagic.size() + 2;
constexpr size_t kDigestSize = admin::BlockDigest().size();

Buffer header_of(Bytes manifest) {
  return Writer().put(os::bytes_of(kMagic)).u16(manifest.size()).put(manifest).take();
}

off_t place_of(const Manifest& manifest, uint32_t offset) {
  return static_cast<off_t>(kManifestAt + manifest.as_signed.size() + offset);
}

// Less if the file ends.
Buffer read_at(const std::string& path, off_t place, size_t size) {
  const std::string doing = "cannot read " + path;
  const os::Fd file(os::check(open(path.c_str(), O_RDONLY | O_CLOEXEC), doing));
  Buffer bytes(size);
  bytes.resize(os::check(pread(file.get(), bytes.data(), size, place), doing));
  return bytes;
}

Buffer deflated(Bytes plain) {
  uLongf size = compressBound(plain.size());
  Buffer packed(size);
  if (compress2(packed.data(), &size, plain.data(), plain.size(), Z_BEST_COMPRESSION) != Z_OK)
    throw std::bad_alloc();
  packed.resize(size);
  return packed;
}

}  // namespace

Manifest BundleFile::manifest(const std::optional<PublicKey>& key) const {
  const Buffer start = read_at(path_, 0, kManifestAt + Manifest::kLongest);
  Reader in(start);
  if (!std::ranges::equal(in.take(kMagic.size()), os::bytes_of(kMagic)))
    throw std::invalid_argument("that is not a signed bundle; make one with tidemeshctl bundle");
  if (!key) throw std::invalid_argument("this router has no operator_key, so it takes no update");
  std::optional<Manifest> manifest = admin::open_manifest(in.take(in.u16()), key);
  if (!manifest)
    throw std::invalid_argument("the bundle is damaged, or was not signed with this router's operator_key");
  return *std::move(manifest);
}

uint32_t BundleFile::scan(const Manifest& manifest, const std::function<void(Bytes)>& show) const {
  admin::BlockDigest expected = manifest.first;
  uint32_t sound = 0;
  for (; sound < manifest.size; sound = manifest.block_end(sound)) {
    const Buffer block = read_at(path_, place_of(manifest, sound), manifest.block_end(sound) - sound);
    if (!admin::follow_chain(expected, block)) break;
    if (show) show(Bytes(block).first(block.size() - kDigestSize));
  }
  return sound;
}

bool BundleFile::unpack(const Manifest& manifest, uint32_t processor, const std::string& to) const {
  if (std::ranges::count(manifest.parts, processor, &Manifest::Part::processor) == 0) return false;
  const std::string doing = "cannot write " + to;
  const mode_t mode = processor == Manifest::Part::kSettings ? 0600 : 0700;
  const os::Fd file(os::check(open(to.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, mode), doing));
  inflate_part(manifest, processor, [&](Bytes plain) { os::write_all(file, plain, doing); });
  os::check(fsync(file.get()), doing);
  return true;
}

Buffer BundleFile::small_part(const Manifest& manifest, uint32_t which) const {
  Writer whole;
  inflate_part(manifest, which, [&](Bytes plain) { whole.put(plain); });
  return whole.take();
}

void BundleFile::inflate_part(const Manifest& manifest, uint32_t which,
                              const std::function<void(Bytes)>& show) const {
  size_t before = 0;
  auto part = manifest.parts.begin();
  for (; part != manifest.parts.end() && part->processor != which; ++part) before += part->size;
  if (part == manifest.parts.end()) return;
  z_stream stream{};
  int status = inflateInit(&stream);
  const std::unique_ptr<z_stream, decltype(&inflateEnd)> ended(&stream, inflateEnd);
  Buffer plain(admin::kBlockSize);
  // zlib knows where the part ends.
  scan(manifest, [&](Bytes contents) {
    const size_t skipped = std::min(before, contents.size());
    before -= skipped;
    stream.next_in = contents.subspan(skipped).data();
    stream.avail_in = contents.size() - skipped;
    for (bool full = true; full && (status == Z_OK || status == Z_BUF_ERROR); full = stream.avail_out == 0) {
      stream.next_out = plain.data();
      stream.avail_out = plain.size();
      status = inflate(&stream, Z_NO_FLUSH);
      show(Bytes(plain).first(plain.size() - stream.avail_out));
    }
  });
  if (status != Z_STREAM_END) throw std::runtime_error(path_ + " is damaged");
}

Buffer BundleFile::read(const Manifest& manifest, uint32_t offset, uint32_t size) const {
  Buffer bytes = read_at(path_, place_of(manifest, offset), size);
  if (bytes.size() < size) throw std::runtime_error(path_ + " is cut short");
  return bytes;
}

void BundleFile::write(const Manifest& manifest, uint32_t offset, Bytes block) const {
  const std::string doing = "cannot write " + path_;
  if (offset == 0) {
    os::make_folders(os::folder_of(path_), 0700);
    unlink(path_.c_str());  // the earlier bundle may be kept under another name
  }
  const int flags = O_WRONLY | O_CLOEXEC | (offset == 0 ? O_CREAT | O_TRUNC : 0);
  const os::Fd file(os::check(open(path_.c_str(), flags, 0600), doing));
  if (offset == 0) os::write_all(file, header_of(manifest.as_signed), doing);
  os::check(lseek(file.get(), place_of(manifest, offset), SEEK_SET), doing);
  os::write_all(file, block, doing);
}

Buffer make_bundle(Manifest manifest, const std::map<uint32_t, Buffer>& parts, const SecretKey& secret) {
  Writer contents;
  for (const auto& [processor, plain] : parts) {
    const Buffer packed = deflated(plain);
    manifest.parts.push_back({processor, static_cast<uint32_t>(packed.size())});
    contents.put(packed);
  }
  Writer spaced;
  for (Reader in(contents.bytes()); !in.empty();)
    spaced.put(in.take(std::min(in.size(), admin::kBlockSize - kDigestSize))).zeros(kDigestSize);
  Buffer body = spaced.take();
  if (body.size() > admin::kLargestBody)
    throw std::invalid_argument(fmt::format("a bundle may have {} MB at most", admin::kLargestBody >> 20));
  manifest.size = body.size();
  for (uint32_t at = (manifest.size - 1) / admin::kBlockSize * admin::kBlockSize;; at -= admin::kBlockSize) {
    manifest.first = admin::digest_of(Bytes(body).subspan(at, manifest.block_end(at) - at));
    if (at == 0) break;
    std::ranges::copy(manifest.first, &body[at - kDigestSize]);
  }
  return Writer().put(header_of(sign_manifest(manifest, secret))).put(body).take();
}

std::optional<uint32_t> processor_of(const std::string& program) {
  const Buffer header = read_at(program, 0, offsetof(Elf32_Ehdr, e_version));
  Reader in(header);
  if (!std::ranges::equal(in.take(SELFMAG), os::bytes_of(ELFMAG))) return std::nullopt;
  const uint32_t width_and_order = in.u16();
  in.take(offsetof(Elf32_Ehdr, e_machine) - EI_VERSION);
  const uint32_t processor = width_and_order << 16 | in.u16();
  return in.ok() && processor > Manifest::Part::kRecords ? std::optional(processor) : std::nullopt;
}

}  // namespace tidemesh::shell
