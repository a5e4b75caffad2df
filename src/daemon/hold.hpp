#pragma once

#include "daemon/config.hpp"
#include "daemon/staging.hpp"

namespace tidemesh::shell {

// Keeps a router on a copy of its program, configuration and keys, through any restart, while the operator
// installs new ones in the usual places. Switching is then only a matter of setting the copy aside.
//
// The copy is in the state folder, which is all that the daemon may write. A link beside the configuration
// leads there, so that the copy is found even while the new configuration cannot be read. A backup may be
// restored at any time, so each hold has a folder with a new name, and each set of keys a new file.
//
// All of this waits for files. The event loop has HoldWatch.
class Hold {
 public:
  explicit Hold(std::string config_path)
      : config_path_(std::move(config_path)), folder_(config_path_ + ".held") {}

  bool held() const;
  // These three throw ConfigError if they are refused.
  void begin(const Config& config) const;
  // Run by the new program, on the new configuration.
  void stage(const Config& fresh, const std::string& label) const;
  // The configuration that the daemon is to use. At a reload, it says which keys it has, and whether it is
  // `apart` from most of the district.
  Config read_config(const std::vector<Key>& in_use = {}, bool apart = false) const;
  // Only what --clean needs of it, so that no other mistake stands in the way.
  Config read_paths() const;

  // Becomes the held program, unless there is none, this is it, or it cannot run. It first waits a while for
  // a disk that is not yet mounted.
  void enter(char** argv) const;
  Staging staging() const { return {folder_, config_path_}; }
  void release() const;
  // Ends the hold, and remembers that the label is spent. False, with the reason logged, if the hold stands.
  bool switch_over(const Config& config) const;

  // After a switch the change is on trial: the copies stay until a daemon has run for this long.
  static constexpr Duration kTrial = 40s;
  enum class Start : uint8_t { usual, first, again, after_crashes };  // the last three only during a trial
  Start note_start() const;
  void note_stop() const;
  void end_trial() const;
  // What --clean would need of the settings that the change replaced. It must be on trial.
  Config read_former_paths() const;
  // Holds the router again, with nothing staged. It must be on trial.
  void fall_back() const;

 private:
  std::string program() const { return folder_ + "/tidemeshd"; }
  std::string set_aside() const { return folder_ + "/previous"; }
  std::string name() const;
  std::string end_mark() const;
  std::string trial_mark() const;
  void begin_trial(const std::string& state_dir) const;
  void resume_trial() const;
  std::string key_copy(size_t version) const;
  size_t key_copies() const;
  void await_disk() const;
  bool on_trial() const;

  const std::string config_path_;
  const std::string folder_;
};

// The labels of this router's last few switches, the latest last.
std::vector<std::string> spent_labels(const Config& config);

// Throws std::invalid_argument unless it is fit to be a label.
void check_label(const std::string& label);

}  // namespace tidemesh::shell
