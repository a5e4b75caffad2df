#pragma once

#include <gmock/gmock.h>

#include "records/bans.hpp"
#include "records/notices_file.hpp"
#include "support/admin_node.hpp"

namespace tidemesh::test {

// Routers in a row, each linked to the next `reach`, on lossy links.
inline AdminNet town(size_t routers, size_t reach, uint64_t seed = 1,
                     const std::function<void(size_t, Settings&)>& adjust = nullptr) {
  AdminNet net(routers, seed);
  for (size_t b = 0; b < routers; ++b) {
    Settings settings = named_settings(b);
    if (adjust) adjust(b, settings);
    net.start(b, settings);
    for (size_t a = b - std::min(b, reach); a < b; ++a) net.link(a, b, {.loss = 0.2});
  }
  net.run(8s);
  return net;
}

inline uint64_t admin_bytes(AdminNet& net) {
  uint64_t sum = 0;
  for (size_t i = 0; i < net.size(); ++i) sum += net.running(i) ? net.context(i).counters["admin.bytes"] : 0;
  return sum;
}

inline bool records_agree(const AdminNet& net) {
  for (size_t i = 0; i < net.size(); ++i) {
    const admin::Admin& each = net.peek(i).admin;
    if (each.records.sum() != net.peek(0).admin.records.sum() || each.replicator.catching_up()) return false;
  }
  return true;
}

inline uint32_t hardware_of(size_t router) { return router + 1; }

}  // namespace tidemesh::test
