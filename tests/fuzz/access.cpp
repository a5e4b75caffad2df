// Input: a script, for a router that is alone and ready. Its disk always works.
#include "fuzz/subject.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tidemesh;
  using namespace tidemesh::fuzz;

  Reader in({data, size});
  Subject subject(Mode::anchored, 0);
  subject.wait_until_ready();
  for (const Step& step : read_script(in)) {
    subject.apply(step);
    subject.apply({.kind = Step::Kind::saved});
  }
  subject.inspect();
  return 0;
}
