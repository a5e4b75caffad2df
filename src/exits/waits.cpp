#include "exits/waits.hpp"

#include <utility>

namespace tidemesh::exits {
namespace {

constexpr Duration kPatience = kWaitForExit;
constexpr Duration kLongestBlink = 10s;
constexpr Duration kTick = 500ms;
// A phone's hints follow it once the roam's own messages are out of the way.
constexpr Duration kHandAfter = 3s;
constexpr Duration kCalmReview = 30s;
constexpr Duration kKeptForAbsent = 3min;
// A daemon that has started, or has been stopped, has heard of every border by then.
constexpr Duration kTimeToHear = 3s;
// A datagram flow that has been silent for longer may have worked beyond a split.
constexpr Duration kShortestVisit = 2s;

bool is_open_connection(const Hint& hint) { return hint.ends && !hint.ends->closed(); }

bool has_lapsed(const Hint& hint) {
  constexpr Duration kIdleConnection = 2h + 4min;  // RFC 5382, REQ-5
  const bool lasts = is_open_connection(hint) && (hint.confirmed || hint.waited);
  return hint.idle > (lasts ? kIdleConnection : kCalmReview);
}

// A phone is prodded whenever this changes: at pauses that double to 4 s, then at each tick once its patience
// is over, and then seldom, since its socket may be gone.
int64_t round_of(Duration waited) {
  if (waited < 0s) return -1;
  if (waited < 4s) return std::bit_width(static_cast<uint64_t>(waited / kTick));
  if (waited < kPatience) return 3 + waited / 4s;
  return std::min(waited, kPatience + 12 * kTick) / kTick + waited / kCalmReview;
}

bool is_after(uint32_t number, uint32_t other) { return static_cast<int32_t>(number - other) > 0; }

// Whether the old router's wait goes on here, since the flow has made no progress.
bool continues(const Hint& here, const Hint& old) {
  if (!old.waited) return false;
  if (!here.ends || !old.ends)
    return (here.waited || !here.confirmed) && old.idle - here.waited.value_or(0s) < kShortestVisit;
  return here.ends->acknowledged == old.ends->acknowledged && !is_after(here.ends->sent, old.ends->sent + 1);
}

}  // namespace

Waits::Waits(Context& context, const table::Table& table, mesh::Mesh& mesh, const Outlook& outlook,
             Lists& lists)
    : context_(context),
      table_(table),
      mesh_(mesh),
      outlook_(outlook),
      lists_(lists),
      tables_(context.host.exit_tables()),
      reviewed_(context.now),
      informed_at_(context.now + kTimeToHear) {
  lists.on_exit_changed = [this] { review_within(0s); };
  lists.on_departure = [this] { review_within(kHandAfter); };
  review_within(kCalmReview);
}

void Waits::on_stalled(Duration stall) {
  if (stall >= kShortestVisit) informed_at_ = context_.now + kTimeToHear;
}

void Waits::poll() {
  if (const uint32_t refusals = tables_.refusals(); std::exchange(refusals_, refusals) != refusals)
    review_within(0s);
}

void Waits::review_within(Duration delay) {
  const Time due = std::max(context_.now + delay, reviewed_ + kTick);
  if (due < reviewing_.due()) reviewing_.set(context_.timers, due, [this] { review(); });
}

void Waits::review() {
  const Time now = context_.now;
  const Duration since_review = now - std::exchange(reviewed_, now);
  review_within(context_.restarting ? kTick : kCalmReview);
  if (context_.restarting) return;
  std::map<Ipv4, Time> absent;
  std::map<Anchor, std::vector<Hint>> parcels;
  for (const Hint& hint : tables_.hints()) {
    if (has_lapsed(hint)) {
      tables_.forget(hint);
    } else if (lists_.hosts(hint.owner)) {
      if (judge(hint, since_review)) review_within(kTick);
    } else {
      const Time left = absent[hint.owner] = absent_since_.try_emplace(hint.owner, now).first->second;
      const bool matters =
          is_open_connection(hint) ? hint.confirmed || hint.waited : !hint.ends && hint.waited;
      if (!matters || left < now - kKeptForAbsent || !context_.settings.pool.leasable(hint.owner)) {
        tables_.forget(hint);
        continue;
      }
      review_within(hint.waited && left > now - kHandAfter ? kTick : kHandAfter);
      const table::Location location = table_.location(hint.owner);
      if (location.known() && mesh_.next_hop(location.anchor)) parcels[location.anchor].push_back(hint);
    }
  }
  absent_since_ = std::move(absent);
  for (const auto& parcel : parcels) {
    in_runs(parcel.second, mesh::kMaxPayload / Hints::kLongestHint,
            [&](std::vector<Hint> some) { mesh_.send_routed(parcel.first, encode(Hints{std::move(some)})); });
  }
}

// By its latest refusal.
bool Waits::is_hopeless(const Hint& hint) const {
  return hint.refused && hint.waited && context_.now - *hint.refused >= informed_at_ &&
         *hint.waited - *hint.refused >= kPatience;
}

// The last way out keeps its connections, though it cannot vouch for its provider. Another's blink makes none
// the last.
bool Waits::has_last_resort(const Hint& hint) const {
  const Duration blink = outlook_.alone() ? 0s : kLongestBlink;
  const ExitId exit = hint.exit.value();
  // The phone must be prodded until such a border has said whether it still has the connection.
  if (outlook_.forgot_at(exit) > context_.now - kPatience) return false;
  return outlook_.keeps_flows(exit, hint.flow.v4()) && !outlook_.is_sound(exit, hint.flow.v4()) &&
         outlook_.changed_at(exit) <= context_.now - blink && hint.refused.value_or(blink) >= blink;
}

// For a connection that has lost an exit with no NAT, in a district where the kernels cannot take that for
// granted.
std::optional<ExitId> Waits::heir_of(const Hint& hint) const {
  if (!hint.ends || !hint.confirmed || !hint.exit || hint.ended || !outlook_.translated(hint.flow.v4()) ||
      outlook_.translates(*hint.exit) || (outlook_.live(*hint.exit, true) && !hint.disowned))
    return std::nullopt;
  for (const ExitId exit : lists_.plan_of(hint.owner)->back().borders) {
    if (outlook_.is_sound(exit, true) && !outlook_.translates(exit)) return exit;
  }
  return std::nullopt;
}

bool Waits::judge(Hint hint, Duration since_review) {
  if (hint.ends && hint.ends->closed()) return false;
  if (const std::optional<ExitId> heir = heir_of(hint)) {
    std::tie(hint.exit, hint.disowned) = std::pair(heir, false);
    hint.waited = hint.refused = std::nullopt;
    tables_.keep(hint);
    tables_.prod(hint);
    return false;
  }
  const Time now = context_.now;
  const auto state = [&] {
    return std::tuple(hint.waited.has_value(), hint.refused.has_value(), hint.ended);
  };
  const auto before = state();
  if (hint.ends && hint.exit) {
    // The phone's answer to a prod will show whether its border still has it.
    if (!hint.refused && now - hint.idle < outlook_.forgot_at(*hint.exit)) {
      hint.refused = hint.waited = hint.waited.value_or(0s);
    } else if (!outlook_.borders().serves(*hint.exit, hint.flow.v4())) {
      hint.waited = hint.waited.value_or(0s);
    } else if (!hint.ended && !hint.refused && outlook_.is_sound(*hint.exit, hint.flow.v4())) {
      hint.waited.reset();
    } else if (!hint.ended && has_last_resort(hint)) {
      hint.waited = hint.refused = std::nullopt;
    }
  }
  if (hint.refused) hint.waited = hint.waited.value_or(0s);
  if (!hint.ended && (hint.disowned || is_hopeless(hint))) {
    hint.ended = true;
    context_.count("exits.flows_ended");
  }
  const bool changed = state() != before;
  if (changed) tables_.keep(hint);
  if (!hint.waited || !hint.ends) return hint.waited.has_value();
  // Until then, a connection can do nothing but wait for an exit that translates it.
  const bool has_a_use = hint.refused || *hint.waited >= kPatience || !outlook_.translated(hint.flow.v4());
  if (has_a_use && (changed || round_of(*hint.waited) != round_of(*hint.waited - since_review)))
    tables_.prod(hint);
  return true;
}

// The phone may have moved on, and they then follow it from here.
void Waits::on_message(RouterId from, const Hints& handed) {
  HintsTaken taken;
  for (const Hint& old : handed.hints) {
    taken.flows.push_back({old.owner, old.flow});
    if (!context_.settings.pool.leasable(old.owner) || old.flow.tcp() != old.ends.has_value()) continue;
    std::optional<Hint> here = tables_.hint(old.owner, old.flow);
    if (here && continues(*here, old)) {
      here->waited = std::max(here->waited, old.waited);
      if (!here->ends && !here->refused) here->refused = old.refused;
    }
    if (here && old.ends && old.confirmed && old.exit && !here->confirmed &&
        here->exit.value_or(*old.exit) == old.exit) {
      std::tie(here->exit, here->confirmed) = std::pair(old.exit, true);
      // What the phone has sent from here has had no receipt, so it is prodded until one comes.
      here->refused = here->refused.value_or(here->idle);
    }
    if (here && here->ends && old.ends && is_after(old.ends->settled, here->ends->settled))
      here->ends->settled = old.ends->settled;
    tables_.keep(here.value_or(old));
    const bool calm = !old.waited && !(here && here->refused) && old.exit &&
                      outlook_.borders().serves(*old.exit, old.flow.v4()) &&
                      outlook_.forgot_at(*old.exit) <= context_.now - old.idle;
    if (!calm || !lists_.hosts(old.owner)) review_within(calm ? kHandAfter : 0s);
  }
  mesh_.send_routed(from, encode(taken));
}

void Waits::on_message(RouterId /*from*/, const HintsTaken& taken) {
  for (const auto& [owner, flow] : taken.flows) {
    if (!lists_.hosts(owner)) tables_.forget({owner, flow});
  }
}

}  // namespace tidemesh::exits
