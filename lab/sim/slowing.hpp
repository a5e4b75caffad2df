#pragma once

#include <map>

#include "base/time.hpp"
#include "linux/bpf/window.hpp"
#include "world/wire.hpp"

namespace tidemesh::lab {

// One router's part in slowing downloads, as src/linux/bpf/slowing.hpp plays it. `packet` is what `frame` was
// when it arrived.
class Slowing {
 public:
  static void flag(const Packet& packet, Buffer& frame);
  void on_to_phone(Ipv4 phone, const Packet& packet, Buffer& frame);
  void on_from_phone(Ipv4 phone, const Packet& packet, Buffer& frame);
  void on_from_internet(Time now, Ipv4 phone, const Packet& packet);
  void on_to_internet(Time now, Ipv4 phone, const Packet& packet, Buffer& frame);

 private:
  bpf::Backlogs backlogs_{};
  std::map<std::pair<Ipv4, uint32_t>, bpf::Window> windows_;  // by phone and ports
};

}  // namespace tidemesh::lab
