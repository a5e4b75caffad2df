#include "sim/heap.hpp"

#include <unistd.h>

#include <cstdlib>
#include <filesystem>

namespace tidemesh::lab {

void restart_with_huge_pages(char** argv) {
  constexpr const char* kVariable = "GLIBC_TUNABLES";
  if (std::getenv(kVariable) != nullptr) return;
  // A thread's heap gets huge pages only for the size that it starts with, hence the padding.
  ::setenv(kVariable,
           "glibc.malloc.hugetlb=1:glibc.malloc.top_pad=67108864:glibc.malloc.tcache_count=256:"
           "glibc.malloc.mxfast=0",
           1);
  ::execv(std::filesystem::read_symlink("/proc/self/exe").c_str(), argv);
}

}  // namespace tidemesh::lab
