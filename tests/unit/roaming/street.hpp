#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <set>
#include <utility>

#include "base/random.hpp"
#include "router/router.hpp"
#include "support/idle_host.hpp"
#include "support/phone_frames.hpp"

namespace tidemesh::roaming::test {

using namespace access::test;
using access::DhcpType;

// Whole routers in a line, on perfect links, with phones that do only what a test says and answer ARP.
class Street : public testing::Test {
 public:
  static constexpr Duration kReconnection = 300ms;

  struct Phone {
    Mac mac;
    Ipv4 address;
    size_t at = 0;
    bool awake = true;
    Duration dozes{};  // before it answers ARP
    int deauthentications = 0;
    int thrown_off = 0;  // those that came from the router where it was
    int advertisements = 0;
    size_t prefixes = 0;  // in the last of them
    Seconds promised{};   // the longest lifetime of a prefix in any of them
    int acks = 0;
    uint32_t mask = 0;  // in the last of them
    Seconds leased{};   // likewise
    int naks = 0;
    std::function<void()> on_ipv6_probe;
    bool ignores_pings = false;  // to all nodes
  };

  class Post : public IdleHost, TableFile {
   public:
    Post(Street& street, size_t index) : street_(street), index_(index) {}

    void send_mesh(InterfaceId /*interface*/, const Ipv6& to, Bytes packet, Urgency /*urgency*/) override {
      street_.packets_.push_back(
          {index_, to, Buffer(packet.begin(), packet.end()), street_.now_ + street_.delay});
    }
    void send_access(Bytes frame) override {
      street_.frames_.emplace_back(index_, Buffer(frame.begin(), frame.end()));
    }
    void deauthenticate(Mac mac) override {
      const bool twin_here = street_.twin && street_.twin->mac == mac && street_.twin->at == index_;
      Phone& station = twin_here ? *street_.twin : street_.phones_.at(mac);
      ++station.deauthentications;
      if (station.at == index_) ++station.thrown_off;
      if (!street_.obeys_deauthentications) return;
      street_.later(0s, [this, &station] { street_.tell(index_, station, StationEvent::disconnected); });
      if (station.at == index_)
        street_.later(kReconnection, [this, &station] { street_.roam(station, index_); });
    }
    void spare(Mac mac) override { spared.push_back(mac); }
    void save(Bytes bytes, bool replace) override {
      if (replace) disk.clear();
      disk.insert(disk.end(), bytes.begin(), bytes.end());
      saving = true;
    }
    TableFile* table_file() override { return this; }
    State state() override { return State::sound; }
    Buffer take() override { return std::exchange(unread_copy, {}); }
    void read_again() override { unread_copy = copy; }
    void write(Bytes bytes, bool replace) override {
      if (replace) copy.clear();
      copy.insert(copy.end(), bytes.begin(), bytes.end());
    }
    std::optional<OutsideTime> outside_time() const override {
      return clock ? std::optional(clock()) : std::nullopt;
    }
    void deliver_host(Ipv4 address, Mac mac) override {
      delivered[address] = mac;
      forwarded.erase(address);
      ++deliveries;
    }
    void anchor_host(Ipv4 address, const HostRoute& /*route*/) override {
      delivered.erase(address);
      forwarded.insert(address);
    }
    void drop_host(Ipv4 address) override {
      delivered.erase(address);
      forwarded.erase(address);
    }

    uint8_t title_to_id() const override { return title; }
    void give_up_id() override { gave_up_id = true; }

    std::optional<Mac> hardware;  // if it is not to have its own
    uint8_t title = 0;
    bool gave_up_id = false;
    std::optional<Router> router;
    Buffer disk;
    Buffer copy;  // of the table, which is lost whenever the disk is
    Buffer unread_copy;
    std::function<OutsideTime()> clock;
    std::map<Ipv4, Mac> served;  // what its next start finds of the last daemon's deliveries
    bool saving = false;
    bool stalled = false;  // it is not called, and what its neighbours send is lost
    std::map<Ipv4, Mac> delivered;
    std::set<Ipv4> forwarded;
    int deliveries = 0;
    std::vector<Mac> spared;

   private:
    Street& street_;
    size_t index_;
  };

