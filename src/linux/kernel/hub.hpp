#pragma once

#include <cstring>
#include <span>

#include "base/bytes.hpp"
#include "linux/bpf/flows.hpp"

namespace tidemesh::os {

// The daemon's way to hand hub_out a frame.
class Hub {
 public:
  virtual ~Hub() = default;

  virtual void send(Bytes frame) = 0;

  // Until a daemon takes over, it is the last one's programs that answer. False if none do.
  bool ask(bpf::Question& question, std::span<std::byte> content) {
    constexpr size_t kHeaderBytes = sizeof question + 2;
    Buffer frame =
        Writer().zeros(sizeof question).u16(bpf::Question::kEtherType).zeros(content.size()).take();
    std::memcpy(frame.data(), &question, sizeof question);
    std::memcpy(&frame[kHeaderBytes], content.data(), content.size());
    if (!exchange(frame)) return false;
    std::memcpy(&question, frame.data(), sizeof question);
    std::memcpy(content.data(), &frame[kHeaderBytes], content.size());
    return true;
  }

 private:
  // Puts the answer, which is as long, in the frame's place.
  virtual bool exchange(Buffer& frame) = 0;
};

}  // namespace tidemesh::os
