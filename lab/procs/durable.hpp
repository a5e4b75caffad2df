#pragma once

#include "procs/options.hpp"
#include "procs/system.hpp"

// What a run leaves for a later one to recover from.
namespace tidemesh::lab::procs {

// Where the routers' state folders go. Throws BadInput if a run would overwrite an earlier one's, or has
// none to recover from.
fs::path state_root(const ProcsOptions& options);

// Writes each line before the phone goes on, with no buffer, since the lab may end at any moment.
class LeaseFile {
 public:
  // Throws BadInput.
  LeaseFile(const Scenario& scenario, const std::string& path);

  // Any thread may call.
  void add(const Sight& sight) const;

 private:
  const Scenario& scenario_;
  Fd file_;
};

}  // namespace tidemesh::lab::procs
