// Seeks a phone's flows when no handover brings them, and takes the borders' word.
#include "exits/exits.hpp"

namespace tidemesh::exits {
namespace {

constexpr unsigned kReminders = 3;
constexpr Duration kLongestReminder = 300ms;
// Time for a dead router to be found so, after which the borders need no question. A datagram that is held
// can spare less of it.
constexpr Duration kFoundDead = 2s;
constexpr Duration kLoneDatagramSpares = 400ms;
// The flood can take over a second to cross a district.
constexpr Duration kFarBorderSpeaks = 500ms;
// A server repeats its answer just as the phone repeats its SYN, which must therefore take the same exit.
constexpr Duration kHandshake = 5s;

}  // namespace

void Exits::seek_afresh(Guest& guest, std::optional<RouterId> old_router) {
  guest.complete = guest.vouched = guest.newcomer = guest.came_straight = false;
  guest.old_router = old_router;
  guest.reminders = 0;
  guest.sought = guest.remind_at = context_.now;
  guest.orphaned = kNever;
  guest.doubted_until = context_.now + kDatagramLife;
  guest.all_answered = 0;
  canvass_.forget(guest.address);
}

// A deadline vouches for nothing, so a border that has not answered is asked when it comes into reach.
void Exits::settle_doubt(Guest& guest) {
  const Time until = guest.doubted_until;
  if (!guest.complete || context_.now >= until || !outlook_.wraps() || !outlook_.binds(true)) return;
  if (canvass_.all_answered(guest.address)) {
    guest.asked = guest.all_answered = outlook_.reach();
    if (!outlook_.lacks_border() && context_.now >= guest.strange_until) guest.doubted_until = Time::min();
  } else if (outlook_.reaches_beyond(guest.asked)) {
    seek_afresh(guest, std::nullopt);
    guest.doubted_until = until;
    canvass_.open(guest.address);
  } else {
    guest.asked = outlook_.reach();
  }
}

void Exits::on_roam(Ipv4 address, Anchor from, Anchor to) {
  if (outlook_.wraps() && outlook_.borders().find(context_.id.hardware()) != nullptr)
    herald_.on_roam(address, from, to);
}

void Exits::on_message(RouterId from, const Orphans& orphans) {
  if (from != context_.id) mesh_.send_routed(from, encode(receipt_for(orphans)));
  if (orphans.more) heralded_until_ = context_.now + kLongestWait;
  for (const LetOut::Phone& phone : orphans.phones) {
    const auto found = guests_.find(phone.address);
    if (found != guests_.end() && !found->second.vouched) on_let_out(from.hardware(), phone, orphans.calls);
  }
}

void Exits::on_message(RouterId from, const LetOut& answer) {
  if (answer.round >= AskBorder::kForInquest) return inquests_.on_message(from, answer);
  canvass_.on_message(from, answer);
}

void Exits::note_calls(Guest& guest, std::span<const Call> calls) const {
  for (const Call& call : calls) {
    if (call.address != guest.address) continue;
    const Flow flow{call.fingerprint, call.senders};
    if (flow.tcp() || flow.overflow() || forwarding_.is_anothers(flow, guest.phone)) continue;
    const auto known = std::ranges::find(guest.copied, call.fingerprint, &Call::fingerprint);
    if (known != guest.copied.end()) {
      if (call.age < known->age) *known = call;
    } else if (guest.copied.size() < kMostFlows) {
      guest.copied.push_back(call);
    }
  }
}

// A copy may be minutes old, so any other word comes first.
void Exits::take_copies(Guest& guest, std::vector<Flow>& flows) {
  std::vector<ToldFlow> news;
  for (const Call& call : std::exchange(guest.copied, {})) {
    const Flow* known = find(flows, call.fingerprint);
    if (known != nullptr ? !known->exit : !guest.vouched)
      news.push_back(
          told({call.fingerprint, call.exit, kLately}, guest.waits.waited(call.fingerprint, context_.now)));
  }
  take_news(guest, news, flows);
}

void Exits::on_let_out(ExitId border, const LetOut::Phone& phone, std::span<const Call> calls) {
  Guest& guest = guests_.at(phone.address);
  note_calls(guest, calls);
  std::vector<Flow> known;
  if (guest.waits.any()) known = forwarding_.flows(FlowSide::hosted, guest.address);
  std::vector<ToldFlow> news;
  for (ToldFlow& flow : heard(phone.flows)) {
    if (forwarding_.is_anothers(flow, guest.phone)) continue;
    flow.exit = border;
    // A border knows of no wait, so word of the exit that a flow already waits for begins none afresh.
    const Flow* ours = find(known, flow.fingerprint);
    if (ours != nullptr && ours->exit == border)
      flow.waited = guest.waits.waited(flow.fingerprint, context_.now);
    const bool may_have_moved =
        flow.overflow() || (flow.opening && flow.idle > kHandshake) || (!flow.tcp() && flow.idle > kLately);
    if ((may_have_moved || guest.complete) && guest.stale.size() < kMostFlows) {
      guest.stale.emplace_back(context_.now, flow);
    } else {
      news.push_back(flow);
    }
  }
  if (!news.empty() || guest.complete || canvass_.done_at(guest.address) <= context_.now)
    review(guest, std::move(news));
}

// A border may name a flow that has since been ended, or a rival phone's that it got with no wrapping. It
// cannot overrule the old router, nor move a flow that is in use here.
void Exits::take_borders_word(Guest& guest, const std::vector<Flow>& known,
                              std::vector<ToldFlow>& news) const {
  for (auto& [when, flow] : std::exchange(guest.stale, {})) {
    flow.idle += context_.now - when;
    const Flow* ours = find(known, flow.fingerprint);
    const bool placed = ours != nullptr && ours->exit;
    const bool in_use = placed && !flow.overflow() && ours->idle < context_.now - guest.sought;
    if (guest.vouched ? !placed && !flow.overflow() : !in_use) news.push_back(flow);
  }
}

// The old router hands the flows over unasked, and so do the borders if it is out of reach. They cannot know
// of any other failure, and then must be asked.
Time Exits::seek_flows(Guest& guest) {
  if (guest.complete || !outlook_.wraps()) return kNever;
  const Time now = context_.now;
  if (guest.old_router == context_.id) guest.old_router.reset();
  const auto anchor = guest.old_router ? mesh_.find(*guest.old_router) : std::nullopt;
  const bool in_reach = anchor && mesh_.next_hop(*anchor);
  const Time reminder = in_reach ? remind_old_router(guest, *anchor) : kNever;
  const Time needed = borders_needed_at(guest, in_reach);
  if (in_reach || !guest.old_router) {
    guest.orphaned = kNever;
    if (needed <= now) canvass_.open(guest.address);
  } else {
    guest.orphaned = std::min(guest.orphaned, now);
  }
  Time done = canvass_.done_at(guest.address);
  if (guest.orphaned != kNever)
    done = std::min(done, std::max(guest.orphaned + kLongestWait, needed + kFarBorderSpeaks));
  // No packet is held for longer, however late the old router was given up.
  done = std::min(done, borders_needed_at(guest, false) + kLongestWait);
  // But borders that were asked late still get their time.
  if (const Time answered = canvass_.done_at(guest.address); answered != kNever)
    done = std::max(done, answered - kLoneDatagramSpares);
  done = std::max(done, allow_for_herald(guest));
  if (outlook_.lacks_border()) done = std::max(done, rejoins_by_);
  if (now < done) return std::min({done, reminder, needed > now ? needed : kNever});
  // A late daemon first reads what has come meanwhile, and only then runs its timers.
  if (guest.review.due() <= now && !canvass_.all_answered(guest.address)) return now;
  guest.complete = true;
  guest.asked = outlook_.reach();
  settle_doubt(guest);
  return kNever;
}

// While a border is still telling of a crowd, its silence about one phone shows nothing. One whose packets
// are held is asked about, out of turn.
Time Exits::allow_for_herald(const Guest& guest) {
  if (guest.orphaned == kNever || context_.now >= heralded_until_) return Time::min();
  if (!unsure_.of(guest.address).empty()) canvass_.open(guest.address);
  return std::min(heralded_until_, canvass_.done_at(guest.address));
}

Time Exits::remind_old_router(Guest& guest, Anchor anchor) {
  if (guest.reminders > kReminders) return kNever;
  if (guest.remind_at <= context_.now) {
    if (guest.reminders > 0) mesh_.send_routed(anchor, encode(WantFlows{guest.address, guest.phone}));
    guest.remind_at = context_.now + std::min(mesh_.timeout(anchor, guest.reminders++), kLongestReminder);
  }
  return guest.remind_at;
}

Time Exits::borders_needed_at(const Guest& guest, bool old_router_may_answer) const {
  Time needed = guest.sought + kFoundDead;
  for (const auto& [fingerprint, record] : unsure_.of(guest.address)) {
    if (!outlook_.binds(Flow{fingerprint}.v4())) continue;
    const bool urgent = !old_router_may_answer || (guest.reminders > 1 && !record.is_lone(fingerprint));
    needed = std::min(needed, record.held_since + (urgent ? 0s : kLoneDatagramSpares));
  }
  return needed;
}

}  // namespace tidemesh::exits
