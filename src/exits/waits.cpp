#include "exits/waits.hpp"

namespace tidemesh::exits {
namespace {

// New datagrams cannot be told from those of an overflow, and must get out within two seconds.
constexpr Duration kOverflowPatience = 1s;
// One that has gone unanswered for longer may expect no answer.
constexpr Duration kYoung = 3s;
// An exit that is out of reach may only be restarting, and still bring an answer.
constexpr Duration kTimeToAnswer = 400ms;

// From when a flow may take another exit at its next try. It has never been answered, and so may have begun
// after its exit failed. One that is down may only be restarting.
Time may_try_another_at(const Flow& flow, const Outlook& outlook) {
  if (!flow.opening || flow.tcp() || !flow.exit) return kNever;
  const mesh::Borders::Entry* exit = outlook.borders().find(*flow.exit);
  if (exit == nullptr || (flow.idle >= kYoung && flow.state != Flow::State::waiting)) return kNever;
  if (!exit->anchor) {
    const bool has_choice = outlook.borders().best(flow.v4()) && exit->lost != kNever;
    return has_choice ? exit->lost + kTimeToAnswer : kNever;
  }
  const bool doubted =
      exit->upstream.of(flow.v4()) == Upstream::doubtful && !outlook.trusts(*flow.exit, flow.v4());
  return doubted ? Time::min() : kNever;
}

// No exit is known to work for it, and a phone that is told would go on in IPv4.
bool is_stranded_in_ipv6(const Flow& flow, const Outlook& outlook) {
  const auto works = [&](bool v4) { return outlook.works(outlook.borders().best(v4), v4); };
  return !flow.v4() && !works(false) && works(true);
}

}  // namespace

Duration Waits::waited(uint32_t fingerprint, Time now) const {
  const auto found = since_.find(fingerprint);
  return found != since_.end() ? std::min(now - found->second, kPatience) : 0s;
}

void Waits::resume(uint32_t fingerprint, Time since) {
  Time& known = since_.try_emplace(fingerprint, since).first->second;
  known = std::max(known, since);
}

void Waits::forget(uint32_t fingerprint) {
  since_.erase(fingerprint);
  given_up_.erase(fingerprint);
}

std::vector<TcpEnds> Waits::forget_renewed(std::span<const Flow> flows) {
  std::vector<TcpEnds> renewed;
  for (const Flow& flow : flows) {
    if (flow.state != Flow::State::open || held_.erase(flow.fingerprint) == 0) continue;
    forget(flow.fingerprint);
    if (flow.ends) renewed.push_back(*flow.ends);
  }
  return renewed;
}

void Waits::restart(Time now) {
  for (auto& [fingerprint, since] : since_) since = now;
}

Time Waits::judge(std::span<Flow> flows, const Outlook& outlook, Time now) {
  std::map<uint32_t, Time> still;
  Time next = kNever;
  held_.clear();
  for (Flow& flow : flows) {
    if (given_up_.contains(flow.fingerprint)) {
      flow.state = Flow::State::ended;
      held_.insert(flow.fingerprint);
      continue;
    }
    if (flow.overflow() && flow.tcp() && flow.exit)
      flow.half_closed = !outlook.welcomes(*flow.exit, flow.v4());
    const Time since = now - waited(flow.fingerprint, now);
    const Time may_leave_at = may_try_another_at(flow, outlook);
    const bool may_leave = now >= may_leave_at;
    const bool stray = !flow.exit && (flow.state == Flow::State::open || !outlook.wraps());
    // A stray may have had a way out, along a trail or at another router, and must not hang for ever.
    const bool lost = stray ? flow.v4() && !flow.overflow() && outlook.stranded()
                            : !flow.exit || may_leave || !outlook.keeps(*flow.exit, flow.v4()) ||
                                  outlook.ends_behind_others(flow);
    flow.state = Flow::State::open;
    if (!lost || outlook.ends_behind_its_exit(flow)) continue;
    const bool shared = flow.overflow() && !flow.tcp();
    const Time limit = since + (shared ? kOverflowPatience : kPatience);
    const bool moves =
        flow.exit && !outlook.binds(flow.v4(), *flow.exit) && !is_stranded_in_ipv6(flow, outlook);
    if (moves || (shared && now >= limit)) {
      flow.exit = outlook.best_for(flow);
      continue;
    }
    still[flow.fingerprint] = since;
    // It stays open, so that the kernel goes on looking for its first answer.
    if (!may_leave && may_leave_at != kNever) {
      next = std::min(next, may_leave_at);
      continue;
    }
    if (!stray) flow.opening = may_leave;
    const Flow::State meanwhile = stray ? Flow::State::open : Flow::State::waiting;
    flow.state = now < limit ? meanwhile : Flow::State::ended;
    if (flow.state != Flow::State::open) held_.insert(flow.fingerprint);
    // The kernel gives a flow that leaves the overflow the same state.
    if (shared) next = std::min(next, now + kOverflowPatience);
    if (now < limit) next = std::min(next, limit);
  }
  since_ = std::move(still);
  std::erase_if(given_up_, [&](uint32_t fingerprint) { return !held_.contains(fingerprint); });
  return next;
}

}  // namespace tidemesh::exits
