#pragma once

#include "checks/inquiry.hpp"

namespace tidemesh::lab {

// `transfer` is Verb::download or Verb::upload. Nothing, if no phone's were limited by a link or a provider.
std::optional<Goodput> measure_goodput(const Inquiry& inquiry, Verb transfer);

// Those of one step, in order of time.
std::span<const Delivery> deliveries_of(const Record& record, uint32_t step);

}  // namespace tidemesh::lab
