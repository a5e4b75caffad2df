#pragma once

#include <string>

// The nft program, which a lamppost seldom runs. A library would cost every lamppost memory
// (journal/border-firewall.md).
namespace tidemesh::os {

// The daemon's table, in the family `inet`.
inline constexpr const char* kFirewallTable = "tidemesh";
// Apart from that, since it remembers which phone has which block of ports.
inline constexpr const char* kPortsTable = "tidemesh_ports";
// See Backstop.
inline constexpr const char* kBackstopTable = "tidemesh_guards";
// A saved `nft list ruleset` could not be loaded if it named a table that has an owner. The listing loses the
// space, and so names another, which ends with the nft that loads it.
inline constexpr char kFirewallCopy[] = "tidemesh_copy ";

struct FirewallText {
  std::string chains;       // they take the place of the table's
  std::string ports_table;  // or empty to remove it
  bool operator==(const FirewallText&) const = default;
};

// These wait for the program, and throw std::system_error with what it says. They change all at once.
void replace_table(const char* family, const char* table, const std::string& chains);
void remove_table(const char* family, const char* table);
void load_firewall(const FirewallText& text);
void rehearse_firewall(const FirewallText& text);
// Does nothing on a router with no nft.
void remove_firewall();

}  // namespace tidemesh::os
