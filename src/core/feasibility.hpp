#pragma once

#include <cstdint>
#include <optional>

namespace tidemesh::babel {

// What a neighbour advertises, or a feasibility distance (RFC 8966 §3.5.1).
struct Distance {
  uint16_t seqno = 0;
  uint16_t metric = 0xffff;

  bool retraction() const { return metric == 0xffff; }
  bool operator==(const Distance&) const = default;
};

// RFC 8966 §3.2.1.
constexpr bool newer(uint16_t seqno, uint16_t than) { return static_cast<int16_t>(seqno - than) > 0; }

constexpr bool strictly_better(Distance a, Distance b) {
  return newer(a.seqno, b.seqno) || (a.seqno == b.seqno && a.metric < b.metric);
}

// `advertised` is the neighbour's own metric, before the link's cost is added.
inline bool feasible(Distance advertised, const std::optional<Distance>& feasibility_distance) {
  return advertised.retraction() || !feasibility_distance ||
         strictly_better(advertised, *feasibility_distance);
}

}  // namespace tidemesh::babel
