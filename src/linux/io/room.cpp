#include "linux/io/room.hpp"

#include <unistd.h>

#include <filesystem>

namespace tidemesh::os {

constexpr uintmax_t kReserve = 256 << 10;

int64_t spare_room(const std::string& state_dir) {
  const std::filesystem::space_info disk = std::filesystem::space(state_dir);
  // Some file systems in memory state no size.
  if (disk.capacity == 0) return INT32_MAX;
  return static_cast<int64_t>(disk.available) - 2 * size_of(state_dir + "/leases") -
         static_cast<int64_t>(std::min(kReserve, disk.capacity / 4));
}

bool lease_file_may_grow(const std::string& state_dir, size_t bytes) {
  constexpr uintmax_t kBlock = 4096;
  const uintmax_t eighth = size_of(state_dir + "/leases") / 8;
  // A small file may still fill its last block.
  if (eighth < kBlock) return true;
  const std::filesystem::space_info disk = std::filesystem::space(state_dir);
  // Unlike `available`, this counts the blocks that only root may use.
  return disk.capacity == 0 || disk.free >= eighth + bytes;
}

int64_t size_of(const std::string& path) {
  std::error_code absent;
  const uintmax_t size = std::filesystem::file_size(path, absent);
  return absent ? 0 : static_cast<int64_t>(size);
}

bool remove_spare_program(const std::string& state_dir) {
  const std::string spare = state_dir + "/update/previous/tidemeshd";
  std::error_code absent;
  return !std::filesystem::equivalent(spare, "/proc/self/exe", absent) && unlink(spare.c_str()) == 0;
}

void with_room(const std::string& state_dir, const std::function<void()>& write) try {
  write();
} catch (const std::system_error& error) {
  if (error.code().value() != ENOSPC || !remove_spare_program(state_dir)) throw;
  write();
}

bool remove_dispensable_files(const std::string& state_dir) {
  bool removed = remove_spare_program(state_dir);
  for (const char* name : {kTableCopy, "/update/bundle", "/update/proven"})
    removed |= unlink((state_dir + name).c_str()) == 0;
  return removed;
}

}  // namespace tidemesh::os
