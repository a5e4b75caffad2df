#pragma once

#include "linux/kernel/programs.hpp"

namespace tidemesh::os {

// A phone that waits for data sends nothing that the programs could answer with a reset. This makes it send
// something: TCP acknowledges any segment that is outside its window, as it does a keep-alive.
class Prodder {
 public:
  explicit Prodder(Programs& programs);

  void prod(Ipv4 phone, const Flow& connection);

 private:
  Programs& programs_;
  Fd socket_;
};

}  // namespace tidemesh::os
