#pragma once

#include <algorithm>
#include <cstdint>
#include <tuple>

#include "base/time.hpp"

namespace tidemesh::mesh {

// What phones' packets have lately met on one direction of a link.
struct LinkLoad {
  // One download fills a link. An overloaded one has more senders than can slow down to fit.
  enum class State : uint8_t { clear, full, overloaded };

  State state() const;
  bool idle() const { return kbps == 0 && dropped_permille == 0; }
  // Greater for a link that holds phones back more.
  auto severity() const { return std::tuple(state(), dropped_permille, wait_ms, percent); }

  uint32_t kbps = 0;
  uint8_t percent = 0;            // of the link's pace
  uint16_t wait_ms = 0;           // the mean
  uint16_t dropped_permille = 0;  // of the bytes that were offered
  auto fields() { return std::tie(kbps, percent, wait_ms, dropped_permille); }
};

// What one more phone that downloads would get, on a link or on the whole of a way.
struct Room {
  uint32_t kbps = 10'000'000;
  bool full = false;  // it would be at others' cost
  Room then(Room next) const { return {std::min(kbps, next.kbps), full || next.full}; }
  auto fields() { return std::tie(kbps, full); }
};

// All that the operator's tools know of a link's queues. Whatever paces the link feeds it, so it has no
// timer.
class LoadMeter {
 public:
  static constexpr Duration kWindow = 5s;

  // In bytes.
  struct Sample {
    Sample operator+(const Sample& other) const;

    Duration span{};
    double allowed = 0;  // by the pace
    uint64_t sent = 0;
    uint64_t dropped = 0;
    double waited = 0;   // the sum of the seconds that each sent byte waited
    uint64_t share = 0;  // as Traffic::share
  };

  void add(const Sample& sample);
  // Over the last one to two windows.
  LinkLoad lately() const;
  // Over about the last half second.
  Room room() const;
  // Since the link came up.
  const Sample& total() const { return total_; }

 private:
  Sample total_;
  Sample last_window_;
  Sample this_window_;
  // In kbit/s, smoothed.
  double pace_ = 0;
  double sent_ = 0;
  double share_ = 0;
};

}  // namespace tidemesh::mesh
