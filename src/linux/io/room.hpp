#pragma once

#include <cstdint>
#include <functional>
#include <string>

// A router grants nothing while its disk is full, so every other file in `state_dir` gives way to the leases.
namespace tidemesh::os {

inline constexpr const char* kTableCopy = "/table";

// The bytes that may be written there, and still leave room to replace the lease file. It may be below 0.
int64_t spare_room(const std::string& state_dir);

// False if the lease file must not grow by so much, since not even a far smaller one could then replace it.
bool lease_file_may_grow(const std::string& state_dir, size_t bytes);

// 0 if there is no such file.
int64_t size_of(const std::string& path);

// That of the update before the last, which only a fallback would need. False if it freed no room.
bool remove_spare_program(const std::string& state_dir);
// If the disk is too full for `write`, that program goes, and it is tried again.
void with_room(const std::string& state_dir, const std::function<void()>& write);

// Removes the files that a router can do without. False if there were none.
bool remove_dispensable_files(const std::string& state_dir);

}  // namespace tidemesh::os
