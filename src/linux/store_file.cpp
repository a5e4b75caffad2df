#include "linux/store_file.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

namespace tidemesh::os {
namespace {

constexpr size_t kMaxFile = 64 << 20;

std::pair<dev_t, ino_t> identity(const Fd& file) {
  struct stat status {};
  check(fstat(file.get(), &status), "cannot examine a folder");
  return {status.st_dev, status.st_ino};
}

}  // namespace

StoreFile::StoreFile(EventLoop& loop, std::string folder, Handler on_saved)
    : folder_(std::move(folder)), path_(folder_ + "/leases"), on_saved_(std::move(on_saved)), writer_(loop) {
  try {
    lock_folder();
  } catch (const std::system_error& error) {
    if (error.code().value() == EWOULDBLOCK)
      throw std::runtime_error("another tidemeshd is using " + folder_);
    log_line(error.what());
  }
}

void StoreFile::lock_folder() {
  make_folders(folder_, 0700);
  Fd folder(check(open(folder_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), "cannot open " + folder_));
  // The folder may have been made anew, or had a disk mounted on it.
  if (lock_ && identity(lock_) == identity(folder)) return;
  check(flock(folder.get(), LOCK_EX | LOCK_NB), "cannot lock " + folder_);
  lock_ = std::move(folder);
}

Buffer StoreFile::read() {
  try {
    Buffer bytes = read_file(path_, kMaxFile);
    size_ = bytes.size();
    return bytes;
  } catch (const std::system_error& error) {
    unread_ = error.code().value() != ENOENT;
    if (unread_) log("{}; starting without it", error.what());
    return {};
  }
}

void StoreFile::save(Bytes bytes, bool replace) {
  writer_.start([this, copy = Buffer(bytes.begin(), bytes.end()), replace] { write(copy, replace); },
                on_saved_);
}

void StoreFile::write(Bytes bytes, bool whole) {
  if (!lock_ || whole) lock_folder();
  // What could not be read may yet be saved by hand.
  if (unread_ && rename(path_.c_str(), (path_ + ".unread").c_str()) < 0 && errno != ENOENT)
    fail(errno, "cannot set aside " + path_);
  unread_ = false;
  whole || size_ == 0 ? replace(bytes) : append(bytes);
}

void StoreFile::append(Bytes bytes) {
  const std::string doing = "cannot write " + path_;
  const Fd file(check(open(path_.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC), doing));
  const size_t found = check(lseek(file.get(), 0, SEEK_END), doing);
  if (found < size_) fail(EIO, path_ + " has been cut short");
  // A failed append may have left a part of itself.
  if (found > size_) check(ftruncate(file.get(), size_), doing);
  write_all(file, bytes, doing);
  check(fdatasync(file.get()), doing);
  size_ += bytes.size();
}

void StoreFile::replace(Bytes bytes) {
  replace_file(path_, bytes);
  size_ = bytes.size();
  check(fsync(lock_.get()), "cannot write " + path_);
}

}  // namespace tidemesh::os
