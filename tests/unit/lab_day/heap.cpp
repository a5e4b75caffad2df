// Replaces the allocation functions, which is why this test is a program of its own.
#include "heap.hpp"

#include <malloc.h>

#include <cstdlib>
#include <new>

namespace {

size_t in_use = 0;

}  // namespace

size_t tidemesh::test::heap_in_use() { return in_use; }

void* operator new(size_t size, const std::nothrow_t& /*tag*/) noexcept {
  void* block = std::malloc(size);
  in_use += malloc_usable_size(block);
  return block;
}

void* operator new(size_t size) {
  void* block = operator new(size, std::nothrow);
  if (block == nullptr) throw std::bad_alloc();
  return block;
}

void operator delete(void* block) noexcept {
  in_use -= malloc_usable_size(block);
  std::free(block);
}

void operator delete(void* block, size_t /*size*/) noexcept { operator delete(block); }
