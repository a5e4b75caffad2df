#pragma once

namespace tidemesh::lab {

// Each event wakes a router whose memory has left the cache, and with small pages its place in the TLB too.
// The allocator reads its settings only before main(), so this starts the program again with them, unless
// the user has chosen some. It returns if they are in force, or cannot be.
void restart_with_huge_pages(char** argv);

}  // namespace tidemesh::lab
