// Input: a file of the history. It is read both with checksums and, so that a mutation gets past them, as one
// from before there were any.
#include <sys/mman.h>

#include <cassert>

#include "history/port_search.hpp"
#include "history/search.hpp"

namespace tidemesh::shell {
namespace {

void run(Bytes input) {
  const os::Fd file(os::check(memfd_create("history", 0), "cannot make a file"));
  os::write_all(file, input, "cannot write");
  const std::string path = fmt::format("/proc/self/fd/{}", file.get());
  // These are in the file that the fuzzer begins with.
  const WallTime begun = *parse_wall_time("2027-01-08T12:56:27.934Z");
  for (const auto& about : std::array<std::variant<Ipv4, Mac>, 2>{*parse_ipv4("100.64.89.216"),
                                                                  *parse_mac("02:00:00:00:00:01")}) {
    const Findings findings =
        search({{path, begun, true}, {path, begun, false}}, {about, begun, begun + 1min, begun + 1h},
               std::chrono::days(1), [] { return false; });
    for (const Stay& stay : findings.stays) assert(stay.from <= stay.until);
    for (const Gap& gap : findings.gaps) assert(gap.from <= gap.until);
  }
  search_ports({{path, begun, true}, {path, begun, false}}, *parse_ipv4("198.51.100.1"), 1024, begun);
}

}  // namespace
}  // namespace tidemesh::shell

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  tidemesh::shell::run({data, size});
  return 0;
}
