#pragma once

#include <array>
#include <list>
#include <optional>
#include <utility>

#include "base/bytes.hpp"
#include "base/time.hpp"
#include "linux/bpf/outlet.hpp"

namespace tidemesh::lab {

// A model of the HTB classes that os::Shaper makes for one neighbour. Sparse frames leave at once. Bulk
// frames wait until the pace has paid for all that has left, and their queues take turns.
class Shaper {
 public:
  uint32_t ns_per_byte = 0;

  void push(bpf::Fate fate, Buffer frame) {
    Queue& queue = bulk_.at(fate.queue);
    if (fate.lane == bpf::Lane::sparse) {
      sparse_ = std::move(frame);
    } else if (fate.lane == bpf::Lane::bulk && queue.frames.size() < kLimit) {
      queue.frames.push_back(std::move(frame));
      ++waiting_;
    }
  }

  // Call it after each push, and when due() comes, until it gives nothing.
  std::optional<Buffer> pop(Time now) {
    std::optional<Buffer> frame = std::exchange(sparse_, std::nullopt);
    if (!frame) {
      if (due() > now) return std::nullopt;
      frame = take_in_turn();
    }
    paid_ = std::max<Precise>(paid_, now - 1ns * int64_t{bpf::kShaperBurst}) +
            1ns * ns_per_byte * std::ssize(*frame);
    return frame;
  }

  Time due() const { return waiting_ == 0 ? kNever : std::chrono::ceil<Duration>(paid_); }

 private:
  using Precise = std::chrono::time_point<Time::clock, std::chrono::nanoseconds>;

  static constexpr size_t kLimit = 1000;  // an interface's usual txqueuelen

  struct Queue {
    std::list<Buffer> frames;
    int64_t deficit = 0;
  };

  Buffer take_in_turn() {
    while (bulk_.at(turn_ % bulk_.size()).frames.empty()) ++turn_;
    Queue& queue = bulk_.at(turn_ % bulk_.size());
    Buffer frame = std::move(queue.frames.front());
    queue.frames.pop_front();
    --waiting_;
    queue.deficit -= std::ssize(frame);
    if (queue.deficit < 0) {
      queue.deficit += bpf::kFullFrame;
      ++turn_;
    }
    return frame;
  }

  std::optional<Buffer> sparse_;
  std::array<Queue, bpf::kBulkQueues> bulk_;
  size_t waiting_ = 0;
  size_t turn_ = 0;
  Precise paid_;
};

}  // namespace tidemesh::lab
