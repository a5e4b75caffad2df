#include "world/budget.hpp"

#include "world/air.hpp"

namespace tidemesh::lab {
namespace {

// As long as a link's queue, which evens out anything shorter.
constexpr Duration kSlot = Channel::kQueue;
constexpr size_t kProbeBytes = 60;
// Control takes up to 30% of the air, and a sender also waits for neighbours that cannot hear each other.
constexpr double kAirOverLink = 0.5;

}  // namespace

ProbeBudget::ProbeBudget(const Scenario& scenario, uint32_t close_series)
    : scenario_(scenario),
      graph_(scenario),
      first_air_(2 * scenario.links.size()),
      link_share_(1.0 * close_series * airtime(kProbeBytes, LinkSpec().kbps) / kCloseInterval) {}

std::map<ProbeBudget::Medium, double> ProbeBudget::shares_of(const Load& load) const {
  std::map<Medium, double> shares;
  for (const Hop& hop : load.way) {
    const LinkSpec& link = scenario_.links[hop.link];
    double attempts = 0;
    for (uint32_t retry = 0; retry <= link.retries; ++retry)
      attempts += load.per_second * std::pow(link.loss[hop.end], retry);
    shares[2 * hop.link + hop.end] += attempts * airtime(kProbeBytes, link.kbps) / 1s;
    if (!scenario_.channel_kbps) continue;
    const double air =
        attempts * (Air::kPreamble + airtime(kProbeBytes, *scenario_.channel_kbps) + Air::kAcknowledgement) /
        1s;
    const RouterIndex sender = link.ends[hop.end];
    shares[first_air_ + sender] += air;
    for (const Truth::Edge& edge : graph_.edges(sender)) shares[first_air_ + edge.to] += air;
  }
  return shares;
}

bool ProbeBudget::affords(const Load& load, double part) const {
  for (const auto& [medium, share] : shares_of(load)) {
    const double limit = part * link_share_ * (medium < first_air_ ? 1 : kAirOverLink) + 1e-9;
    for (int64_t slot = load.from / kSlot; slot * kSlot < load.until; ++slot) {
      const auto spent = spent_.find({medium, slot});
      if (share + (spent == spent_.end() ? 0 : spent->second) > limit) return false;
    }
  }
  return true;
}

void ProbeBudget::spend(const Load& load) {
  for (const auto& [medium, share] : shares_of(load)) {
    for (int64_t slot = load.from / kSlot; slot * kSlot < load.until; ++slot) spent_[{medium, slot}] += share;
  }
}

}  // namespace tidemesh::lab
