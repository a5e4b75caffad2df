#include "linux/io/stream_server.hpp"

#include <netinet/in.h>
#include <poll.h>
#include <sys/stat.h>

#include <bit>

namespace tidemesh::os {
namespace {

constexpr size_t kMaxServed = 16;
// With those whose answers are awaited, which hold no buffer and must hold up no other.
constexpr size_t kMaxConnections = 400;
constexpr int kBacklog = 128;
constexpr size_t kMaxRequest = 4096;
constexpr Duration kRequestTime = 5s;
constexpr Duration kRest = 200ms;
// For a client that has stopped reading a list.
constexpr Duration kPartTime = 60s;

bool hung_up(const Fd& socket) {
  pollfd status{.fd = socket.get()};
  return ::poll(&status, 1, 0) != 0;
}

}  // namespace

StreamServer::StreamServer(EventLoop& loop, Fd listener, std::string_view terminator, Handler handler)
    : loop_(loop), listener_(std::move(listener)), terminator_(terminator), handler_(std::move(handler)) {
  check(listen(listener_.get(), kBacklog), "cannot listen");
  loop_.watch(listener_, [this] { accept(); });
}

void StreamServer::accept() {
  changed_ = true;
  Fd socket(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!socket) {
    // With no descriptor or memory to spare, the client stays in the queue and would wake the loop without
    // end.
    if (errno == EAGAIN || errno == ECONNABORTED) return;
    rest_until_ = now() + kRest;
    return listen_if_room();
  }
  const auto connection = connections_.insert(connections_.end(), {std::move(socket), now() + kRequestTime});
  loop_.watch(connection->socket, [this, connection] { serve(connection, false); });
  listen_if_room();
}

// Other clients wait in the kernel's queue.
void StreamServer::listen_if_room() {
  const size_t served =
      std::ranges::count_if(connections_, [](const Connection& each) { return !each.awaiting(); });
  const bool room = rest_until_ == kNever && served < kMaxServed && connections_.size() < kMaxConnections;
  if (std::exchange(listening_, room) != room) loop_.set_events(listener_, room ? uint32_t{EPOLLIN} : 0);
}

void StreamServer::close(Place connection) {
  loop_.forget(connection->socket);
  connections_.erase(connection);
  listen_if_room();
}

void StreamServer::serve(Place connection, bool woken) {
  changed_ = true;
  if (!woken && connection->events == 0 && hung_up(connection->socket)) return close(connection);
  if (!connection->reply && !read(*connection)) return close(connection);
  if (connection->reply && !write(*connection)) close(connection);
}

bool StreamServer::read(Connection& connection) {
  std::array<char, kMaxRequest> block;
  std::string& request = connection.buffer;
  const ssize_t count = recv(connection.socket.get(), block.data(), block.size() - request.size(), 0);
  if (count < 0) return errno == EAGAIN;
  request.append(block.data(), count);
  const size_t end = request.find(terminator_);
  if (end == std::string::npos && count != 0 && request.size() < kMaxRequest) return true;
  connection.reply = handler_(std::string_view(request).substr(0, end));
  request.clear();
  return true;
}

bool StreamServer::write(Connection& connection) {
  Reply& reply = *connection.reply;
  if (!reply.answer) reply.answer = reply.awaited();
  if (!reply.answer) {
    if (connection.events != 0) connection.deadline = now() + kPartTime;
    watch(connection, 0);
    return true;
  }
  std::string& out = connection.buffer;
  if (out.empty() && connection.more) connection.more = reply.answer(out);
  if (!out.empty()) {
    const ssize_t count = send(connection.socket.get(), out.data(), out.size(), MSG_NOSIGNAL);
    if (count < 0 && errno != EAGAIN) return false;
    out.erase(0, std::max<ssize_t>(count, 0));
  }
  if (out.empty() && !connection.more) return false;
  const bool endless = reply.endless;
  connection.deadline = endless ? kNever : now() + kPartTime;
  // An endless answer that was held up may have more waiting, so it is asked once more.
  const bool held_up = connection.blocked;
  connection.blocked = !out.empty();
  watch(connection, !endless || connection.blocked || held_up ? uint32_t{EPOLLOUT} : 0);
  return true;
}

void StreamServer::watch(Connection& connection, uint32_t events) {
  if (std::exchange(connection.events, events) != events) loop_.set_events(connection.socket, events);
}

void StreamServer::wake() {
  for (auto next = connections_.begin(); next != connections_.end();) {
    const auto connection = next++;
    if (connection->events == 0) serve(connection, true);
  }
}

Time StreamServer::poll(Time now) {
  if (!std::exchange(changed_, false) && now < due_) return due_;
  if (now >= rest_until_) rest_until_ = kNever;
  due_ = rest_until_;
  for (auto next = connections_.begin(); next != connections_.end();) {
    const auto connection = next++;
    if (now >= connection->deadline || (connection->awaiting() && !write(*connection))) {
      close(connection);
    } else {
      due_ = std::min(due_, connection->deadline);
      changed_ |= connection->awaiting();
    }
  }
  listen_if_room();
  return due_;
}

Fd listen_at_path(const std::string& path) {
  const sockaddr_un address = unix_address(path);
  struct stat status {};
  if (lstat(path.c_str(), &status) == 0 && S_ISSOCK(status.st_mode)) {
    if (connect_to(open_socket(AF_UNIX, SOCK_STREAM), address) == 0 || errno == EAGAIN) {
      throw std::runtime_error("another program is listening at " + path);
    }
    unlink(path.c_str());
  }
  make_folders(path.substr(0, path.rfind('/') + 1), 0755);
  Fd socket = open_socket(AF_UNIX, SOCK_STREAM);
  check(fchmod(socket.get(), 0600), "cannot restrict " + path);
  check(bind_to(socket, address), "cannot listen at " + path);
  return socket;
}

Fd listen_at_port(const Prefix& address, uint16_t port) {
  Fd socket = open_socket(address.v4 ? AF_INET : AF_INET6, SOCK_STREAM);
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(socket, IPPROTO_IP, IP_FREEBIND, 1);  // its interface may come later
  const int result =
      address.v4
          ? bind_to(socket, sockaddr_in{AF_INET, htons(port), {htonl(address.ipv4().value)}})
          : bind_to(socket, sockaddr_in6{AF_INET6, htons(port), 0, std::bit_cast<in6_addr>(address.bytes)});
  check(result, fmt::format("cannot listen on port {}", port));
  return socket;
}

}  // namespace tidemesh::os
