#pragma once

namespace tidemesh::os {

// Whether the kernel has a filter or a rule of ours that release 0.3.0 would neither replace nor remove, and
// that would go on judging phones' packets by what is no longer true.
bool would_outlast_last_release();

}  // namespace tidemesh::os
