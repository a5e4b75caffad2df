#pragma once

#include "linux/io/worker.hpp"
#include "linux/kernel/programs.hpp"

namespace tidemesh::os {

// The uplink's rates in kbit/s, by bpf::UplinkQueue::Direction. 0 if they are not known.
using UplinkRates = std::array<uint32_t, 2>;

// Keeps the veth pair in which phones take turns at the uplink (linux/bpf/uplink_queue.hpp).
class UplinkQueue {
 public:
  UplinkQueue(EventLoop& loop, Programs& programs) : programs_(programs), worker_(loop) {}

  void want(UplinkRates rates);
  void poll(Time now);

 private:
  void set_up(UplinkRates rates);
  void bypass();
  void remove();

  Programs& programs_;
  UplinkRates rates_{};
  Time due_;
  Worker worker_;
};

}  // namespace tidemesh::os
