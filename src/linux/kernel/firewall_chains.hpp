#pragma once

#include <map>

#include "core/settings.hpp"

// As much of the operator's firewall as shows whether it is meant to stop phones.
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
  // A name that ends in a wildcard has no zero.
  bool come_by(Bytes name) const {
    return (access + std::string(name.size(), '\0')).starts_with(std::string(name.begin(), name.end()));
  }

  const Pool& pool;
  const std::string& access;
  int access_index;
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
