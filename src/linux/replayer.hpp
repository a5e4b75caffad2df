#pragma once

#include "linux/io/datagrams.hpp"
#include "linux/kernel/kernel.hpp"
#include "roaming/replay_buffer.hpp"

namespace tidemesh::os {

// Keeps copies of the frames that the kernel delivers to phones, and sends them after a phone that has left.
// The copies come by a packet socket that never wakes the daemon.
class Replayer {
 public:
  explicit Replayer(Kernel& kernel);

  // The access interface, or 0.
  void set_link(int index);
  // Call it at every wake.
  Time poll(Time now);
  // Gives the number of packets sent.
  size_t replay(const Departure& departure, const NextHop& via);
  // At the phone's new router.
  void expect(Ipv4 address) { kernel_.programs.expect_replay(kernel_.pool.index(address)); }
  std::optional<Time> last_heard(Ipv4 address) {
    return kernel_.programs.last_heard(kernel_.pool.index(address));
  }

 private:
  void read();
  bool send(Buffer copy, const MeshLink& link, const bpf::Hop& hop);

  Kernel& kernel_;
  DatagramSocket socket_;
  roaming::ReplayBuffer copies_;
  int link_ = 0;
  uint32_t copied_ = 0;  // Tables::copied at the last routine read
  Time read_at_;
  Time busy_until_;
};

}  // namespace tidemesh::os
