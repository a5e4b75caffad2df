#pragma once

#include <vector>

#include "base/bytes.hpp"

namespace tidemesh::babel {

// Runs of TLVs, each of which must stay within one packet. They lie end to end, in room that is used again.
class Chunks {
 public:
  size_t size() const { return ends_.size(); }
  bool empty() const { return ends_.empty(); }
  Bytes operator[](size_t index) const {
    const size_t start = index == 0 ? 0 : ends_[index - 1];
    return bytes_.bytes().subspan(start, ends_[index] - start);
  }

  template <class Write>
  void add(const Write& write) {
    write(bytes_);
    ends_.push_back(bytes_.size());
  }
  void clear() {
    if (bytes_.size() > kRoomKept) *this = {};
    bytes_.clear();
    ends_.clear();
  }

 private:
  static constexpr size_t kRoomKept = 1500;

  Writer bytes_;
  std::vector<uint32_t> ends_;
};

}  // namespace tidemesh::babel
