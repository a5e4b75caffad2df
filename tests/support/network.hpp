#pragma once

#include <functional>
#include <map>
#include <memory>

#include "babel/speaker.hpp"
#include "babel/wire.hpp"
#include "linux/bpf/outlet.hpp"
#include "support/idle_exits.hpp"

// Routers joined by lossy, delayed links, in virtual time.
namespace tidemesh::test {

inline Ipv6 address_of(size_t router, InterfaceId interface = 0) {
  Writer bytes;
  bytes.u16(0xfe80).zeros(6).u32(interface).u32(router + 1);
  return {Reader(bytes.bytes()).array<16>()};
}

inline size_t router_at(const Ipv6& address) { return Reader(Bytes(address.bytes).last(4)).u32() - 1; }

inline Settings default_settings() {
  return {.pool = {Prefix::of(Ipv4{0x64400000}, 14)},
          .routes = RouteMode::anchored,
          .keys = {Key{1}},
          .unsigned_orders = true};
}

// One direction of a link.
struct Wire {
  double loss = 0;  // of each attempt
  Duration delay = 2ms;
  Duration jitter = 1ms;
  int retries = 3;  // for unicast
  uint32_t kbps = 2000;
  Duration queue = 100ms;
  Duration burst{};  // as a token bucket's
  InterfaceId interface = 0;
  bool up = true;
  uint64_t bytes = 0;  // whole frames, with retries
  Time free_at;

  // When the frame arrives, if it does.
  std::optional<Time> carry(Time now, size_t frame, int tries, Random& random) {
    free_at = std::max(free_at, now - burst);
    if (free_at - now > queue) return std::nullopt;
    for (; tries > 0; --tries) {
      bytes += frame;
      free_at += Duration(frame * 8000 / kbps);
      if (!random.chance(loss)) return std::max(free_at, now) + delay + random.between({}, jitter);
    }
    return std::nullopt;
  }
};

struct Packet {
  size_t sender = 0;
  InterfaceId interface = 0;
  Ipv6 to;
  Buffer bytes;
  Urgency urgency = Urgency::urgent;
  std::optional<bool> wrapped_as_ipv6;
};

// Keeps what a router does to the world.
class RecordingHost : public Host, public Forwarding {
 public:
  Forwarding& forwarding() override { return *this; }
  ExitTables& exit_tables() override { return exits; }
  void send_mesh(InterfaceId interface, const Ipv6& to, Bytes packet, Urgency urgency) override {
    outbox.push_back({0, interface, to, Buffer(packet.begin(), packet.end()), urgency});
  }
  void send_wrapped(const NextHop& to, Bytes packet, bool v6) override {
    Host::send_wrapped(to, packet, v6);
    outbox.back().wrapped_as_ipv6 = v6;
  }
  void send_access(Bytes) override {}
  size_t replay(const Departure&, const NextHop&) override { return 0; }
  void deauthenticate(Mac) override {}
  void save(Bytes, bool) override {}
  void report(const Event& event) override {
    if (event.kind == EventKind::problem) problems.emplace_back(event.detail);
  }

