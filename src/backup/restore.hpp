#pragma once

#include "backup/backup.hpp"

namespace tidemesh::backup {

// Adds what the backup has to the state folder, where a daemon may be running, and overwrites nothing of the
// daemon's. All is synced when this returns, and the daemon merges it within seconds, or at its next start.
// Another router's backup is refused with std::invalid_argument unless `force` is given, and its id is never
// taken. Damage that is found is added to the backup's.
void hand_over(Backup& backup, const std::string& state_dir, bool force);

// Whether the daemon has merged and synced all that was handed over.
bool merged(const std::string& state_dir);

// `tidemeshctl restore`. It throws if anything was damaged, once the rest is merged.
void restore(const std::string& source, const std::string& control_socket, bool force);

}  // namespace tidemesh::backup
