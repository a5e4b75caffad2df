#include "linux/hostapd_files.hpp"

#include <fmt/ranges.h>
#include <glob.h>

#include "linux/io/system.hpp"
#include "linux/io/text.hpp"

namespace tidemesh::os {
namespace {

std::vector<std::string> matching(const std::vector<std::string>& patterns) {
  std::vector<std::string> paths;
  for (const std::string& pattern : patterns) {
    glob_t found{};
    if (glob(pattern.c_str(), 0, nullptr, &found) == 0)
      paths.insert(paths.end(), found.gl_pathv, found.gl_pathv + found.gl_pathc);
    globfree(&found);
  }
  return paths;
}

}  // namespace

// Each `bss` line begins another network, and the last of a network's settings stands.
std::map<std::string, bool> isolation_in(std::string_view file) {
  std::vector<std::pair<std::string, bool>> networks(1);
  for (const std::string_view line : split(file, '\n')) {
    const std::string_view value = trim(line.substr(line.find('=') + 1));
    if (line.starts_with("interface=")) networks.front().first = value;
    if (line.starts_with("bss=")) networks.emplace_back(value, false);
    if (line.starts_with("ap_isolate=")) networks.back().second = value == "1";
  }
  return {networks.begin(), networks.end()};
}

std::string interface_of(std::string_view socket) {
  const std::string_view name = socket.substr(socket.rfind('/') + 1);
  return std::string(name.substr(0, name.rfind("_link")));
}

std::string isolation_fault(const std::string& interface, const std::vector<std::string>& files) {
  bool named = false;
  for (const std::string& path : matching(files)) {
    const std::map<std::string, bool> networks = isolation_in(read_text_if_there(path));
    const auto found = networks.find(interface);
    if (found == networks.end()) continue;
    if (!found->second) return fmt::format("{} lacks ap_isolate=1 for {}", path, interface);
    named = true;
  }
  if (named) return {};
  return fmt::format("no file of hostapd_files ({}) has ap_isolate=1 for {}", fmt::join(files, ", "),
                     interface);
}

}  // namespace tidemesh::os
