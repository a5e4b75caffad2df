#pragma once

#include "daemon/config.hpp"

namespace tidemesh::shell {

// Keeps a router on a copy of its program and configuration, through any restart, while the operator installs
// new ones in the usual places. Switching is then only a matter of removing the copy.
//
// The copy is in the state folder, which is all that the daemon may write. A link beside the configuration
// leads there, so that the copy is found even while the new configuration cannot be read.
class Hold {
 public:
  explicit Hold(std::string config_path)
      : config_path_(std::move(config_path)), folder_(config_path_ + ".held") {}

  bool held() const;
  // These three throw ConfigError if they are refused.
  void begin(const Config& config) const;
  // Run by the new program, on the new configuration.
  void stage(const Config& fresh, const std::string& label) const;
  // The configuration that the daemon is to use.
  Config read_config() const;

  // Becomes the held program, unless there is none or this is it.
  void enter(char** argv) const;
  // The label, unless the new program or configuration has changed since it was checked.
  std::string staged() const;
  void release() const;
  // Releases, and remembers that the label is spent.
  void switch_over(const Config& config) const;

 private:
  std::string program() const { return folder_ + "/tidemeshd"; }

  const std::string config_path_;
  const std::string folder_;
};

// Throws std::invalid_argument unless it is fit to be a label.
void check_label(const std::string& label);

}  // namespace tidemesh::shell
