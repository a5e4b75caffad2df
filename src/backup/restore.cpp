#include "backup/restore.hpp"

#include <fmt/ranges.h>

#include <thread>

#include "backup/backup.hpp"
#include "history/files.hpp"
#include "linux/io/watched_file.hpp"
#include "upgrade/service.hpp"

namespace tidemesh::backup {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPatience = 15s;

bool same_router(Bytes identity, const std::string& state_dir) {
  const std::set<Mac> own = macs_in(os::bytes_of(os::read_text(state_dir + "/identity")));
  return std::ranges::any_of(macs_in(identity), [&](Mac mac) { return own.contains(mac); });
}

bool merged(const std::string& state_dir) {
  if (rmdir((state_dir + os::WatchedFile::kRestored).c_str()) < 0) return errno == ENOENT;
  os::sync_folder(state_dir);
  return true;
}

// Overwrites nothing of the daemon's. All is synced when this returns, and the daemon merges it within
// seconds, or at its next start.
void hand_over(Backup& backup, const std::string& state_dir, bool force) {
  if (const auto identity = backup.files.find("identity");
      identity != backup.files.end() && !same_router(identity->second, state_dir)) {
    if (!force)
      throw std::invalid_argument(
          "another router made this backup; if this one has taken its place in the district, add --force");
    backup.files.erase(identity);
  }
  if (!merged(state_dir)) throw std::runtime_error("the daemon has yet to merge an earlier backup");
  // The files come all at once, and a rename fails if another restore has put any there meanwhile.
  const std::string restored = state_dir + os::WatchedFile::kRestored;
  std::string draft = restored + ".XXXXXX";
  if (mkdtemp(draft.data()) == nullptr) os::fail(errno, "cannot write in " + state_dir);
  try {
    for (const auto& [name, bytes] : backup.files) os::save_durably(fs::path(draft) / name, bytes);
    os::check(rename(draft.c_str(), restored.c_str()), "cannot make " + restored);
  } catch (const std::system_error&) {
    fs::remove_all(draft);  // leases need the room
    throw;
  }
  os::sync_folder(state_dir);
  for (const fs::path& file : backup.history) {
    if (!shell::HistoryFiles(state_dir + "/history", {}).merge(fs::absolute(file)))
      backup.damage.push_back(
          fmt::format("history/{} differs from this router's, so both are kept", file.filename().string()));
  }
}

}  // namespace

void restore(const std::string& source, const std::string& control_socket, bool force) {
  const std::string state_dir = shell::find_service(control_socket).status.value("state_dir", "");
  if (state_dir.empty())
    throw std::invalid_argument("the daemon that runs is too old for this; switch first");
  Backup backup(source);
  hand_over(backup, state_dir, force);
  for (const Time end = os::now() + kPatience; !merged(state_dir); std::this_thread::sleep_for(50ms)) {
    if (os::now() > end)
      throw std::runtime_error(
          "the backup is on this router's disk, but the daemon has yet to merge it; see disk_error in its "
          "status");
  }
  if (!backup.damage.empty())
    throw std::runtime_error(fmt::format("the backup is damaged, and only the rest of it is merged: {}",
                                         fmt::join(backup.damage, "; ")));
}

}  // namespace tidemesh::backup
