#pragma once

#include <memory>

#include "babel/airtime.hpp"
#include "base/round_trip.hpp"
#include "core/views.hpp"

namespace tidemesh::babel {

// Small and dense. A number is reused only after on_neighbour_down.
using NeighbourId = uint8_t;
constexpr LinkNumber number_of(NeighbourId neighbour) { return neighbour + 1; }
constexpr NeighbourId neighbour_at(LinkNumber link) { return link - 1; }
inline constexpr size_t kMaxNeighbours = 255;
// A radio's timers and budget are made for no larger crowd.
inline constexpr size_t kMaxNeighboursOnInterface = 64;

inline constexpr uint16_t kInfinity = 0xffff;
// Above the metric of any real path.
inline constexpr uint16_t kLastResort = 0x8000;

// A message always travels in one packet. The longest leaves room in 1,280 bytes for a Hello and the keys'
// MACs, unless those are so many that it would be under kLeastLongestMessage.
inline constexpr size_t kMaxMessage = 1160;
inline constexpr size_t kLeastLongestMessage = 1128;
size_t longest_message(const Settings& settings);

// Babel (RFC 8966, 8967, 9229, 9467): neighbours, authentication and prefix routes. It also carries
// tidemesh's own messages, unreliably, in experimental TLVs that stock routers skip.
class Speaker {
 public:
  // Hears only of tidemesh routers with the same pool and route mode, over links that work both ways.
  // A listener may call send() and multicast().
  class Listener {
   public:
    virtual ~Listener() = default;
    // A neighbour that restarts goes down, and comes up with another id.
    virtual void on_neighbour_up(NeighbourId neighbour, RouterId id) = 0;
    virtual void on_neighbour_down(NeighbourId neighbour) = 0;
    // A neighbour that is down has stayed down, or is about to come up with no memory of what it advertised.
    virtual void on_neighbour_gone(NeighbourId /*neighbour*/) {}
    // Or whether its link is suspect.
    virtual void on_cost_changed(NeighbourId neighbour) = 0;
    virtual void on_message(NeighbourId neighbour, Bytes message, bool multicast) = 0;
    // Another router has begun to announce a prefix that this one announces.
    virtual void on_rival_origin(const Prefix& prefix, RouterId origin) = 0;
  };

  Speaker(Context& context, Listener& listener, const std::array<uint8_t, 32>& entropy);
  ~Speaker();

  void on_interface(InterfaceId interface, const std::optional<Ipv6>& address);
  void on_packet(Time arrived, InterfaceId interface, const Ipv6& from, const Ipv6& to, Bytes packet);
  // See Router::on_unanswered.
  void on_unanswered(const NextHop& to, bool stopped);
  void restore(const Preserved& preserved);
  // Where that link of the last daemon leads, unless its neighbour has gone or started afresh since.
  std::optional<NextHop> inherited(LinkNumber link) const;
  void on_settings_changed();
  void on_borders_listed();
  void drain();
  // Takes its routes out of the forwarding tables. Nothing may be called after it.
  void vacate();

  // Runs the timers.
  void poll();
  // Sends what is queued, in as few packets as it can, and says when poll() is next due.
  Time flush();

  // A last resort has the metric kLastResort, and is not even used here while there is any better route.
  void announce(const Prefix& prefix, bool last_resort = false);
  void retract(const Prefix& prefix);
  // Whether a route to exactly this prefix is installed, through some neighbour.
  bool reaches(const Prefix& prefix) const;
  // Some neighbour has nothing better for it than another origin's last resort.
  bool hears_last_resort(const Prefix& prefix) const;

  // Adds to the link's cost for default routes alone, since host routes are too many to move.
  void set_toll(NeighbourId neighbour, uint16_t toll);

  void send(NeighbourId neighbour, Bytes message);
  void multicast(Bytes message, Urgency urgency = Urgency::routine);
  // A short message that is repeated whenever a Hello or a probe has to go anyway.
  void set_beacon(Bytes message);
  // The message that has just been multicast goes once more, if the next multicast is a bare Hello.
  void repeat_with_hello(Bytes message);
  // Probes the link, which is suspect if that fails. Unless something has gone `unanswered`, having heard the
  // neighbour lately will do.
  void doubt(NeighbourId neighbour, bool unanswered);
  // False if the link loses packets and the neighbour has not been heard just now. It is then probed, and
  // on_cost_changed() follows when it is heard.
  bool confirm(NeighbourId neighbour);
  // Answers that may be long keep failing to come. The link goes down if it turns out to lose long frames.
  void doubt_long_frames(NeighbourId neighbour);
  // Phones' packets have gone to the neighbour. The link becomes dear if it turns out to lose their longest.
  void on_carried(NeighbourId neighbour);
  // Doubles the Hellos for a second, so that a change in the link's loss shows sooner.
  void measure_closely(NeighbourId neighbour);
  // The budget of the radio that reaches a neighbour, which must be up.
  Airtime& airtime(NeighbourId neighbour) const;
  // A router has just begun to be heard, and its link is not up yet.
  bool meeting() const;
  // The routers that are heard and say that they hear this one, but whose links are not up.
  std::vector<RouterId> opening() const;

  NextHop next_hop(NeighbourId neighbour) const;
  uint16_t cost(NeighbourId neighbour) const;
  // Its link is up, but has not answered for a round trip or two. It may be fading, or dead.
  bool suspect(NeighbourId neighbour) const;
  // The chance that one attempt from here reaches the neighbour.
  double delivery(NeighbourId neighbour) const;
  // The neighbour misses most of the longest packets, whatever the delivery of short ones.
  bool weak(NeighbourId neighbour) const;
  // When its daemon's last packet arrived.
  Time heard(NeighbourId neighbour) const;
  RoundTrip round_trip(NeighbourId neighbour) const;
  // Several times how late this router has lately run, which is nothing on one that keeps up.
  Duration grace() const;
  // Until then, routine packets may bring news that should wait no longer than kRoutineWait.
  void expect_routine_until(Time until);
  // How long after the last flush() routine packets must be read.
  Duration routine_wait() const;
  // Until then, a neighbour may not know that this router has started, and still route through the last
  // daemon.
  Time retracting_until() const;

  std::vector<NeighbourView> neighbours() const;
  std::vector<RouteView> routes() const;
  // Its metric is infinite if there is none.
  RouteView default_route(bool v4) const;

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tidemesh::babel
