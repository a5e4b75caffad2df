#pragma once

#include "babel/speaker.hpp"

namespace tidemesh::mesh {

// The neighbours that a batch must wake. The rest hear it when they next look. Some may share a bit.
using Audience = uint32_t;

inline constexpr Audience kEveryone = ~Audience{};

constexpr Audience only(babel::NeighbourId neighbour) { return Audience{1} << neighbour % 32; }

}  // namespace tidemesh::mesh
