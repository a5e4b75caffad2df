#pragma once

#include "table/table.hpp"

namespace tidemesh::test {

// A firm claim, as a granter would write it now.
inline table::Claim grant(const table::Table& table, Time now, Mac phone, Ipv4 address, Seconds lease = 1h) {
  const table::Stamp stamp = table.clock().now();
  return {table::until_for(now, lease), address, stamp, stamp, 0, phone, table::Claim::State::firm};
}

}  // namespace tidemesh::test
