#include "backup/restore.hpp"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/file.h>

#include <thread>

#include "backup/backup.hpp"
#include "backup/identity_file.hpp"
#include "commands/client.hpp"
#include "commands/roster.hpp"
#include "history/files.hpp"
#include "leasing/store.hpp"
#include "linux/io/room.hpp"
#include "linux/io/state_files.hpp"
#include "linux/io/watched_file.hpp"
#include "upgrade/service.hpp"

namespace tidemesh::backup {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPatience = 15s;
constexpr uintmax_t kSpareRoom = 256 << 10;
// What os::replace_file calls a file until it is whole.
constexpr std::string_view kUnfinished = ".new";

// No router counts itself among its neighbours.
bool met(const Backup& backup, uint32_t hardware) {
  const auto file = backup.files.find(os::kNeighboursFile.name);
  const auto neighbours = file == backup.files.end() ? std::nullopt : shell::RouterFile::parse(file->second);
  return neighbours && neighbours->contains(hardware);
}

// Up to 0.5.0 an id had no checksum, but the lease file's copy of it has.
bool missing_from_its_ring(const Backup& backup, const IdentityFile& identity) {
  const auto file = backup.files.find(os::kLeasesFile.name);
  if (file == backup.files.end() || identity.checksum == IdentityFile::Checksum::right) return false;
  const auto routers = leasing::Store::routers_in(file->second);
  return !routers.empty() && !routers.contains(identity.hardware());
}

// The routes to this router's own last run may linger, and a router that has just started knows of nobody.
void refuse_id_in_reach(const std::string& id, const std::string& control_socket) {
  int answers = 0;  // the first may be from an earlier survey
  for (const Time end = os::now() + kPatience;; std::this_thread::sleep_for(1s)) {
    const bool ready = shell::find_service(control_socket).status.at("ready");
    Json holder;
    shell::ask(shell::reach_daemon(control_socket), {{"command", "routers"}}, [&](const Json& row) {
      if (row.at("id") == id && row.at("state") == "up") holder = row;
    });
    if (ready && holder.is_null()) return;
    if (!holder.is_null() && !holder.at("version").is_null()) ++answers;
    if (!holder.is_null() && (answers > 1 || os::now() > end))
      throw std::invalid_argument(fmt::format("another router has this backup's id, {}, and is running", id));
    if (os::now() > end) throw std::runtime_error("this router is still catching up; try again");
  }
}

// Leaves the backup an identity only if this router is to take it.
void decide_on_id(Backup& backup, const std::string& state_dir, const std::string& control_socket,
                  IfForeign if_foreign) {
  const auto file = backup.files.extract(os::kIdentityFile.name);
  const std::optional<IdentityFile> theirs = file ? IdentityFile::parse(file.mapped()) : std::nullopt;
  if (!theirs) return;
  // A daemon that has just started on an empty disk has yet to write it.
  for (const Time end = os::now() + kPatience;
       os::is_absent(os::kIdentityFile.in(state_dir)) && os::now() < end;)
    std::this_thread::sleep_for(50ms);
  const IdentityFile own = IdentityFile::parse(os::bytes_of(os::read_text(os::kIdentityFile.in(state_dir))))
                               .value_or(IdentityFile());
  if (theirs->mac == own.mac) return;
  const bool foreign = !own.same_machine(*theirs) || met(backup, own.hardware());
  if (foreign && if_foreign == IfForeign::refuse)
    throw std::invalid_argument(
        "another router seems to have made this backup; add --force to merge all but the id, or --take-id "
        "to take that too");
  if (foreign && if_foreign == IfForeign::all_but_the_id) return;
  if ((theirs->seems_damaged() || missing_from_its_ring(backup, *theirs)) && if_foreign != IfForeign::all) {
    backup.damage.push_back(
        fmt::format("the id in identity, {}, seems damaged; if it is right, add --take-id",
                    shell::short_id(theirs->hardware())));
    return;
  }
  refuse_id_in_reach(shell::short_id(theirs->hardware()), control_socket);
  // With the backup's interfaces, the daemon might take it for a disk that was moved.
  backup.files[file.key()] = IdentityFile{theirs->mac, own.interfaces}.bytes();
}

bool merged(const std::string& state_dir) {
  if (rmdir((state_dir + os::WatchedFile::kRestored).c_str()) < 0) return errno == ENOENT;
  os::sync_folder(state_dir);
  return true;
}

// One restore at a time, so that whatever a killed one left can be removed.
os::Fd take_turn(const std::string& path) {
  os::Fd lock(os::check(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600), "cannot make " + path));
  os::check(flock(lock.get(), LOCK_EX), "cannot lock " + path);
  return lock;
}

