#include "linux/kernel/leftovers.hpp"

#include "linux/kernel/filters.hpp"
#include "linux/kernel/links.hpp"
#include "linux/kernel/routing_tables.hpp"

namespace tidemesh::os {

bool would_outlast_last_release() {
  Netlink netlink;
  const auto displaced = [&](const Link& link) { return Filters::displaced(netlink, link.index); };
  const auto covers = [](const Rule& rule) {
    return rule != rule_from(rule.from) && rule != rule_within(rule.from) && rule != last_rule(rule.from);
  };
  return std::ranges::any_of(read_links(netlink), displaced) ||
         std::ranges::any_of(read_rules(netlink), covers);
}

}  // namespace tidemesh::os
