#include "upgrade/slots.hpp"

#include <zlib.h>

#include <fcntl.h>
#include <filesystem>

#include "linux/io/process.hpp"
#include "upgrade/hold.hpp"

namespace tidemesh::shell {
namespace {

namespace fs = std::filesystem;

constexpr const char* kNext = "/next";
constexpr const char* kTrial = "/trial";
constexpr const char* kCurrent = "/current";
constexpr const char* kFailed = "/failed";
// In each of those.
constexpr const char* kProgram = "/tidemeshd";
constexpr const char* kSettings = "/settings.toml";
constexpr const char* kNote = "/note";
constexpr const char* kReplaces = "/replaces";
constexpr const char* kStarted = "/started";
constexpr const char* kWhy = "/why";

// Beyond the longest trial, for a start and for the disk.
constexpr Duration kHung = 1min;
// A power cut is no fault of the program's, but so many in a row may be crashes of the whole router.
constexpr int kMostBoots = 4;

bool is_there(const std::string& path) { return access(path.c_str(), F_OK) == 0; }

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

bool Slots::on_trial() const { return is_there(folder_ + kTrial); }

// A trial whose start could not be counted, as on a read-only disk, would have no way back.
std::string Slots::in_use() const {
  return folder_ + (is_there(folder_ + kTrial + kStarted) ? kTrial : kCurrent);
}

std::string Slots::settings() const { return is_there(in_use() + kSettings) ? in_use() + kSettings : ""; }

Slots::Contents Slots::contents() const {
  const auto note = [&](const char* slot) { return load_fields<Note>(folder_ + slot + kNote); };
  return {note(kCurrent), in_use().ends_with(kTrial) ? note(kTrial) : Note(), note(kFailed),
          os::read_text_if_there(folder_ + kFailed + kWhy)};
}

std::string Slots::choose_program(bool serving) const {
  if (!on_trial() && !is_there(folder_ + kCurrent)) return {};
  // Only the installed program chooses, and not an update's or a hold's copy.
  if (os::real_path(Hold::kSelf).starts_with(os::real_path(state_dir_) + '/')) return {};
  const std::string installed = checksum_of_self();
  try {
    if (const std::string trial = folder_ + kTrial; serving && on_trial()) {
      const std::string boot = os::read_text("/proc/sys/kernel/random/boot_id");
      const std::string earlier = os::read_text_if_there(trial + kStarted);
      if (earlier.ends_with(boot)) {
        go_back("the new program crashed or hung");
      } else if (std::ranges::count(earlier, '\n') >= kMostBoots) {
        go_back(fmt::format("the router went down {} times during its trial", kMostBoots));
      } else {
        if (!is_there(trial + kReplaces)) os::save_durably(trial + kReplaces, os::bytes_of(installed));
        os::save_durably(trial + kStarted, os::bytes_of(earlier + boot));
        // It outlasts exec, and ends a program that never comes to a verdict.
        alarm((load_fields<Note>(trial + kNote).trial * (1 + kPatience) + kHung) / 1s);
      }
    }
  } catch (const std::system_error& error) {
    os::log_line(error.what());
  }
  // A package that was installed by hand since then wins.
  const bool stands = os::read_text_if_there(in_use() + kReplaces) == installed;
  return stands ? in_use() + kProgram : "";
}

void Slots::note_stop() const { unlink((folder_ + kTrial + kStarted).c_str()); }

void Slots::prepare(const BundleFile& file, const admin::Manifest& manifest) const {
  const std::string next = folder_ + kNext;
  fs::remove_all(next);
  try {
    os::make_folders(next, 0700);
    const std::optional<uint32_t> processor = processor_of(Hold::kSelf);
    if (!processor || !file.unpack(manifest, *processor, next + kProgram))
      throw std::invalid_argument("the bundle has no program for this router's processor");
    file.unpack(manifest, admin::Manifest::Part::kSettings, next + kSettings);
    const os::Outcome version = os::run({next + kProgram, "--version"});
    if (!version.succeeded || !version.complaint.starts_with("tidemeshd "))
      throw std::invalid_argument("the new program does not run here as tidemeshd: " + version.complaint);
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
  fs::remove_all(folder_ + kTrial);
  fs::rename(folder_ + kNext, folder_ + kTrial);
  os::sync_folder(folder_);
}

void Slots::pass_trial() const {
  alarm(0);
  fs::remove_all(folder_ + kNext);
  if (is_there(folder_ + kCurrent)) fs::rename(folder_ + kCurrent, folder_ + kNext);
  fs::rename(folder_ + kTrial, folder_ + kCurrent);
  os::sync_folder(folder_);
  fs::remove_all(folder_ + kNext);
}

void Slots::go_back(const std::string& why) const {
  os::log("{}, so this router goes back to what it ran before the update", why);
  fs::remove_all(folder_ + kFailed);
  fs::rename(folder_ + kTrial, folder_ + kFailed);
  os::sync_folder(folder_);
  fs::remove(folder_ + kFailed + kProgram);
  os::try_to_save(folder_ + kFailed + kWhy, os::bytes_of(why));
}

}  // namespace tidemesh::shell
