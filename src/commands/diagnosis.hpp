#pragma once

#include "base/bytes.hpp"
#include "commands/json.hpp"

namespace tidemesh::shell {

// A fault that begins so is no cause of a phone's trouble.
inline constexpr const char* kAnyBorder = "whoever opens a router can make it a border";

// Of a reception_line().
bool is_poor(const Json& reception);

// Adds the `status` that another router has sent to its `line` of `show`, and the likeliest `cause` of bad
// service there. A status that is empty or malformed is left null.
Json diagnosed(Json line, Bytes status);

// Neither an object nor a list if it is malformed.
Json json_from_router(Bytes bytes);

}  // namespace tidemesh::shell
