#include "linux/io/watched_file.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <cstdio>

namespace tidemesh::os {

WatchedFile::WatchedFile(std::string path, size_t limit)
    : path_(std::move(path)),
      restored_(fmt::format("{}{}/{}", folder_of(path_), kRestored, path_.substr(path_.rfind('/') + 1))),
      limit_(limit) {}

WatchedFile::Version WatchedFile::version(const Fd& file) const {
  struct stat status {};
  if ((file ? fstat(file.get(), &status) : stat(path_.c_str(), &status)) < 0) return {};
  return {{status.st_dev, status.st_ino}, status.st_size, {status.st_mtim.tv_sec, status.st_mtim.tv_nsec}};
}

Buffer WatchedFile::read() {
  known_ = version();
  restored_given_ = false;
  if (is_absent(path_)) {
    unread_ = false;
    return {};
  }
  try {
    const std::string doing = "cannot read " + path_;
    const Fd file(check(open(path_.c_str(), O_RDONLY | O_CLOEXEC), doing));
    known_ = version(file);
    sound_ = known_.size;
    Buffer bytes = read_all(file, limit_, doing);
    unread_ = false;
    return bytes;
  } catch (const std::system_error& error) {
    const bool absent = error.code().value() == ENOENT || error.code().value() == ENOTDIR;
    if (!std::exchange(unread_, !absent) && !absent) log("{}; going on without it", error.what());
    return {};
  }
}

std::optional<Buffer> WatchedFile::look() {
  std::optional<Buffer> found = look_at_name();
  if (found || restored_given_ || access(restored_.c_str(), F_OK) < 0) return found;
  found = read_file(restored_, limit_);
  restored_given_ = true;
  log("merging a backup into {}", path_);
  return found;
}

std::optional<Buffer> WatchedFile::look_at_name() {
  const Version before = known_;
  if (version() == known_ && !unread_) return std::nullopt;
  Buffer bytes = read();
  if (known_ == before && bytes.empty()) return std::nullopt;
  log("{} has been {}", path_, bytes.empty() ? "lost, and is written anew" : "replaced, and is taken in");
  return bytes;
}

void WatchedFile::sync_name() {
  if (!name_synced_) sync_folder(folder_of(path_));
  name_synced_ = true;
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
    name_synced_ = false;
    sync_name();
  }
  std::optional<Buffer> found = look_at_name();
  if (!found && !replaced) fail(EBUSY, "another program is moving " + path_);
  if (std::exchange(restored_given_, false)) unlink(restored_.c_str());
  return found;
}

std::optional<Buffer> WatchedFile::append(Bytes bytes) {
  if (std::optional<Buffer> found = look_at_name()) return found;
  if (unread_ || known_.size == 0) return replace(bytes);
  const std::string doing = "cannot write " + path_;
  const Fd file(check(open(path_.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC), doing));
  if (version(file) != known_) fail(EBUSY, "another program is moving " + path_);
  try {
    if (known_.size > sound_) check(ftruncate(file.get(), sound_), doing);
    write_all(file, bytes, doing);
  } catch (const std::system_error&) {
    known_ = version(file);
    throw;
  }
  known_ = version(file);
  check(fdatasync(file.get()), doing);
  sync_name();
  sound_ = known_.size;
  return look_at_name();
}

}  // namespace tidemesh::os
