#include "linux/io/spare.hpp"

#include <fcntl.h>
#include <linux/stat.h>
#include <sys/syscall.h>

#include <algorithm>

namespace tidemesh::os {
namespace {

constexpr size_t kLargest = 64 << 20;

// A folder that was made anew is another disk, though it may have the last one's inode.
std::string heading(const std::string& original) {
  const std::string folder = folder_of(original);
  struct statx status {};  // musl has had no function for it until 1.2.5
  check(syscall(SYS_statx, AT_FDCWD, folder.c_str(), 0, STATX_INO | STATX_BTIME, &status),
        "cannot examine " + folder);
  return fmt::format("{}:{} {} {}.{}\n", status.stx_dev_major, status.stx_dev_minor, status.stx_ino,
                     status.stx_btime.tv_sec, status.stx_btime.tv_nsec);
}

bool starts_with(Bytes whole, Bytes part) {
  return part.size() <= whole.size() && std::ranges::equal(whole.first(part.size()), part);
}

// A file that was removed is meant to be forgotten.
std::optional<Buffer> left_at(const std::string& path, const std::string& original, size_t limit) try {
  const std::string first = heading(original);
  Buffer left = read_file(path, first.size() + limit);
  if (!starts_with(left, bytes_of(first)) || access(original.c_str(), F_OK) < 0) return std::nullopt;
  return Buffer(left.begin() + std::ssize(first), left.end());
} catch (const std::system_error&) {
  return std::nullopt;
}

}  // namespace

Spare::Spare(std::string path, std::string original, Bytes file, size_t limit)
    : path_(std::move(path)), original_(std::move(original)), lost_(left_at(path_, original_, limit)) {
  if (lost_ && !starts_with(file, *lost_)) return;
  lost_.reset();
  replace(file);
}

bool Spare::has_more(const std::string& path, const std::string& original) {
  const std::optional<Buffer> left = left_at(path, original, kLargest);
  return left && !starts_with(bytes_of(read_text_if_there(original, kLargest)), *left);
}

void Spare::replace(Bytes bytes) {
  const std::string fresh = path_ + ".new";
  try {
    file_ = Fd(check(open(fresh.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600), fresh));
    write_all(file_, bytes_of(heading(original_)), fresh);
    write_all(file_, bytes, fresh);
    check(rename(fresh.c_str(), path_.c_str()), fresh);
  } catch (const std::system_error&) {
    file_ = {};
    for (const std::string& name : {fresh, path_}) unlink(name.c_str());
  }
}

void Spare::append(Bytes bytes) try {
  if (file_) write_all(file_, bytes, path_);
} catch (const std::system_error&) {
  file_ = {};
}

}  // namespace tidemesh::os
