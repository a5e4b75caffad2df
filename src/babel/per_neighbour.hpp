#pragma once

#include "babel/speaker.hpp"

namespace tidemesh::babel {

// A value for every NeighbourId, which takes room only up to the highest that has been written.
template <typename T>
class PerNeighbour {
 public:
  T& operator[](NeighbourId neighbour) {
    if (neighbour >= values_.size()) values_.resize(neighbour + 1);
    return values_[neighbour];
  }
  const T& operator[](NeighbourId neighbour) const {
    return neighbour < values_.size() ? values_[neighbour] : unwritten_;
  }
  auto begin() { return values_.begin(); }
  auto end() { return values_.end(); }

 private:
  std::vector<T> values_;
  T unwritten_{};
};

}  // namespace tidemesh::babel
