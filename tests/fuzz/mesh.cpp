// Input: a mode, how many steps of that mode's recording to replay first, and a script.
#include "fuzz/recording.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tidemesh;
  using namespace tidemesh::fuzz;

  Reader in({data, size});
  const auto mode = static_cast<Mode>(in.u8() % static_cast<uint8_t>(Mode::count));
  const std::span<const Step> past = recording(mode).steps;
  Subject subject(mode, 0);
  for (const Step& step : past.first(in.u16() % (past.size() + 1))) subject.apply(step);
  for (const Step& step : read_script(in)) subject.apply(step);
  subject.advance(500ms);
  subject.inspect();
  return 0;
}
