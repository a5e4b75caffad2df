// Input: the options of a SYN and of its answer, and then acknowledgements.
#include "linux/bpf/window.hpp"

#include <cstdlib>

#include "base/bytes.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tidemesh;

  Reader in({data, size});
  const auto greeting = [&] {
    std::array<uint8_t, bpf::kMostOptionBytes + 3> options{};
    std::ranges::copy(in.take(in.u8() % (bpf::kMostOptionBytes + 1)), options.begin());
    return bpf::read_greeting(options.data());
  };
  bpf::Window window = bpf::Window::opened(0, greeting());
  uint64_t now = 0;
  uint32_t ack = in.u32();
  window.on_accepted(now, greeting(), ack);
  while (in.ok()) {
    now += in.u32();
    ack += static_cast<int16_t>(in.u16());
    const uint16_t field = in.u16();
    const uint16_t given = window.on_acknowledgement(now, ack, field, in.u8() % 2 != 0);
    if (given > field || (given == 0 && field != 0)) std::abort();
  }
  return 0;
}
