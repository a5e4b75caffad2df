#include "linux/io/watched_file.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <thread>

namespace tidemesh::os {
namespace {

// A file that is being copied into place from nearby changes within this time.
constexpr auto kStill = 200ms;
// A copy over a link that stalls for longer has been given up.
constexpr Duration kAbandoned = 20min;
constexpr size_t kMaxDisplaced = 4;

std::string second_name(const std::string& path, size_t number) {
  return fmt::format("{}.part{}", path, number);
}

// The kernel gives no read lease on a file that is open for writing. A writer that comes during the lease
// raises a signal, which must be one that is ignored.
bool being_written(const Fd& file) {
  if (fcntl(file.get(), F_SETSIG, SIGURG) < 0) return false;
  if (fcntl(file.get(), F_SETLEASE, F_RDLCK) < 0) return errno == EAGAIN;
  fcntl(file.get(), F_SETLEASE, F_UNLCK);
  return false;
}

}  // namespace

WatchedFile::Version WatchedFile::version(const Fd& file) const {
  struct stat status {};
  if ((file ? fstat(file.get(), &status) : stat(path_.c_str(), &status)) < 0) return {};
  return {{status.st_dev, status.st_ino}, status.st_size, {status.st_mtim.tv_sec, status.st_mtim.tv_nsec}};
}

Buffer WatchedFile::read() {
  known_ = version();
  source_.reset();
  find_unfinished();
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

void WatchedFile::keep_spare(const std::string& path, Bytes just_read) {
  if (!spare_) spare_.emplace(path, path_, just_read, limit_);
}

bool WatchedFile::changed() const {
  return !name_is_known() || std::ranges::any_of(displaced_, [&](const Source& each) {
    return version(each.file) != each.known && (each.second_name.empty() || !being_written(each.file));
  });
}

// One that has a second name is followed by its descriptor, and may lose the first however it has grown.
bool WatchedFile::name_is_known() const {
  const Version named = version();
  return named == known_ || std::ranges::any_of(displaced_, [&](const Source& each) {
           return !each.second_name.empty() && each.known.inode == named.inode;
         });
}

std::optional<Buffer> WatchedFile::look() {
  std::optional<Buffer> found = look_at_name();
  return found ? found : look_at_displaced();
}

std::optional<Buffer> WatchedFile::look_at_name() {
  if (std::optional<Buffer> lost = spare_ ? spare_->take_lost() : std::nullopt) {
    log("{} lacks what the last daemon had saved, which is taken in", path_);
    return lost;
  }
  const Version before = known_;
  if (name_is_known() && !unread_) return std::nullopt;
  Buffer bytes = read();
  if (known_ == before && bytes.empty()) return std::nullopt;
  std::this_thread::sleep_for(kStill);
  if (version() != known_ && !keep_unfinished()) {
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
    source.taken = Source::Taken::not_yet;
    Buffer bytes = read_all(source.file, limit_, doing);
    source.taken = Source::Taken::given;
    return bytes;
  }
  forget_finished();
  return std::nullopt;
}

bool WatchedFile::keep_unfinished() {
  if (!source_ || version().inode != source_->known.inode || !being_written(source_->file)) return false;
  for (size_t number = 0; number < kMaxDisplaced; ++number) {
    const std::string name = second_name(path_, number);
    if (link(path_.c_str(), name.c_str()) < 0) continue;
    source_->second_name = name;
    displace_source();
    return true;
  }
  return false;
}

void WatchedFile::find_unfinished() {
  for (size_t number = 0; number < kMaxDisplaced && displaced_.size() < kMaxDisplaced; ++number) {
    const std::string name = second_name(path_, number);
    if (std::ranges::count(displaced_, name, &Source::second_name) > 0) continue;
    Fd file(open(name.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file) continue;
    const Version unread{.inode = version(file).inode};
    displaced_.push_back({std::move(file), unread, now(), name, Source::Taken::not_yet});
  }
}

void WatchedFile::forget_finished() {
  std::erase_if(displaced_, [&](const Source& each) {
    if (each.second_name.empty()) return now() - each.read_at > kAbandoned;
    if (each.taken != Source::Taken::saved || being_written(each.file) || version(each.file) != each.known)
      return false;
    unlink(each.second_name.c_str());
    return true;
  });
}

void WatchedFile::displace_source() {
  if (!source_) return;
  if (displaced_.size() == kMaxDisplaced) displaced_.pop_front();
  displaced_.push_back(*std::exchange(source_, std::nullopt));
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
    keep_unfinished();
    return name_is_known();
  });
  if (replaced) {
    known_ = written;
    sound_ = known_.size;
    displace_source();
    if (spare_) spare_->replace(bytes);
    name_synced_ = false;
    sync_name();
    for (Source& source : displaced_) {
      if (source.taken == Source::Taken::given) source.taken = Source::Taken::saved;
    }
    forget_finished();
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
  for (Bytes rest = bytes; !rest.empty();) {
    const ssize_t count = check(write(file.get(), rest.data(), rest.size()), doing);
    if (const Version after = version(file); after.size == known_.size + count) known_ = after;
    rest = rest.subspan(count);
  }
  check(fdatasync(file.get()), doing);
  sync_name();
  sound_ = known_.size;
  if (spare_) spare_->append(bytes);
  return look_at_name();
}

}  // namespace tidemesh::os
