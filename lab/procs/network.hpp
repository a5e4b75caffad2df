#pragma once

#include <libmnl/libmnl.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/address.hpp"
#include "base/bytes.hpp"
#include "procs/system.hpp"

namespace tidemesh::lab::procs {

// A TAP device, and the lab's end of it.
struct Tap {
  Fd fd;
  int index = 0;
};

// One router's kernel state: a network namespace with no name, which goes when its last user does.
// Calls may wait for the kernel's one routing lock, so the threads that carry frames make none.
class Network {
 public:
  Network();

  // For a thread from in_new_thread().
  void enter() const;

  Tap add_tap(const std::string& name, Mac mac);
  void set_up(int interface, bool up);
  void set_sysctl(const std::string& path, const std::string& value) const;

  // `address` keeps its host bits, and has the length of its subnet.
  void add_address(int interface, const Prefix& address);
  // With no interface, the route is unreachable.
  void add_route(const Prefix& to, int interface, Bytes gateway = {});
  void delete_route(const Prefix& to, int interface);
  void add_neighbour(int interface, const Prefix& host, Mac mac);
  // Queues the IPv6 packets that leave there, and lets them out at that rate. Others pass at once.
  void shape_ipv6(int interface, uint32_t kbps);

  // An estimate, from the numbers of routes, nexthops and neighbours.
  uint64_t table_bytes();

 private:
  // Sends one request, which `fill` completes, and passes each answer to `take`. Gives 0 or an errno.
  int ask(uint16_t type, uint16_t flags, const std::function<void(nlmsghdr*)>& fill,
          const std::function<void(const nlmsghdr*)>& take = {});
  template <typename Header>
  size_t count(uint16_t type, const Header& header);

  Fd namespace_;
  std::unique_ptr<mnl_socket, decltype(&mnl_socket_close)> netlink_{nullptr, mnl_socket_close};
};

}  // namespace tidemesh::lab::procs
