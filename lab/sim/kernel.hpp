#pragma once

#include <boost/container/flat_map.hpp>

#include "linux/kernel/holders.hpp"
#include "sim/connection_tracking.hpp"
#include "sim/model_forwarding.hpp"
#include "sim/shaper.hpp"

namespace tidemesh::lab {

// A model of what Linux does round the BPF programs of one router: its interfaces and their queues, and a
// border's routes, NAT and firewall. The programs outlive their daemon, but not the power.
class Kernel final : public os::Hub, os::Holders::Notes {
 public:
  // What it gives frames to. Only on_socket() may call back.
  class Outside {
   public:
    virtual ~Outside() = default;

    virtual void transmit(Port port, Bytes frame) = 0;
    virtual void wake_at(Time time) = 0;  // and then call wake()
    // For the daemon: a Babel packet, or as much of a phone's frame as its socket's filter allows.
    virtual void on_socket(Port port, Bytes frame) = 0;
    // A copy for a replay.
    virtual void on_delivered(Bytes frame) = 0;
    // The ring of the newest programs is no longer empty.
    virtual void on_alerts() = 0;
  };

  Kernel(const RouterFacts& facts, Outside& outside, const Time& now)
      : facts_(facts), outside_(outside), now_(now) {}

  const RouterFacts& facts() const { return facts_; }
  // The monotonic clock, which starts again when the power comes back.
  Time clock() const { return now_ + clock_offset_; }
  void power_on(Duration uptime) { clock_offset_ = Time{} + uptime - now_; }
  void lose_power();

  // For a new daemon, whose maps are empty. It gets what the last one preserved, if it `may_inherit` that.
  // The last one's programs then forward until it takes over.
  std::optional<Preserved> load(uint64_t salt, bool may_inherit);
  void take_over() { in_charge_ = newest_; }
  void close_sockets() { listened_to_ = false; }
  ModelForwarding& newest() { return *newest_; }
  // Null before the first daemon.
  const ModelForwarding* in_charge() const { return in_charge_.get(); }
  bool restarting() const { return in_charge_ != newest_; }

  void receive(Port port, Bytes frame);
  // As from a packet socket.
  void send(Interface interface, Bytes frame) {
    const Meter aside(nullptr);
    leave(interface, Frame(frame));
  }
  void send(Bytes frame) override { send(kHubIndex, frame); }
  // What a border's daemon does every few seconds.
  void sweep_bindings();
  // And at each turn.
  void review_holders(const Router& router, Duration lease);
  void on_event(const Event& event) {
    if (holders_) holders_->on_event(event);
  }
  // Of the queues for that place in Tables::outlets.
  void set_pace(uint8_t place, uint32_t ns_per_byte) { shapers_[place].ns_per_byte = ns_per_byte; }
  void wake();
  ConnectionTracking& tracking() { return tracking_; }

 private:
  bool exchange(Buffer& frame) override;
  Holder noted(Ipv4 address) const override { return notes_[facts_.pool.index(address)]; }
  void note(Ipv4 address, const Holder& holder) override { notes_[facts_.pool.index(address)] = holder; }
  std::optional<os::TrackedFlow> flow_of(const ConnectionTracking::Ends& ends,
                                         const ConnectionTracking::Entry& entry) const;
  int run(ModelForwarding& daemons, Programs::Name program, Frame& frame);
  // Gives whether the frame is to go on its way.
  bool filter(ModelForwarding& daemons, Programs::Name program, Frame& frame);
  void redirect(Frame frame);
  void enter(uint32_t interface, Frame frame);
  void leave(uint32_t interface, Frame frame);
  void from_phone(Bytes bytes);
  void route(Frame frame);
  bool passes_outward(const Packet& packet);
  bool translates(const Packet& packet) const { return facts_.nat && !packet.v6; }
  void send_to_host(Port port, Bytes frame);
  void enqueue(Frame frame);
  void dequeue();

  const RouterFacts facts_;
  Outside& outside_;
  const Time& now_;
  Duration clock_offset_{};
  std::shared_ptr<ModelForwarding> newest_;
  std::shared_ptr<ModelForwarding> in_charge_;
  bool listened_to_ = false;      // a daemon has its sockets open
  int redirects_ = 0;             // that the frame in hand has had
  std::optional<Buffer> answer_;  // to the daemon's question
  ConnectionTracking tracking_;
  std::vector<Holder> notes_;  // on a border, by place in the pool
  std::optional<os::Holders> holders_;
  boost::container::flat_map<uint8_t, Shaper> shapers_;
  Time dequeue_at_ = kNever;
};

}  // namespace tidemesh::lab
