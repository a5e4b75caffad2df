#pragma once

#include "core/flow.hpp"
#include "linux/io/datagrams.hpp"
#include "linux/io/event_loop.hpp"
#include "linux/kernel/kernel.hpp"

namespace tidemesh::os {

// Brings the daemon a copy of each packet whose exit the programs had to guess, and sends those again.
class Guesses {
 public:
  Guesses(EventLoop& loop, Kernel& kernel, std::function<void(const UnsurePacket&)> handler);
  Guesses(const Guesses&) = delete;

  // Call it after each look at the interfaces.
  void follow_hub();
  void send_again(Bytes packet);
  UnsureBacklog backlog();

 private:
  void on_copy(Time arrived, Bytes copy);

  Kernel& kernel_;
  std::function<void(const UnsurePacket&)> handler_;
  DatagramSocket socket_;
  int hub_ = 0;
};

}  // namespace tidemesh::os
