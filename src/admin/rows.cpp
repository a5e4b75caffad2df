#include "admin/rows.hpp"

#define ZLIB_CONST
#include <zlib.h>

namespace tidemesh::admin {
namespace {

constexpr size_t kMaxUnpacked = 4096;
// A window as large as a page, with no header. zlib then takes 40 kB, where it would take 260.
constexpr int kRawWindowBits = -12;
constexpr int kMemoryLevel = 5;

z_stream stream_between(Bytes in, Buffer& out) {
  return {.next_in = in.data(),
          .avail_in = static_cast<uInt>(in.size()),
          .next_out = out.data(),
          .avail_out = static_cast<uInt>(out.size())};
}

Buffer deflated(Bytes bytes) {
  Buffer out(2 * kMaxUnpacked);
  z_stream stream = stream_between(bytes, out);
  deflateInit2(&stream, Z_BEST_COMPRESSION, Z_DEFLATED, kRawWindowBits, kMemoryLevel, Z_DEFAULT_STRATEGY);
  deflate(&stream, Z_FINISH);
  deflateEnd(&stream);
  out.resize(stream.total_out);
  return out;
}

}  // namespace

Buffer encode_row(const Row& row) {
  Writer out;
  wire::put(out, row);
  return out.take();
}

std::optional<Row> decode_row(Bytes bytes) {
  Reader in(bytes);
  Row row;
  wire::get(in, row);
  return in.ok() ? std::optional(std::move(row)) : std::nullopt;
}

Buffer pack_rows(std::vector<Buffer>& rows, size_t room) {
  for (size_t limit = kMaxUnpacked;;) {
    Writer plain;
    size_t left = rows.size();
    while (left > 0 && (plain.empty() || plain.size() + rows[left - 1].size() + 2 <= limit))
      wire::put(plain, Bytes(rows[--left]));
    Buffer page = deflated(plain.bytes());
    if (page.size() <= room || left + 1 >= rows.size()) {
      rows.resize(left);
      return page;
    }
    limit = plain.size() * room / page.size() * 31 / 32;
  }
}

std::vector<Buffer> unpack_rows(Bytes page) {
  // A page of one row can then always be passed on.
  constexpr size_t kMaxRow = 1000;
  Buffer plain(kMaxUnpacked);
  z_stream stream = stream_between(page, plain);
  inflateInit2(&stream, kRawWindowBits);
  const bool whole = inflate(&stream, Z_FINISH) == Z_STREAM_END;
  inflateEnd(&stream);
  std::vector<Buffer> rows;
  Reader in(Bytes(plain).first(whole ? stream.total_out : 0));
  while (!in.empty()) {
    Bytes row;
    wire::get(in, row);
    if (!in.ok() || row.size() > kMaxRow) return {};
    rows.emplace_back(row.begin(), row.end());
  }
  return rows;
}

}  // namespace tidemesh::admin
