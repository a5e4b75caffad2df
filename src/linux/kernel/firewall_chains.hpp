#pragma once

#include <map>

#include "core/settings.hpp"

// As much of the operator's firewall as shows whether it is meant to stop or to translate phones.
namespace tidemesh::os {

struct ChainName {
  uint8_t family;
  std::string table;
  std::string name;
  auto operator<=>(const ChainName&) const = default;
};

struct Phones {
  bool have(const Prefix& source) const {
    return pool.ipv4.contains(source) || (pool.ipv6 && pool.ipv6->contains(source));
  }
  bool come_by(Bytes name) const { return matches(access, name); }
  bool leave_by(Bytes name) const { return matches(uplink, name); }
  // Routers' own packets count too. The numbers are in host byte order.
  bool may_send_from(uint32_t source, uint32_t mask) const;

  // A name that ends in a wildcard has no zero.
  static bool matches(const std::string& interface, Bytes name) {
    return (interface + std::string(name.size(), '\0')).starts_with(std::string(name.begin(), name.end()));
  }

  const Pool& pool;
  std::string access;
  int access_index;
  std::string uplink;
};

// In rising order of how much it is the operator's own choice.
enum class SourceNat : uint8_t { none, masquerade, chosen };

// That of a target of iptables.
SourceNat source_nat_of(std::string_view target, Bytes settings);

struct FirewallRule {
  // A match or a target of iptables.
  void note_extension(std::string_view name, Bytes settings);

  bool picks_phones = false;
  bool picks_others = false;
  bool misses_phones = false;  // for certain, in IPv4 and on their way out by the uplink
  bool stops = false;
  bool accepts = false;
  bool has_other_test = false;
  SourceNat nat = SourceNat::none;
  std::string leads_to;
  uint32_t sets_mark = 0;
  uint32_t tests_mark = 0;
};

struct Chain {
  bool sees_forwarded = false;
  bool drops_the_rest = false;
  std::vector<FirewallRule> rules;
  std::array<bool, 2> walked{};  // for any packets, and for phones' alone
};

// Those of iptables-legacy.
void read_legacy_chains(const Phones& phones, std::map<ChainName, Chain>& chains);

}  // namespace tidemesh::os
