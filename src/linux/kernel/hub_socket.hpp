#pragma once

#include <mutex>

#include "linux/io/system.hpp"
#include "linux/kernel/hub.hpp"
#include "linux/kernel/maps.hpp"

namespace tidemesh::os {

// Any thread may ask.
class HubSocket final : public Hub {
 public:
  // There are no programs to ask unless a daemon has `run_before`.
  HubSocket(Maps& maps, bool run_before);

  void send(Bytes frame) override;

 private:
  bool exchange(Buffer& frame) override;

  Maps& maps_;
  Fd sender_;
  std::mutex asking_;
  Fd asker_;  // closed once a question has gone unanswered
};

}  // namespace tidemesh::os
