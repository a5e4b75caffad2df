#pragma once

#include <functional>
#include <list>

#include "babel/interface.hpp"
#include "babel/link.hpp"
#include "babel/speaker.hpp"

namespace tidemesh::babel {

struct Neighbour {
  NeighbourId id = 0;
  NextHop at;
  Link link;
  Freshness freshness;
  Time last_packet;  // authentic, though perhaps not fresh
  Writer challenges;
  Chunks queue;
  // What the observer was last told.
  uint16_t cost = kInfinity;
  bool tidemesh = false;

  bool up() const { return cost != kInfinity; }
};

// The interface and neighbour tables: everything between the packets on the wire and the TLVs that
// working neighbours exchange.
class Neighbours {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual void on_up(const Neighbour& neighbour) = 0;
    virtual void on_down(const Neighbour& neighbour) = 0;
    virtual void on_cost_changed(const Neighbour& neighbour) = 0;
    // The TLVs of one fresh packet from a neighbour that is up.
    virtual void on_tlvs(const Neighbour& neighbour, const std::vector<Tlv>& tlvs, bool multicast) = 0;
  };

  Neighbours(Context& context, Observer& observer, const Key& entropy);

  void on_interface(InterfaceId id, const std::optional<Ipv6>& address);
  void on_packet(Time arrived, const NextHop& from, const Ipv6& to, Bytes packet);
  void on_settings_changed();
  void poll();
  Time flush();

  void send(NeighbourId id, Buffer chunk);
  // On each interface that has a working tidemesh neighbour.
  void multicast(const Buffer& chunk, Urgency urgency);
  // Until this time, every Hello comes with a retraction of all routes.
  Time retracting_until() const { return retracting_until_; }

  Duration grace() const { return timing_.grace; }
  const Neighbour* find(NeighbourId id) const { return by_id_.at(id); }
  std::vector<NeighbourView> views() const;

 private:
  // A sender that cannot become a neighbour, remembered only to tell the operator why.
  struct Stranger {
    NextHop at;
    Time heard;
    std::string_view note;
  };

  Interface* find_interface(InterfaceId id);
  Neighbour* find_or_add(const NextHop& at);
  bool check_mac(const NextHop& from, const Ipv6& to, const Envelope& envelope);
  bool check_freshness(Neighbour& neighbour, const std::vector<Tlv>& tlvs, bool multicast);
  void note_stranger(const NextHop& at, std::string_view counter, std::string_view note);
  void read_link_tlvs(Neighbour& neighbour, Time arrived, const Ipv6& self, const std::vector<Tlv>& tlvs);
  void notice_stall();
  void close(Neighbour& neighbour);
  void forget_if(const std::function<bool(const Neighbour&)>& unwanted);
  void publish(Neighbour& neighbour);
  void enqueue(Chunks& queue, Buffer chunk);
  void flush_unicast(Neighbour& neighbour);
  void flush_multicast(Interface& interface);

  Context& context_;
  Observer& observer_;
  Nonces nonces_;
  Identity identity_;
  Timing timing_;
  Lateness lateness_;
  uint32_t sessions_ = 0;
  Time last_run_;
  Time housekeeping_due_ = Time::min();
  Time retracting_until_ = kNever;
  std::list<Interface> interfaces_;
  std::list<Neighbour> table_;
  std::array<Neighbour*, kMaxNeighbours> by_id_{};
  std::vector<Stranger> strangers_;
};

}  // namespace tidemesh::babel
