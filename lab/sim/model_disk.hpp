#pragma once

#include <string_view>

#include "base/bytes.hpp"
#include "base/random.hpp"
#include "scenario/scenario.hpp"

namespace tidemesh::lab {

// The store's file on a model of flash, with one write under way at a time.
class ModelDisk {
 public:
  // What a later start will ask for. A city's files would take a third of its memory, and most are never
  // read.
  enum class Keep : uint8_t { size, bytes, old_bytes_too };

  explicit ModelDisk(uint64_t seed, Keep keep = Keep::old_bytes_too) : random_(seed), keep_(keep) {}

  // Returns when the write will be synced.
  Time begin_write(Time now, Bytes bytes, bool replace);
  bool write_due(Time now) const { return synced_at_ <= now && health_ != Disk::hung; }
  // Returns the error, or an empty text.
  std::string_view finish_write();
  // The writer dies. What it was writing is lost, whole or torn.
  void interrupt();

  void set_health(Disk health) { health_ = health; }
  void remember() {
    if (keep_ == Keep::old_bytes_too) old_ = file_;
  }
  // The file as a starting router finds it.
  const Buffer& mount(Disk how);

  size_t size() const { return size_; }
  uint64_t synced_pages() const { return synced_pages_; }

 private:
  void append(size_t bytes);
  void append_part();

  Random random_;
  Keep keep_;
  Disk health_ = Disk::ok;
  Buffer file_;
  Buffer old_;
  Buffer write_;  // the latest
  size_t size_ = 0;
  size_t write_size_ = 0;
  bool replace_ = false;
  Time synced_at_ = kNever;
  uint64_t synced_pages_ = 0;
};

}  // namespace tidemesh::lab
