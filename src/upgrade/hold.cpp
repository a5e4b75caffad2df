#include "upgrade/hold.hpp"

#include <fmt/ranges.h>

#include <filesystem>
#include <thread>

#include "admin/switchover.hpp"
#include "linux/io/process.hpp"
#include "linux/io/text.hpp"

namespace tidemesh::shell {
namespace {

namespace fs = std::filesystem;

constexpr size_t kLargestProgram = 256 << 20;
constexpr size_t kLongestLabel = 32;

// One release holds and switches, and the next stages and runs the trial, so these names must last.
constexpr const char* kHeld = "/tidemeshd";
constexpr const char* kSetAside = "/previous";
constexpr const char* kNext = "/next";
constexpr const char* kNextProgram = "/next/tidemeshd";
constexpr const char* kChange = "/next/change";
// --stage makes these two, since the disk may be full by the switch. The first then moves to the state
// folder. The second is for Starts.
constexpr const char* kSpent = "/switched";
constexpr const char* kStarts = "/starts";

bool is_file(const std::string& path) {
  std::error_code absent;
  return fs::is_regular_file(path, absent);
}

bool same_bytes(const std::string& one, const std::string& other) try {
  return os::read_file(one, kLargestProgram) == os::read_file(other, kLargestProgram);
} catch (const std::system_error&) {
  return false;
}

void save_text(const std::string& path, std::string_view text) { os::save_durably(path, os::bytes_of(text)); }

void empty_folder(const std::string& path) {
  for (const auto& left : fs::directory_iterator(path)) fs::remove_all(left);
}

void move_durably(const std::string& from, const std::string& to) {
  os::check(rename(from.c_str(), to.c_str()), "cannot make " + to);
  os::sync_folder(os::folder_of(to));
}

bool runs(const std::string& program) {
  return os::run({program, "--version"}, Hold::kLongestCheck).succeeded;
}

}  // namespace

void check_label(const std::string& label) {
  const auto fit = [](unsigned char c) { return std::isalnum(c) != 0 || c == '.' || c == '-' || c == '_'; };
  if (label.empty() || label.size() > kLongestLabel || !std::ranges::all_of(label, fit))
    throw std::invalid_argument(
        fmt::format("a label is 1 to {} letters, digits, dots, dashes and underscores", kLongestLabel));
}

std::vector<std::string> spent_labels(const std::string& state_dir) {
  const std::string text = os::read_text_if_there(state_dir + kSpent);
  std::vector<std::string> labels;
  for (const std::string_view line : os::split(text, '\n')) {
    if (!line.empty() && line.size() <= kLongestLabel) labels.emplace_back(line);
  }
  return labels;
}

// Whatever ends a trial removes one of the other two first, so with all three a backup has been copied in.
bool Hold::held() const {
  return is_file(folder_ + kHeld) && !(is_file(folder_ + kSetAside) && is_file(folder_ + kChange));
}

bool Hold::on_trial() const { return !held() && is_file(folder_ + kSetAside); }

std::string Hold::program() const {
  if (held()) return folder_ + kHeld;
  return on_trial() && is_file(folder_ + kNextProgram) ? folder_ + kNextProgram : "";
}

std::string Hold::settings() const {
  const std::string copy = program();
  return copy.empty() ? installed_ : os::folder_of(copy) + "/tidemesh.toml";
}

// The link comes last, since that is what begins the hold.
void Hold::begin(const std::string& state_dir, const std::string& program) const {
  const std::string text = os::read_text(settings());
  const Buffer code = os::read_file(program, kLargestProgram);
  release();
  os::make_folders(state_dir + "/held", 0700);
  empty_folder(state_dir + "/held");
  std::string place = os::real_path(state_dir) + "/held/XXXXXX";
  if (mkdtemp(place.data()) == nullptr) os::fail(errno, "cannot make " + place);
  try {
    save_text(place + "/tidemesh.toml", text);
    os::save_durably(place + kHeld, code, 0700);
    if (!runs(place + kHeld))
      throw std::invalid_argument(
          fmt::format("a copy in {} does not run; is that disk mounted noexec?", place));
    os::sync_folder(os::folder_of(place));
    os::sync_folder(state_dir);
    os::check(symlink(place.c_str(), folder_.c_str()), "cannot make " + folder_);
  } catch (const std::exception&) {
    empty_folder(place);  // leases need the room
    throw;
  }
  os::sync_folder(os::folder_of(folder_));
}

void Hold::stage(const std::string& state_dir, const admin::Staged& change,
                 const std::string& settings) const {
  std::vector<std::string> spent = spent_labels(state_dir);
  if (std::ranges::count(spent, change.label) != 0)
    throw std::invalid_argument(
        fmt::format("an earlier switch was to {}, so this router would switch at once; choose a new label",
                    change.label));
  spent.push_back(change.label);
  const auto kept = std::span(spent).last(std::min(spent.size(), admin::Switchover::kRemembered));
  sync_installed();
  erase_staged();
  fs::remove(folder_ + kSetAside);  // which an interrupted end of a trial leaves
  try {
    os::make_folders(folder_ + kNext, 0700);
    // A change of settings alone takes no more of a small disk.
    const std::string next = folder_ + kNextProgram;
    if (!same_bytes(self_, program()) || link(program().c_str(), next.c_str()) < 0)
      os::save_durably(next, os::read_file(self_, kLargestProgram), 0700);
    save_text(staged_settings(), settings);
    save_text(folder_ + kSpent, fmt::format("{}", fmt::join(kept, "\n")));
    Starts(folder_ + kStarts).reserve();
    save_text(folder_ + kChange, change.label + '\n' + change.terms);
  } catch (const std::exception&) {
    erase_staged();
    throw;
  }
}

void Hold::erase_staged() const {
  for (const char* name : {kChange, kNext, kSpent, kStarts}) fs::remove_all(folder_ + name);
  os::sync_folder(folder_);
}

// Nothing is written, since this is asked every second.
admin::Staged Hold::staged() const {
  const std::string path = folder_ + kChange;
  if (!held() || !can_write(path)) return {};
  const std::string text = os::read_text_if_there(path);
  const std::vector<std::string_view> lines = os::split(text, '\n');
  return lines.size() < 2 ? admin::Staged{} : admin::Staged{std::string(lines[0]), std::string(lines[1])};
}

bool Hold::switch_over(const std::string& state_dir) const {
  const std::string label = staged().label;
  try {
    if (label.empty()) throw std::runtime_error("the change is no longer ready");
    os::log("switching to {}", label);
    move_durably(folder_ + kHeld, folder_ + kSetAside);
    move_durably(folder_ + kSpent, state_dir + kSpent);
  } catch (const std::runtime_error& error) {
    os::log("{}{}", error.what(), held() ? ", so this router does not switch" : "");
  }
  return !held();
}

// Before any copy gives way to them, or a power cut could leave neither.
void Hold::sync_installed() const {
  for (const std::string& path : {installed_, self_}) os::try_to_sync(path);
}

// A daemon may lack the right to remove the link, and one that leads to an empty folder means nothing.
void Hold::release() const {
  sync_installed();
  if (std::error_code absent; fs::is_directory(folder_, absent)) {
    for (const char* name : {kSetAside, kHeld}) fs::remove_all(folder_ + name);
    empty_folder(folder_);
    os::sync_folder(folder_);
  }
  if (unlink(folder_.c_str()) == 0) os::sync_folder(os::folder_of(folder_));
}

// The folder outlasts a hold, so a link that leads nowhere means a missing disk.
bool Hold::disk_missing() const {
  std::error_code absent;
  return fs::is_symlink(folder_, absent) && !fs::exists(folder_, absent);
}

void Hold::await_disk(Duration disk_wait) {
  if (disk_missing()) os::log("waiting for the disk that {} leads to", folder_);
  for (const Time end = os::now() + disk_wait; disk_missing() && os::now() < end;)
    std::this_thread::sleep_for(100ms);
  disk_missed_ = disk_missing();
  if (disk_missed_)
    os::log("this router runs what is installed until that disk comes; if it is lost, run --release");
}

std::string Hold::choose_program() const {
  if (disk_missed_) return {};
  std::string copy = program();
  if (std::error_code absent; copy.empty() || fs::equivalent(copy, self_, absent)) return {};
  // As a rule, what was staged is still what is installed.
  if (on_trial() && same_bytes(staged_settings(), installed_) && same_bytes(copy, self_)) {
    sync_installed();
    if (unlink(copy.c_str()) == 0) return {};
  }
  if (runs(copy)) return copy;
  os::log("cannot run {}, so the installed program takes its place", copy);
  return {};
}

// Going back parts the router from the district, so no number of power cuts does that.
Trial Hold::trial(std::function<void()> clean_up) const {
  const auto go_back = [this, clean_up = std::move(clean_up)](const std::string& why) {
    clean_up();
    fs::remove(folder_ + kChange);
    move_durably(folder_ + kSetAside, folder_ + kHeld);
    erase_staged();
    os::log("{}, so this router goes back to its held copy", why);
  };
  return {Starts(folder_ + kStarts), {kTrial, Starts::kMostCrashes}, go_back};
}

void Hold::end_trial() const try {
  if (!on_trial()) return;
  if (program().empty()) return release();
  fs::remove(folder_ + kChange);
  os::sync_folder(folder_ + kNext);
  save_text(held_settings(), os::read_text(staged_settings()));
  move_durably(folder_ + kNextProgram, folder_ + kHeld);
  fs::remove(folder_ + kSetAside);
  erase_staged();
  os::log("what is installed is not what was staged, so this router stays held until --release");
} catch (const std::system_error& error) {
  os::log_line(error.what());
}

}  // namespace tidemesh::shell
