#include "sim/model_disk.hpp"

#include <cassert>

#include "sim/meter.hpp"

namespace tidemesh::lab {
namespace {

constexpr size_t kPage = 4096;
constexpr Duration kPerPage = 500us;

}  // namespace

Time ModelDisk::begin_write(Time now, Bytes bytes, bool replace) {
  assert(synced_at_ == kNever);
  Meter::count(Effort::syncs);
  const Meter aside(nullptr);
  if (keep_ != Keep::size) write_ = Buffer(bytes.begin(), bytes.end());
  write_size_ = bytes.size();
  replace_ = replace;
  synced_at_ = now + random_.between(2ms, 8ms) + kPerPage * static_cast<int64_t>(bytes.size() / kPage);
  return synced_at_;
}

std::string_view ModelDisk::finish_write() {
  const Meter aside(nullptr);
  synced_at_ = kNever;
  if (health_ == Disk::read_only) return "Read-only file system";
  if (health_ == Disk::full) {
    if (!replace_ && random_.chance(0.5)) append_part();
    return "No space left on device";
  }
  if (replace_) {
    file_.clear();
    size_ = 0;
  }
  const size_t whole_pages_before = size_ / kPage;
  append(write_size_);
  synced_pages_ += (size_ + kPage - 1) / kPage - whole_pages_before;
  return {};
}

void ModelDisk::interrupt() {
  if (synced_at_ == kNever) return;
  synced_at_ = kNever;
  if (health_ != Disk::ok) return;
  const uint64_t fate = random_.below(3);
  if (fate == 1) finish_write();
  if (fate == 2 && !replace_) append_part();
}

void ModelDisk::append(size_t bytes) {
  size_ += bytes;
  if (keep_ != Keep::size) file_.insert(file_.end(), write_.data(), write_.data() + bytes);
}

void ModelDisk::append_part() {
  if (write_size_ != 0) append(random_.below(write_size_));
}

const Buffer& ModelDisk::mount(Disk how) {
  assert(size_ == file_.size() && (how != Disk::old || keep_ == Keep::old_bytes_too));
  if (how == Disk::empty) file_.clear();
  if (how == Disk::old) file_ = old_;
  if (how == Disk::torn) append_part();
  if (how == Disk::corrupt && !file_.empty()) {
    for (int flips = 0; flips < 3; ++flips) {
      file_[file_.size() / 4 + random_.below((file_.size() + 1) / 2)] ^= 1 + random_.below(255);
    }
  }
  size_ = file_.size();
  return file_;
}

}  // namespace tidemesh::lab
