#include <cstdlib>
#include <new>

#include "sim/meter.hpp"

// Nothing else is in this file, so that it is not linked into a program that has its own operator new,
// as one with sanitizers has.
void* operator new(size_t size) {
  tidemesh::lab::Meter::count(tidemesh::lab::Effort::allocations);
  if (void* const memory = std::malloc(size)) return memory;
  throw std::bad_alloc();
}
void operator delete(void* memory) noexcept { std::free(memory); }
void operator delete(void* memory, size_t /*size*/) noexcept { std::free(memory); }
