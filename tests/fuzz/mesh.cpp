// Input: a mode, how many steps of that mode's recording to replay first, a seed for garbling those (zero
// for none), and a script.
#include "fuzz/recording.hpp"

namespace tidemesh::fuzz {
namespace {

// Replaying costs more than the script does, so it may as well try dozens of bad packets on the way.
Step garbled(Step step, Random& random) {
  if (step.bytes.empty() || !random.chance(0.2)) return step;
  uint8_t& byte = step.bytes[random.below(step.bytes.size())];
  const std::array<uint64_t, 6> choices{0, 0xff, byte + 1U, byte - 1U, random.below(16), random.next()};
  byte = choices[random.below(choices.size())];
  return step;
}

void run(Reader in) {
  const auto mode = static_cast<Mode>(in.u8() % static_cast<uint8_t>(Mode::count));
  const std::span<const Step> steps = recording(mode).steps;
  const auto past = steps.first(in.u16() % (steps.size() + 1));
  const uint32_t noise = in.u32();
  Random random(noise);
  // What comes before is left intact, or few runs would get as far as a session.
  const size_t first_garbled = noise == 0 ? past.size() : random.below(past.size() + 1);

  Subject subject(mode, 0);
  for (size_t i = 0; i < past.size(); ++i)
    subject.apply(i < first_garbled ? past[i] : garbled(past[i], random));
  for (const Step& step : read_script(in)) subject.apply(step);
  subject.advance(500ms);
  subject.inspect();
}

}  // namespace
}  // namespace tidemesh::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  tidemesh::fuzz::run(tidemesh::Reader({data, size}));
  return 0;
}
