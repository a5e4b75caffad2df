#pragma once

#include <span>
#include <vector>

#include "linux/io/system.hpp"

namespace tidemesh::os {

// An interface's offloads, by the names that `ethtool --show-features` gives them.
class Features {
 public:
  Features();

  // Those of `features` that are on. An old kernel may lack some, and an interface that has gone has none.
  std::vector<std::string> which_are_on(const std::string& link,
                                        std::span<const std::string_view> features) const;
  // False if the kernel refuses.
  bool set(const std::string& link, std::string_view feature, bool on) const;

 private:
  bool ask(const std::string& link, std::vector<uint32_t>& words) const;
  size_t number_of(std::string_view feature) const;
  std::vector<uint32_t> request(uint32_t command, size_t words_per_block) const;

  Fd socket_;
  std::vector<std::string> names_;  // in the order of their bits, which differs from kernel to kernel
};

}  // namespace tidemesh::os
