#pragma once

#include "procs/network.hpp"
#include "world/engine.hpp"

namespace tidemesh::lab::procs {

// One end of a download as a real socket, alone in a network namespace. The lab moves its segments in and out
// of a TAP and gives them new headers, so inside every phone has the same address.
class KernelTcp : public Socket {
 public:
  // `download` is its position in Plan::downloads.
  KernelTcp(End end, uint32_t download, bool v6, bool ecn, bool upload);

  void give(const Packet& packet) override;
  std::vector<Buffer> take() override;
  void connect_from(uint16_t port) override;
  std::optional<uint32_t> read() override;

 private:
  Fd open_socket(uint16_t port) const;
  void accept_newest();
  void feed();

  End end_;
  uint16_t port_;  // the host's
  bool v6_;
  bool sends_;
  Network network_;
  Tap tap_;
  Fd socket_;
  Fd listener_;  // the host's
};

}  // namespace tidemesh::lab::procs
