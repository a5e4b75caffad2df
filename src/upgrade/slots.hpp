#pragma once

#include "linux/io/disk.hpp"
#include "upgrade/bundle_file.hpp"
#include "upgrade/cold_start.hpp"
#include "upgrade/hold.hpp"

namespace tidemesh::shell {

// The programs and settings that updates have brought. They are in the state folder, where the daemon may
// write, and the installed program hands over to them at each start. Each step is one rename.
// journal/updates.md has the files, whose names must last.
//
// All of this waits for files.
class Slots {
 public:
  // What is kept beside each program.
  struct Note {
    admin::Serial serial{};  // 0 if the slot is empty
    Duration trial{};
    std::vector<std::string> ailments;  // with the next, the router's Condition before the trial
    std::vector<std::string> services;
    auto fields() { return std::tie(serial, trial, ailments, services); }
    // A router that is not well when its trial is over has twice as long again.
    Duration longest() const { return 3 * trial; }
  };
  // An update that this run has passed over counts as failed.
  struct Contents {
    Note current;
    Note last_passed;  // the same, unless something stands in for it
    Note trial;
    Note failed;
    std::string why_failed;
    bool stands_in = false;      // for an update that had passed its trial
    bool settings_only = false;  // the program of the one in use was left out for a later release
    bool lacks_program = false;  // that of the current one has gone, as at OpenWrt's sysupgrade
    bool only_copy = false;      // the disk is late or lost, and only the copy of the settings is left
    std::optional<ColdStart> cold_start;  // while that is being judged
  };
  // The files whose keys override the router's own. Either may be empty.
  struct Overrides {
    std::string in_use;
    // Those of the last update that passed, if something else runs in its place.
    std::optional<std::string> stood_in_for;
    admin::Serial serial{};  // of the update whose settings phones get
  };

  // Without the path of the router's own settings, this knows only the state folder.
  explicit Slots(const std::string& state_dir, const std::string& own_settings = {});

  const std::string& folder() const { return folder_; }
  // A slot beside the router's own settings, with only those of the last update that passed.
  const std::string& copy() const { return copy_; }
  BundleFile bundle() const { return BundleFile(folder_ + "/bundle"); }
  // The last that reached the last wave. Until a later one comes, it is a second name for that file.
  BundleFile proven() const { return BundleFile(folder_ + "/proven"); }
  // Where that process of tidemeshctl leaves one for the daemon.
  BundleFile given(unsigned process) const {
    return BundleFile(fmt::format("{}/given/{}", folder_, process));
  }
  std::string waves_file() const { return folder_ + "/waves"; }
  Overrides settings() const;
  Contents contents() const;
  // Of those that are in use or on trial. 0 if there is none.
  admin::Serial latest() const;

  // These two give the program that tidemeshd is to become, or nothing if it is to go on as it is.
  std::string program_for_command() const;
  // This counts the start, and passes over an update that fails. The choice holds for the process, through
  // any exec. While a switch is prepared or tried, no update is on trial.
  std::string program_for_start(const Hold& hold) const;
  // For a daemon that has started. If it is of another package than an update replaced, that update's program
  // is not to run again, even if the old package is installed to go back.
  void retire_superseded() const;
  // The daemon has run well for a trial's length, or is ending in good order. This waits for no disk.
  void note_sound_start() const;
  // The disk has other updates than this process chose among, as when it was mounted late.
  bool outdated() const;
  // This process has other settings than those of the last update that passed, so it must erase nothing by
  // them.
  bool provisional() const;
  // An earlier program runs in the update's place, but has failed too, so the cause may have been another.
  bool owes_another_try() const;

  // Unpacks a bundle, and sees that its program runs here.
  void prepare(const BundleFile& file, const admin::Manifest& manifest) const;
  void keep_as_proven() const;
  void begin_trial(const Note& note) const;
  bool has_trial() const;
  bool on_trial() const;  // this process
  Trial trial() const;
  void pass_trial() const;
  // What the router had when its update passed, by which that is judged after a boot.
  void note_services(const std::vector<std::string>& services) const;
  void go_back(const std::string& why) const;
  // For the next start.
  void note_cold_start(const ColdStart& next) const;

 private:
  // A slot is named by its folder, and the installed program with its own settings by an empty name.
  std::string in_use() const;
  std::string last_passed() const;
  // A copy of settings that are later than any on the disk, if there is one.
  std::string later_copy() const;
  Note note_in(const std::string& slot) const;
  bool is_updates_program() const;
  bool is_held_copy() const;
  std::string program_in(const std::string& slot) const;
  std::string run_file(const std::string& name) const;
  std::string failed_starts() const { return run_file("starts"); }
  std::string cold_start_file() const;
  std::optional<ColdStart> cold_start() const;
  bool installed_since(admin::Serial signed_at, const std::string& version) const;
  void copy_settings() const;
  bool start_trial() const;
  std::string start_passed_update() const;
  void bring_back_previous() const;
  void give_up_trial(const std::string& why) const;

  std::string state_dir_;
  std::string folder_;
  std::string copy_;
};

// For a file in Slots::copy(). That folder may be read-only for good, so a failure is logged and not
// repeated.
void save_copy(os::Disk& disk, const std::string& path, std::string text);

// A small file of fields, to which a later release may add. One that cannot be read gives the defaults.
template <wire::Record Fields>
Fields load_fields(const std::string& path) {
  const std::string text = os::read_text_if_there(path);
  Reader in(os::bytes_of(text));
  Fields fields;
  wire::get_to_end(in, fields);
  return in.ok() ? fields : Fields();
}

template <wire::Record Fields>
void save_fields(const std::string& path, const Fields& fields) {
  Writer out;
  wire::put(out, fields);
  os::save_durably(path, out.bytes());
}

}  // namespace tidemesh::shell
