#include "table/local_roams.hpp"

#include "mesh/offers.hpp"

namespace tidemesh::table {
namespace {

// So the next router knows which is the last, and the last hears even if its notice is lost.
constexpr uint32_t kLongestStep = 4 * mesh::kCleanHop;
constexpr uint32_t kVicinity = kLongestStep + mesh::kCleanHop;
// Every table must name a phone's router once it has stood still for 10 s, and the flood may take 3.
constexpr Duration kHold = 6s;
// Those that fall due within this time share a wake-up.
constexpr Duration kTogether = 500ms;
// The tables of a merge or a start may differ for so long.
constexpr Duration kUnsettled = 10s;
constexpr size_t kMostPending = 4096;

}  // namespace

LocalRoams::LocalRoams(Context& context, Table& table, const mesh::Mesh& mesh)
    : context_(context), table_(table), mesh_(mesh) {
  table.walked = std::bind_front(&LocalRoams::walked, this);
}

// One that is out of reach has no metric. It can spread nothing itself, so all pass its locations on.
bool LocalRoams::is_near(Anchor origin) const { return mesh_.metric(origin) <= kVicinity; }

// Each step adds to the walk, and is short.
bool LocalRoams::overlooks(Location after, Location before) const {
  if (after.walked == kFlooded || !before.known() || before.walked == kFlooded || is_near(after.anchor))
    return false;
  return after.walked <= before.walked ||
         mesh_.metric(after.anchor) > mesh_.metric(before.anchor) + kLongestStep;
}

// A phone that stayed for longer than the hold will likely do so again. Far routers need the list of exits,
// and judge a dispute by where its phones are.
Walked LocalRoams::walked(const Move& move, Location before) {
  if (context_.now < reach_changed_ + kUnsettled || pending_.size() == kMostPending ||
      context_.settings.routes != RouteMode::anchored)
    return kFlooded;
  if (!before.known() || table_.clock().since(before.version) > kHold || move.exits != before.exits ||
      move.phone != kFirmHolder || before.phone != kFirmHolder)
    return kFlooded;
  const uint32_t step = mesh_.metric(before.anchor);
  const uint32_t walked = before.walked + std::max<uint32_t>(step / mesh::kCleanHop, 1);
  const ClaimList claims = table_.claims().at(move.address);
  if (step == 0 || step > kLongestStep || walked >= 1 << kWalkedBits || claims.empty() ||
      !std::ranges::all_of(claims, &Claim::running))
    return kFlooded;
  pending_.push_back({context_.now + kHold, move.address, move.version});
  if (pending_.size() == 1) spread_until(context_.now);
  context_.count("roams_kept_local");
  return walked;
}

void LocalRoams::on_reach_changed() {
  reach_changed_ = context_.now;
  spread_until(kNever);
}

void LocalRoams::spread_until(Time time) {
  for (; !pending_.empty() && pending_.front().due <= time; pending_.pop_front())
    table_.spread(pending_.front().address, pending_.front().version);
  if (pending_.empty()) return;
  timer_.set(context_.timers, pending_.front().due + kTogether, [this] { spread_until(context_.now); });
}

}  // namespace tidemesh::table