  void deliver_host(Ipv4, Mac) override {}
  void anchor_host(Ipv4 address, const HostRoute& route) override { hosts[address] = route.anchor; }
  void drop_host(Ipv4 address) override { hosts.erase(address); }
  void route_anchor(Anchor anchor, const std::optional<NextHop>& via) override { anchors[anchor] = via; }
  void detour_anchor(Anchor anchor, uint8_t slot) override { slots[anchor] = slot; }
  void set_detour(uint8_t slot, const Detour& detour) override { detours.at(slot) = detour; }
  void number_link(LinkNumber number, const std::optional<NextHop>& to) override { links[number] = to; }
  void anchor_router(uint32_t hardware, std::optional<Anchor> anchor) override { boxes[hardware] = anchor; }
  void route_prefix(const Prefix& prefix, const std::optional<NextHop>& via) override {
    prefixes[prefix] = via;
  }
  void forget_prefix(const Prefix& prefix) override { prefixes.erase(prefix); }
  void preserve(Anchor anchor, const Preserved::Source& source) override { sources[anchor] = source; }
  void preserve_default(bool v4, babel::Distance distance) override { defaults.at(v4 ? 1 : 0) = distance; }
  std::optional<Time> last_heard(Ipv4) override { return phone_heard; }
  void pace(const NextHop& to, uint32_t ns_per_byte) override {
    outlets[router_at(to.address)].ns_per_byte = ns_per_byte;
  }
  Traffic traffic(const NextHop& to) override {
    const bpf::Outlet& outlet = outlets[router_at(to.address)];
    return {outlet.passed, outlet.queued, outlet.dropped, outlet.waited, 0, received[router_at(to.address)]};
  }

  std::vector<Packet> outbox;
  std::map<size_t, uint32_t> received;  // bytes of phones' packets, by the router that sent them
  std::vector<std::string> problems;
  IdleExits exits;
  std::optional<Time> phone_heard;
  std::map<Ipv4, Anchor> hosts;
  std::map<Anchor, std::optional<NextHop>> anchors;
  std::map<uint32_t, std::optional<Anchor>> boxes;
  std::map<Anchor, uint8_t> slots;
  std::array<Detour, Detour::kSlots> detours;
  std::map<LinkNumber, std::optional<NextHop>> links;
  std::map<Prefix, std::optional<NextHop>> prefixes;
  std::map<size_t, bpf::Outlet> outlets;
  std::map<Anchor, Preserved::Source> sources;
  std::array<babel::Distance, 2> defaults;

 private:
};

// A Node is built from (Context&, entropy), has a member `babel::Speaker speaker`, and has a `Time poll()`
// that ends with speaker.flush().
template <class Node>
class Network {
 public:
  explicit Network(size_t routers, uint64_t seed = 1, const Settings& settings = default_settings())
      : random_(seed), routers_(routers) {
    for (size_t i = 0; i < routers; ++i) start(i, settings);
  }

  size_t size() const { return routers_.size(); }
  Time now() const { return now_; }
  bool running(size_t i) const { return routers_[i].life != nullptr; }
  // The router is polled when time next runs, so that what the caller does to it takes effect.
  Node& operator[](size_t i) {
    context(i).now = now_;
    wake(i, now_);
    return routers_[i].life->node;
  }
  const Node& peek(size_t i) const { return routers_[i].life->node; }
  Context& context(size_t i) { return routers_[i].life->context; }
  RecordingHost& host(size_t i) { return routers_[i].life->host; }

  void link(size_t a, size_t b, const Wire& both = {}) { routers_[a].wires[b] = routers_[b].wires[a] = both; }
  Wire& wire(size_t from, size_t to) { return routers_[from].wires.at(to); }
  void cut(size_t a, size_t b) { wire(a, b).up = wire(b, a).up = false; }
  void mend(size_t a, size_t b) { wire(a, b).up = wire(b, a).up = true; }

  // Starts or restarts a router, with interface 0 up. Its RouterId is new, or `heir` in a graceful restart.
  void start(size_t i, const Settings& settings = default_settings(), std::optional<uint64_t> hardware = {},
             Duration uptime = {}, std::optional<RouterId> heir = {}) {
    Key entropy{};
    for (uint8_t& byte : entropy) byte = random_.next();
    const RouterId id =
        heir.value_or(RouterId{hardware.value_or(i + 1) << 40 | random_.below(uint64_t{1} << 40)});
    routers_[i].life = std::make_unique<Life>(settings, id, random_.next(), now_ - uptime, entropy);
    (*this)[i].speaker.on_interface(0, address_of(i));
  }
  void kill(size_t i) { routers_[i].life.reset(); }
  void pause(size_t i) { routers_[i].life->paused = true; }
  void resume(size_t i) {
    routers_[i].life->paused = false;
    wake(i, now_);
  }

