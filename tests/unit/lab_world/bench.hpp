#pragma once

#include <functional>
#include <map>
#include <sstream>
#include <utility>

#include "access/server.hpp"
#include "world/wire.hpp"
#include "world/world.hpp"

namespace tidemesh::lab {

inline Scenario scenario_from(const std::string& text) {
  std::istringstream in(text);
  return read_scenario(in, "test");
}

// Runs a world whose routers are stand-ins. They share one list of leases, know at once where each phone last
// spoke, and are all neighbours.
class Bench : Engine {
 public:
  struct StationReport {
    Duration t;
    RouterIndex router;
    bool connected;
  };

  explicit Bench(const std::string& text)
      : scenario(scenario_from(text)), world(scenario, options_, 1, *this) {
    for (RouterIndex index = 0; index < scenario.routers.size(); ++index) {
      routers_.push_back(std::make_unique<StandIn>(*this, index));
    }
  }

  // Runs up to that time of the scenario.
  void run_until(Duration t) {
    while (!world.origin(0) || now < *world.origin(0) + t) {
      world.advance(0, now);
      now += 1ms;
    }
  }
  Record finish() {
    run_until(scenario.length + options_.tail + 1ms);
    return world.take_record();
  }

  const Scenario scenario;

 private:
  const RunOptions options_{.tail = 3s};

 public:
  World world;
  Time now;
  bool unready = false;                            // no router says by itself that it is ready
  bool mute = false;                               // no router hears the phones
  bool no_dhcp = false;                            // requests go unanswered
  bool refusing = false;                           // the next request gets a NAK
  bool ping_pong = false;                          // packets for phones go to and fro between routers 0 and 1
  int laps = 32;                                   // at most
  std::function<uint16_t(const Packet&)> version;  // with which those are stamped, if they are
  std::vector<StationReport> station_reports;
  std::vector<std::pair<Duration, Buffer>> from_phones;

 private:
  class StandIn : public Host, access::Server::Authority {
   public:
    StandIn(Bench& bench, RouterIndex index)
        : bench_(bench),
          index_(index),
          context_(settings_of(bench.scenario, bench.options_, index), *this, {}, index, Time{}),
          server_(context_, *this) {}

    void hear(Time at, Bytes frame) {
      context_.now = at;
      server_.on_frame(at, frame);
      context_.timers.run(at);
    }

   private:
    Forwarding& forwarding() override { throw std::logic_error("a stand-in has no tables"); }
    ExitTables& exit_tables() override { throw std::logic_error("a stand-in has no tables"); }
    void send_mesh(InterfaceId, const Ipv6&, Bytes, Urgency) override {}
    void send_access(Bytes frame) override {
      bench_.world.transmit(context_.now, index_, Port::access, frame);
    }
    size_t replay(const Departure&, const NextHop&) override { return 0; }
    void deauthenticate(Mac) override {}
    void save(Bytes, bool) override {}
    void report(const Event&) override {}

    void on_sighting(Mac phone, std::optional<Ipv4>, access::Sighting, access::Medium, Time) override {
      bench_.places_[phone] = index_;
    }
    Ipv4 address_for(Mac phone) {
      const auto [lease, fresh] =
          bench_.leases_.try_emplace(phone, context_.settings.pool.at(bench_.next_address_));
      bench_.next_address_ += fresh;
      return lease->second;
    }
    void on_station(Mac /*phone*/, StationEvent /*event*/, Time /*arrived*/) override {}
    void request(const access::LeaseRequest& request) override {
      if (request.kind == access::LeaseRequest::Kind::discover)
        return server_.offer(request.phone, address_for(request.phone));
      if (bench_.no_dhcp) return;
      if (std::exchange(bench_.refusing, false)) {
        bench_.leases_.erase(request.phone);
        return server_.refuse(request.phone);
      }
      const Ipv4 address = address_for(request.phone);
      server_.grant(request.phone, address, context_.settings.lease);
      server_.on_hosting_changed(request.phone);
    }
    void release(Mac phone, Ipv4) override { bench_.leases_.erase(phone); }
    void decline(Mac phone, Ipv4) override { bench_.leases_.erase(phone); }
    bool barred(Mac, Ipv4) const override { return false; }
    bool ready() const override { return true; }
    Use use(Mac) const override { return {}; }
    bool may_be_here(Mac) const override { return false; }
    std::vector<Ipv4> lost(Mac) const override { return {}; }
    bool routed(Ipv4) const override { return false; }
    std::optional<Mac> holder(Ipv4 address) const override { return bench_.holder(address); }
    std::optional<Held> hosted(Mac phone) const override {
      const auto lease = bench_.leases_.find(phone);
      if (lease == bench_.leases_.end()) return std::nullopt;
      return Held{lease->second, context_.settings.lease};
    }

