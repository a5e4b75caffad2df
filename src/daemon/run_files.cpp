#include "daemon/run_files.hpp"

#include <linux/magic.h>
#include <sys/vfs.h>

#include <climits>

#include "core/sealed.hpp"
#include "linux/io/log.hpp"
#include "linux/io/system.hpp"

namespace tidemesh::shell {
namespace {

// The service may write there.
constexpr const char* kFolder = "/run/tidemesh";
constexpr size_t kLargestFile = 64 << 20;

bool in_memory(const std::string& folder) {
  struct statfs system {};
  if (statfs(folder.c_str(), &system) < 0) return false;
  const auto type = static_cast<uint32_t>(system.f_type);
  return type == TMPFS_MAGIC || type == RAMFS_MAGIC;
}

}  // namespace

std::string keep_in_memory(const std::string& path) try {
  if (in_memory(os::folder_of(path)) || !in_memory(os::folder_of(kFolder))) return path;
  // Daemons in other network namespaces may share /run.
  const std::string name = path.substr(path.rfind('/') + 1);
  const uint32_t whose = checksum(os::bytes_of(os::real_path(os::folder_of(path))));
  std::string place = fmt::format("{}/{:08x}-{}", kFolder, whose, name);
  os::make_folders(kFolder, 0750);
  os::check(access(kFolder, W_OK), fmt::format("cannot write in {}", kFolder));
  if (kept_at(path) == place) return place;
  if (access(path.c_str(), F_OK) == 0) {
    os::replace_file(place, os::read_file(path, kLargestFile));
  } else {
    unlink(place.c_str());
  }
  const std::string link = path + ".link";
  unlink(link.c_str());
  os::check(symlink(place.c_str(), link.c_str()), "cannot make " + link);
  os::check(rename(link.c_str(), path.c_str()), "cannot make " + path);
  return place;
} catch (const std::system_error& error) {
  os::log("{}; if the disk under {} stalls, so will this router", error.what(), path);
  return path;
}

std::string kept_at(const std::string& path) {
  std::array<char, PATH_MAX> target{};
  return readlink(path.c_str(), target.data(), target.size() - 1) > 0 ? target.data() : path;
}

}  // namespace tidemesh::shell
