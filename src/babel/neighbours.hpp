#pragma once

#include <boost/container/small_vector.hpp>
#include <functional>
#include <list>

#include "babel/interface.hpp"
#include "babel/link.hpp"
#include "babel/per_neighbour.hpp"
#include "babel/speaker.hpp"

namespace tidemesh::babel {

struct Neighbour {
  NeighbourId id = 0;
  NextHop at;
  Interface* interface = nullptr;
  Link link;
  Freshness freshness;
  Time met;                            // when its packets began, after a silence
  Time last_packet;                    // authentic, though perhaps not fresh
  std::optional<uint16_t> last_hello;  // likewise
  std::pair<RouterId, Time> heard_us{{},
                                     Time::min()};  // likewise: who last said so with the link down, and when
  Writer challenges;
  std::optional<Probe> probe;  // that is about to go
  Chunks queue;
  std::string_view foreign;  // why a tidemesh router is kept apart
  bool awaited = false;      // see Speaker::confirm
  // What the observer was last told.
  bool open = false;
  bool suspect = false;
  uint16_t cost = kInfinity;
  uint16_t least_cost = kInfinity;
  bool tidemesh = false;
  Duration keepalive_gap{};  // as the kernel has it

  bool up() const { return cost != kInfinity; }
  bool audible(Time now) const { return now < last_packet + 1s; }
};

// The interface and neighbour tables: everything between the packets on the wire and the TLVs that
// working neighbours exchange.
class Neighbours {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    // Of the session. The link may go down and come up any number of times in between.
    virtual void on_opened(const Neighbour& neighbour) = 0;
    virtual void on_closed(const Neighbour& neighbour) = 0;
    // Its cost has changed, or whether it is up or suspect, or it was awaited. This follows on_opened, and
    // precedes on_closed.
    virtual void on_changed(const Neighbour& neighbour, bool was_up) = 0;
    // The TLVs of one fresh packet from a neighbour that is up.
    virtual void on_tlvs(const Neighbour& neighbour, const std::vector<Tlv>& tlvs, bool multicast) = 0;
  };

  Neighbours(Context& context, Observer& observer, const Key& entropy);

  void restore(const Preserved& preserved) { last_links_ = preserved.links; }
  void on_interface(InterfaceId id, const std::optional<Ipv6>& address);
  void on_packet(Time arrived, const NextHop& from, const Ipv6& to, Bytes packet);
  void on_settings_changed();
  void poll();
  Time flush();

  void send(NeighbourId id, Bytes chunk);
  void send_message(NeighbourId id, Bytes message);
  // On each interface that has a working tidemesh neighbour.
  void multicast(Bytes message, Urgency urgency);
  void repeat_with_hello(Bytes message);
  // Goes in each multicast packet that carries no other message, and with each probe.
  void set_beacon(Bytes message);
  void doubt(NeighbourId id, bool unanswered);
  bool confirm(NeighbourId id);
  void doubt_long_frames(NeighbourId id);
  void on_carried(NeighbourId id);
  void measure_closely(NeighbourId id);
  void on_unanswered(const NextHop& to, bool stopped);
  // Until this time, every Hello comes with a retraction of all routes.
  Time retracting_until() const { return retracting_until_; }

  Duration grace() const { return lateness_.grace(context_.now); }
  void expect_routine_until(Time until) { routine_until_ = std::max(routine_until_, until); }
  Duration routine_wait() const;
  bool meeting() const;
  std::vector<RouterId> opening() const;
  const Neighbour* find(NeighbourId id) const { return slots_[id].neighbour; }
  std::vector<NeighbourView> views() const;

 private:
  // A sender that cannot become a neighbour, remembered only to tell the operator why.
  struct Stranger {
    NextHop at;
    Time heard;
    std::string_view note;
  };

  // All that a turn needs to know of a neighbour that it does not visit.
  struct Slot {
    Time due = kNever;
    Neighbour* neighbour = nullptr;
    NextHop at;
  };

  Interface* find_interface(InterfaceId id);
  bool from_another_router(const NextHop& from, const std::vector<Tlv>& tlvs);
  NeighbourId free_id(const NextHop& at) const;
  Neighbour* find_or_add(const NextHop& at, Interface& interface);
  void count_hello(Neighbour& neighbour, const Hello& hello);
  void note_heard(Neighbour& neighbour, const std::vector<Tlv>& tlvs) const;
  bool check_mac(const NextHop& from, const Ipv6& to, const Envelope& envelope);
  bool has_only_outgoing_key(const NextHop& from, const Ipv6& to, const Envelope& envelope) const;
  bool is_linked_member(const NextHop& from, const std::vector<Tlv>& tlvs) const;
  bool check_freshness(Neighbour& neighbour, const std::vector<Tlv>& tlvs, bool multicast);
  void take_handed(const std::vector<Tlv>& tlvs);
  void hand_records(const NextHop& to, const std::vector<Tlv>& tlvs);
  void overhear(const NextHop& from, const Ipv6& to, const Envelope& envelope);
  void note_stranger(const NextHop& at, std::string_view counter, std::string_view note);
  void read_link_tlvs(Neighbour& neighbour, Time arrived, const Ipv6& self, const std::vector<Tlv>& tlvs);
  void read_identity(Neighbour& neighbour, Time arrived, const Identity& identity);
  Time read_by(Time arrived) const;
  void notice_stall();
  void review_interfaces();
  void keep_alive(Neighbour& neighbour);
  void doubt(Neighbour& neighbour, bool unanswered);
  void close(Neighbour& neighbour);
  void forget_if(const std::function<bool(const Neighbour&)>& unwanted);
  void publish(Neighbour& neighbour);
  bool has_room(const Chunks& queue);
  Chunks* queue_for(NeighbourId id);
  Neighbour* stir(NeighbourId id);
  void keep_house();
  Identity identity(const Interface& interface) const;
  void send_probes();
  void send_gauges(Neighbour& neighbour, Gauge::Cargo cargo);
  void flush_unicast(Neighbour& neighbour);
  void write_ihus(Writer& out, const Interface& interface);
  void write_heard(Writer& out, const Interface& interface) const;
  void flush_multicast(Interface& interface);

  Context& context_;
  Observer& observer_;
  Nonces nonces_;
  Identity identity_;
  Writer beacon_;
  Writer first_chunk_;
  Body body_;
  Lateness lateness_;
  // Each daemon starts elsewhere, or it could take an echo of the last one's session for its own.
  uint32_t sessions_ = mix(context_.id.value) >> 33;
  Time last_run_;
  Time routine_until_ = Time::min();
  std::optional<Time> asleep_until_;  // none while it looks for routine news
  Time housekept_ = Time::min();
  bool doubting_ = false;  // some link was in doubt then, or has been since
  // A turn visits only the neighbours that something has happened to, or whose time has come.
  boost::container::small_vector<NeighbourId, 8> stirred_;
  PerNeighbour<Slot> slots_;
  Time first_due_ = kNever;
  Time retracting_until_ = kNever;
  std::list<Interface> interfaces_;
  std::list<Neighbour> table_;
  std::map<LinkNumber, Preserved::Link> last_links_;  // the last daemon's
  std::vector<Stranger> strangers_;
};

}  // namespace tidemesh::babel
