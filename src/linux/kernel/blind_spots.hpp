#pragma once

#include "core/settings.hpp"
#include "linux/kernel/routing_tables.hpp"

// The guards' IPv6 lookup does not see what some of other programs' rules do: it stops at a throw route, and
// takes a suppressed one.
namespace tidemesh::os {

// Rules of ours, just before such a rule, that ask the phones' table first.
struct Cover {
  std::vector<Rule> rules;  // in their order
  bool complete = true;
};

// It is empty on a router that has no such rule.
Cover read_cover(Netlink& netlink, const Pool& pool, const std::vector<OthersRule>& others);

}  // namespace tidemesh::os
