#include "admin/rows.hpp"

namespace tidemesh::admin {

// The two numbers have a fixed width, and what varies most in length comes last, so that the rows of a page
// line up.
Buffer encode_row(const Row& row) {
  Writer out;
  out.number(row.hardware, 3).u32(row.seconds);
  wire::put(out, row);
  return out.take();
}

std::optional<Row> decode_row(Bytes bytes) {
  Reader in(bytes);
  Row row;
  row.hardware = in.number(3);
  row.seconds = in.u32();
  wire::get_to_end(in, row);
  return in.ok() ? std::optional(std::move(row)) : std::nullopt;
}

}  // namespace tidemesh::admin
