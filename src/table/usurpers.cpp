#include "table/usurpers.hpp"

namespace tidemesh::table {
namespace {

// The warning is repeated this often.
constexpr Duration kLookGap = 150ms;

}  // namespace

// With plain routes, packets do not follow locations. Nor is there anything to keep if the location in force
// is a rival's already, or its router is out of reach.
bool Usurpers::usurps(const Move& move) const {
  if (move.phone == kFirmHolder || context_.settings.routes != RouteMode::anchored) return false;
  const Location current = table_.location(move.address);
  const auto holder = table_.firm_holder(move.address);
  return holder && move.phone != *holder && current.known() && !current.retired &&
         move.version >= current.version && current.anchor != move.anchor &&
         (current.phone == kFirmHolder || current.phone == *holder) &&
         (current.anchor == kSelf || mesh_.next_hop(current.anchor));
}

void Usurpers::on_next_hop_changed(Anchor origin) {
  make_room(holds_until_, origin + 1);
  if (holds_until_.size() <= origin) holds_until_.resize(origin + 1, kNever);
  Time& until = holds_until_[origin];
  until = mesh_.next_hop(origin) ? std::min(until, context_.now + kLongestHold) : kNever;
}

void Usurpers::forget(Anchor origin) {
  held_.erase(origin);
  if (origin < holds_until_.size()) holds_until_[origin] = kNever;
}

bool Usurpers::too_late(Anchor origin) const {
  return origin < holds_until_.size() && context_.now >= holds_until_[origin];
}

std::optional<Run> Usurpers::hold(Anchor origin, const Run& run) {
  if (too_late(origin)) return std::nullopt;
  const auto before = held_.find(origin);
  const Mark judged =
      std::max(table_.mark({origin, kLocations}), before != held_.end() ? before->second.to : 0);
  std::vector<Move> moves;
  for (const Run::Record& record : run.records) {
    const Move move{record.address, record.version, origin, record.seq, record.phone};
    if (move.seq > judged && usurps(move)) moves.push_back(move);
  }
  if (moves.empty()) return std::nullopt;
  context_.count("locations_held", moves.size());
  Run harmless = run;
  harmless.to = moves.front().seq - 1;
  std::erase_if(harmless.records, [&](const Run::Record& record) { return record.seq > harmless.to; });
  Held& held = held_[origin];
  held.moves = std::move(moves);
  held.to = held.moves.back().seq;
  held.until = context_.now + kLongestHold;
  // A warning to this router itself publishes a location, which must wait until this run is taken.
  context_.after(held.look, 0s, [=, this] { look(origin); });
  return harmless;
}

bool Usurpers::holds(Anchor origin) const {
  const auto found = held_.find(origin);
  return found != held_.end() && !found->second.moves.empty();
}

void Usurpers::look(Anchor origin) {
  Held& held = held_.at(origin);
  const bool over = context_.now >= held.until || too_late(origin);
  std::erase_if(held.moves, [&](const Move& move) { return over || !usurps(move); });
  if (held.moves.empty()) return on_released_(origin);
  std::ranges::for_each(held.moves, warn_);
  context_.after(held.look, kLookGap, [=, this] { look(origin); });
}

}  // namespace tidemesh::table
