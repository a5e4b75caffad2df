#pragma once

#include <linux/types.h>

namespace tidemesh::bpf {

// A phone asks for its gateway after a roam. Until the daemon has heard that, the phone may be back from a
// visit that nobody here knows of, with a call that it began there. But one that has stayed asks too, so an
// unknown flow is held only for as long as it behaves like such a call (docs/exits.md). Times are in
// nanoseconds, and zeros are no greeting.
struct Homecoming {
  // As in core/flow.hpp.
  static constexpr __u64 kCallResumes = 500'000'000;
  static constexpr __u64 kCallPause = 250'000'000;
  static constexpr __u64 kCallProven = 1'000'000'000;

  __attribute__((always_inline)) void hear(__u64 now) {
    if (now >= paused_at) suspects = 0;
    if (listens_until < now + kCallResumes) listens_until = now + kCallResumes;
  }

  // Then any of its unknown flows may be old, however quiet.
  __attribute__((always_inline)) void prove_absence() { listens_until = ~__u64{0}; }

  // For each datagram of an unknown flow.
  __attribute__((always_inline)) bool holds(__u64 now, __u32 hash) {
    const __u64 flow = __u64{1} << hash % 64;
    if (now >= listens_until) {
      if (now >= paused_at || (suspects & flow) == 0) return false;
      if (now - listens_until >= kCallProven) prove_absence();
    }
    suspects |= flow;
    paused_at = now + kCallPause;
    return true;
  }

  __u64 listens_until;
  __u64 paused_at;  // unless a suspect is heard before
  __u64 suspects;
};

}  // namespace tidemesh::bpf
