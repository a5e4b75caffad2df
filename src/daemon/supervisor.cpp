#include "daemon/supervisor.hpp"

#include <cstddef>
#include <cstdlib>
#include <cstring>

namespace tidemesh::shell {

Supervisor::Supervisor() {
  const char* name = std::getenv("NOTIFY_SOCKET");
  if (name == nullptr) return;
  address_ = os::unix_address(name);
  length_ = offsetof(sockaddr_un, sun_path) + std::strlen(name);
  if (name[0] == '@') address_.sun_path[0] = '\0';
  socket_ = os::open_socket(AF_UNIX, SOCK_DGRAM);
  due_ = {};
}

void Supervisor::poll(Time now) {
  if (now < due_) return;
  constexpr std::string_view kMessage = "READY=1\nWATCHDOG=1";
  sendto(socket_.get(), kMessage.data(), kMessage.size(), 0, reinterpret_cast<const sockaddr*>(&address_),
         length_);
  due_ = now + 2s;
}

}  // namespace tidemesh::shell
