#pragma once

#include <optional>

#include "base/address.hpp"
#include "linux/bpf/flows.hpp"
#include "linux/io/system.hpp"

namespace tidemesh::os {

// The sets of flows in the last daemon's programs. To open their maps would take CAP_SYS_ADMIN, so this asks
// their hub_out.
class LastFlows {
 public:
  LastFlows();

  // None if that does not answer at once. It is then asked no more.
  std::optional<bpf::FlowSet> of(Ipv4 owner);

 private:
  Fd socket_;
};

}  // namespace tidemesh::os
