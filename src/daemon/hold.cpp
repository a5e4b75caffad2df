#include "daemon/hold.hpp"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/stat.h>

#include <filesystem>
#include <thread>

#include "admin/switchover.hpp"
#include "admin/terms.hpp"
#include "daemon/preflight.hpp"
#include "linux/io/log.hpp"
#include "linux/io/text.hpp"

namespace tidemesh::shell {
namespace {

constexpr const char* kSelf = "/proc/self/exe";
constexpr size_t kLargestProgram = 256 << 20;
constexpr size_t kLongestLabel = 32;
// Under systemd's limit for a start. A disk that is later than this is taken to be lost.
constexpr Seconds kDiskWait = 60s;

constexpr const char* kSettings = "/tidemesh.toml";
constexpr const char* kKeys = "/key";
// In the state folder. The hold has its next version ready, since the disk may be full by the switch.
constexpr const char* kSpent = "/switched";
// While a change is on trial, this has a newline, and then the machine's boot id once for each start since
// the last clean stop. It is written in place, and --stage makes it under the second name, since the disk may
// fill.
constexpr const char* kStarts = "/starts";
constexpr const char* kUnstarted = "/unstarted";
constexpr ptrdiff_t kMostCrashes = 5;

bool exists(const std::string& path) { return access(path.c_str(), F_OK) == 0; }

void save_keys(const std::string& path, const std::vector<Key>& keys) {
  std::string text;
  for (const Key& key : keys) text += fmt::format("{:02x}\n", fmt::join(key, ""));
  os::save_durably(path, os::bytes_of(text));
}

// What earlier holds and backups have left there goes.
std::string new_folder_in(const std::string& parent) {
  os::make_folders(parent, 0700);
  for (const auto& left : std::filesystem::directory_iterator(parent)) std::filesystem::remove_all(left);
  std::string path = os::real_path(parent) + "/XXXXXX";
  if (mkdtemp(path.data()) == nullptr) os::fail(errno, "cannot make a folder in " + parent);
  return path;
}

void move_durably(const std::string& from, const std::string& to) {
  os::check(rename(from.c_str(), to.c_str()), "cannot make " + to);
  os::sync_folder(os::folder_of(to));
}

// It needs no room on the disk.
void leave_mark(const std::string& path) {
  if (mknod(path.c_str(), S_IFREG | 0600, 0) == 0) os::sync_folder(os::folder_of(path));
}

// A text that fits in the file's first block needs no more room. A failure is only logged.
void overwrite(const std::string& path, const std::string& text) try {
  const std::string doing = "cannot write " + path;
  const os::Fd file(os::check(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600), doing));
  os::write_all(file, os::bytes_of(text), doing);
  os::check(ftruncate(file.get(), std::ssize(text)), doing);
  os::check(fsync(file.get()), doing);
} catch (const std::system_error& error) {
  os::log_line(error.what());
}

}  // namespace

void check_label(const std::string& label) {
  const auto fit = [](unsigned char c) { return std::isalnum(c) != 0 || c == '.' || c == '-' || c == '_'; };
  if (label.empty() || label.size() > kLongestLabel || !std::ranges::all_of(label, fit))
    throw std::invalid_argument(
        fmt::format("a label is 1 to {} letters, digits, dots, dashes and underscores", kLongestLabel));
}

std::vector<std::string> spent_labels(const Config& config) {
  const std::string text = os::read_text_if_there(config.state_dir + kSpent);
  std::vector<std::string> labels;
  for (const std::string_view line : os::split(text, '\n')) {
    if (!line.empty() && line.size() <= kLongestLabel) labels.emplace_back(line);
  }
  return labels;
}

// A backup that is restored during a trial brings the program back, but not the hold.
bool Hold::held() const { return exists(program()) && !on_trial() && !exists(end_mark()); }

std::string Hold::name() const {
  struct stat link {};
  lstat(folder_.c_str(), &link);
  return fmt::format("{}.{}", link.st_mtim.tv_sec, link.st_mtim.tv_nsec);
}

std::string Hold::end_mark() const { return fmt::format("{}/ended.{}", folder_, name()); }

// It is outside the state folder, which a backup may replace. The held settings place it, since the new ones
// may be unreadable. Empty if those are gone.
std::string Hold::trial_mark() const try {
  return fmt::format("{}.tried.{}", read_former_paths().control_socket, name());
} catch (const std::runtime_error&) {
  return "";
}

void Hold::begin_trial(const std::string& state_dir) const {
  move_durably(program(), set_aside());
  if (exists(folder_ + kSpent)) move_durably(folder_ + kSpent, state_dir + kSpent);
}

