#pragma once

namespace tidemesh {

// Asks for memory that will soon be needed.
inline void prefetch_memory(const void* address) {
  __builtin_prefetch(address);
  // GCC drops the calls to a function whose only effect is a prefetch.
  asm volatile("");
}

// For a small one, which may yet lie across two cache lines.
template <typename T>
void prefetch_object(const T& object) {
  prefetch_memory(&object);
  prefetch_memory(reinterpret_cast<const char*>(&object) + sizeof(T) - 1);
}

}  // namespace tidemesh
