#pragma once

#include <boost/dynamic_bitset.hpp>

#include "core/host.hpp"

namespace tidemesh::mesh {

// A bit for each anchor, since a cut puts hundreds of them in and takes them out again within milliseconds.
class AnchorSet {
 public:
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  bool contains(Anchor anchor) const { return anchor < bits_.size() && bits_.test(anchor); }
  Anchor least() const { return bits_.find_first(); }
  // The least that is not below `first`, or kMaxAnchors.
  Anchor least_from(Anchor first) const {
    return std::min<size_t>(first == 0 ? bits_.find_first() : bits_.find_next(first - 1), kMaxAnchors);
  }

  void insert(Anchor anchor) {
    if (anchor >= bits_.size()) bits_.resize(anchor + 1);
    if (!bits_.test_set(anchor)) ++size_;
  }
  void erase(Anchor anchor) {
    if (anchor < bits_.size() && bits_.test_set(anchor, false)) --size_;
  }

 private:
  boost::dynamic_bitset<> bits_;
  size_t size_ = 0;
};

}  // namespace tidemesh::mesh
