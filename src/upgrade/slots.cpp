#include "upgrade/slots.hpp"

#include <zlib.h>

#include <fcntl.h>
#include <sys/stat.h>
#include <cstring>
#include <filesystem>

#include "core/sealed.hpp"
#include "linux/io/process.hpp"
#include "upgrade/releases.hpp"

namespace tidemesh::shell {
namespace {

namespace fs = std::filesystem;

constexpr const char* kNext = "/next";
constexpr const char* kTrial = "/trial";
constexpr const char* kCurrent = "/current";
constexpr const char* kPrevious = "/previous";
constexpr const char* kFailed = "/failed";
// In each of those.
constexpr const char* kProgram = "/tidemeshd";
constexpr const char* kSettings = "/settings.toml";
constexpr const char* kNote = "/note";
constexpr const char* kReplaces = "/replaces";
constexpr const char* kStarted = "/started";
constexpr const char* kPassed = "/passed";
constexpr const char* kPassedCold = "/passed-cold";
constexpr const char* kSettingsOnly = "/settings-only";
constexpr const char* kWhy = "/why";

// A power cut is no fault of the program's, but so many in a row may be crashes of the whole router.
constexpr size_t kMostBoots = 4;
constexpr const char* kKeepsFailing = "it passed its trial, but now fails to start";
constexpr const char* kWorksBadly = "it passed its trial, but works badly after a boot";
// The copy of the settings counts as earlier than any update, so that a router with a new disk fetches its
// own.
constexpr admin::Serial kSerialOfCopy = 1ms;

bool is_there(const std::string& path) { return access(path.c_str(), F_OK) == 0; }

bool is_older(const std::string& slot, const std::string& other) {
  return !slot.empty() && !other.empty() &&
         load_fields<Slots::Note>(slot + kNote).serial < load_fields<Slots::Note>(other + kNote).serial;
}

std::string settings_in(const std::string& slot) {
  return os::is_absent(slot + kSettings) ? "" : os::read_text(slot + kSettings);
}

void copy_slot(const std::string& slot, const std::string& copy) {
  const std::string text = settings_in(slot);
  os::make_folders(copy, 0700);
  os::sync_folder(os::folder_of(copy));
  text.empty() ? fs::remove(copy + kSettings) : os::replace_file(copy + kSettings, os::bytes_of(text));
  save_fields(copy + kNote, Slots::Note{load_fields<Slots::Note>(slot + kNote).serial});
}

// It is kept in the environment, which needs no disk, and outlasts exec.
struct Choice {
  admin::Serial in_use;
  admin::Serial latest;
};
constexpr const char* kChoice = "TIDEMESH_UPDATE";

std::optional<Choice> choice_in(const std::string& state_dir) {
  const char* text = std::getenv(kChoice);
  if (text == nullptr) return std::nullopt;
  char* rest = nullptr;
  const admin::Serial in_use = 1ms * std::strtoll(text, &rest, 10);
  const admin::Serial latest = 1ms * std::strtoll(rest, &rest, 10);
  return rest == ' ' + state_dir ? std::optional(Choice{in_use, latest}) : std::nullopt;
}

std::string checksum_of_self() {
  const os::Fd file(os::check(open(Hold::kSelf, O_RDONLY | O_CLOEXEC), "cannot read this program"));
  Buffer block(admin::kBlockSize);
  uLong sum = 0;
  while (const size_t size =
             os::check(read(file.get(), block.data(), block.size()), "cannot read this program"))
    sum = crc32(sum, block.data(), size);
  return fmt::format("{:08x}", sum);
}

}  // namespace

void save_copy(os::Disk& disk, const std::string& path, std::string text) {
  disk.add(path, [path, text = std::move(text)] {
    try {
      os::make_folders(os::folder_of(path), 0700);
      os::sync_folder(os::folder_of(os::folder_of(path)));
      os::save_durably(path, os::bytes_of(text));
    } catch (const std::system_error& error) {
      os::log("{}; this router will lack that if state_dir is mounted late", error.what());
    }
  });
}

Slots::Slots(const std::string& state_dir, const std::string& own_settings)
    : state_dir_(state_dir),
      folder_(state_dir + "/update"),
      copy_(own_settings.empty() ? "" : own_settings + ".update") {}

Slots::Note Slots::note_in(const std::string& slot) const {
  if (slot.empty()) return {};
  return slot == copy_ ? Note{kSerialOfCopy, 1min} : load_fields<Note>(slot + kNote);
}

bool Slots::has_trial() const { return is_there(folder_ + kTrial); }

bool Slots::on_trial() const { return in_use() == folder_ + kTrial; }

std::string Slots::in_use() const {
  const std::optional<Choice> choice = choice_in(state_dir_);
  if (!choice) return can_write(folder_ + kTrial + kStarted) ? folder_ + kTrial : last_passed();
  if (choice->in_use == admin::Serial{}) return {};
  if (choice->in_use == kSerialOfCopy) return copy_;
  for (const char* slot : {kTrial, kCurrent, kPrevious}) {
    if (note_in(folder_ + slot).serial == choice->in_use) return folder_ + slot;
  }
  return {};
}

std::string Slots::last_passed() const {
  for (const char* slot : {kCurrent, kPrevious}) {
    if (is_there(folder_ + slot)) return folder_ + slot;
  }
  return !copy_.empty() && is_there(copy_ + kSettings) ? copy_ : "";
}

std::string Slots::later_copy() const {
  // An update that was installed beneath a late disk's mount point has been hidden since.
  return is_older(on_trial() ? in_use() : last_passed(), copy_) ? copy_ : "";
}

admin::Serial Slots::latest() const {
  return std::max(note_in(folder_ + kTrial).serial, note_in(folder_ + kCurrent).serial);
}

bool Slots::outdated() const {
  const std::optional<Choice> choice = choice_in(state_dir_);
  return choice && latest() != admin::Serial{} && latest() != choice->latest;
}

bool Slots::provisional() const {
  const std::optional<Choice> choice = choice_in(state_dir_);
  return choice && choice->in_use != note_in(folder_ + kCurrent).serial;
}

Slots::Overrides Slots::settings() const {
  const auto file_in = [](const std::string& slot) {
    return !slot.empty() && is_there(slot + kSettings) ? slot + kSettings : "";
  };
  const std::string slot = in_use();
  const std::string later = later_copy();
  const bool stands_in = !on_trial() && slot != last_passed();
  const std::string update = !later.empty() ? later : stands_in ? last_passed() : slot;
  const admin::Serial serial = update.empty() ? admin::Serial{} : load_fields<Note>(update + kNote).serial;
  if (stands_in) return {file_in(slot), file_in(update), serial};
  return {.in_use = file_in(update), .serial = serial};
}

Slots::Contents Slots::contents() const {
  Contents contents{.current = note_in(on_trial() ? folder_ + kCurrent : in_use()),
                    .last_passed = note_in(last_passed()),
                    .failed = note_in(folder_ + kFailed),
                    .why_failed = os::read_text_if_there(folder_ + kFailed + kWhy)};
  contents.settings_only = !in_use().empty() && is_there(in_use() + kSettingsOnly);
  const std::string current = folder_ + kCurrent;
  contents.lacks_program =
      is_there(current + kReplaces) && !is_there(current + kProgram) && !is_there(current + kSettingsOnly);
  const auto count_as_failed = [&](const char* slot, const char* why) {
    if (const Note note = note_in(folder_ + slot); note.serial > contents.failed.serial)
      std::tie(contents.failed, contents.why_failed) = std::pair(note, why);
  };
  if (on_trial()) {
    contents.trial = note_in(in_use());
    return contents;
  }
  contents.only_copy = (!copy_.empty() && last_passed() == copy_) || !later_copy().empty();
  contents.stands_in = note_in(folder_ + kCurrent).serial > contents.current.serial && !outdated();
  std::optional<ColdStart> cold = outdated() ? std::nullopt : cold_start();
  // The one whose turn it is may have failed to start.
  if (cold && contents.stands_in && !cold->earliers_turn()) cold.reset();
  if (cold && !contents.stands_in && cold->earliers_turn()) cold->turn = ColdStart::Turn::update_stays;
  contents.cold_start = cold;
  if (cold && cold->turn == ColdStart::Turn::earlier) {
    contents.current = note_in(current);  // nothing is known against it yet
  } else if (contents.stands_in) {
    count_as_failed(kCurrent, cold ? kWorksBadly : kKeepsFailing);
  }
  if (Starts(folder_ + kTrial + kStarted).all() > 0 && !outdated())
    count_as_failed(kTrial, "its disk failed during the trial");
  return contents;
}

bool Slots::is_updates_program() const {
  return std::ranges::any_of(std::array{kTrial, kCurrent, kPrevious}, [&](const char* slot) {
    std::error_code absent;
    return fs::equivalent(Hold::kSelf, folder_ + slot + kProgram, absent);
  });
}

bool Slots::is_held_copy() const {
  return os::real_path(Hold::kSelf).starts_with(os::real_path(state_dir_) + "/held/");
}

// An update's program and a hold's copy are the last in the line.
std::string Slots::program_in(const std::string& slot) const {
  if (slot.empty() || !is_there(slot + kProgram) || is_updates_program() || is_held_copy()) return {};
  // A package that was installed by hand since then wins.
  return os::read_text_if_there(slot + kReplaces) == checksum_of_self() ? slot + kProgram : "";
}

std::string Slots::program_for_command() const { return program_in(in_use()); }

void Slots::retire_superseded() const {
  for (const char* slot : {kCurrent, kPrevious}) {
    const std::string replaces = folder_ + slot + kReplaces;
    const std::string replaced = os::read_text_if_there(replaces);
    if (!replaced.empty() && !is_updates_program() && !is_held_copy() && replaced != checksum_of_self())
      unlink(replaces.c_str());
  }
}

std::string Slots::program_for_start(const Hold& hold) const {
  if (choice_in(state_dir_)) return {};
  // What started it has chosen nothing, and would count no failed start.
  if (is_updates_program())
    throw std::runtime_error("an update needs the package of 0.5.1 or later to be installed");
  copy_settings();
  const std::string slot = hold.on_trial()                 ? last_passed()
                           : !hold.held() && start_trial() ? folder_ + kTrial
                                                           : start_passed_update();
  setenv(kChoice, fmt::format("{} {} {}", note_in(slot).serial / 1ms, latest() / 1ms, state_dir_).c_str(), 1);
  return program_in(slot);
}

Trial Slots::trial() const {
  return {Starts(folder_ + kTrial + kStarted),
          {.longest = note_in(folder_ + kTrial).longest(), .most_crashes = 1, .most_starts = kMostBoots},
          [this](const std::string& why) { go_back(why); }};
}

// A trial whose start cannot be counted, as on a read-only disk, would have no way back.
bool Slots::start_trial() const try {
  const std::string slot = folder_ + kTrial;
  if (!is_there(slot)) {
    bring_back_previous();
    return false;
  }
  const std::string installed = checksum_of_self();
  if (!is_there(slot + kReplaces)) os::save_durably(slot + kReplaces, os::bytes_of(installed));
  // A package that was installed since would pass the trial in the update's name, so that begins afresh.
  if (os::read_text(slot + kReplaces) != installed) {
    go_back("another package has been installed");
    fs::remove_all(folder_ + kFailed);
    return false;
  }
  return trial().start() == Trial::Start::counted;
} catch (const std::system_error& error) {
  os::log_line(error.what());
  return false;
}

// In memory, so that it needs nothing of the disk, and each boot tries the update afresh.
std::string Slots::run_file(const std::string& name) const {
  return fmt::format("/run/tidemesh/{:08x}-{}", checksum(os::bytes_of(state_dir_)), name);
}

std::string Slots::cold_start_file() const {
  return run_file(fmt::format("cold-{}", note_in(folder_ + kCurrent).serial / 1ms));
}

std::optional<ColdStart> Slots::cold_start() const {
  const std::string slot = folder_ + kCurrent;
  if (!is_there(slot + kPassed) || is_there(slot + kPassedCold) || Starts(slot + kPassed).in_this_boot() > 0)
    return std::nullopt;
  return load_fields<ColdStart>(cold_start_file());
}

void Slots::note_cold_start(const ColdStart& next) const {
  if (next.turn == ColdStart::Turn::passed) os::try_to_save(folder_ + kCurrent + kPassedCold, {});
  save_fields(cold_start_file(), next);
}

// A trial shows only a warm start, and the machine may change. So if an update keeps failing, the one before
// it has a try, and then the installed program. That changes no file, since the cause may lie elsewhere.
std::string Slots::start_passed_update() const {
  std::vector<std::string> line;
  for (const char* slot : {kCurrent, kPrevious}) {
    if (is_there(folder_ + slot)) line.push_back(folder_ + slot);
  }
  if (line.empty()) line.push_back(last_passed());
  if (line.front().empty()) return {};
  line.emplace_back();
  std::error_code logged_below;
  fs::create_directory(os::folder_of(failed_starts()), logged_below);
  const Starts starts(failed_starts());
  const size_t failures = starts.in_this_boot() % Starts::kRound;
  starts.add();
  expect_verdict(note_in(line.front()).longest());
  if (failures == 0 && cold_start().value_or(ColdStart()).earliers_turn()) return line[1];
  const size_t place = failures - std::min(failures, Starts::kMostCrashes - 1);
  return line[place < line.size() ? place : 0];
}

bool Slots::owes_another_try() const {
  return contents().stands_in && Starts(failed_starts()).in_this_boot() > Starts::kRound;
}

void Slots::note_sound_start() const {
  note_verdict();
  unlink(failed_starts().c_str());
}

// A new router may come with a later release than the district's last bundle. It takes only the settings.
bool Slots::installed_since(admin::Serial signed_at, const std::string& version) const {
  struct stat self {};
  return !is_updates_program() && strverscmp("tidemeshd " TIDEMESH_VERSION, version.c_str()) > 0 &&
         stat(Hold::kSelf, &self) == 0 && Seconds(self.st_ctime) >= std::chrono::floor<Seconds>(signed_at);
}

void Slots::prepare(const BundleFile& file, const admin::Manifest& manifest) const {
  const std::string next = folder_ + kNext;
  fs::remove_all(next);
  try {
    os::make_folders(next, 0700);
    const std::optional<uint32_t> processor = processor_of(Hold::kSelf);
    if (!processor || !file.unpack(manifest, *processor, next + kProgram))
      throw std::invalid_argument("the bundle has no program for this router's processor");
    file.unpack(manifest, admin::Manifest::Part::kSettings, next + kSettings);
    const os::Outcome version = os::run({next + kProgram, "--version"}, Hold::kLongestCheck);
    if (!version.succeeded || !version.complaint.starts_with("tidemeshd "))
      throw std::invalid_argument("the new program does not run here as tidemeshd: " + version.complaint);
    if (installed_since(manifest.serial, version.complaint)) {
      fs::remove(next + kProgram);
      os::save_durably(next + kSettingsOnly, {});
    } else {
      refuse_update_to(version.complaint);
    }
  } catch (const std::exception&) {
    fs::remove_all(next);  // leases need the room
    throw;
  }
}

void Slots::keep_as_proven() const {
  if (std::error_code absent; fs::equivalent(bundle().path(), proven().path(), absent)) return;
  fs::remove(proven().path());
  fs::create_hard_link(bundle().path(), proven().path());
}

void Slots::begin_trial(const Note& note) const {
  save_fields(folder_ + kNext + kNote, note);
  bring_back_previous();
  if (is_there(folder_ + kTrial)) give_up_trial("its trial could not begin");
  fs::remove_all(folder_ + kFailed);
  fs::rename(folder_ + kNext, folder_ + kTrial);
  os::sync_folder(folder_);
}

// After the first step, a kill or a power cut only makes the trial begin again.
void Slots::pass_trial() const {
  note_verdict();
  const std::string trial = folder_ + kTrial;
  if (!is_there(trial)) return os::sync_folder(folder_);  // an earlier call failed only at that
  if (is_there(trial + kStarted)) fs::rename(trial + kStarted, trial + kPassed);
  os::sync_folder(trial);
  if (is_there(folder_ + kCurrent)) {
    // A slot that is half removed must not pass for a whole one.
    fs::remove_all(folder_ + kNext);
    if (is_there(folder_ + kPrevious)) fs::rename(folder_ + kPrevious, folder_ + kNext);
    fs::rename(folder_ + kCurrent, folder_ + kPrevious);
  }
  fs::rename(trial, folder_ + kCurrent);
  os::sync_folder(folder_);
  copy_settings();
  fs::remove_all(folder_ + kNext);
}

void Slots::note_services(const std::vector<std::string>& services) const try {
  Note note = note_in(folder_ + kCurrent);
  note.services = services;
  if (note.serial != admin::Serial{}) save_fields(folder_ + kCurrent + kNote, note);
} catch (const std::system_error& error) {
  os::log_line(error.what());
}

void Slots::copy_settings() const try {
  if (copy_.empty()) return;
  const std::string current = folder_ + kCurrent;
  const bool behind = is_there(copy_ + kNote) && is_older(copy_, current);
  if (is_there(current) && !is_older(current, copy_) &&
      (behind || settings_in(current) != os::read_text_if_there(copy_ + kSettings)))
    copy_slot(current, copy_);
} catch (const std::system_error& error) {
  os::log("{}; if its disk is mounted late, this router will lack the update's settings", error.what());
}

void Slots::go_back(const std::string& why) const {
  os::log("{}, so this router goes back to what it ran before the update", why);
  bring_back_previous();
  give_up_trial(why);
}

void Slots::bring_back_previous() const {
  if (!is_there(folder_ + kCurrent) && is_there(folder_ + kPrevious))
    fs::rename(folder_ + kPrevious, folder_ + kCurrent);
}

void Slots::give_up_trial(const std::string& why) const {
  fs::remove_all(folder_ + kFailed);
  fs::rename(folder_ + kTrial, folder_ + kFailed);
  os::sync_folder(folder_);
  fs::remove(folder_ + kFailed + kProgram);
  os::try_to_save(folder_ + kFailed + kWhy, os::bytes_of(why));
}

}  // namespace tidemesh::shell
