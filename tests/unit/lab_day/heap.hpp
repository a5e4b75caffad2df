#pragma once

#include <cstddef>

namespace tidemesh::test {

// The bytes that operator new has given out, and that have not been deleted.
size_t heap_in_use();

}  // namespace tidemesh::test
