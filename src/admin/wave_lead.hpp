#pragma once

#include "admin/survey.hpp"

namespace tidemesh::admin {

// Waves 1, 2 and 3 bring a bundle to about 2%, 20% and all of the routers. Each bundle draws them anew.
uint8_t wave_of(uint32_t hardware, Serial serial);

// The router that was given a bundle opens each wave once the one before has passed its trial.
struct WaveLead {
  // Those of the open waves that have been in reach, and have not passed. One that falls silent stays here,
  // since the update may be the cause. There are at most kMaxAnchors.
  std::vector<uint32_t> awaited;
  bool operator==(const WaveLead&) const = default;
  auto fields() { return std::tie(awaited); }

  // Gives the wave that may be open now.
  uint8_t review(const DistrictView& view, Serial serial, uint8_t open);
};

}  // namespace tidemesh::admin