    Bench& bench_;
    RouterIndex index_;
    Context context_;
    access::Server server_;
  };

  Duration elapsed(Time at) const { return at - world.origin(0).value_or(at + 1h); }

  std::optional<Mac> holder(Ipv4 address) const {
    for (const auto& [phone, held] : leases_) {
      if (held == address) return phone;
    }
    return std::nullopt;
  }

  void apply(Time at, RouterIndex router, const Step& step) override {
    if (step.verb == Verb::start && !unready) world.report(at, router, {.kind = EventKind::ready});
  }
  void set_radio(Time, RouterIndex, bool) override {}
  void begin(Time, RouterIndex) override {}
  void end(Time, RouterIndex) override {}
  void station(Time at, RouterIndex router, Mac, bool connected) override {
    if (elapsed(at) >= 0s) station_reports.push_back({elapsed(at), router, connected});
  }

  void receive(Time at, RouterIndex router, Port port, Bytes frame) override {
    if (port == Port::access) {
      if (elapsed(at) >= 0s) from_phones.emplace_back(elapsed(at), Buffer(frame.begin(), frame.end()));
      if (mute) return;
      routers_[router]->hear(at, frame);
    }
    if (const auto packet = parse_packet(frame); packet && packet->ttl > 1)
      forward(at, router, *packet, frame);
  }

  // For IPv4.
  void stamp(Buffer& frame, const Packet& packet) const {
    constexpr size_t kIp = 14;
    constexpr size_t kOption = kIp + 20;
    const auto store = [&](size_t at, uint16_t value) {
      frame[at] = value >> 8;
      frame[at + 1] = value;
    };
    if (packet.wrapping.empty()) {
      frame.insert(frame.begin() + kOption, {158, 8, 0, 0, 0x80, 0, 0, 1});
      frame[kIp] += 2;
      store(kIp + 2, frame.size() - kIp);
    }
    store(kOption + 2, version(packet));
    set_ttl(frame, false, packet.ttl - 1);
  }

  void forward(Time at, RouterIndex router, const Packet& packet, Bytes frame) {
    Buffer copy(frame.begin(), frame.end());
    set_ttl(copy, packet.v6, packet.ttl - 1);
    const auto send = [&](Port port, Mac to) {
      readdress(copy, to, kGatewayMac);
      world.transmit(at, router, port, copy);
    };
    if (packet.destination == kInternetIpv4 || packet.destination6 == kInternetIpv6) {
      return router == 0 ? send(Port::wire, kInternetMac) : send(Port::radio, radio_mac(0));
    }
    const Pool pool{scenario.pool, scenario.ipv6};
    const auto phone =
        holder(packet.v6 ? pool.address_of(packet.destination6).value_or(Ipv4{}) : packet.destination);
    if (!phone || (ping_pong && packet.ttl <= 64 - laps * 2)) return;
    const RouterIndex place = ping_pong ? 1 - router : places_[*phone];
    if (ping_pong && version) stamp(copy, packet);
    place == router ? send(Port::access, *phone) : send(Port::radio, radio_mac(place));
  }

  std::vector<std::unique_ptr<StandIn>> routers_;
  std::map<Mac, Ipv4> leases_;
  std::map<Mac, RouterIndex> places_;
  uint32_t next_address_ = 2;
};

}  // namespace tidemesh::lab