  explicit Street(size_t routers = 3, bool ipv6 = false) : ipv6_(ipv6) {
    for (size_t index = 0; index < routers; ++index) posts.emplace_back(*this, index);
    cut_power();
    run(5s);
  }
  // With its disk, and whether or not it was running.
  void start(size_t index, std::optional<uint32_t> former = std::nullopt) {
    Post& post = posts[index];
    Boot boot{.hardware = post.hardware.value_or(phone(1000 + index)), .disk = post.disk, .former = former};
    if (post.disk.empty()) post.copy.clear();
    post.unread_copy = post.copy;
    boot.served = std::exchange(post.served, {});
    for (uint8_t& byte : boot.entropy) byte = random_.next();
    post.delivered.clear();
    post.forwarded.clear();
    post.deliveries = 0;
    Settings chosen = settings(ipv6_);
    if (configure) configure(chosen);
    post.router.emplace(chosen, post, boot, now_);
    post.router->on_interface(now_, 1, link_local(index));
  }
  void cut_power() {
    packets_.clear();
    for (size_t index = 0; index < posts.size(); ++index) start(index);
  }
  // The routers sleep that long, and wake to find each other as they were.
  void grow_older(Duration age) {
    now_ += age;
    run(20s);
  }
  Time now() const { return now_; }
  // These name a link by the lower of its routers.
  void cut(size_t link) { cuts_.insert(link); }
  void mend(size_t link) { cuts_.erase(link); }

  // The phone has that address, for all that the routers know, and is nowhere yet.
  Phone& stranger(uint16_t number, Ipv4 address) { return phones_[phone(number)] = {phone(number), address}; }
  Phone& join(uint16_t number, Ipv4 address, size_t at) {
    Phone& joined = stranger(number, address);
    joined.at = at;
    tell(at, joined, StationEvent::connected);
    ask_for_lease(joined);
    // Just after a cut, the address's owner must first count as absent, and a lone router waits for a
    // witness.
    EXPECT_TRUE(run_until(4s, [&] { return joined.acks > 0; }));
    greet(joined);
    return joined;
  }
  void roam(Phone& walker, size_t to) {
    walker.at = to;
    tell(to, walker, StationEvent::connected);
    if (walker.awake) greet(walker);
  }
  void greet(const Phone& from) { send(from, arp(1, from.mac, from.address, kGateway)); }
  void ask_for_lease(const Phone& from) {
    send(from, naming(DhcpType::request, from.mac, from.address).frame());
  }
  void send(const Phone& from, const Buffer& frame, Duration ago = 0s) {
    posts[from.at].router->on_access_frame(now_, now_ - ago, frame);
  }
  void set_lease(Seconds length) {
    Settings changed = settings(ipv6_);
    changed.lease = length;
    for (Post& post : posts) {
      if (post.router) post.router->reconfigure(now_, changed);
    }
  }
  void tell(size_t index, const Phone& of, StationEvent event) {
    posts[index].router->on_station(now_, event == StationEvent::listed ? Time::min() : now_, of.mac, event);
  }
  // As an access point does that says how long ago the station associated.
  void list(size_t index, const Phone& of, Duration ago) {
    posts[index].router->on_station(now_, now_ - ago, of.mac, StationEvent::listed);
  }

  bool hosts(size_t index, const Phone& guest) const { return hosts(index, guest, guest.address); }
  bool hosts(size_t index, const Phone& guest, Ipv4 address) const {
    const auto found = posts[index].delivered.find(address);
    return found != posts[index].delivered.end() && found->second == guest.mac;
  }
  LeaseView lease(size_t index, const Phone& of, std::optional<Ipv4> address = std::nullopt) const {
    std::vector<LeaseView> leases = posts[index].router->leases(of.mac);
    std::erase_if(leases,
                  [&](const LeaseView& view) { return view.address != address.value_or(of.address); });
    return leases.at(0);
  }

  template <typename Condition>
  bool run_until(Duration limit, Condition met) {
    for (const Time end = now_ + limit; now_ < end && !met();) step();
    return met();
  }
  void run(Duration length) {
    run_until(length, [] { return false; });
  }

