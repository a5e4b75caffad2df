#pragma once

#include "base/signature.hpp"
#include "commands/json.hpp"

// `tidemeshctl bundle` and `update`. Bad input throws std::invalid_argument.
namespace tidemesh::ctl {

struct BundleOrder {
  std::string file;  // whose name, less its ending, is the label
  std::vector<std::string> packages;
  std::string settings;
  unsigned trial_s = 60;
};

void write_bundle(const BundleOrder& order, const SecretKey& secret);
// `file` may be "-". Gives the daemon's answer.
Json give_bundle(const std::string& file, const std::string& socket);

// How the latest update stands, from the lines of `routers`. Null if none has heard of one.
Json update_progress(const std::vector<Json>& routers);

}  // namespace tidemesh::ctl
