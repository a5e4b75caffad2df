#pragma once

#include <string>

namespace tidemesh::backup {

// Adds what a backup has to the state of the daemon at that socket, and returns once all is merged and
// synced. Another router's backup is refused with std::invalid_argument unless `force` is given, and its id
// is never taken. If anything was damaged, it throws once the rest is merged.
void restore(const std::string& source, const std::string& control_socket, bool force);

}  // namespace tidemesh::backup
