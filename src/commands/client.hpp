#pragma once

#include "commands/json.hpp"
#include "linux/io/system.hpp"

// The asking end of the control socket.
namespace tidemesh::shell {

inline constexpr timeval kClientPatience{.tv_sec = 15};

inline os::Fd reach_daemon(const std::string& path) {
  os::Fd socket(os::check(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "cannot open a socket"));
  os::set_option(socket, SOL_SOCKET, SO_SNDTIMEO, kClientPatience);
  os::check(os::connect_to(socket, os::unix_address(path)), "cannot reach tidemeshd at " + path);
  return socket;
}

// Calls `each` with every line before the end. Throws std::invalid_argument if the request is refused.
inline void ask(const os::Fd& socket, const Json& request, const std::function<void(Json)>& each) {
  if (request.at("command") != "monitor") os::set_option(socket, SOL_SOCKET, SO_RCVTIMEO, kClientPatience);
  os::write_all(socket, os::bytes_of(request.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n'),
                "cannot ask tidemeshd");

  std::string unread;
  std::array<char, 16384> block;
  while (const size_t count =
             os::check(read(socket.get(), block.data(), block.size()), "tidemeshd does not answer")) {
    unread.append(block.data(), count);
    size_t start = 0;
    for (size_t end = 0; (end = unread.find('\n', start)) != std::string::npos; start = end + 1) {
      Json line = Json::parse(&unread[start], &unread[end]);
      if (line.contains("failed")) throw std::runtime_error(line["error"]);
      if (line.contains("error")) throw std::invalid_argument(line["error"]);
      if (line.contains("end")) return;
      each(std::move(line));
    }
    unread.erase(0, start);
  }
  throw std::runtime_error("tidemeshd closed the connection");
}

}  // namespace tidemesh::shell
