#pragma once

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
    double waited = 0;  // the sum of the seconds that each sent byte waited
  };

  void add(const Sample& sample);
  // Over the last one to two windows.
  LinkLoad lately() const;
  // Since the link came up.
  const Sample& total() const { return total_; }

 private:
  Sample total_;
  Sample last_window_;
  Sample this_window_;
};

}  // namespace tidemesh::mesh
