#pragma once

#include "checks/inquiry.hpp"

namespace tidemesh::lab {

// The stay that a sampled roam led to, or null if the phone never associated there.
const Stay* stay_of_roam(const Inquiry& inquiry, const Series& series);

// From the association to the first arrival there after which no silence lasts over 200 ms for a second.
// If the phone moves on within 2 s without one, it is the time that it waited.
Duration handover_gap(std::span<const Probe> probes, const Stay& stay);

// Of the probes that were due from the end of `before` until a second into `stay`. Those that faded on a link
// are left out.
RoamDamage roam_damage(std::span<const Probe> probes, const Stay& before, const Stay& stay);

void measure_handovers(Inquiry& inquiry);

}  // namespace tidemesh::lab
