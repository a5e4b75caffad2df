#pragma once

#include <memory>

#include "core/preserved.hpp"
#include "core/settings.hpp"
#include "linux/io/system.hpp"

namespace tidemesh::os {

// What it takes to send to a neighbour that has not spoken.
struct HopAddress {
  int link = 0;  // the interface's index
  Mac mac;       // zeros in a tunnel
};

// The part of the restart file that says where the routes lead. It changes at every roam in the district, so
// it is mapped. If there is no room for it, the next daemon only inherits no trails.
class KeptWays {
 public:
  KeptWays() = default;
  // `offset` is at the start of a page.
  KeptWays(const Fd& file, size_t offset, const Pool& pool);
  // A file of 0.5.0 ends before the offset, and adds nothing.
  static std::map<NextHop, HopAddress> read(const Fd& file, size_t offset, Preserved& into);

  void set_link(LinkNumber number, const Preserved::Link& link, const HopAddress& address);
  void set_way(Anchor anchor, LinkNumber link);
  void set_default_way(bool v4, LinkNumber link);
  void set_host(uint32_t index, Anchor anchor);

 private:
  struct Layout;

  std::shared_ptr<Layout> mapped_;
};

}  // namespace tidemesh::os
