#include "table/usurpers.hpp"

#include <utility>

namespace tidemesh::table {
namespace {

// The warning is repeated this often.
constexpr Duration kLookGap = 150ms;

}  // namespace

bool Usurpers::predates_era(Stamp version) {
  if (joined_.era != table_.clock().era()) {
    // A start is a jump too, but leaves no location by the old clock to protect.
    const bool empty = joined_.era == 0 && table_.mark({kSelf, kLocations}) == 0;
    joined_ = {table_.clock().era(), empty ? 0 : table_.clock().now() + 1};
  }
  return version <= joined_.stamp;
}

// With plain routes, packets do not follow locations. Nor is there anything to keep if the location in force
// is a rival's already, or its router is out of reach.
bool Usurpers::usurps(const Move& move) {
  const bool other_clock = predates_era(move.version);
  if ((move.phone == kFirmHolder && !other_clock) || context_.settings.routes != RouteMode::anchored)
    return false;
  const Location current = table_.location(move.address);
  if (!current.known() || current.retired || move.version < current.version ||
      current.anchor == move.anchor || (current.anchor != kSelf && !mesh_.next_hop(current.anchor)))
    return false;
  // Versions from two clocks say nothing of which came first, but ages do. These are in whole seconds.
  if (other_clock && table_.clock().since(move.version) + 1s > table_.age(current)) return true;
  const auto holder = table_.firm_holder(move.address);
  return holder && move.phone != kFirmHolder && move.phone != *holder &&
         (current.phone == kFirmHolder || current.phone == *holder);
}

std::optional<Run> Usurpers::hold(Anchor origin, const Run& run) {
  const auto before = held_.find(origin);
  const Mark judged =
      std::max(table_.mark({origin, kLocations}), before != held_.end() ? before->second.to : 0);
  std::vector<Move> moves;
  for (const Run::Record& record : run.records) {
    const Move move = record.move(origin);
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

void Usurpers::on_conceded(Ipv4 address, Stamp version) {
  const auto conceded = [&](const Move& move) { return move.address == address && move.version == version; };
  for (auto& [origin, held] : held_) {
    if (std::erase_if(held.moves, conceded) > 0 && held.moves.empty())
      context_.after(held.look, 0s, [this, freed = origin] { look(freed); });
  }
}

void Usurpers::look(Anchor origin) {
  Held& held = held_.at(origin);
  std::erase_if(held.moves, [&](const Move& move) { return !usurps(move); });
  if (context_.now >= held.until && !held.moves.empty())
    context_.count("holds_unanswered", std::exchange(held.moves, {}).size());
  if (held.moves.empty()) return on_released_(origin);
  context_.after(held.look, kLookGap, [=, this] { look(origin); });
  // This router may be the one that is asked, and concede at once.
  for (const Move& move : std::vector(held.moves)) warn_(move);
}

}  // namespace tidemesh::table
