#pragma once

#include "checks/inquiry.hpp"

namespace tidemesh::lab {

// The goodput and stalls of downloads, the loss and delay of calls, and outages at restarts (docs/report.md).
void measure_traffic(Inquiry& inquiry);

}  // namespace tidemesh::lab
