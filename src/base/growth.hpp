#pragma once

#include <cstddef>

namespace tidemesh {

// For a table with an entry for each router. There are dozens of those, so they grow in small steps.
template <typename Table>
void make_room(Table& table, size_t entries) {
  if (entries > table.capacity()) table.reserve(entries + entries / 16 + 16);
}

}  // namespace tidemesh
