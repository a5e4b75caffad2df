#include "exits/provider_meter.hpp"

namespace tidemesh::exits {
namespace {

constexpr Duration kShortestSpan = 500ms;
// Over a longer one, phones that took turns would be counted as a crowd.
constexpr Duration kLongestSpan = 5s;
constexpr Duration kLongWait = 20ms;
// Unless a later handshake finds none.
constexpr Duration kQueueAssumed = 10s;
constexpr Duration kRateKept = 60s;

}  // namespace

mesh::Room ProviderMeter::room() {
  const Time now = context_.now;
  const Duration span = now - seen_at_;
  if (span < kShortestSpan) return room_;
  seen_at_ = now;
  const ProviderTraffic traffic = context_.host.exit_tables().take_provider_traffic();
  if (span > kLongestSpan) return room_ = {};
  if (traffic.least_wait) queued_until_ = *traffic.least_wait < kLongWait ? now : now + kQueueAssumed;
  const bool full = now < queued_until_ && traffic.phones > 0;
  const double kbps = 8.0 * traffic.bytes / (span / 1ms);
  kbps_ = full ? kbps : std::max(kbps_, kbps);
  if (full) rated_until_ = now + kRateKept;
  if (now >= rated_until_) return room_ = {};
  return room_ = {static_cast<uint32_t>(kbps_ / (traffic.phones + 1)), full};
}

}  // namespace tidemesh::exits