  std::deque<Post> posts;
  std::optional<Phone> twin;                 // a clone of one of the phones
  Duration delay{};                          // of each link
  Duration tick = 2ms;                       // a long test may move time in longer steps
  std::function<void(Settings&)> configure;  // at each start
  // An access point then drops the station, and a phone that was there associates again.
  bool obeys_deauthentications = false;
  // Says whether a packet gets from one router to the next.
  std::function<bool(size_t from, size_t to, bool multicast)> carries = [](size_t, size_t, bool) {
    return true;
  };

 private:
  struct Packet {
    size_t from = 0;
    Ipv6 to;
    Buffer bytes;
    Time due;
  };

  static Ipv6 link_local(size_t index) {
    Ipv6 address = kLinkLocal;
    address.bytes[8] = index + 1;
    return address;
  }

  void later(Duration by, std::function<void()> action) { agenda_.emplace(now_ + by, std::move(action)); }

  void step() {
    now_ += tick;
    while (!agenda_.empty() && agenda_.begin()->first <= now_) agenda_.extract(agenda_.begin()).mapped()();
    const auto not_due =
        std::ranges::find_if(packets_, [&](const Packet& packet) { return packet.due > now_; });
    const std::vector<Packet> due(packets_.begin(), not_due);
    packets_.erase(packets_.begin(), not_due);
    for (const Packet& packet : due) {
      for (const size_t to : {packet.from - 1, packet.from + 1}) {
        const bool multicast = packet.to.bytes[0] == 0xff;
        const bool addressed =
            (multicast || packet.to == link_local(to)) && carries(packet.from, to, multicast);
        const bool listens = to < posts.size() && posts[to].router && !posts[to].stalled;
        if (listens && addressed && !cuts_.contains(std::min(to, packet.from)))
          posts[to].router->on_mesh_packet(now_, now_, 1, link_local(packet.from), packet.to, packet.bytes);
      }
    }
    for (Post& post : posts) {
      if (post.stalled) continue;
      if (std::exchange(post.saving, false) && post.router) post.router->on_saved(now_, {});
      if (post.router) post.router->poll(now_);
    }
    for (const auto& [from, frame] : std::exchange(frames_, {})) {
      Phone& to = phones_.at({Reader(frame).array<6>()});
      if (to.at == from) receive(to, frame);
      if (twin && twin->mac == to.mac && twin->at == from) receive(*twin, frame);
    }
  }

  void receive(Phone& to, Bytes frame) {
    const auto field = [&](size_t offset, size_t width) {
      return Reader(frame.subspan(offset)).number(width);
    };
    const uint64_t type = field(12, 2);
    // The DHCP message's type is its first option.
    if (type == 0x0800 && field(282, 3) == 0x350106) ++to.naks;
    if (type == 0x0800 && field(282, 3) == 0x350105) {
      ++to.acks;
      for (size_t option = 282; field(option, 1) != 255; option += 2 + field(option + 1, 1)) {
        if (field(option, 1) == 1) to.mask = field(option + 2, 4);
        if (field(option, 1) == 51) to.leased = Seconds(field(option + 2, 4));
      }
    }
    if (type == 0x86dd && field(54, 1) == 134) {
      ++to.advertisements;
      to.prefixes = 0;
      for (size_t option = 70; option < frame.size(); option += 8 * field(option + 1, 1)) {
        if (field(option, 1) != 3) continue;
        ++to.prefixes;
        to.promised = std::max(to.promised, Seconds(field(option + 4, 4)));
      }
    }
    if (type == 0x86dd && ((field(54, 1) == 128 && !to.ignores_pings) || field(54, 1) == 135) &&
        to.on_ipv6_probe)
      to.on_ipv6_probe();
    if (type == 0x0806 && field(20, 2) == 1 && field(38, 4) == to.address.value && to.awake)
      to.dozes > 0s ? later(to.dozes, [this, &to] { answer(to); }) : answer(to);
  }
  void answer(const Phone& from) { send(from, arp(2, from.mac, from.address, kGateway, kGatewayMac)); }

  Time now_ = Time{} + 1h;
  Random random_{1};
  bool ipv6_;
  std::set<size_t> cuts_;
  std::map<Mac, Phone> phones_;
  std::multimap<Time, std::function<void()>> agenda_;
  std::vector<Packet> packets_;
  std::vector<std::pair<size_t, Buffer>> frames_;
};

}  // namespace tidemesh::roaming::test
