#pragma once

#include <optional>
#include <vector>

#include "linux/kernel/programs.hpp"

// From Linux 6.6, an interface can have programs of its own that run before its filters (tcx). Nothing that
// is done to its queues removes them. Without CAP_SYS_ADMIN, only its id tells whose such a program is.
namespace tidemesh::os {

// In the order in which they run. Nothing under an older Linux.
std::optional<std::vector<uint32_t>> latches_on(int link);
void attach_latch(int link, const Program& program);
void detach_latch(int link, uint32_t id);

}  // namespace tidemesh::os
