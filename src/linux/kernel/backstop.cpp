#include "linux/kernel/backstop.hpp"

#include <fmt/ranges.h>
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>

#include "linux/bpf/checks.hpp"
#include "linux/io/faults.hpp"
#include "linux/io/nft.hpp"
#include "linux/kernel/others_firewall.hpp"

namespace tidemesh::os {
namespace {

struct Place {
  uint8_t family;
  const char* family_name;
  const char* hook;
  const char* harm;
};

Place place_of(Backstop::Kind kind) {
  if (kind == Backstop::Kind::ports) return {NFPROTO_INET, "inet", "input", "reach this router's own ports"};
  return {NFPROTO_BRIDGE, "bridge", "forward", "reach each other by a radio that is made anew"};
}

// Names that have left the bridge are kept up to this many in all.
constexpr size_t kMostRemembered = 64;

std::string listed(const std::set<std::string>& names) {
  return fmt::format("{{ \"{}\" }}", fmt::join(names, "\", \""));
}

}  // namespace

bool Backstop::stands() const {
  const nfgenmsg family{.nfgen_family = place_of(kind_).family};
  const Request listing = Request(NFNL_SUBSYS_NFTABLES << 8 | NFT_MSG_GETRULE, NLM_F_DUMP, family)
                              .text(NFTA_RULE_TABLE, kBackstopTable);
  bool found = false;
  if (const auto netlink = open_netfilter())
    netlink->query<nfgenmsg>(listing, [&](const nfgenmsg&, const Attributes&) { found = true; });
  return found;
}

void Backstop::close_ports(const Link& access, const std::vector<Link>& ports) {
  std::string rules = fmt::format("iifname \"{}\" meta priority != {:x}:{:x} drop\n", access.name,
                                  bpf::kPassedGuard >> 16, bpf::kPassedGuard & 0xffff);
  // A bridge gives a port itself the frames for some group addresses.
  for (const Link& port : ports) rules += fmt::format("iifname \"{}\" drop\n", port.name);
  keep(rules);
}

// A radio that has gone may come back while no daemon runs, unless another bridge has taken it.
void Backstop::part(const std::vector<Link>& ports, const std::vector<Link>& links) {
  std::erase_if(parted_, [&](const std::string& name) {
    const Link* link = find_link(links, name);
    return parted_.size() > kMostRemembered || (link != nullptr && link->bridge != 0);
  });
  for (const Link& port : ports) parted_.insert(port.name);
  parted_.size() < 2 ? remove() : keep(fmt::format("iifname {0} oifname {0} drop\n", listed(parted_)));
}

void Backstop::keep(const std::string& rules) {
  if (std::exchange(rules_, rules) != rules || !stands()) load();
}

void Backstop::mend() {
  if (loaded_ && !stands()) load();
}

void Backstop::load() {
  const Place place = place_of(kind_);
  std::string fault;
  try {
    replace_table(place.family_name, kBackstopTable,
                  fmt::format("chain {0} {{\ntype filter hook {0} priority -1\n{1}}}\n", place.hook, rules_));
  } catch (const std::system_error& error) {
    fault = fmt::format("while no daemon runs, phones could {}: {}", place.harm, error.what());
  }
  loaded_ = fault.empty();
  report_fault(place.hook, fault);
}

void Backstop::remove() {
  rules_.clear();
  loaded_ = false;
  report_fault(place_of(kind_).hook, "");
  if (stands()) remove_table(place_of(kind_).family_name, kBackstopTable);
}

void Backstop::remove_all() {
  for (const Kind kind : {Kind::ports, Kind::bridging}) Backstop(kind).remove();
}

}  // namespace tidemesh::os
