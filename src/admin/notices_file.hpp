#pragma once

#include "admin/notices.hpp"

namespace tidemesh::admin {

// What a file of notices holds, in any released form. Nothing if it is damaged.
std::optional<Notices::Records> read_notices_file(Bytes file);

}  // namespace tidemesh::admin
