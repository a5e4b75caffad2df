#pragma once

#include <sys/un.h>

#include <functional>
#include <string>
#include <vector>

#include "base/address.hpp"
#include "base/time.hpp"

namespace tidemesh::lab::procs {

// Speaks hostapd's control protocol on a datagram socket, for one access point.
class Hostapd {
 public:
  struct Radio {
    std::function<std::vector<Mac>()> stations;
    std::function<Duration(Mac)> connected_for;
    std::function<void(Mac)> deauthenticate;
  };

  Hostapd(int socket, Radio radio) : socket_(socket), radio_(std::move(radio)) {}

  // Answers one waiting request.
  void serve();
  void announce(Mac phone, bool connected);

 private:
  struct Client {
    std::string address;  // the bytes of a sockaddr_un
    int errors = 0;
  };

  std::string answer(std::string_view request, const std::string& from);
  bool send(const std::string& to, std::string_view text) const;

  int socket_;
  Radio radio_;
  std::vector<Client> attached_;
};

}  // namespace tidemesh::lab::procs
