#pragma once

#include "world/connection.hpp"
#include "world/datagram.hpp"
#include "world/plan.hpp"
#include "world/record.hpp"

namespace tidemesh::lab {

class Phone;

// Sends one phone's series of probes, as Series describes them. It travels with the phone and has downstream
// probes sent from afar, so it knows at once when they get through and can stop.
class Prober {
 public:
  Prober(const Plan& plan, Phone& phone) : plan_(plan), phone_(phone) {}

  void on_begin();
  void start_flow(uint32_t step);
  // `step` is what caused it, or kNone.
  void on_associated(uint32_t step);
  void on_left(uint32_t step);
  void on_address_changed();
  // `uplink` is the one that brought an upstream probe to the internet host, or kNone.
  void on_arrived(ProbeId probe, RouterIndex uplink);
  // The same, before that, if the probe went through NAT from that port.
  void on_connection_used(ProbeId probe, uint16_t port, const Outside& from);
  void on_refused(uint16_t port);

  void run();
  Time next_due() const;

 private:
  friend struct Luggage;

  // A series that is under way.
  struct Task {
    Series series;
    Time next;
    Time since = kNever;  // what its patience is counted from; for a handover, the association
    Time until = kNever;
    RouterIndex place = kNone;
    uint32_t number = kNone;  // given with the first probe
    uint32_t sent = 0;
    Time trace_at;
    Time steady_since = kNever;  // handover: the first arrival after the last silence
    Time last_arrival = kNever;
    Connection connection;   // if it goes through NAT
    uint32_t first_try = 0;  // the number of its first probe since it last had to connect
    Time waited_at;
    Time sent_at;
    Duration on_trunks{};  // handover: it begins that much sooner
    Duration notice{};     // never falls, so that its probes stay in order

    void connect_again() {
      connection = {};
      first_try = sent;
    }
  };

  Time now() const;
  RouterIndex here() const;
  Time next_handover() const;
  Task& add(Series::Kind kind, Series::End end, bool upstream, uint32_t step, Time first);
  void start_handover(const Plan::Handover& handover);
  void start_vigil(const Plan::Vigil& vigil);
  void start_arrival();
  void start_stay();
  void plan_stay(Time earliest);
  bool light(uint32_t roam) const;
  bool spares_air(uint32_t roam) const;
  void on_handover_probe(Task& task, uint32_t number);
  Duration interval(const Task& task) const;

  void send_downstream(Task& task);
  void send_upstream(Task& task);
  RouterIndex source_for(Task& task);
  bool through_nat(const Task& task) const;
  RouterIndex uplink_of(const Task& task) const;
  void open_connection();
  void send_on_connection(Task& task);
  bool can_answer(const Connection& connection) const;
  RouterIndex exit_for(Task& task, RouterIndex router);
  RouterIndex uplink_for(RouterIndex router);
  bool aim_upstream(Task& task);
  bool good_peer(PhoneIndex peer) const;
  PhoneIndex any_peer();
  Datagram record(Task& task, Time when, RouterIndex from, PhoneIndex receiver);
  size_t bytes_of(const Task& task) const;

  const Plan& plan_;
  Phone& phone_;
  std::vector<Task> tasks_;
  uint32_t series_ = 0;
  size_t handovers_begun_ = 0;
  uint32_t step_ = kNone;         // of the present association
  RouterIndex previous_ = kNone;  // the router that it last left
  RouterIndex uplink_ = kNone;    // that the internet host uses for it
  Time stay_at_ = kNever;
  Connection newest_;  // the one that the host last heard
  uint32_t connections_ = 0;
  bool wants_connection_ = false;
};

}  // namespace tidemesh::lab
