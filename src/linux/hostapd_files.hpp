#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

// Frames that a radio relays between its stations pass no guard. hostapd cannot be asked whether it relays
// them, and goes by its file whenever it starts, with or without a daemon. So that file must forbid it.
namespace tidemesh::os {

struct HostapdFile {
  std::string path;
  std::string interface;  // which `hostapd -i` puts in place of the file's first, or empty

  bool operator==(const HostapdFile&) const = default;
};

// Takes hostapd's command line, with a zero byte after each word.
std::vector<HostapdFile> files_in_command(std::string_view command);

// By the name of its interface: whether each network in the file keeps its stations apart.
std::map<std::string, bool> isolation_in(std::string_view file, std::string_view first_interface = {});

inline std::string usual_socket_of(const std::string& interface) { return "/var/run/hostapd/" + interface; }
// The interface whose hostapd has that control socket.
std::string interface_of(std::string_view socket);

struct Isolation {
  bool known = false;  // a file names the interface
  std::string fault;   // why its stations may reach each other, or nothing
};

// Goes by the files that a running hostapd was started with. Where none of those names the interface, as on
// OpenWrt, it goes by `others`, which may have wildcards. It waits for the files.
Isolation isolation_of(const std::string& interface, const std::vector<std::string>& others);

}  // namespace tidemesh::os
