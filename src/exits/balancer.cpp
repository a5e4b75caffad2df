#include "exits/balancer.hpp"

#include <cmath>
#include <utility>

namespace tidemesh::exits {
namespace {

constexpr size_t kMostWays = 6;
// The higher, the more nearly equal the ways' rooms become (journal/borders-by-load.md).
constexpr double kKeenness = 4;
// An idle way may seem boundless, since a provider's rate shows only once it is full.
constexpr double kMostGain = 4;
constexpr Duration kLookEvery = 250ms;
// A crowd that starts at once is noticed within its first second.
constexpr double kRoundsAtOnce = 4;
constexpr double kRoundsPerSecond = 0.5;
// The next connection must find the lots ready.
constexpr Duration kActiveFor = 20s;
constexpr Duration kReportLife = 7s;
// A full link has gaps, as when one download ends before the next begins.
constexpr Duration kFullFor = 3s;
// Two clean hops. Without it, a border would send none of its own phones elsewhere.
constexpr double kLeastDistance = 64;

}  // namespace

Balancer::Balancer(Context& context, mesh::Mesh& mesh, mesh::Borders& borders)
    : context_(context),
      mesh_(mesh),
      borders_(borders),
      provider_(context),
      rounds_(kRoundsPerSecond, kRoundsAtOnce) {
  borders.watch([this] { publish(); });
}

void Balancer::poll() {
  const Time now = context_.now;
  if (now < look_at_) return;
  look_at_ = now + kLookEvery;
  const uint32_t opened = context_.host.exit_tables().connections_opened();
  if (std::exchange(opened_, opened) != opened) active_until_ = now + kActiveFor;
  if (now < active_until_ && rounds_.try_spend(now)) send_scouts();
  if (std::erase_if(reports_, [&](const auto& each) { return each.second.heard < now - kReportLife; }) > 0)
    publish();
}

std::vector<Balancer::Way> Balancer::ways(bool v4) const {
  const std::optional<ExitId> best = borders_.best(v4);
  if (!best) return {};
  const auto rank = borders_.find(*best)->rank(v4);
  std::vector<Way> found;
  for (const mesh::Borders::Entry& entry : borders_.all()) {
    if (entry.anchor && entry.rank(v4) == rank)
      found.push_back({entry.exit, *entry.anchor, mesh_.metric(*entry.anchor)});
  }
  std::ranges::sort(found, {},
                    [&](const Way& way) { return std::tuple(way.exit != best, way.metric, way.exit); });
  found.resize(std::min(found.size(), kMostWays));
  return found;
}

bool Balancer::crowded(const std::vector<Way>& ways) const {
  const auto best = ways.size() > 1 ? reports_.find(ways.front().exit) : reports_.end();
  return best != reports_.end() && best->second.full > best->second.heard - kFullFor;
}

void Balancer::send_scouts() {
  std::set<Anchor> goals;
  for (const bool v4 : {false, true}) {
    const std::vector<Way> near = ways(v4);
    if (near.size() < 2) continue;
    for (const Way& way : std::span(near).first(crowded(near) ? near.size() : 1)) goals.insert(way.anchor);
  }
  if (goals.erase(kSelf) > 0) take(context_.id.hardware(), provider_.room());
  for (const Anchor border : goals) {
    context_.count("exits.scouts");
    mesh_.send_routed(border, encode(mesh::Scout{}));
  }
}

void Balancer::on_message(RouterId from, const mesh::Scout& scout) {
  if (!scout.returning) return mesh_.send_routed(from, encode(mesh::Scout{true, provider_.room()}));
  if (borders_.find(from.hardware()) == nullptr) return;
  const auto any_crowded = [&] { return crowded(ways(false)) || crowded(ways(true)); };
  const bool was_crowded = any_crowded();
  take(from.hardware(), scout.room);
  if (!was_crowded && any_crowded()) send_scouts();
}

void Balancer::take(ExitId exit, mesh::Room room) {
  const double kbps = std::max(room.kbps, 1U);
  Report& report = reports_.try_emplace(exit, Report{kbps}).first->second;
  // A way that fills must lose its weight at once, but one that empties may only be pausing.
  report.kbps = std::min(std::sqrt(report.kbps * kbps), 2 * kbps);
  report.heard = context_.now;
  if (room.full) report.full = context_.now;
  publish();
}

Balancer::Lots Balancer::lots(bool v4) const {
  const std::vector<Way> near = ways(v4);
  if (!crowded(near)) return {};
  const double at_best = reports_.at(near.front().exit).kbps;
  // In order of id, so that a small change of weights, or a short walk, leaves most phones their border.
  std::map<ExitId, double> weights;
  double total = 0;
  for (const Way& way : near) {
    const auto report = reports_.find(way.exit);
    if (report == reports_.end()) continue;
    const double gain = std::min(report->second.kbps / at_best, kMostGain);
    total += weights[way.exit] = std::pow(gain, kKeenness) / (way.metric + kLeastDistance);
  }
  Lots drawn;
  size_t next = 0;
  double sum = 0;
  for (const auto& [exit, weight] : weights) {
    sum += weight;
    for (; next + 0.5 < sum / total * drawn.size(); ++next) drawn.at(next) = exit;
  }
  return drawn;
}

void Balancer::publish() {
  const std::array wanted{lots(false), lots(true)};
  if (std::exchange(published_, wanted) != wanted) on_change();
}

std::optional<ExitId> Balancer::draw(Ipv4 phone, bool v4) const {
  const Lots& lots = published_.at(v4 ? 1 : 0);
  const std::optional<ExitId> drawn = lots.at((phone.value * 0x9e3779b97f4a7c15 >> 32) * lots.size() >> 32);
  return drawn && borders_.serves(*drawn, v4) ? drawn : std::nullopt;
}

}  // namespace tidemesh::exits
