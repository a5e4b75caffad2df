#include "linux/io/watched_file.hpp"

#include <sys/stat.h>

#include <cstdio>
#include <thread>

namespace tidemesh::os {
namespace {

// A file that is being copied into place changes within this time.
constexpr auto kStill = 200ms;

}  // namespace

WatchedFile::Version WatchedFile::version() const {
  struct stat status {};
  if (stat(path_.c_str(), &status) < 0) return {};
  return {status.st_dev, status.st_ino, status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec};
}

Buffer WatchedFile::read() {
  known_ = version();
  try {
    Buffer bytes = read_file(path_, limit_);
    unread_ = false;
    return bytes;
  } catch (const std::system_error& error) {
    const bool absent = error.code().value() == ENOENT || error.code().value() == ENOTDIR;
    if (!std::exchange(unread_, !absent) && !absent) log("{}; going on without it", error.what());
    return {};
  }
}

std::optional<Buffer> WatchedFile::look() {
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

std::optional<Buffer> WatchedFile::write(const std::function<void()>& change) {
  if (std::optional<Buffer> found = look()) return found;
  // What could not be read may yet be saved by hand.
  if (unread_ && rename(path_.c_str(), (path_ + ".unread").c_str()) < 0 && errno != ENOENT)
    fail(errno, "cannot set aside " + path_);
  unread_ = false;
  try {
    change();
  } catch (const std::system_error&) {
    known_ = version();
    throw;
  }
  known_ = version();
  return std::nullopt;
}

}  // namespace tidemesh::os
