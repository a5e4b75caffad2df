// Decides about the flows that are in no set, or have no exit.
#include "exits/exits.hpp"

namespace tidemesh::exits {
namespace {

constexpr Duration kListenEvery = 100ms;
// A merge fills the links, and a flow that has had no exit at all can spare this much more.
constexpr Duration kSlowAnswer = 2s;
constexpr Duration kOneTry = 150ms;

}  // namespace

// A pause for which the phone was away tells nothing of its flows.
void Exits::listen_afresh(Guest& guest, Time from) {
  guest.arrived = from;
  unsure_.forgive_pauses(guest.address, from);
}

// Nor does one in which the kernel lost copies, or may not yet have taken the phone's packets. A mere stall
// begins nothing afresh, or a daemon that is always late would never finish. The kernel has taken them since
// `by` at the latest.
void Exits::allow_for_stall(Guest& guest, Time by) {
  const bool suspects = std::ranges::any_of(unsure_.of(guest.address), [&](const auto& each) {
    return is_like_a_call(guest, each.first, each.second);
  });
  const bool listening = guest.review_due <= guest.arrived + kCallResumes + (suspects ? kCallProven : 0s);
  if (!listening || context_.now <= guest.review_due + kListenEvery) return;
  look_at_backlog();
  if (loss_found_ >= guest.review_due) {
    listen_afresh(guest, context_.now);
  } else if (heard_until_ >= by && !std::exchange(guest.heard, true)) {
    listen_afresh(guest, by);
  }
}

// A stall hides a roam only if the phone has come back since. Its mere silence must not begin the search
// again, or a daemon that is always late would never finish.
void Exits::look_for_return(Guest& guest) {
  if (context_.now < behind_until_ && guest.sought < resumed_ && forwarding_.has_greeted(guest.address))
    guest.reappeared = context_.now;
}

void Exits::look_at_backlog() {
  const UnsureBacklog backlog = context_.host.unsure_backlog();
  if (!backlog.waiting) heard_until_ = context_.now;
  if (!backlog.lost) return;
  loss_found_ = context_.now;
  context_.count("exits.guesses_overran");
}

void Exits::on_unsure(UnsurePacket packet) {
  heard_until_ = std::max(heard_until_, packet.arrived);
  const auto found = guests_.find(packet.address);
  if (found == guests_.end() || found->second.left != kNever) return;
  if (packet.refusal) {
    if (packet.ends && packet.guess)
      inquests_.on_refused({packet.address, *packet.ends}, packet.fingerprint, *packet.guess, packet.bytes);
    return;
  }
  context_.count("exits.guesses");
  Guest& guest = found->second;
  if (packet.arrived >= guest.arrived && packet.arrived < guest.arrived + kCallResumes) guest.heard = true;
  allow_for_stall(guest, std::max(packet.arrived, guest.arrived));
  if ((guest.seems_away || Flow{packet.fingerprint}.tcp()) &&
      packet.arrived >= std::max(guest.sought, guest.guessed) + kMissesRoams)
    guest.reappeared = packet.arrived;
  look_for_return(guest);
  guest.guessed = packet.arrived;
  const bool may_have_roamed =
      guest.complete && context_.now < behind_until_ && guest.sought < std::min(resumed_, guest.reappeared);
  if (may_have_roamed) {
    seek_afresh(guest, std::nullopt);
    listen_afresh(guest, std::max(packet.arrived, guest.arrived));
  }
  packet.arrived = std::max(packet.arrived, guest.arrived);
  const bool is_back = std::exchange(guest.seems_away, false);
  if (unsure_.add(packet) || is_back || may_have_roamed) review(guest);
}

bool Exits::all_have_answered(const Guest& guest) const {
  return !outlook_.lacks_border() && context_.now >= guest.strange_until &&
         canvass_.all_answered(guest.address);
}

// A trail may still lead to some border, which would take an old call for new.
bool Exits::has_nobody_to_ask(const Guest& guest) const {
  if (context_.now >= guest.doubted_until || !outlook_.binds(true) || outlook_.borders().best(true))
    return false;
  const ExitChoice choice = outlook_.choice();
  return choice.last || choice.best[1];
}

bool Exits::may_have_unknown_flows(const Guest& guest) const {
  const bool may_have_crossed = outlook_.divided() && !(guest.came_straight && outlook_.long_divided());
  return may_have_crossed || context_.now < guest.strange_until ||
         !(guest.vouched || canvass_.all_answered(guest.address));
}

Time Exits::wary_until(const Guest& guest) const {
  return !guest.newcomer && may_have_unknown_flows(guest) ? guest.arrived + kCallResumes : Time::min();
}

bool Exits::is_like_a_call(const Guest& guest, uint32_t fingerprint, const Unsure::Record& record) {
  return (record.first < guest.arrived + kCallResumes || guest.broken_off.contains(fingerprint)) &&
         record.longest_pause < kCallPause;
}

// The kernel would take such a flow for new as soon as the set was complete.
bool Exits::is_undecided(const Guest& guest, const std::vector<Flow>& flows) const {
  return std::ranges::any_of(unsure_.of(guest.address), [&](const auto& each) {
    return !Flow{each.first}.tcp() && find(flows, each.first) == nullptr;
  });
}

// A flow that waits, and that every border has disowned, is in an overflow if there is one. Otherwise a
// stream was no old call after all.
void Exits::place_disowned(const Guest& guest, std::vector<Flow>& flows) const {
  if (!all_have_answered(guest)) return;
  for (Flow& flow : flows) {
    if (!unplaced(flow)) continue;
    if (const Flow* overflow = find(flows, flow.kind())) {
      flow.exit = overflow->exit;
    } else if (!flow.tcp() && !guest.brought_unplaced) {
      flow.exit = outlook_.borders().best(flow.v4());
    }
  }
}

// Adds those that nobody knows, once that is clear: as new, or as waiting for a border that is out of reach.
Time Exits::place_unsure(Guest& guest, std::vector<Flow>& flows) {
  const Time now = context_.now;
  Time due = kNever;
  std::vector<uint32_t> given_up;
  for (const auto& [fingerprint, record] : unsure_.of(guest.address)) {
    if (find(flows, fingerprint) != nullptr) continue;
    Flow flow{.fingerprint = fingerprint, .ends = record.ends};
    const bool binds = outlook_.wraps() && outlook_.binds(flow.v4());
    if (!guest.complete && binds) continue;
    // A flow that can change its exit waits only until the old router's word is overdue.
    if (!guest.complete && outlook_.wraps() && guest.reminders == 1 && now < guest.remind_at) {
      due = std::min(due, guest.remind_at);
      continue;
    }
    const bool like_a_call = is_like_a_call(guest, fingerprint, record);
    const bool lone = record.is_lone(fingerprint);
    if (binds && (flow.tcp() || (like_a_call && may_have_unknown_flows(guest)))) {
      if (!lone) canvass_.open(guest.address);
      if (!all_have_answered(guest)) flow.state = State::waiting;
    }
    Time answered = flow.state == State::waiting && !lone ? canvass_.done_at(guest.address) : now;
    if (binds && flow.ends) {
      inquests_.open({guest.address, *flow.ends});
      answered = std::max(answered, inquests_.done_at({guest.address, *flow.ends}));
    }
    if (now < answered) {
      due = std::min(due, answered);
      continue;
    }
    if (flow.state == State::waiting && !flow.tcp() && record.last < record.first + kCallProven) {
      // It may be a call whose phone has left, so its packets are dropped. A new connection sends them again.
      if (heard_until_ >= record.last + kCallPause) given_up.push_back(fingerprint);
      due = std::min(due, now + kListenEvery);
      continue;
    }
    const Flow* overflow = find(flows, flow.kind());
    if (overflow != nullptr && (guest.vouched || flow.state == State::open)) {
      flow.exit = overflow->exit;
    } else if (flow.state == State::open && binds && has_nobody_to_ask(guest)) {
      flow.state = State::waiting;
      guest.strays.push_back(fingerprint);
    } else if (flow.state == State::open) {
      flow.exit = outlook_.best_for(flow);
    }
    guest.broken_off.erase(fingerprint);
    flows.push_back(flow);
  }
  for (const uint32_t fingerprint : given_up) give_up(guest, fingerprint);
  return due;
}

// A stream that stops may have left with its phone, and is tested again if it comes back.
void Exits::give_up(Guest& guest, uint32_t fingerprint) {
  const Unsure::Record& record = unsure_.of(guest.address).at(fingerprint);
  if (!record.is_lone(fingerprint) && guest.guessed < record.last + kOneTry) guest.seems_away = true;
  guest.broken_off.erase(fingerprint);
  if (record.last >= record.first + kCallResumes && guest.broken_off.size() < kMostFlows)
    guest.broken_off.insert(fingerprint);
  unsure_.discard(guest.address, fingerprint);
}

// A flow that began with no border in reach may have left by one all the same.
Time Exits::place_strays(Guest& guest, std::vector<Flow>& flows) {
  const std::optional<ExitId> best = outlook_.borders().best(true);
  // The kernel would give it this, which may be a best exit that has just been lost.
  const std::optional<ExitId> offered = outlook_.choice().best[1];
  const std::vector<uint32_t> before = std::exchange(guest.strays, {});
  const auto answered_at = [&] {
    const Time done = canvass_.done_at(guest.address);
    const bool overdue = done != kNever && !canvass_.all_answered(guest.address);
    return std::max(overdue ? done + kSlowAnswer : done, outlook_.settles_at());
  };
  const bool answered = !guest.strays_unasked && answered_at() <= context_.now;
  for (Flow& flow : flows) {
    if (flow.exit || flow.overflow()) continue;
    if (flow.state == State::open && offered && outlook_.wraps() && outlook_.binds(flow.v4())) {
      flow.state = State::waiting;
      canvass_.forget(guest.address);
    } else if (std::ranges::count(before, flow.fingerprint) == 0) {
      continue;
    } else if (best ? answered : !offered && !has_nobody_to_ask(guest)) {
      flow.exit = best;
      flow.state = State::open;
      continue;
    }
    guest.strays.push_back(flow.fingerprint);
  }
  if (guest.strays.empty()) return kNever;
  // The borders' time to answer begins when one comes into reach.
  if (std::exchange(guest.strays_unasked, !best)) canvass_.forget(guest.address);
  if (!offered) return kNever;
  canvass_.open(guest.address);
  return best ? answered_at() : context_.now + kListenEvery;
}

// `known` are the flows that a border may have let a guess out for.
void Exits::release_unsure(const Guest& guest, const std::vector<Flow>& known,
                           const std::vector<Flow>& placed) {
  if (unsure_.of(guest.address).empty()) return;
  const std::vector<Flow> bound = forwarding_.flows(FlowSide::hosted, guest.address);
  Time latest = Time::min();
  for (const auto& [fingerprint, record] : unsure_.of(guest.address)) latest = std::max(latest, record.last);
  for (const Flow& flow : placed) {
    if (!unsure_.of(guest.address).contains(flow.fingerprint)) continue;
    // A phone that is kept waiting tries again, and a crowd's earlier tries would fill the links.
    const bool superseded = find(known, flow.fingerprint) == nullptr && find(known, flow.kind()) == nullptr &&
                            unsure_.of(guest.address).at(flow.fingerprint).last + kOneTry < latest;
    // An unplaced flow's packets would only come back as guesses.
    if (superseded || unplaced(flow) || find(bound, flow.fingerprint) == nullptr) {
      unsure_.discard(guest.address, flow.fingerprint);
      continue;
    }
    const bool passes = find(known, flow.fingerprint) != nullptr && flow.idle < kLately;
    unsure_.release(guest.address, flow.fingerprint, passes ? flow.exit : std::nullopt);
  }
}

}  // namespace tidemesh::exits
