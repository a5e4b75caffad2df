#pragma once

#include <deque>
#include <functional>

#include "roaming/replay_buffer.hpp"
#include "router/router.hpp"
#include "sim/kernel.hpp"
#include "sim/model_table_file.hpp"
#include "sim/processor.hpp"
#include "world/world.hpp"

namespace tidemesh::lab {

// One simulated router: the protocol core as its daemon, over a model kernel and disk. Its methods are
// Engine's.
class Machine : Host, Kernel::Outside {
 public:
  Machine(const Scenario& scenario, const RunOptions& options, World& world, TableWatch& watch,
          RouterIndex index);

  const Kernel& kernel() const { return kernel_; }
  const ModelDisk& disk() const { return disk_; }
  Resources resources() const {
    return {.busy_share = busy_share_, .synced_pages = pages_at_end_ - pages_at_begin_};
  }
  // For each second from time 0.
  const std::vector<Work>& work() const { return work_; }
  // Empty unless the daemon has thrown an exception.
  const std::string& crash() const { return crash_; }

  void apply(Time now, const Step& step);
  void set_radio(Time now, bool up);
  void begin(Time now, Duration length);
  void end(Time now);
  void receive(Time now, Port port, Bytes frame);
  void station(Time now, Mac phone, bool connected);
  void wake(Time now);

 private:
  using Input = std::function<void()>;

  Forwarding& forwarding() override { return kernel_.newest(); }
  ExitTables& exit_tables() override { return kernel_.newest().exits(); }
  void send_mesh(InterfaceId interface, const Ipv6& to, Bytes packet, Urgency urgency) override;
  void send_access(Bytes frame) override { send(Port::access, frame); }
  void deauthenticate(Mac phone) override;
  size_t replay(const Departure& departure, const NextHop& via) override;
  void expect_replay(Ipv4 address) override { maps().expect_replay(settings_.pool.index(address)); }
  std::optional<Time> last_heard(Ipv4 address) override {
    return maps().last_heard(settings_.pool.index(address));
  }
  void save(Bytes bytes, bool replace) override;
  TableFile* table_file() override { return &table_file_; }
  void report(const Event& event) override;

  void transmit(Port port, Bytes frame) override { world_.transmit(now_, index_, port, frame); }
  void wake_at(Time time) override { world_.wake_at(time, index_, 0); }
  void on_socket(Port port, Bytes frame) override;
  void on_delivered(Bytes frame) override;
  void on_alerts() override;

  os::Maps& maps() { return kernel_.newest().maps(); }
  os::NextHops& next_hops() { return kernel_.newest().next_hops(); }
  Time clock() const { return kernel_.clock(); }
  Duration clock_offset() const { return clock() - now_; }
  // The same as the daemon reads it, which is after the work that it has done in this turn.
  Time daemon_clock() const { return std::max(now_, processor_.free_at()) + clock_offset(); }
  // Inputs must wait.
  bool held() const { return paused_ || processor_.free_at() > now_; }
  void send(Port port, Bytes frame);
  void catch_up();
  void drain();
  void mislead();
  void start(Disk disk);
  uint64_t synced_pages() { return disk_.synced_pages() + table_file_.disk().synced_pages(); }
  void stop();
  std::vector<LeaseView> sampled_leases() const;
  void tell(Input input);
  void tell_radio(bool up);
  void tell_uplink(Upstreams states);
  void hear(Time arrived, Port port, Bytes frame);
  template <class Inputs>
  void run(const Inputs& inputs);
  void arm();
  // Null in the warm-up.
  Work* work_now();

  World& world_;
  const RouterIndex index_;
  const Settings settings_;
  Time now_;
  Random random_;
  Kernel kernel_;
  ModelDisk disk_;
  ModelTableFile table_file_;
  Processor processor_;
  std::unique_ptr<Router> daemon_;
  std::string crash_;
  roaming::ReplayBuffer copies_;

  bool powered_ = false;
  bool radio_up_ = true;
  Upstreams upstream_ = Upstream::working;
  Time upstream_known_at_ = kNever;  // when the daemon's checks will have found it out
  bool paused_ = false;
  bool phones_last_ = false;                           // in this pause
  std::vector<Input> backlog_;                         // of a daemon that is paused or busy
  std::vector<Input> put_off_;                         // phones' frames, which join its end at the resume
  std::array<size_t, 2> queued_{};                     // frames in it, by Port
  std::vector<std::pair<Time, Buffer>> routine_;       // unread multicasts, with their times of arrival
  std::deque<std::tuple<Time, Port, Buffer>> outbox_;  // frames that a slow daemon has yet to get to
  Time exit_at_ = kNever;                              // in a restart
  Time start_at_ = kNever;
  Time last_run_;
  Time poll_at_ = kNever;
  Time armed_ = kNever;
  Time began_ = kNever;
  std::vector<Work> work_;
  Time scenario_end_ = kNever;
  std::optional<double> busy_share_;
  uint64_t hints_made_wrong_ = 0;
  uint64_t pages_at_begin_ = 0;
  uint64_t pages_at_end_ = 0;
};

}  // namespace tidemesh::lab
