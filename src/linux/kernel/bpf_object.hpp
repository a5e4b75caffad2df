#pragma once

#include "base/bytes.hpp"

namespace tidemesh::os {

// The compiled BPF programs, which the daemon carries compressed.
Buffer bpf_object_file();

}  // namespace tidemesh::os
