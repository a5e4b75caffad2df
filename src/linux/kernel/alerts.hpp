#pragma once

#include <functional>

#include "linux/io/event_loop.hpp"
#include "linux/kernel/next_hops.hpp"
#include "linux/kernel/programs.hpp"

struct ring_buffer;

namespace tidemesh::os {

// Brings the alarms of bpf::Watch to the daemon.
class Alerts {
 public:
  using Handler = std::function<void(const NextHop& to, bool stopped)>;

  Alerts(EventLoop& loop, const Programs& programs, const NextHops& next_hops, Handler handler);
  Alerts(const Alerts&) = delete;

 private:
  static int on_alert(void* self, void* alert, size_t size);

  const NextHops& next_hops_;
  Handler handler_;
  std::unique_ptr<ring_buffer, void (*)(ring_buffer*)> ring_;
};

}  // namespace tidemesh::os