// A backup from before the switch, in the whole folder's place, looks like the hold itself.
void Hold::resume_trial() const try {
  if (held() && exists(trial_mark())) begin_trial(read_former_paths().state_dir);
} catch (const std::runtime_error& error) {
  os::log_line(error.what());
}

bool Hold::on_trial() const {
  struct stat status {};
  return stat(set_aside().c_str(), &status) == 0 && S_ISREG(status.st_mode) && !exists(end_mark());
}

// The link comes last, since that is what begins the hold.
void Hold::begin(const Config& config) const {
  resume_trial();
  if (held())
    throw ConfigError("this router is held already; install the change and run --stage, or run --release");
  const std::optional<Running> running = find_running(config);
  if (running && (running->pool != config.settings.pool.ipv4 || running->checksum != config.checksum)) {
    throw ConfigError(fmt::format(
        "{} or its key file has changed since the daemon read it; put the old one back, or reload the daemon",
        config_path_));
  }
  release();
  const std::string place = new_folder_in(config.state_dir + "/held");
  const std::string copy = place + "/tidemeshd";
  try {
    os::save_durably(place + kSettings, os::bytes_of(os::read_text(config_path_)));
    if (!config.settings.keys.empty()) save_keys(place + kKeys, config.settings.keys);
    // That can be read even if a package has since taken its place.
    const std::string source =
        running && running->process != 0 ? fmt::format("/proc/{}/exe", running->process) : kSelf;
    os::save_durably(copy, os::read_file(source, kLargestProgram), 0700);
    if (!runs(copy, {"--config", config_path_, "--check"}))
      throw ConfigError(
          fmt::format("the copy {} does not run with {}; is that disk mounted noexec?", copy, config_path_));
    os::sync_folder(os::folder_of(place));
    os::sync_folder(config.state_dir);
    os::check(symlink(place.c_str(), folder_.c_str()), "cannot make " + folder_);
  } catch (const std::exception&) {
    unlink(copy.c_str());  // leases need the room
    throw;
  }
  os::sync_folder(os::folder_of(folder_));
}

void Hold::stage(const Config& fresh, const std::string& label) const {
  check_label(label);
  resume_trial();
  if (!held()) throw ConfigError("this router is not held; run --hold before you install a change");
  std::vector<std::string> spent = spent_labels(fresh);
  if (std::ranges::count(spent, label) != 0)
    throw ConfigError(fmt::format(
        "an earlier switch was to {}, so this router would switch at once; choose a new label", label));
  check_change(read_outline(folder_ + kSettings, config_path_), fresh, config_path_);
  spent.push_back(label);
  const auto kept = std::span(spent).last(std::min(spent.size(), admin::Switchover::kRemembered));
  staging().erase();
  os::save_durably(folder_ + kSpent, os::bytes_of(fmt::format("{}", fmt::join(kept, "\n"))));
  unlink((folder_ + kStarts).c_str());
  os::save_durably(folder_ + kUnstarted, os::bytes_of("\n"));
  staging().record({label, admin::terms_of(fresh.settings)}, os::real_path(kSelf), fresh.key_file,
                   fresh.settings.keys);
}

std::string Hold::key_copy(size_t version) const {
  return folder_ + kKeys + (version == 0 ? "" : fmt::format(".{}", version));
}

size_t Hold::key_copies() const {
  size_t count = 0;
  while (exists(key_copy(count))) ++count;
  return count;
}

// A key file that keeps one of the router's keys is a step in changing the key, and takes effect as ever. Any
// other is part of the change, unless the old keys no longer reach the district.
Config Hold::read_config(const std::vector<Key>& in_use, bool apart) const {
  if (!held()) return shell::read_config(config_path_);
  const std::string settings = folder_ + kSettings;
  const size_t copies = key_copies();
  if (copies == 0) return shell::read_config(settings, config_path_);
  Config config = shell::read_config(settings, config_path_, key_copy(copies - 1));
  const std::vector<Key> saved = config.settings.keys;
  // The disk may have been too full for those in use.
  const std::vector<Key>& keys = in_use.empty() ? saved : in_use;
  config.settings.keys = keys;
  try {
    Config present = shell::read_config(settings, config_path_);
    const std::vector<Key>& installed = present.settings.keys;
    // If the disk is too full for their copy, this empty file shows the next start that they were taken.
    const std::string taken = fmt::format("{}.taken.{:08x}", key_copy(copies), present.checksum);
    if (apart || exists(taken) || std::ranges::find_first_of(installed, keys) != installed.end()) {
      config = present;
      if (installed != saved) leave_mark(taken);
    } else {
      os::log(
          "{} has none of this held router's keys, so it waits for the switch, or for a reload while most "
          "routers are out of reach",
          present.key_file);
    }
    if (config.settings.keys != saved) save_keys(key_copy(copies), config.settings.keys);
  } catch (const std::runtime_error& error) {
    os::log("{}; this router is held, and has a copy of its keys", error.what());
  }
  return config;
}

