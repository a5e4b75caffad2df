#pragma once

#include "linux/bpf/arithmetic.hpp"

// How full a border's table of flows is, and each phone's share of it. Both compilers read this file.
namespace tidemesh::bpf {

// An owner that has bindings.
struct Client {
  __u32 used;   // the beat at which one last was
  __u32 flows;  // as the last sweep left them, and those since
};

struct Occupancy {
  __attribute__((always_inline)) __u32 free() const { return beyond(places, bound); }

  // A phone may open a flow while it has fewer than this. So however many are greedy, they leave room for a
  // phone with few (Choudhury and Hahne's dynamic threshold).
  __attribute__((always_inline)) __u32 share() const { return (free() + 7) / 8; }

  __u32 places;
  __u32 bound;     // counted as Client::flows is
  __u32 failures;  // flows for which there was no place or no memory; it wraps
};

}  // namespace tidemesh::bpf
