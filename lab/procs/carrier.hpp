#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>

#include "procs/board.hpp"
#include "procs/hostapd.hpp"
#include "procs/lag.hpp"
#include "procs/mailbox.hpp"
#include "procs/ticker.hpp"
#include "world/world.hpp"

namespace tidemesh::lab::procs {

// Carries the frames of one shard's routers between their TAPs and the World, in real time. It makes no
// call that can wait. Other threads may only post() to it.
class Carrier {
 public:
  // A thread that was late with little to do was kept from its work, by a lock or by the machine's host.
  struct Second {
    Duration late{};  // its latest tick
    double busy = 0;  // its share of a core
    Duration ended{};
  };

  // `epoch` is the World's Time{} on CLOCK_MONOTONIC. `tick` is asked at every turn.
  Carrier(World& world, uint32_t shard, const std::atomic<Time>& epoch, std::function<Duration()> tick);

  // Returns once `done` holds, having run all that was posted before.
  void run(const std::function<bool()>& done);
  void post(Mailbox::Job job) { mailbox_.post(std::move(job)); }

  Time now() const { return Time{monotonic_now() - epoch_.load()}; }
  void plug(RouterIndex router, const Board& board);
  void unplug(RouterIndex router);
  // These two are lost on a router that is not plugged in.
  void deliver(Time due, RouterIndex router, Port port, Bytes frame);
  void announce(RouterIndex router, Mac phone, bool connected);

  // From time 0 to the end of the tail.
  const LagMeter& lag() const { return lag_; }
  Duration cpu_used() const { return cpu_used_; }
  const std::vector<Second>& seconds() const { return seconds_; }

 private:
  // A router's descriptors, by Port, and then hostapd's.
  static constexpr size_t kHostapd = 3;
  struct Plug {
    std::array<int, kHostapd + 1> fds;
    Hostapd hostapd;
  };

  void set_measuring(bool measuring);
  void measure_tick(Time woke, Duration late);
  bool read_once();

  World& world_;
  uint32_t shard_;
  const std::atomic<Time>& epoch_;
  std::function<Duration()> tick_;
  Ticker ticker_;
  Fd epoll_;
  Mailbox mailbox_;
  boost::unordered_flat_map<RouterIndex, Plug> plugs_;
  bool measuring_ = false;
  LagMeter lag_;
  Duration cpu_used_{};
  std::vector<Second> seconds_;
  // Of the second that is under way.
  Time second_began_;
  Duration cpu_before_second_{};
  Duration latest_tick_{};
};

}  // namespace tidemesh::lab::procs
