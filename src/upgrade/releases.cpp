#include "upgrade/releases.hpp"

#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <stdexcept>

#include "upgrade/hold.hpp"

namespace tidemesh::shell {
namespace {

constexpr const char* kOwnVersion = "tidemeshd " TIDEMESH_VERSION;
// The first release with this wire version.
constexpr const char* kOldestNeighbour = "tidemeshd 0.7.0";
constexpr const char* kOldestToSwitchFrom = "tidemeshd 0.5.1";
constexpr const char* kAsker = "TIDEMESH_ASKER";

bool is_before(const std::string& version, const char* other) {
  return version.starts_with("tidemeshd ") && strverscmp(version.c_str(), other) < 0;
}

void refuse_to_mix(const std::string& version) {
  throw std::invalid_argument(version +
                              " cannot mix with what runs, and needs a switch; see docs/upgrades.md");
}

}  // namespace

void name_this_release() { setenv(kAsker, kOwnVersion, 1); }

void refuse_daemon_that_cannot_mix() {
  std::error_code unknown;
  if (!std::filesystem::read_symlink(Hold::kSelf, unknown).string().ends_with("/update/next/tidemeshd"))
    return;
  if (const char* asker = std::getenv(kAsker); asker == nullptr || is_before(asker, kOldestNeighbour))
    refuse_to_mix(TIDEMESH_VERSION);
}

void refuse_update_to(const std::string& version) {
  if (is_before(version, kOldestNeighbour)) refuse_to_mix(version);
}

void refuse_switch_from(const std::string& held_version) {
  if (is_before(held_version, kOldestToSwitchFrom))
    throw std::invalid_argument(fmt::format(
        "this router is held on {}; bring the district to {} first, as docs/upgrades.md describes",
        held_version, kOldestToSwitchFrom));
}

}  // namespace tidemesh::shell
