#include "linux/io/watched_file.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstdio>
#include <thread>

namespace tidemesh::os {
namespace {

// A file that is being copied into place from nearby changes within this time.
constexpr auto kStill = 200ms;
// A copy over a link that stalls for longer has been given up.
constexpr Duration kAbandoned = 20min;
constexpr size_t kMaxDisplaced = 4;

}  // namespace

WatchedFile::Version WatchedFile::version(const Fd& file) const {
  struct stat status {};
  if ((file ? fstat(file.get(), &status) : stat(path_.c_str(), &status)) < 0) return {};
  return {{status.st_dev, status.st_ino}, status.st_size, {status.st_mtim.tv_sec, status.st_mtim.tv_nsec}};
}

Buffer WatchedFile::read() {
  known_ = version();
  source_.reset();
  try {
    const std::string doing = "cannot read " + path_;
    Fd file(check(open(path_.c_str(), O_RDONLY | O_CLOEXEC), doing));
    known_ = version(file);
    sound_ = known_.size;
    Buffer bytes = read_all(file, limit_, doing);
    source_ = {std::move(file), known_, now()};
    unread_ = false;
    return bytes;
  } catch (const std::system_error& error) {
    const bool absent = error.code().value() == ENOENT || error.code().value() == ENOTDIR;
    if (!std::exchange(unread_, !absent) && !absent) log("{}; going on without it", error.what());
    return {};
  }
}

bool WatchedFile::changed() const {
  return version() != known_ || std::ranges::any_of(displaced_, [&](const Source& each) {
           return version(each.file) != each.known;
         });
}

std::optional<Buffer> WatchedFile::look() {
  std::optional<Buffer> found = look_at_name();
  return found ? found : look_at_displaced();
}

std::optional<Buffer> WatchedFile::look_at_name() {
  const Version before = known_;
  if (version() == before && !unread_) return std::nullopt;
  Buffer bytes = read();
  if (known_ == before && bytes.empty()) return std::nullopt;
  std::this_thread::sleep_for(kStill);
  if (version() != known_) {
    known_ = before;
    fail(EBUSY, "another program is writing " + path_);
  }
  log("{} has been {}", path_, bytes.empty() ? "lost, and is written anew" : "replaced, and is taken in");
  return bytes;
}

std::optional<Buffer> WatchedFile::look_at_displaced() {
  for (Source& source : displaced_) {
    const Version seen = version(source.file);
    if (seen == source.known) continue;
    std::this_thread::sleep_for(kStill);
    if (version(source.file) != seen) continue;
    source.known = seen;
    source.read_at = now();
    const std::string doing = "cannot read the rest of a copy to " + path_;
    check(lseek(source.file.get(), 0, SEEK_SET), doing);
    log("more of a copy to {} has come, and is taken in", path_);
    return read_all(source.file, limit_, doing);
  }
  std::erase_if(displaced_, [](const Source& each) { return now() - each.read_at > kAbandoned; });
  return std::nullopt;
}

void WatchedFile::displace_source() {
  if (!source_) return;
  if (displaced_.size() == kMaxDisplaced) displaced_.pop_front();
  displaced_.push_back(*std::exchange(source_, std::nullopt));
}

std::optional<Buffer> WatchedFile::replace(Bytes bytes) {
  if (std::optional<Buffer> found = look_at_name()) return found;
  // What could not be read may yet be saved by hand.
  if (unread_) {
    if (rename(path_.c_str(), (path_ + ".unread").c_str()) < 0 && errno != ENOENT)
      fail(errno, "cannot set aside " + path_);
    unread_ = false;
    known_ = {};
  }
  Version written;
  const bool replaced = replace_file(path_, bytes, 0600, [&](const Fd& file) {
    written = version(file);
    return version() == known_;
  });
  if (replaced) {
    known_ = written;
    sound_ = known_.size;
    displace_source();
    sync_folder(folder_of(path_));
  }
  std::optional<Buffer> found = look_at_name();
  if (!found && !replaced) fail(EBUSY, "another program is moving " + path_);
  return found;
}

std::optional<Buffer> WatchedFile::append(Bytes bytes) {
  if (std::optional<Buffer> found = look_at_name()) return found;
  if (unread_ || known_.size == 0) return replace(bytes);
  const std::string doing = "cannot write " + path_;
  const Fd file(check(open(path_.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC), doing));
  if (version(file) != known_) fail(EBUSY, "another program is writing " + path_);
  source_.reset();
  if (known_.size > sound_) {
    check(ftruncate(file.get(), sound_), doing);
    known_ = version(file);
  }
  // Any other size shows that a copy was written over it meanwhile.
  while (!bytes.empty()) {
    const ssize_t count = check(write(file.get(), bytes.data(), bytes.size()), doing);
    if (const Version after = version(file); after.size == known_.size + count) known_ = after;
    bytes = bytes.subspan(count);
  }
  check(fdatasync(file.get()), doing);
  sound_ = known_.size;
  return look_at_name();
}

}  // namespace tidemesh::os
