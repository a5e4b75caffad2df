#pragma once

#include "base/bytes.hpp"

// A page carries a frame's worth of a survey's rows, compressed. Rows are only bytes here, so a router passes
// on fields that only a later release knows.
namespace tidemesh::admin {

// A longer row is refused, so that a page of one row always fits in a frame.
inline constexpr size_t kMaxRow = 900;

// Takes from the back of `rows` as many as fit in `room` bytes when compressed, and at least one.
Buffer pack_rows(std::vector<Buffer>& rows, size_t room);
// Gives none if the page is damaged.
std::vector<Buffer> unpack_rows(Bytes page);

}  // namespace tidemesh::admin
