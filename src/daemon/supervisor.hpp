#pragma once

#include "linux/io/system.hpp"

namespace tidemesh::shell {

// Tells systemd that the daemon has started and that its loop still turns, as sd_notify(3) describes.
// Under any other parent it does nothing.
class Supervisor {
 public:
  Supervisor();

  // The first call reports the start.
  void poll(Time now);

 private:
  os::Fd socket_;
  sockaddr_un address_{};
  socklen_t length_ = 0;
  Time due_ = kNever;
};

}  // namespace tidemesh::shell