// A router grants nothing while its disk is full, so there must still be room to replace the lease file.
bool fits(uintmax_t bytes, const std::string& state_dir) {
  std::error_code absent;
  const uintmax_t leases = fs::file_size(state_dir + "/leases", absent);
  const fs::space_info disk = fs::space(state_dir);
  return bytes + (absent ? 0 : 2 * leases) + std::min(kSpareRoom, disk.capacity / 4) <= disk.available ||
         (os::remove_spare_program(state_dir) && fits(bytes, state_dir));
}

// Overwrites nothing of the daemon's. All is synced when this returns, and the daemon merges it within
// seconds, or at its next start.
void hand_over(const Backup& backup, const std::string& state_dir) {
  if (!merged(state_dir)) throw std::runtime_error("the daemon has yet to merge an earlier backup");
  // The files come all at once.
  const std::string restored = state_dir + os::WatchedFile::kRestored;
  const std::string draft = restored + std::string(kUnfinished);
  fs::remove_all(draft);
  size_t size = 0;
  for (const auto& [name, bytes] : backup.files) size += bytes.size();
  // Each is on the disk twice while it is merged.
  if (!fits(2 * size, state_dir)) os::fail(ENOSPC, "nothing is restored into " + state_dir);
  try {
    os::make_folders(draft, 0700);
    for (const auto& [name, bytes] : backup.files) os::save_durably(fs::path(draft) / name, bytes);
    os::check(rename(draft.c_str(), restored.c_str()), "cannot make " + restored);
  } catch (const std::system_error&) {
    fs::remove_all(draft);  // leases need the room
    throw;
  }
  os::sync_folder(state_dir);
}

// The newest files come first. Returns how many found no room.
size_t merge_history(Backup& backup, const std::string& state_dir) {
  const std::string folder = state_dir + "/history";
  std::error_code absent;
  for (const fs::path& file : fs::directory_iterator(folder, absent)) {
    if (file.extension() == kUnfinished) fs::remove(file);
  }
  const auto has_room = [&](size_t bytes) { return fits(bytes, state_dir); };
  size_t left_out = 0;
  std::ranges::sort(backup.history, std::greater());
  for (const fs::path& file : backup.history) {
    using enum shell::HistoryFiles::Merged;
    if (file.extension() == kUnfinished) continue;
    const auto outcome = shell::HistoryFiles(folder, {}).merge(fs::absolute(file), has_room);
    if (outcome == no_room) ++left_out;
    if (outcome == both_kept)
      backup.damage.push_back(
          fmt::format("history/{} differs from this router's, so both are kept", file.filename().string()));
  }
  return left_out;
}

}  // namespace

void restore(const std::string& source, const std::string& control_socket, IfForeign if_foreign) {
  const Json status = shell::find_service(control_socket).status;
  const std::string state_dir = status.value("state_dir", "");
  if (state_dir.empty())
    throw std::invalid_argument("the daemon that runs is too old for this; switch first");
  Backup backup(source);
  const os::Fd turn = take_turn(control_socket + ".restore");
  decide_on_id(backup, state_dir, control_socket, if_foreign);
  if (status.value("history_days", Json()) == 0) backup.history.clear();
  hand_over(backup, state_dir);
  if (backup.files.contains(os::kIdentityFile.name))
    fmt::print("This router takes the backup's id. With an operator's key, enrol it anew under that id.\n");
  const size_t left_out = merge_history(backup, state_dir);
  for (const Time end = os::now() + kPatience; !merged(state_dir); std::this_thread::sleep_for(50ms)) {
    if (os::now() > end)
      throw std::runtime_error(
          "the backup is on this router's disk, but the daemon has yet to merge it; see disk_error in its "
          "status");
  }
  if (left_out > 0)
    throw std::runtime_error(
        fmt::format("{} is too full for {} of the backup's history files; make room, and restore it again",
                    state_dir, left_out));
  if (!backup.damage.empty())
    throw std::runtime_error(fmt::format("the backup is damaged, and only the rest of it is merged: {}",
                                         fmt::join(backup.damage, "; ")));
}

}  // namespace tidemesh::backup
