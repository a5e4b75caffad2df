#include "exits/waits.hpp"

namespace tidemesh::exits {
namespace {

// New datagrams cannot be told from those of an overflow, and must get out within two seconds.
constexpr Duration kOverflowPatience = 1s;

}  // namespace

Duration Waits::waited(uint32_t fingerprint, Time now) const {
  const auto found = since_.find(fingerprint);
  return found != since_.end() ? std::min(now - found->second, kPatience) : 0s;
}

void Waits::resume(uint32_t fingerprint, Time since) {
  Time& known = since_.try_emplace(fingerprint, since).first->second;
  known = std::max(known, since);
}

Time Waits::judge(std::span<Flow> flows, const Outlook& outlook, Time now) {
  std::map<uint32_t, Time> still;
  Time next = kNever;
  for (Flow& flow : flows) {
    const bool stray = !flow.exit && (flow.state == Flow::State::open || !outlook.wraps());
    // A stray may have had a way out, along a trail or at another router, and must not hang for ever.
    const bool lost = stray ? flow.v4() && !flow.overflow() && outlook.stranded()
                            : !flow.exit || !outlook.keeps(*flow.exit, flow.v4());
    flow.state = Flow::State::open;
    if (!lost) continue;
    const Time since = now - waited(flow.fingerprint, now);
    const bool shared = flow.overflow() && !flow.tcp();
    const Time limit = since + (shared ? kOverflowPatience : kPatience);
    if ((flow.exit && !outlook.binds(flow.v4(), *flow.exit)) || (shared && now >= limit)) {
      flow.exit = outlook.borders().best(flow.v4());
      continue;
    }
    still[flow.fingerprint] = since;
    const Flow::State meanwhile = stray ? Flow::State::open : Flow::State::waiting;
    flow.state = now < limit ? meanwhile : Flow::State::ended;
    // The kernel gives a flow that leaves the overflow the same state.
    if (flow.overflow()) next = std::min(next, now + kOverflowPatience);
    if (now < limit) next = std::min(next, limit);
  }
  since_ = std::move(still);
  return next;
}

}  // namespace tidemesh::exits
