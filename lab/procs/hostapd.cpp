#include "procs/hostapd.hpp"

#include <fmt/format.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>

namespace tidemesh::lab::procs {
namespace {

constexpr int kMaxErrors = 10;  // in a row, after which hostapd forgets a listener
constexpr size_t kMacText = 17;

// The answer to STA, STA-FIRST or STA-NEXT. An empty one ends the list.
std::string look_up(std::string_view verb, std::optional<Mac> phone, const Hostapd::Radio& radio) {
  const std::vector<Mac> stations = radio.stations();
  const auto found =
      verb == "STA-FIRST" ? stations.begin() : std::find(stations.begin(), stations.end(), phone);
  if (found == stations.end()) return verb == "STA-FIRST" ? "" : "FAIL\n";
  const auto wanted = verb == "STA-NEXT" ? std::next(found) : found;
  if (wanted == stations.end()) return "";
  return fmt::format("{}\nflags=[AUTH][ASSOC][AUTHORIZED]\nconnected_time={}\n", to_string(*wanted),
                     radio.connected_for(*wanted) / 1s);
}

}  // namespace

void Hostapd::serve() {
  std::array<char, 256> request;
  sockaddr_un from{};
  socklen_t from_size = sizeof from;
  const ssize_t size =
      recvfrom(socket_, request.data(), request.size(), 0, reinterpret_cast<sockaddr*>(&from), &from_size);
  if (size < 0) return;
  const std::string client(reinterpret_cast<const char*>(&from), from_size);
  send(client, answer({request.data(), static_cast<size_t>(size)}, client));
}

std::string Hostapd::answer(std::string_view request, const std::string& from) {
  const std::string_view verb = request.substr(0, request.find(' '));
  const std::optional<Mac> phone =
      parse_mac(request.substr(std::min(verb.size() + 1, request.size()), kMacText));
  if (verb == "PING") return "PONG\n";
  if (verb == "STA" || verb == "STA-FIRST" || verb == "STA-NEXT") return look_up(verb, phone, radio_);
  if (verb == "ATTACH" || verb == "DETACH") {
    std::erase_if(attached_, [&](const Client& client) { return client.address == from; });
    if (verb == "ATTACH") attached_.push_back({from});
    return "OK\n";
  }
  if (verb != "DEAUTHENTICATE" && verb != "DISASSOCIATE") return "UNKNOWN COMMAND\n";
  if (!phone) return "FAIL\n";
  radio_.deauthenticate(*phone);
  return "OK\n";
}

void Hostapd::announce(Mac phone, bool connected) {
  const std::string event = fmt::format("<3>AP-STA-{}CONNECTED {}", connected ? "" : "DIS", to_string(phone));
  for (Client& client : attached_) client.errors = send(client.address, event) ? 0 : client.errors + 1;
  std::erase_if(attached_, [](const Client& client) { return client.errors > kMaxErrors; });
}

bool Hostapd::send(const std::string& to, std::string_view text) const {
  const auto* address = reinterpret_cast<const sockaddr*>(to.data());
  return sendto(socket_, text.data(), text.size(), 0, address, to.size()) >= 0;
}

}  // namespace tidemesh::lab::procs