  // Hands a packet to a router, whatever the links say.
  void inject(size_t i, const Packet& packet) { events_.emplace(now_, Step{i, packet}); }

  void run(Duration duration) {
    run_until([] { return false; }, duration);
  }
  // Asks `done` after every step, and says whether it came true within `limit`.
  bool run_until(const std::function<bool()>& done, Duration limit) {
    const Time end = now_ + limit;
    while (!done()) {
      if (events_.empty() || events_.begin()->first > end) {
        now_ = end;
        return false;
      }
      auto event = events_.extract(events_.begin());
      now_ = event.key();
      step(event.mapped());
    }
    return true;
  }

  // Sees every packet as it is sent.
  std::function<void(const Packet&)> tap;
  // Says whether the air takes a packet at all.
  std::function<bool(const Packet&)> admits;
  // Routine packets wait until their router wakes, or has slept for its routine wait, as in the daemon.
  bool lazy = false;
  // Of all routers together.
  uint64_t wake_ups = 0;
  uint64_t frames_received = 0;

 private:
  struct Life {
    Life(const Settings& settings, RouterId id, uint64_t seed, Time start, const Key& entropy)
        : context(settings, host, id, seed, start), node(context, entropy) {}

    RecordingHost host;
    Context context;
    Node node;
    bool paused = false;
    Time due = kNever;
    Time last_run;
    std::vector<std::pair<Time, Packet>> inbox;
  };
  struct Place {
    std::unique_ptr<Life> life;
    std::map<size_t, Wire> wires;
  };
  struct Step {
    size_t router = 0;
    std::optional<Packet> packet;
  };

  void wake(size_t i, Time at) {
    if (at >= routers_[i].life->due && routers_[i].life->due >= now_) return;
    routers_[i].life->due = std::max(at, now_);
    events_.emplace(routers_[i].life->due, Step{i});
  }

  void step(Step& next) {
    Life* life = routers_[next.router].life.get();
    if (!life || (!next.packet && life->due != now_)) return;
    if (next.packet) {
      ++frames_received;
      life->inbox.emplace_back(now_, std::move(*next.packet));
      if (lazy && life->inbox.back().second.urgency == Urgency::routine) {
        const Duration wait = life->node.speaker.routine_wait();
        return wake(next.router, now_ + wait - (now_ - life->last_run) % wait);
      }
    }
    if (life->due <= now_) life->due = kNever;
    if (life->paused) return;

    ++wake_ups;
    life->context.now = life->last_run = now_;
    for (const auto& [arrived, packet] : life->inbox) {
      const Ipv6 from = address_of(packet.sender, packet.interface);
      life->node.speaker.on_packet(arrived, packet.interface, from, packet.to, packet.bytes);
    }
    life->inbox.clear();
    wake(next.router, life->node.poll());
    for (Packet& packet : life->host.outbox) {
      packet.sender = next.router;
      if (tap) tap(packet);
      if (admits && !admits(packet)) continue;
      for (auto& [to, out] : routers_[next.router].wires) transmit(packet, to, out);
    }
    life->host.outbox.clear();
  }

  void transmit(const Packet& packet, size_t to, Wire& out) {
    const bool multicast = packet.to == babel::kAllRouters;
    if (!out.up || out.interface != packet.interface || (!multicast && router_at(packet.to) != to)) return;
    const size_t frame = 14 + 40 + 8 + packet.bytes.size();
    if (const auto arrival = out.carry(now_, frame, multicast ? 1 : 1 + out.retries, random_))
      events_.emplace(*arrival, Step{to, packet});
  }

  Random random_;
  Time now_ = Time{} + 1h;
  std::vector<Place> routers_;
  std::multimap<Time, Step> events_;
};

}  // namespace tidemesh::test
