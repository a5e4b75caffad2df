#include "linux/store_file.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "base/chore.hpp"
#include "linux/io/room.hpp"
#include "linux/io/state_files.hpp"

namespace tidemesh::os {
namespace {

std::pair<dev_t, ino_t> identity(const Fd& file) {
  struct stat status {};
  check(fstat(file.get(), &status), "cannot examine a folder");
  return {status.st_dev, status.st_ino};
}

}  // namespace

StoreFile::StoreFile(EventLoop& loop, std::string folder, Handler on_saved, OnFound on_found)
    : folder_(std::move(folder)),
      path_(kLeasesFile.in(folder_)),
      on_saved_(std::move(on_saved)),
      on_found_(std::move(on_found)),
      file_(path_, kLeasesFile.largest),
      writer_(loop) {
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

void StoreFile::save(Bytes bytes, bool replace) {
  waiting_ = [this, copy = Buffer(bytes.begin(), bytes.end()), replace] { write(copy, replace); };
  if (!writer_.busy()) start(std::exchange(waiting_, nullptr), true);
}

// Leases that went to a folder which a disk then hid must reach that disk, even if no more come.
Time StoreFile::poll(Time now) {
  if (take_chore(now, look_at_, WatchedFile::kLookEvery) && !writer_.busy()) look();
  return look_at_;
}

void StoreFile::look() {
  start([this] { found_ = file_.look(); }, false);
}

bool StoreFile::settle() {
  took_in_ = false;
  while (writer_.busy()) writer_.finish();
  look();
  while (writer_.busy()) writer_.finish();
  return !took_in_;
}

void StoreFile::start(Worker::Job job, bool saving) {
  writer_.start(std::move(job), [this, saving](const std::string& error) {
    const std::optional<Buffer> found = std::exchange(found_, std::nullopt);
    took_in_ |= found.has_value();
    if (found) on_found_(*found);
    if (!saving && !waiting_) return;
    Worker::Job next = std::exchange(waiting_, nullptr);
    if (found) return on_saved_("the lease file has just been replaced");
    saving ? on_saved_(error) : start(std::move(next), true);
  });
}

void StoreFile::write(Bytes bytes, bool whole) {
  if (!lock_ || whole) lock_folder();
  const auto attempt = [&] {
    if (!whole && !lease_file_may_grow(folder_, bytes.size())) fail(ENOSPC, "cannot write " + path_);
    found_ = whole ? file_.replace(bytes) : file_.append(bytes);
  };
  try {
    attempt();
  } catch (const std::system_error& error) {
    if (error.code().value() != ENOSPC || !remove_dispensable_files(folder_)) throw;
    attempt();
  }
}

}  // namespace tidemesh::os
