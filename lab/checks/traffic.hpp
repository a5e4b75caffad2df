#pragma once

#include "checks/inquiry.hpp"

namespace tidemesh::lab {

// The goodput and stalls of downloads, and the loss and delay of calls (docs/report.md).
void measure_traffic(Inquiry& inquiry);

}  // namespace tidemesh::lab
