#include "procs/flash.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <random>

namespace tidemesh::lab::procs {
namespace {

constexpr size_t kPage = 4096;

uint64_t changed_pages(std::string_view before, std::string_view after) {
  uint64_t pages = 0;
  for (size_t at = 0; at < after.size(); at += kPage) {
    if (at >= before.size() || before.substr(at, kPage) != after.substr(at, kPage)) ++pages;
  }
  return pages;
}

void damage(std::string& file, Disk disk, std::mt19937_64& random) {
  if (file.empty()) return;
  if (disk == Disk::torn) file += file.substr(file.size() / 2, 1 + random() % 20);
  if (disk != Disk::corrupt) return;
  const size_t first = file.size() / 4 + random() % (file.size() / 2 + 1);
  for (size_t at = first; at < std::min(first + 4, file.size()); ++at)
    file[at] = static_cast<char>(~file[at]);
}

bool only_appends(uint32_t process, int descriptor) {
  constexpr std::string_view kKey = "flags:";
  const std::string info = read_file(fmt::format("/proc/{}/fdinfo/{}", process, descriptor));
  const size_t at = info.find(kKey);
  return at != std::string::npos && (std::strtoul(&info[at + kKey.size()], nullptr, 8) & O_APPEND) != 0;
}

void really_sync(const fs::path& path) {
  must(fsync(Fd(open(path.c_str(), O_RDONLY | O_CLOEXEC)).get()), "sync " + path.native());
}

}  // namespace

Fd intercept_syncs() {
  std::array<sock_filter, 5> filter{{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fsync, 2, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fdatasync, 1, 0),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF),
  }};
  const sock_fprog program{.len = filter.size(), .filter = filter.data()};
  return Fd(must(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &program),
                 "intercept a daemon's syncs with seccomp"));
}

Flash::Flash(fs::path folder, bool real_syncs) : folder_(std::move(folder)), real_syncs_(real_syncs) {
  fs::create_directories(folder_);
}

void Flash::serve_sync(int syncs, Duration takes) {
  seccomp_notif call{};
  if (ioctl(syncs, SECCOMP_IOCTL_NOTIF_RECV, &call) < 0) return;  // a signal took the caller away
  sleep_until(monotonic_now() + takes);
  seccomp_notif_resp answer{.id = call.id};
  answer.error = -sync(fmt::format("/proc/{}/fd/{}", call.pid, static_cast<int>(call.data.args[0])),
                       only_appends(call.pid, static_cast<int>(call.data.args[0])));
  if (real_syncs_ && answer.error == 0) answer.flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE;
  ioctl(syncs, SECCOMP_IOCTL_NOTIF_SEND, &answer);
}

int Flash::sync(const fs::path& file, bool appended) {
  const std::lock_guard lock(mutex_);
  struct stat status {};
  if (!powered_ || stat(file.c_str(), &status) < 0) return EIO;
  if (const Disk condition = condition_; condition != Disk::ok) {
    std::error_code gone;
    if (S_ISREG(status.st_mode)) fs::resize_file(file, contents_[status.st_ino].size(), gone);
    return condition == Disk::full ? ENOSPC : EROFS;
  }
  if (S_ISDIR(status.st_mode)) {
    sync_folder();
    return 0;
  }
  // A log is long, and is read only from its last whole page, if that has not changed.
  std::string& synced = contents_[status.st_ino];
  size_t from = appended ? std::max<size_t>(synced.size() / kPage, 1) * kPage - kPage : 0;
  std::string now = read_file(file, from);
  if (from != 0 && !now.starts_with(std::string_view(synced).substr(from))) now = read_file(file, from = 0);
  // A daemon that was killed meanwhile has no descriptors left, and what was read is worthless.
  if (stat(file.c_str(), &status) < 0) return EIO;
  pages_ += changed_pages(std::string_view(synced).substr(from), now);
  synced.replace(from, std::string::npos, now);
  return 0;
}

void Flash::sync_folder() {
  names_.clear();
  std::map<ino_t, std::string> named;
  for (const auto& file : fs::directory_iterator(folder_)) {
    struct stat status {};
    if (stat(file.path().c_str(), &status) < 0 || !S_ISREG(status.st_mode)) continue;
    names_[file.path().filename()] = status.st_ino;
    named.insert(contents_.extract(status.st_ino));
  }
  contents_ = std::move(named);
  ++pages_;
}

Flash::Files Flash::synced_files() const {
  Files files;
  for (const auto& [name, inode] : names_) {
    const auto found = contents_.find(inode);
    files[name] = found == contents_.end() ? "" : found->second;
  }
  return files;
}

void Flash::remember() {
  const std::lock_guard lock(mutex_);
  remembered_ = synced_files();
}

void Flash::prepare(Disk disk, uint64_t seed) {
  const std::lock_guard lock(mutex_);
  const bool stayed_on = powered_.exchange(true);
  if (disk == Disk::kept && stayed_on) return;

  Files files = disk == Disk::empty ? Files{} : disk == Disk::old ? remembered_ : synced_files();
  fs::remove_all(folder_);
  fs::create_directories(folder_);
  names_.clear();
  contents_.clear();
  std::mt19937_64 random(seed);
  for (auto& [name, bytes] : files) {
    damage(bytes, disk, random);
    write_file(folder_ / name, bytes);
    struct stat status {};
    must(stat((folder_ / name).c_str(), &status), name);
    names_[name] = status.st_ino;
    contents_[status.st_ino] = std::move(bytes);
    if (real_syncs_) really_sync(folder_ / name);
  }
  if (!real_syncs_) return;
  really_sync(folder_);
  really_sync(folder_.parent_path());
}

}  // namespace tidemesh::lab::procs
