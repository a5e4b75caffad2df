#pragma once

#include <string>

// The nft program, which only a border runs. A library would cost every lamppost memory
// (journal/border-firewall.md).
namespace tidemesh::os {

// The daemon's table, in the family `inet`.
inline constexpr const char* kFirewallTable = "tidemesh";
// A saved `nft list ruleset` could not be loaded if it named a table that has an owner. The listing loses the
// space, and so names another, which ends with the nft that loads it.
inline constexpr char kFirewallCopy[] = "tidemesh_copy ";

// These three wait for the program, and throw std::system_error with what it says.
// `chains` take the place of the table's, all at once.
void load_firewall(const std::string& chains);
void rehearse_firewall(const std::string& chains);
// Does nothing on a router with no nft.
void remove_firewall();

}  // namespace tidemesh::os
