#include "exits/exits.hpp"

namespace tidemesh::exits {
namespace {

constexpr size_t kMaxDeparted = 2048;
constexpr Duration kSweepEvery = 5s;
constexpr uint32_t kSweepsBetweenReadings = 256;
// A set is kept for a new router that has not had it yet, or longer for a phone that is off the air.
constexpr Duration kKeptForHeir = 5s;
constexpr Duration kKeptForPhone = 3min;
constexpr Duration kLongestCatchUp = 10s;
constexpr Duration kTimeToRejoin = 500ms;
constexpr Duration kNextTurn = 1ms;

// The far end knows a connection by the exit that it has used last. A lone SYN may have been repeated since.
bool outdates(const Flow& news, const Flow& known) {
  if (!news.exit || !known.exit) return news.exit.has_value();
  if (news.tcp() && news.opening != known.opening) return known.opening && !news.closing;
  return news.idle < known.idle || (known.state != Flow::State::open && news.exit != known.exit);
}

}  // namespace

Exits::Exits(Context& context, mesh::Mesh& mesh, mesh::Borders& borders, Ipv4 outbound, Probe probe,
             Mirror::IsCutOff is_cut_off)
    : context_(context),
      mesh_(mesh),
      forwarding_(context.host.forwarding()),
      probe_(std::move(probe)),
      outlook_(context, borders),
      ledger_(context, mesh, borders, std::move(is_cut_off)),
      canvass_(context, mesh, borders, ledger_, std::bind_front(&Exits::on_let_out, this)),
      inquests_(context, mesh, outlook_, std::bind_front(&Exits::review_soon, this)),
      herald_(context, mesh, ledger_, [this](const Orphans& orphans) { on_message(context_.id, orphans); }),
      unsure_(context) {
  borders.watch([this] { on_borders_changed(); });
  // Only a graceful restart leaves this router flows of its own.
  context_.after(starting_, 0s, [this, outbound] {
    on_arrived(
        {.address = outbound, .from = context_.restarting ? Arrival::From::here : Arrival::From::nowhere});
    sweep();
  });
}

std::optional<Mac> Exits::phone_at(Ipv4 address) const {
  const auto found = guests_.find(address);
  return found != guests_.end() ? std::optional(found->second.phone) : std::nullopt;
}

void Exits::on_arrived(const Arrival& arrival) {
  const Ipv4 address = arrival.address;
  if (phone_at(address).value_or(arrival.phone) != arrival.phone) forget(address);
  const bool met = guests_.contains(address);
  Guest& guest = guests_[address];
  if (!met) guest.sought = context_.now;
  // A rival's location that is outbid at once was no roam.
  const bool stayed = arrival.from == Arrival::From::here ||
                      (arrival.after_rival && met && guest.left > context_.now - kCallPause);
  allow_for_absence(guest);
  if (std::exchange(guest.left, kNever) != kNever) --departed_;
  guest.address = address;
  guest.phone = arrival.phone;
  guest.seems_away = false;
  if (context_.now > guest.arrived + kCallResumes) guest.newcomer = guest.came_straight = false;
  // Its later guesses may have been read first.
  const bool listened =
      arrival.greeted != kNever && (guest.heard || arrival.greeted > guest.arrived + kCallResumes);
  listen_afresh(guest, listened ? std::max({arrival.greeted, guest.arrived, guest.guessed}) : context_.now);
  guest.heard = listened;
  if (guest.prodding.due() != kNever) prod_afresh(guest);
  const std::vector<Flow> flows = forwarding_.flows(FlowSide::hosted, address);
  if (!met) guest.brought_unplaced = std::ranges::any_of(flows, unplaced);
  // A busy phone asks for its gateway twice a minute, which must not keep its idle flows waiting for ever.
  const bool was_silent = are_silent(flows);
  for (const Flow& flow : flows) {
    note_exit(flow);
    if ((outlook_.wraps() || outlook_.stranded()) && was_silent && may_have_worked_elsewhere(guest, flow))
      guest.waits.resume(flow.fingerprint, context_.now);
  }
  if (!stayed || guest.heir) {
    seek_afresh(guest, arrival.old_router);
    guest.complete = guest.vouched = guest.newcomer = arrival.from == Arrival::From::nowhere;
    if (guest.newcomer) guest.doubted_until = Time::min();
    guest.old_version = arrival.old_version;
    guest.heir.reset();
  }
  const bool has_stock_uplink = !outlook_.borders().best(true) && outlook_.borders().has_default_route();
  if (arrival.stranger && outlook_.binds(true) && !has_stock_uplink) {
    guest.strange_until = context_.now + Waits::kPatience;
    if (outlook_.hear_of(std::nullopt)) sweep();
  }
  // It may have begun flows beyond a split since the borders answered.
  if (guest.vouched || (guest.complete && outlook_.divided())) canvass_.forget(address);
  // At the end of a restart, the kernel must not go by what was known before these flows.
  if (sweeping_.due() <= context_.now) sweep();
  // A wait may have ended while it was away.
  if (!outlook_.wraps() && !guest.waits.any()) return check_translations(guest, flows);
  // The review takes over from the kernel's own test for a call.
  if (guest.complete && context_.now >= behind_until_) forwarding_.bind_flows(address, {}, false);
  review(guest);
}

void Exits::on_stalled(Duration stall) {
  if (stall < kMissesRoams) return;
  resumed_ = context_.now;
  behind_until_ = std::max(behind_until_, resumed_ + std::min(stall, kLongestCatchUp));
  if (stall < kShortestVisit) return;
  rejoins_by_ = context_.now + kTimeToRejoin;
  // Nobody saw whether the phones went on waiting here.
  if (!outlook_.divided()) return;
  for (auto& [address, guest] : guests_) guest.waits.restart(context_.now);
}

void Exits::on_disconnected(Ipv4 address) {
  Guest& guest = guests_.at(address);
  guest.seems_away = true;
  if (outlook_.wraps()) review(guest);
}

// A flow may wait for a border that was lost before this daemon started.
void Exits::note_exit(const Flow& flow) {
  if (flow.v4() && (flow.exit || unplaced(flow)) && outlook_.hear_of(flow.exit))
    context_.after(sweeping_, 0s, [this] { sweep(); });
}

void Exits::on_withdrawn(Ipv4 address) {
  Guest& guest = guests_.at(address);
  guest.left = context_.now;
  guest.checked = Time::min();
  guest.stale.clear();
  guest.copied.clear();
  guest.review.cancel();
  canvass_.forget(address);
  inquests_.forget(address);
  while (!unsure_.of(address).empty()) unsure_.discard(address, unsure_.of(address).begin()->first);
  if (++departed_ > kMaxDeparted)
    forget(std::ranges::min_element(guests_, {}, [](const auto& each) { return each.second.left; })->first);
}

void Exits::forget(Ipv4 address) {
  if (guests_.extract(address).mapped().left != kNever) --departed_;
  canvass_.forget(address);
  inquests_.forget(address);
  forwarding_.forget_flows(FlowSide::hosted, address);
}

void Exits::sweep() {
  context_.after(sweeping_, kSweepEvery, [this] { sweep(); });
  on_borders_changed();
  ++sweeps_;
  std::vector<Ipv4> gone;
  for (const auto& [address, guest] : guests_) {
    if (guest.left < context_.now - (guest.heir ? kKeptForHeir : kKeptForPhone)) gone.push_back(address);
    // Reading a set clears its lapsed flows.
    if (address.value % kSweepsBetweenReadings == sweeps_ % kSweepsBetweenReadings)
      forwarding_.flows(FlowSide::hosted, address);
  }
  for (const Ipv4 address : gone) forget(address);
  // The last daemon may have left sets of phones that this one has never met.
  if (context_.now < context_.started + kKeptForPhone || std::exchange(inheritance_swept_, true)) return;
  for (const Ipv4 address : forwarding_.phones_with_flows(FlowSide::hosted)) {
    if (!guests_.contains(address)) forwarding_.forget_flows(FlowSide::hosted, address);
  }
}

void Exits::on_borders_changed() {
  const bool wrapped = outlook_.wraps();
  if (outlook_.update()) {
    for (auto& [address, guest] : guests_) {
      // With one border, no flows were handed over.
      if (!wrapped && outlook_.wraps() && !guest.vouched) guest.old_router.reset();
      if (guest.left == kNever) review(guest);
    }
  }
  forwarding_.choose_exits(outlook_.choice());
  canvass_.plan();
  inquests_.on_borders_changed();
}

void Exits::review_soon(Ipv4 address) {
  Guest& guest = guests_.at(address);
  context_.after(guest.review, 0s, [this, &guest] { review(guest); });
}

void Exits::take_news(Guest& guest, const std::vector<ToldFlow>& news, std::vector<Flow>& flows) {
  if (!news.empty()) guest.checked = Time::min();
  for (const ToldFlow& flow : news) {
    note_exit(flow);
    if (outlook_.doubts(flow, guest.arrived)) continue;
    Flow* known = find(flows, flow.fingerprint);
    if (known == nullptr) known = &flows.emplace_back(flow);
    const std::optional<TcpEnds> ends = known->ends ? known->ends : flow.ends;
    const std::optional<TcpEnds6> ends6 = known->ends6 ? known->ends6 : flow.ends6;
    if (outdates(flow, *known)) *known = flow;
    known->ends = ends;
    known->ends6 = ends6;
    if (known->exit == flow.exit) guest.waits.resume(flow.fingerprint, context_.now - flow.waited);
  }
}

void Exits::take_findings(Guest& guest, std::vector<Flow>& flows) {
  for (const auto& [fingerprint, record] : unsure_.of(guest.address)) {
    const auto exit = record.ends ? inquests_.exit_of({guest.address, record.ends.value()}) : std::nullopt;
    if (exit && find(flows, fingerprint) == nullptr)
      flows.push_back({.fingerprint = fingerprint, .exit = exit, .ends = record.ends});
  }
  for (Flow& flow : flows) {
    if (!flow.ends) continue;
    if (flow.exit && !flow.opening && inquests_.take_loss({guest.address, *flow.ends}, *flow.exit))
      guest.waits.give_up(flow.fingerprint);
    const auto exit = inquests_.take_news({guest.address, *flow.ends}, flow);
    if (!exit || exit == flow.exit) continue;
    flow = {.fingerprint = flow.fingerprint, .exit = exit, .ends = flow.ends};
    context_.count("exits.hints_corrected");
  }
}

void Exits::review(Guest& guest, std::vector<ToldFlow> news) {
  const Time now = context_.now;
  const bool hosted = guest.left == kNever;
  look_for_return(guest);
  allow_for_stall(guest, now);
  if (hosted) settle_doubt(guest);
  Time due = hosted ? seek_flows(guest) : kNever;
  if (heard_until_ < wary_until(guest) || !unsure_.of(guest.address).empty()) look_at_backlog();

  const std::vector<Flow> before = forwarding_.flows(FlowSide::hosted, guest.address);
  forget_renewed(guest, before);
  if (guest.complete) take_borders_word(guest, before, news);
  std::vector<Flow> flows = before;
  for (Flow& flow : flows) {
    if (outlook_.doubts(flow, guest.arrived)) flow.idle = kLapsed;
  }
  take_news(guest, news, flows);
  if (guest.complete) take_copies(guest, flows);
  take_findings(guest, flows);
  const std::vector<Flow> known = flows;
  if (hosted) due = std::min(due, place_strays(guest, flows));
  due = std::min(due, place_unsure(guest, flows));
  place_disowned(guest, flows);
  due = std::min(due, guest.waits.judge(flows, outlook_, now));
  if (hosted && std::ranges::any_of(flows, unplaced)) canvass_.open(guest.address);

  const bool wary = heard_until_ < wary_until(guest);
  if (wary) due = std::min(due, now < wary_until(guest) ? wary_until(guest) : now + kNextTurn);
  const bool complete = (guest.complete && !wary && !guest.seems_away && !has_nobody_to_ask(guest) &&
                         !is_undecided(guest, flows)) ||
                        !outlook_.wraps();
  std::vector<Flow> changed;
  for (size_t i = 0; i < flows.size(); ++i) {
    if (i >= before.size() || flows[i] != before[i]) changed.push_back(flows[i]);
    if (i < known.size() && flows[i].exit != known[i].exit) introduce(guest, flows[i]);
  }
  forwarding_.bind_flows(guest.address, changed, complete);
  release_unsure(guest, known, flows);
  if (hosted) check_translations(guest, flows);
  const auto lost = [&](const Flow& flow) { return is_lost(guest, flow); };
  if (std::ranges::any_of(guest.prodding.due() == kNever ? flows : changed, lost)) prod_afresh(guest);
  if (guest.calling_out.due() == kNever) call_out(guest);
  guest.review_due = due;
  if (due == kNever || !hosted) return guest.review.cancel();
  guest.review.set(context_.timers, due, [this, &guest] { review(guest); });
}

}  // namespace tidemesh::exits
