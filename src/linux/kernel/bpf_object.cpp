#include "linux/kernel/bpf_object.hpp"

#define ZLIB_CONST
#include <endian.h>
#include <zlib.h>

#include <cstring>
#include <stdexcept>

// On MIPS, the compiler's reference to an external name is wrong if the assembler finds the name local.
asm(".pushsection .rodata\n"
    ".globl tidemesh_bpf_start, tidemesh_bpf_end\n"
    ".balign 8\n"
    "tidemesh_bpf_start: .incbin \"" TIDEMESH_BPF_OBJECT
    "\"\n"
    "tidemesh_bpf_end:\n"
    ".popsection");
extern "C" __attribute__((visibility("hidden"))) const uint8_t tidemesh_bpf_start[], tidemesh_bpf_end[];

namespace tidemesh::os {

Buffer bpf_object_file() {
  constexpr int kGzipWindowBits = MAX_WBITS + 16;
  const Bytes gzip(tidemesh_bpf_start, tidemesh_bpf_end - tidemesh_bpf_start);
  uint32_t size = 0;  // RFC 1952 puts it last
  std::memcpy(&size, gzip.last(sizeof size).data(), sizeof size);
  Buffer file(le32toh(size));
  z_stream stream{.next_in = gzip.data(),
                  .avail_in = static_cast<uInt>(gzip.size()),
                  .next_out = file.data(),
                  .avail_out = static_cast<uInt>(file.size())};
  inflateInit2(&stream, kGzipWindowBits);
  const bool whole = inflate(&stream, Z_FINISH) == Z_STREAM_END;
  inflateEnd(&stream);
  if (!whole) throw std::runtime_error("cannot unpack the BPF programs");
  return file;
}

}  // namespace tidemesh::os
