#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "procs/lag.hpp"
#include "span/lane.hpp"
#include "span/offset.hpp"
#include "span/roster.hpp"
#include "world/world.hpp"

namespace tidemesh::lab::span {

// Digests of what every machine of a run must have alike.
struct Terms {
  uint32_t build = 0;
  uint32_t machines = 0;
  uint32_t scenario = 0;
  uint32_t options = 0;
};

// Carries letters between this machine's World and the others' over UDP, and keeps to machine 0's clock.
class Courier {
 public:
  static constexpr Duration kSilence = 10s;  // after which a machine counts as lost

  // Each is called on the courier's thread.
  struct Listener {
    std::function<void()> all_finished;
    std::function<void(std::exception_ptr)> failed;
  };

  Courier(const Roster& roster, std::vector<uint32_t> machine_of, Terms terms);

  // The World's Time{} on this machine's CLOCK_MONOTONIC. meet() sets it, and it is kept right from then on.
  const std::atomic<Time>& epoch() const { return epoch_; }
  Stretch stretch();
  // Returns at the run's Time{}, and carries letters from then on. Throws BadInput if a machine differs,
  // or has not answered after `patience`.
  void meet(World& world, Duration patience, Listener listener);
  // This machine has all of its record. It goes on carrying frames for the others.
  void finish() { finished_ = true; }
  // Neither the World nor the Listener is used after this.
  void close() { thread_ = {}; }
  // As this machine saw it.
  Span measured() const;

 private:
  struct Header;
  struct Peer {
    Lane lane;
    Offset offset;
    std::optional<uint64_t> incarnation;
    Time heard;       // on this machine's clock
    Time heard_sent;  // that datagram's time, on the peer's
    Time told;
    bool owed = false;  // a receipt
    bool acquainted = false;
    bool finished = false;
    Duration round_trips{};
    int64_t trips = 0;
  };

  bool can_wait(const Letter& letter) const;
  void send(const Letter& letter);
  void turn();
  void tell(uint32_t machine, const Lane::Parcel* parcel);
  void read_datagrams();
  void on_datagram(uint32_t machine, Time now, Bytes datagram);
  void check_terms(uint32_t machine, const Terms& theirs);
  void open(Bytes parcel, Time now);
  void keep_time(Time now);
  void watch(const std::stop_token& stop, const Listener& listener);
  std::vector<uint32_t> others(const std::function<bool(const Peer&)>& test) const;
  bool measuring(Time time) const;

  const Roster& roster_;
  const std::vector<uint32_t> machine_of_;
  const RouterIndex conductor_;
  const Terms terms_;
  const uint64_t incarnation_;
  procs::Fd socket_;
  std::atomic<Time> epoch_ = kNever;
  std::atomic<Time> origin_ = kNever;
  std::atomic<bool> finished_ = false;
  World* world_ = nullptr;
  Time first_epoch_ = kNever;  // on machine 0's clock
  Time slewed_;

  mutable std::mutex mutex_;  // for these; never held during a system call
  std::vector<Peer> peers_;
  procs::LagMeter lateness_;
  Duration clock_error_{};

  std::jthread thread_;
};

}  // namespace tidemesh::lab::span
