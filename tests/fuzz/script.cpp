#include "fuzz/script.hpp"

#include "access/wire.hpp"

namespace tidemesh::fuzz {
namespace {

Buffer mended(Bytes frame) {
  constexpr size_t kIp = 14;
  constexpr size_t kIcmpv6 = kIp + 40;
  Writer out;
  out.put(frame);
  if (frame.size() < kIcmpv6 + 4) return out.take();
  if (frame[kIp] == 0x45) {
    out.patch(kIp + 10, 0, 2);
    out.patch(kIp + 10, access::checksum({out.bytes().subspan(kIp, 20)}), 2);
  } else if (frame[kIp] >> 4 == 6) {
    Reader addresses(frame.subspan(kIp + 8));
    const Ipv6 from{addresses.array<16>()};
    const Ipv6 to{addresses.array<16>()};
    out.patch(kIp + 4, frame.size() - kIcmpv6, 2);
    out.patch(kIcmpv6 + 2, 0, 2);
    out.patch(kIcmpv6 + 2, access::icmpv6_checksum(from, to, out.bytes().subspan(kIcmpv6)), 2);
  }
  return out.take();
}

}  // namespace

std::vector<Step> read_script(Reader& in) {
  std::vector<Step> steps;
  while (!in.empty()) {
    const auto kind = static_cast<Step::Kind>(in.u8() % static_cast<uint8_t>(Step::Kind::count));
    Step step{.kind = kind, .after_ms = in.u8(), .who = in.u8()};
    // A length that is too great takes the rest, so bytes can be added to the last step or cut from it.
    const size_t length = in.u16();
    const Bytes bytes = in.take(std::min(length, in.size()));
    step.bytes = kind == Step::Kind::mended_frame ? mended(bytes) : Buffer(bytes.begin(), bytes.end());
    steps.push_back(std::move(step));
  }
  return steps;
}

void write_script(Writer& out, std::span<const Step> steps) {
  for (const Step& step : steps) {
    out.u8(static_cast<uint8_t>(step.kind)).u8(step.after_ms).u8(step.who);
    out.u16(step.bytes.size()).put(step.bytes);
  }
}

}  // namespace tidemesh::fuzz
