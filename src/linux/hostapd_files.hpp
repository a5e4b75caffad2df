#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

// Frames that a radio relays between its stations pass no guard. hostapd cannot be asked whether it relays
// them, and goes by its file whenever it starts, with or without a daemon. So that file must forbid it.
namespace tidemesh::os {

// By the name of its interface: whether each network in the file has `ap_isolate=1`.
std::map<std::string, bool> isolation_in(std::string_view file);

inline std::string usual_socket_of(const std::string& interface) { return "/var/run/hostapd/" + interface; }
// The interface whose hostapd has that control socket.
std::string interface_of(std::string_view socket);

// Why the interface's stations may reach each other, or nothing. It waits for the files, whose names may have
// wildcards.
std::string isolation_fault(const std::string& interface, const std::vector<std::string>& files);

}  // namespace tidemesh::os
