#pragma once

#include <optional>

#include "base/time.hpp"
#include "core/event.hpp"

namespace tidemesh::lab::procs {

// Reads a line of a daemon's `monitor` that is about an address, as nearly all are, with no allocation. Gives
// nothing for any other line, which takes a parser of JSON.
std::optional<std::pair<Time, Event>> scan_event(std::string_view line);

}  // namespace tidemesh::lab::procs
