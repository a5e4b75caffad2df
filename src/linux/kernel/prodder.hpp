#pragma once

#include "linux/kernel/programs.hpp"

namespace tidemesh::os {

// A phone that waits for data sends nothing that the programs could answer with a reset. This makes it send
// something: TCP acknowledges any segment that is outside its window, as it does a keep-alive.
class Prodder {
 public:
  explicit Prodder(Programs& programs);

  // Does nothing unless the phone has sent a packet of that connection through these programs, since it was
  // last prodded.
  void prod(Ipv4 phone, uint32_t fingerprint);

 private:
  Programs& programs_;
  Fd socket_;
};

}  // namespace tidemesh::os
