#pragma once

#include <list>
#include <optional>
#include <utility>

#include "base/bytes.hpp"
#include "base/time.hpp"
#include "linux/bpf/outlet.hpp"

namespace tidemesh::lab {

// A model of the HTB classes that os::Shaper makes for one neighbour. Sparse frames leave at once. Bulk
// frames wait until the pace has paid for all that has left.
class Shaper {
 public:
  uint32_t ns_per_byte = 0;

  void push(bpf::Lane lane, Buffer frame) {
    if (lane == bpf::Lane::sparse) {
      sparse_ = std::move(frame);
    } else if (lane == bpf::Lane::bulk && bulk_.size() < kLimit) {
      bulk_.push_back(std::move(frame));
    }
  }

  // Call it after each push, and when due() comes, until it gives nothing.
  std::optional<Buffer> pop(Time now) {
    std::optional<Buffer> frame = std::exchange(sparse_, std::nullopt);
    if (!frame) {
      if (due() > now) return std::nullopt;
      frame = std::move(bulk_.front());
      bulk_.pop_front();
    }
    paid_ = std::max<Precise>(paid_, now - 1ns * int64_t{bpf::kShaperBurst}) +
            1ns * ns_per_byte * std::ssize(*frame);
    return frame;
  }

  Time due() const { return bulk_.empty() ? kNever : std::chrono::ceil<Duration>(paid_); }

 private:
  using Precise = std::chrono::time_point<Time::clock, std::chrono::nanoseconds>;

  static constexpr size_t kLimit = 1000;  // an interface's usual txqueuelen

  std::optional<Buffer> sparse_;
  std::list<Buffer> bulk_;
  Precise paid_;
};

}  // namespace tidemesh::lab
