#pragma once

namespace tidemesh {

// Asks for memory that will soon be needed.
inline void prefetch_memory(const void* address) {
  __builtin_prefetch(address);
  // GCC drops the calls to a function whose only effect is a prefetch.
  asm volatile("");
}

}  // namespace tidemesh
