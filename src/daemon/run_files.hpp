#pragma once

#include <string>

// The event loop writes some files itself, since they must not lag behind the kernel. They are named after
// the control socket. If that is on a disk, which can stall, they are kept in /run, and only links are beside
// it.
namespace tidemesh::shell {

bool in_memory(const std::string& folder);
// Where to keep the file of that name. One that an earlier daemon left on the disk is moved there. This waits
// for the disk, so it is for the start.
std::string keep_in_memory(const std::string& path);
// Where it is now.
std::string kept_at(const std::string& path);
// For a daemon that is to start with another control socket than the last. A failure is only logged.
void move_run_files(const std::string& from_socket, const std::string& to_socket);

}  // namespace tidemesh::shell
