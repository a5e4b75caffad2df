#pragma once

#include "admin/rows.hpp"
#include "linux/io/system.hpp"
#include "upgrade/trial.hpp"

namespace tidemesh::shell {

// Keeps a router on a copy of its program and settings, through any restart, while the operator installs new
// ones. Those are copied in turn once they are checked, and a switch is one rename.
// journal/hold-stage-restore.md has the states and the files.
//
// The copies are in the state folder, which is all that the daemon may write. A link beside the settings
// leads there, so that they are found even while the new settings cannot be read.
//
// All of this waits for files. The event loop has HoldWatch.
class Hold {
 public:
  static constexpr const char* kSelf = "/proc/self/exe";
  // After a switch the change is on trial: the way back stays open until a daemon has run for this long.
  static constexpr Duration kTrial = 40s;
  // Under systemd's limit for a start.
  static constexpr Duration kDiskWait = 60s;
  // For a copy of a program to give its version.
  static constexpr Duration kLongestCheck = 10s;

  explicit Hold(std::string installed_settings, std::string self = kSelf)
      : installed_(std::move(installed_settings)), self_(std::move(self)), folder_(installed_ + ".held") {}

  bool held() const;
  bool on_trial() const;
  const std::string& installed_settings() const { return installed_; }
  std::string held_settings() const { return folder_ + "/tidemesh.toml"; }
  std::string staged_settings() const { return folder_ + "/next/tidemesh.toml"; }
  // Those that a daemon is to use.
  std::string settings() const;
  // The copy that a daemon is to run, or nothing for the installed program.
  std::string program() const;

  // Copies the program, and the settings that are in use. These two throw std::invalid_argument to refuse.
  void begin(const std::string& state_dir, const std::string& program) const;
  // Copies this program, and the text of the settings that it has checked.
  void stage(const std::string& state_dir, const admin::Staged& change, const std::string& settings) const;
  // Nothing if the hold could not be ended.
  admin::Staged staged() const;
  // Begins the trial. False, with the reason logged, if the hold stands.
  bool switch_over(const std::string& state_dir) const;
  void release() const;

  // These two are for the start of a daemon.
  void await_disk(Duration disk_wait = kDiskWait);
  // The copy that it is to become, or nothing if it is to go on as it is.
  std::string choose_program() const;
  // The disk was missing at the start, and has come with copies that this daemon should have run.
  bool found_late() const { return disk_missed_ && !program().empty(); }

  // Its way back calls `clean_up`, and then holds the router as before the switch, with nothing staged.
  Trial trial(std::function<void()> clean_up) const;
  // A router that runs the staged copies stays held on those. Any other is released.
  void end_trial() const;

 private:
  bool disk_missing() const;
  void erase_staged() const;
  void sync_installed() const;

  const std::string installed_;
  const std::string self_;
  const std::string folder_;
  bool disk_missed_ = false;
};

// The labels of this router's last few switches, the latest last.
std::vector<std::string> spent_labels(const std::string& state_dir);

// Throws std::invalid_argument unless it is fit to be a label.
void check_label(const std::string& label);

}  // namespace tidemesh::shell
