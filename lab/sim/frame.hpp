#pragma once

#include <linux/bpf.h>

#include <vector>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace tidemesh::lab {

// The indexes of a simulated router's interfaces.
enum Interface : uint32_t { kNoInterface, kRadioIndex = 2, kAccessIndex, kWireIndex, kHubIndex };
inline constexpr uint32_t kMtu = 1500;
// Of CLOCK_MONOTONIC_COARSE.
inline constexpr Duration kCoarseTick = 4ms;

// An Ethernet frame in a simulated kernel, with what a BPF program may read of it.
struct Frame : __sk_buff {
  struct Target {
    uint32_t interface = kNoInterface;
    bool ingress = false;
  };

  // As a socket of the router's would send it.
  explicit Frame(Bytes whole) : __sk_buff{}, bytes(whole.begin(), whole.end()) {
    len = bytes.size();
    read_type();
  }

  // As the kernel does when it comes in by that interface.
  void arrive(uint32_t interface);

  Buffer bytes;   // `len` is their number
  Target target;  // of a redirect

 private:
  void read_type();
};

}  // namespace tidemesh::lab
