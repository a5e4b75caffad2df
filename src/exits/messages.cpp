#include "exits/messages.hpp"

#include "exits/waits.hpp"
#include "mesh/mesh.hpp"

namespace tidemesh::exits {
namespace {

constexpr Duration kWaitUnit = 140ms;
constexpr int kIdleBits = 13;
constexpr uint32_t kMostIdle = (1 << kIdleBits) - 1;
constexpr uint32_t kOpening = 1 << kIdleBits;
constexpr uint32_t kClosing = 2 << kIdleBits;
constexpr uint32_t kHalfClosed = kOpening | kClosing;
constexpr uint32_t kHasExit = 4 << kIdleBits;

static_assert(Waits::kPatience <= UINT8_MAX * kWaitUnit);
static_assert(kMaxFlows * ToldFlow::kBytes + HandFlows::kOtherBytes <= mesh::kMaxPayload);
static_assert((Calls::kMost + 1) * Call::kBytes <= mesh::kMaxPayload);

}  // namespace

void put(Writer& out, const ToldFlow& flow) {
  // 0.5.0 would take a datagram flow that is opening for a lone SYN, and forget it. It would
  // soon forget an overflow that is half closed, too.
  const uint32_t flags = (flow.exit ? kHasExit : 0) | (flow.closing ? kClosing : 0) |
                         (flow.opening && flow.tcp() ? kOpening : 0) |
                         (flow.half_closed && !flow.overflow() ? kHalfClosed : 0);
  out.number(flow.fingerprint << 2 | static_cast<uint32_t>(flow.state), 3).number(flow.exit.value_or(0), 3);
  out.u16(flags | std::min<int64_t>(std::chrono::ceil<Seconds>(flow.idle).count(), kMostIdle));
  // A connection that waits is not kept as half closed, so one byte serves for both.
  out.u8(flow.half_closed ? static_cast<uint8_t>(flow.closed_by_peer)
                          : (flow.waited + kWaitUnit / 2) / kWaitUnit);
}

void get(Reader& in, ToldFlow& flow) {
  const uint32_t name = in.number(3);
  const uint32_t exit = in.number(3);
  const uint32_t use = in.u16();
  flow.fingerprint = name >> 2;
  flow.state = static_cast<Flow::State>(name % 4);
  if ((use & kHasExit) != 0) flow.exit = exit;
  flow.idle = Seconds(use & kMostIdle);
  flow.closing = (use & kHalfClosed) == kClosing;
  flow.opening = (use & kHalfClosed) == kOpening;
  flow.half_closed = (use & kHalfClosed) == kHalfClosed;
  const uint8_t last = in.u8();
  flow.closed_by_peer = flow.half_closed && last != 0;
  flow.waited = flow.half_closed ? 0s : last * kWaitUnit;
}

void put(Writer& out, const Call& call) {
  out.u32(call.address.value).number(call.fingerprint << 2, 3).number(call.senders, 3).number(call.exit, 3);
  out.u16(std::min<int64_t>(call.age / 1s, UINT16_MAX));
}

void get(Reader& in, Call& call) {
  call.address = {in.u32()};
  call.fingerprint = in.number(3) >> 2;
  call.senders = in.number(3);
  call.exit = in.number(3);
  call.age = Seconds(in.u16());
}

std::vector<ToldFlow> heard(const std::vector<ToldFlow>& all) {
  std::vector<ToldFlow> sound;
  for (const ToldFlow& flow : all) {
    if (sound.size() < kMaxFlows && flow.state <= Flow::State::ended) sound.push_back(flow);
  }
  return sound;
}

}  // namespace tidemesh::exits
