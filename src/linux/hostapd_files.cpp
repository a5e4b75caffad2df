#include "linux/hostapd_files.hpp"

#include <fmt/ranges.h>
#include <glob.h>

#include <charconv>
#include <filesystem>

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

// A process's folder is closed to a daemon with fewer capabilities, so a relative path may only show which of
// the others it is.
std::vector<HostapdFile> files_in_use(const std::vector<std::string>& others) {
  std::vector<HostapdFile> files;
  for (const std::string& process : matching({"/proc/[1-9]*/"})) {
    // To read a command line can wait for its process's memory.
    if (read_text_if_there(process + "comm") != "hostapd\n") continue;
    for (const auto& [path, interface] : files_in_command(read_text_if_there(process + "cmdline"))) {
      files.push_back({path.starts_with('/') ? path : fmt::format("{}cwd/{}", process, path), interface});
      for (const std::string& other : others) {
        if (other.ends_with('/' + path.substr(path.starts_with("./") ? 2 : 0)))
          files.push_back({other, interface});
      }
    }
  }
  return files;
}

Isolation isolation_by(const std::vector<HostapdFile>& files, const std::string& interface) {
  Isolation isolation;
  for (const HostapdFile& file : files) {
    std::error_code error;
    if (!std::filesystem::is_regular_file(file.path, error)) continue;
    const std::map<std::string, bool> networks = isolation_in(read_text_if_there(file.path), file.interface);
    const auto found = networks.find(interface);
    if (found == networks.end()) continue;
    if (!found->second) return {true, fmt::format("{} lacks ap_isolate=1 for {}", file.path, interface)};
    isolation.known = true;
  }
  return isolation;
}

// hostapd takes the number that begins the value, and gives the radio its last byte unless it is negative.
bool is_on(std::string_view value) {
  int number = 0;
  value.remove_prefix(value.starts_with('+') ? 1 : 0);
  std::from_chars(value.data(), value.data() + value.size(), number);
  return number > 0 && number % 256 != 0;
}

}  // namespace

std::vector<HostapdFile> files_in_command(std::string_view command) {
  constexpr std::string_view kTakeValues = "befgiuGP";
  const std::vector<std::string_view> words = split(command, '\0');
  std::vector<HostapdFile> files;
  std::vector<HostapdFile> networks;
  std::vector<std::string_view> interfaces;
  for (size_t at = 1; at < words.size(); ++at) {
    const std::string_view word = words[at];
    if (!word.empty() && !word.starts_with('-')) {
      files.push_back({std::string(word)});
    } else if (const size_t option = word.find_first_of(kTakeValues); option != std::string_view::npos) {
      std::string_view value = word.substr(option + 1);
      if (value.empty() && at + 1 < words.size()) value = words[++at];
      if (word[option] == 'b') networks.push_back({std::string(value.substr(value.find(':') + 1))});
      if (word[option] == 'i') std::ranges::copy(split(value, ','), std::back_inserter(interfaces));
    }
  }
  for (size_t at = 0; at < std::min(files.size(), interfaces.size()); ++at)
    files[at].interface = interfaces[at];
  files.insert(files.end(), networks.begin(), networks.end());
  return files;
}

// Each `bss` line begins another network, and the last of a network's settings stands.
std::map<std::string, bool> isolation_in(std::string_view file, std::string_view first_interface) {
  std::vector<std::pair<std::string, bool>> networks(1);
  for (const std::string_view line : split(file, '\n')) {
    const std::string_view value = trim(line.substr(line.find('=') + 1));
    if (line.starts_with("interface=")) networks.front().first = value;
    if (line.starts_with("bss=")) networks.emplace_back(value, false);
    if (line.starts_with("ap_isolate=")) networks.back().second = is_on(value);
  }
  if (!first_interface.empty() && !file.empty()) networks.front().first = first_interface;
  return {networks.begin(), networks.end()};
}

std::string interface_of(std::string_view socket) {
  const std::string_view name = socket.substr(socket.rfind('/') + 1);
  return std::string(name.substr(0, name.rfind("_link")));
}

Isolation isolation_of(const std::string& interface, const std::vector<std::string>& others) {
  const std::vector<std::string> paths = matching(others);
  if (Isolation own = isolation_by(files_in_use(paths), interface); own.known) return own;
  std::vector<HostapdFile> files(paths.size());
  std::ranges::transform(paths, files.begin(), [](const std::string& path) { return HostapdFile{path}; });
  if (Isolation any = isolation_by(files, interface); any.known) return any;
  return {false, fmt::format("no file of hostapd_files ({}) has ap_isolate=1 for {}", fmt::join(others, ", "),
                             interface)};
}

}  // namespace tidemesh::os
