#include "babel/speaker.hpp"

#include "babel/prefix_routes.hpp"
#include "babel/restart_watch.hpp"

namespace tidemesh::babel {

size_t longest_message(const Settings& settings) {
  return std::clamp(kSafePacket - packet_overhead(settings) - kMessageOverhead, kLeastLongestMessage,
                    kMaxMessage);
}

class Speaker::Parts final : public Neighbours::Observer {
 public:
  Parts(Context& context, Listener& listener, const Key& entropy)
      : neighbours(context, *this, entropy),
        restarts(context,
                 [this](NeighbourId neighbour) {
                   routes.on_gone(neighbour);
                   listener_.on_neighbour_gone(neighbour);
                 }),
        routes(context, neighbours, restarts, listener),
        listener_(listener) {}

  void on_opened(const Neighbour& neighbour) override { routes.on_opened(neighbour); }
  void on_closed(const Neighbour& neighbour) override { routes.on_closed(neighbour); }

  void on_changed(const Neighbour& neighbour, bool was_up) override {
    if (neighbour.tidemesh && was_up != neighbour.up())
      was_up ? restarts.on_down(neighbour.id)
             : restarts.on_up(neighbour.id, neighbour.link.id(), neighbour.at);
    routes.on_changed(neighbour);
    if (!neighbour.tidemesh || (!was_up && !neighbour.up())) return;
    if (!was_up) return listener_.on_neighbour_up(neighbour.id, neighbour.link.id());
    neighbour.up() ? listener_.on_cost_changed(neighbour.id) : listener_.on_neighbour_down(neighbour.id);
  }

  void on_tlvs(const Neighbour& neighbour, const std::vector<Tlv>& tlvs, bool multicast) override {
    routes.on_tlvs(neighbour, tlvs, multicast);
    if (!neighbour.tidemesh) return;
    for (const Tlv& tlv : tlvs) {
      const auto* message = std::get_if<Message>(&tlv);
      if (message) listener_.on_message(neighbour.id, message->bytes, multicast);
    }
  }

  Neighbours neighbours;
  RestartWatch restarts;
  PrefixRoutes routes;

 private:
  Listener& listener_;
};

Speaker::Speaker(Context& context, Listener& listener, const std::array<uint8_t, 32>& entropy)
    : parts_(std::make_unique<Parts>(context, listener, entropy)) {}

Speaker::~Speaker() = default;

void Speaker::on_interface(InterfaceId interface, const std::optional<Ipv6>& address) {
  parts_->neighbours.on_interface(interface, address);
}

void Speaker::on_packet(Time arrived, InterfaceId interface, const Ipv6& from, const Ipv6& to, Bytes packet) {
  parts_->neighbours.on_packet(arrived, {interface, from}, to, packet);
}

void Speaker::on_unanswered(const NextHop& to, bool stopped) {
  parts_->neighbours.on_unanswered(to, stopped);
}

void Speaker::restore(const Preserved& preserved) {
  parts_->neighbours.restore(preserved);
  parts_->restarts.restore(preserved);
  parts_->routes.restore(preserved);
}

std::optional<NextHop> Speaker::inherited(LinkNumber link) const { return parts_->restarts.inherited(link); }

void Speaker::on_settings_changed() { parts_->neighbours.on_settings_changed(); }

void Speaker::on_borders_listed() { parts_->routes.select_defaults(); }

void Speaker::drain() { parts_->routes.drain(); }

void Speaker::vacate() { parts_->routes.vacate(); }

void Speaker::poll() {
  parts_->neighbours.poll();
  parts_->routes.poll();
}

Time Speaker::flush() {
  const Time routes_due = parts_->routes.flush();
  return std::min(routes_due, parts_->neighbours.flush());
}

void Speaker::announce(const Prefix& prefix, bool last_resort) {
  parts_->routes.announce(prefix, last_resort);
}

void Speaker::retract(const Prefix& prefix) { parts_->routes.retract(prefix); }

bool Speaker::reaches(const Prefix& prefix) const { return parts_->routes.reaches(prefix); }

bool Speaker::hears_last_resort(const Prefix& prefix) const {
  return parts_->routes.hears_last_resort(prefix);
}

void Speaker::set_toll(NeighbourId neighbour, uint16_t toll) { parts_->routes.set_toll(neighbour, toll); }

void Speaker::send(NeighbourId neighbour, Bytes message) {
  parts_->neighbours.send_message(neighbour, message);
}

void Speaker::multicast(Bytes message, Urgency urgency) { parts_->neighbours.multicast(message, urgency); }

void Speaker::set_beacon(Bytes message) { parts_->neighbours.set_beacon(message); }

void Speaker::repeat_with_hello(Bytes message) { parts_->neighbours.repeat_with_hello(message); }

void Speaker::doubt(NeighbourId neighbour, bool unanswered) {
  parts_->neighbours.doubt(neighbour, unanswered);
}

bool Speaker::confirm(NeighbourId neighbour) { return parts_->neighbours.confirm(neighbour); }

void Speaker::doubt_long_frames(NeighbourId neighbour) { parts_->neighbours.doubt_long_frames(neighbour); }

void Speaker::on_carried(NeighbourId neighbour) { parts_->neighbours.on_carried(neighbour); }

void Speaker::measure_closely(NeighbourId neighbour) { parts_->neighbours.measure_closely(neighbour); }

Airtime& Speaker::airtime(NeighbourId neighbour) const {
  return parts_->neighbours.find(neighbour)->interface->airtime;
}

bool Speaker::meeting() const { return parts_->neighbours.meeting(); }

std::vector<RouterId> Speaker::opening() const { return parts_->neighbours.opening(); }

NextHop Speaker::next_hop(NeighbourId neighbour) const {
  const Neighbour* found = parts_->neighbours.find(neighbour);
  return found ? found->at : NextHop{};
}

uint16_t Speaker::cost(NeighbourId neighbour) const {
  const Neighbour* found = parts_->neighbours.find(neighbour);
  return found ? found->cost : kInfinity;
}

bool Speaker::suspect(NeighbourId neighbour) const {
  const Neighbour* found = parts_->neighbours.find(neighbour);
  return found && found->suspect;
}

double Speaker::delivery(NeighbourId neighbour) const {
  const Neighbour* found = parts_->neighbours.find(neighbour);
  return found && found->up() ? delivery_of(found->link.txcost()) : 0;
}

bool Speaker::weak(NeighbourId neighbour) const {
  const Neighbour* found = parts_->neighbours.find(neighbour);
  return found && found->link.weak_there();
}

Time Speaker::heard(NeighbourId neighbour) const {
  const Neighbour* found = parts_->neighbours.find(neighbour);
  return found ? found->link.heard() : Time{};
}

RoundTrip Speaker::round_trip(NeighbourId neighbour) const {
  const Neighbour* found = parts_->neighbours.find(neighbour);
  return found ? found->link.round_trip() : RoundTrip();
}

Time Speaker::retracting_until() const { return parts_->neighbours.retracting_until(); }

void Speaker::expect_routine_until(Time until) { parts_->neighbours.expect_routine_until(until); }

Duration Speaker::routine_wait() const { return parts_->neighbours.routine_wait(); }

Duration Speaker::grace() const { return parts_->neighbours.grace(); }

std::vector<NeighbourView> Speaker::neighbours() const { return parts_->neighbours.views(); }

std::vector<RouteView> Speaker::routes() const { return parts_->routes.views(); }

RouteView Speaker::default_route(bool v4) const { return parts_->routes.view_of({.v4 = v4}); }

}  // namespace tidemesh::babel