Config Hold::read_paths() const {
  return shell::read_paths(held() ? folder_ + kSettings : config_path_, config_path_);
}

Config Hold::read_former_paths() const { return shell::read_paths(folder_ + kSettings, config_path_); }

// The link goes when a hold ends, and the folder stays, so a link that leads nowhere means a missing disk.
void Hold::await_disk() const {
  struct stat link {};
  if (exists(folder_) || lstat(folder_.c_str(), &link) < 0) return;
  os::log("waiting for the disk that {} leads to", folder_);
  for (const Time end = os::now() + kDiskWait; !exists(folder_); std::this_thread::sleep_for(100ms)) {
    if (os::now() < end) continue;
    unlink(folder_.c_str());
    return os::log("the held copies are lost, so this router runs what is installed");
  }
}

void Hold::enter(char** argv) const {
  await_disk();
  resume_trial();
  if (!held() || os::real_path(program()) == os::real_path(kSelf)) return;
  if (runs(program(), {"--version"})) execv(program().c_str(), argv);
  os::log("cannot run {}, so the installed program takes its place", program());
}

// The program goes first, since that is what ends the hold. Without the link, a backup cannot bring it back.
// A daemon may lack the right to remove that, and leaves a mark, which no restore takes away.
void Hold::release() const {
  if (exists(program())) os::check(unlink(program().c_str()), "cannot remove " + program());
  unlink(set_aside().c_str());
  unlink(trial_mark().c_str());
  staging().erase();
  for (size_t copies = key_copies(); copies > 0;) unlink(key_copy(--copies).c_str());
  for (const char* name : {kSettings, kSpent, kStarts, kUnstarted}) unlink((folder_ + name).c_str());
  if (exists(folder_)) os::sync_folder(folder_);
  if (unlink(folder_.c_str()) == 0) {
    os::sync_folder(os::folder_of(folder_));
  } else {
    leave_mark(end_mark());
  }
}

bool Hold::switch_over(const Config& config) const {
  const std::string label = staging().change().label;
  try {
    if (label.empty()) throw std::runtime_error("the change is no longer ready");
    os::log("switching to {}", label);
    begin_trial(config.state_dir);
  } catch (const std::runtime_error& error) {
    os::log("{}{}", error.what(), held() ? ", so this router does not switch" : "");
  }
  return !held();
}

// A power cut is no fault of the program's, so only the starts of this boot count.
Hold::Start Hold::note_start() const try {
  if (!exists(folder_) || held()) return Start::usual;
  if (!on_trial()) {
    release();
    return Start::usual;
  }
  leave_mark(trial_mark());
  const std::string path = folder_ + kStarts;
  const bool first = !exists(path);
  if (first && exists(folder_ + kUnstarted)) move_durably(folder_ + kUnstarted, path);
  const std::string boot = os::read_text_if_there("/proc/sys/kernel/random/boot_id") + '\n';
  std::string starts = os::read_text_if_there(path);
  const Start later = starts.size() <= 1 ? Start::usual : Start::again;
  if (!starts.starts_with('\n' + boot)) starts = "\n";
  if (std::ssize(starts) > kMostCrashes * std::ssize(boot)) return Start::after_crashes;
  overwrite(path, starts + boot);
  return first ? Start::first : later;
} catch (const std::system_error& error) {
  os::log_line(error.what());
  return on_trial() && !exists(folder_ + kStarts) ? Start::first : Start::usual;
}

void Hold::note_stop() const {
  if (on_trial()) std::ignore = truncate((folder_ + kStarts).c_str(), 1);
}

void Hold::end_trial() const try {
  resume_trial();
  if (on_trial()) release();
} catch (const std::system_error& error) {
  os::log_line(error.what());
}

void Hold::fall_back() const {
  const std::string mark = trial_mark();
  if (unlink(mark.c_str()) == 0) os::sync_folder(os::folder_of(mark));
  staging().erase();
  move_durably(set_aside(), program());
  // A rename does nothing if a restore has made both names one file's.
  if (unlink(set_aside().c_str()) == 0) os::sync_folder(folder_);
}

}  // namespace tidemesh::shell
