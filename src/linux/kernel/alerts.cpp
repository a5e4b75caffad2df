#include "linux/kernel/alerts.hpp"

#include <bpf/libbpf.h>

namespace tidemesh::os {

Alerts::Alerts(EventLoop& loop, const Programs& programs, const NextHops& next_hops, Handler handler)
    : next_hops_(next_hops),
      handler_(std::move(handler)),
      ring_(ring_buffer__new(programs.alerts().get(), on_alert, this, nullptr), ring_buffer__free) {
  if (!ring_) fail(errno, "cannot map the ring of alerts");
  loop.watch_packets(programs.alerts(), [this] { ring_buffer__consume(ring_.get()); });
}

int Alerts::on_alert(void* self, void* alert, size_t /*size*/) {
  const auto& alerts = *static_cast<const Alerts*>(self);
  const auto [place, alarm] = *static_cast<const bpf::Alert*>(alert);
  // A link may lose its number while a packet is taking a detour by it.
  if (place != 0) alerts.handler_(alerts.next_hops_.at(place), alarm == bpf::Alarm::stopped);
  return 0;
}

}  // namespace tidemesh::os
