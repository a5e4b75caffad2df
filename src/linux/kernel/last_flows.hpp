#pragma once

#include "linux/bpf/flow_store.hpp"
#include "linux/bpf/gate.hpp"
#include "linux/bpf/hub_frames.hpp"
#include "linux/bpf/window.hpp"
#include "linux/io/system.hpp"

namespace tidemesh::os {

// The sets of flows and the gates in the last daemon's programs. To open their maps would take CAP_SYS_ADMIN,
// so this asks their hub_out.
class LastFlows {
 public:
  LastFlows();

  // None if that does not answer at once. It is then asked no more.
  std::vector<bpf::FlowStore::Page> of(Ipv4 owner);
  std::optional<bpf::Gate> gate_of(bpf::ConnectionKey connection);

 private:
  // Says whether the answer was `found`.
  template <typename Content>
  bool ask(bpf::PageQuestion question, Content& content);

  Fd socket_;
};

}  // namespace tidemesh::os
