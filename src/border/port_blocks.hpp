#pragma once

#include "linux/kernel/surroundings.hpp"

// A border may give each phone a block of its public ports. The kernel does that at the phone's first packet.
namespace tidemesh::os {

// Below those that Linux gives to the border's own sockets, which the phones that need more share with it.
inline constexpr uint16_t kFirstInBlocks = 1024;
inline constexpr uint16_t kFirstShared = 32768;
inline constexpr uint16_t kPortsInBlock = 64;
inline constexpr size_t kPortBlocks = (kFirstShared - kFirstInBlocks) / kPortsInBlock;

constexpr bool among_blocks(uint16_t port) { return port >= kFirstInBlocks && port < kFirstShared; }
constexpr uint16_t first_of_block(uint16_t port) { return port - port % kPortsInBlock; }

// A phone keeps its block for this long after its last packet.
inline constexpr Duration kBlockKeptFor = 5min;
// The sets of that table that say who has used the blocks' ports.
inline constexpr const char* kBlocksAddress = "address";
inline constexpr const char* kBlocksOwners = "owners";  // the numbers of their blocks, from 1
inline constexpr const char* kBlocksStrays = "strays";  // ports that were lately used by any but the owner

// The table kPortsTable, in nft's language. Loading it again takes no block from a phone.
std::string port_blocks_table(const std::string& uplink, const Surroundings& surroundings);

}  // namespace tidemesh::os
