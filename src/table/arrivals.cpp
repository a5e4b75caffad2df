#include "table/arrivals.hpp"

#include "table/flood.hpp"

namespace tidemesh::table {
namespace {

// No promise rests on news that takes longer, and one router behind a hopeless link must not stop the rest.
constexpr Duration kLongestWait = 3min;
// With the 0 that follows the last.
constexpr size_t kLargestItem = 4;

// `visit` may erase.
template <typename Visit>
void for_each(const mesh::AnchorSet& anchors, Visit visit) {
  for (Anchor anchor = anchors.least_from(kSelf); anchor != kMaxAnchors;
       anchor = anchors.least_from(anchor + 1))
    visit(anchor);
}

}  // namespace

Arrivals::Arrivals(Context& context, const Flood& flood, const mesh::Mesh& mesh)
    : context_(context),
      flood_(flood),
      mesh_(mesh),
      routers_{{.is = State::starting, .told = State::starting}} {}

void Arrivals::on_informed() { set(kSelf, State::complete); }

void Arrivals::tell(Anchor anchor, State state) {
  if (std::exchange(routers_[anchor].told, state) != state) untold_.insert(anchor);
}

void Arrivals::set(Anchor anchor, State state) {
  const State before = std::exchange(grown_to(routers_, anchor).is, state);
  if (before == state) return;
  if (before == State::complete) merged_ = std::min(merged_, --complete_);
  if (state == State::starting || state == State::complete) awaited_.erase(anchor);
  if (state != State::complete) {
    unsent_.erase(anchor);
    return tell(anchor, state);
  }
  ++complete_;
  incomplete_.erase(anchor);
  unsent_.insert(anchor);
}

void Arrivals::on_marks_sent() {
  for_each(unsent_, [&](Anchor anchor) {
    unsent_.erase(anchor);
    tell(anchor, State::complete);
  });
}

void Arrivals::begin(Anchor anchor) {
  set(anchor, State::unheard);
  routers_[anchor].came = context_.now;
  overdue_at_ = std::min(overdue_at_, context_.now + kLongestWait);
  incomplete_.insert(anchor);
  awaited_.insert(anchor);
}

void Arrivals::on_leases_lost(Anchor anchor) {
  if (awaited_.contains(anchor) && !mostly_complete()) broke_off_ = context_.now;
}

void Arrivals::on_next_hop_changed(Anchor anchor, std::optional<NeighbourId> before) {
  if (anchor == kSelf) return;
  if (flood_.next_hop(anchor)) {
    if (!before) begin(anchor);
    return follow(anchor);
  }
  if (before && routers_[anchor].is == State::pending &&
      (heard(*before, anchor) == State::pending || mesh_.ours(*before, kSelf) == anchor))
    on_leases_lost(anchor);
  set(anchor, State::unheard);
  incomplete_.erase(anchor);
  awaited_.erase(anchor);
}

Arrivals::State Arrivals::heard(NeighbourId neighbour, Anchor anchor) const {
  const std::vector<State>& states = heard_[neighbour].states;
  return anchor < states.size() ? states[anchor] : State::unheard;
}

void Arrivals::hear(NeighbourId neighbour, Anchor anchor, State state) {
  const State before = std::exchange(grown_to(heard_[neighbour].states, anchor), state);
  if (anchor == kSelf) return;
  // The next hop has lost its route, though it may have another before it can retract that.
  if (state < before && flood_.next_hop(anchor) == neighbour) {
    if (before == State::pending) on_leases_lost(anchor);
    begin(anchor);
  }
  follow(anchor);
}

void Arrivals::follow(Anchor anchor) {
  if (!incomplete_.contains(anchor)) return;
  const State said = heard(flood_.next_hop(anchor).value(), anchor);
  set(anchor, std::max(routers_[anchor].is, std::min(said, State::pending)));
  for (const NeighbourId neighbour : flood_.neighbours())
    heard_[neighbour].worth_a_look |= heard(neighbour, anchor) == State::complete;
}

// All at one moment, since a log skips a record that one in another log has superseded.
bool Arrivals::has_claims_of(NeighbourId neighbour) {
  Anchor& origin = heard_[neighbour].ahead_in;
  const size_t origins = flood_.origins_of(neighbour);
  for (size_t count = 0; count < origins; ++count, origin = (origin + 1) % origins) {
    if (flood_.offers(neighbour, {origin, kGrants}) || flood_.offers(neighbour, {origin, kRenewals}))
      return false;
  }
  return true;
}

// Another neighbour may still have the word that it took from this router. But on a crowded channel, the rows
// of a next hop can take a minute to come.
void Arrivals::take_words(NeighbourId neighbour) {
  for_each(incomplete_, [&](Anchor anchor) {
    const NeighbourId hop = flood_.next_hop(anchor).value();
    if (heard(neighbour, anchor) == State::complete && (hop == neighbour || !mesh_.synced(hop)))
      set(anchor, State::complete);
  });
}

void Arrivals::give_up_overdue() {
  overdue_at_ = kNever;
  for_each(awaited_, [&](Anchor anchor) {
    const Time due = routers_[anchor].came + kLongestWait;
    if (due > context_.now) {
      overdue_at_ = std::min(overdue_at_, due);
    } else {
      awaited_.erase(anchor);
      context_.count("arrivals_given_up");
    }
  });
}

void Arrivals::review() {
  for (const NeighbourId neighbour : flood_.neighbours()) {
    if (!heard_[neighbour].worth_a_look || !mesh_.synced(neighbour) || !has_claims_of(neighbour)) continue;
    heard_[neighbour].worth_a_look = false;
    take_words(neighbour);
  }
  if (context_.now >= overdue_at_) give_up_overdue();
  if (!awaited()) merged_ = complete_;
}

void Arrivals::write_row(Anchor anchor, Writer& out) const {
  out.u8(static_cast<uint8_t>(anchor < routers_.size() ? routers_[anchor].told : State::unheard));
}

void Arrivals::read_row(NeighbourId neighbour, Anchor anchor, Reader& in) {
  const uint8_t state = in.u8();
  if (state < kStates) hear(neighbour, anchor, State{state});
}

void Arrivals::write_batch(Writer& out, size_t room) {
  const size_t limit = out.size() + room;
  uint32_t after = 0;
  for (Anchor anchor = untold_.least_from(kSelf); anchor != kMaxAnchors && out.size() + kLargestItem <= limit;
       anchor = untold_.least_from(anchor)) {
    untold_.erase(anchor);
    out.varint(1 + (anchor - std::exchange(after, anchor + 1)) * kStates +
               static_cast<uint8_t>(routers_[anchor].told));
  }
  out.varint(0);
}

void Arrivals::read_batch(NeighbourId neighbour, Reader& in) {
  const std::span<const Anchor> ours = mesh_.dictionary(neighbour);
  uint64_t after = 0;
  while (const uint32_t item = in.varint()) {
    const uint64_t theirs = after + (item - 1) / kStates;
    after = theirs + 1;
    // One whose row is still to come has its state there.
    if (theirs < ours.size() && ours[theirs] != kMaxAnchors)
      hear(neighbour, ours[theirs], static_cast<State>((item - 1) % kStates));
  }
}

}  // namespace tidemesh::table
