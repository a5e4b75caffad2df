#pragma once

#include <gmock/gmock.h>

#include <set>
#include <utility>

#include "access/server.hpp"
#include "support/idle_host.hpp"
#include "support/phone_frames.hpp"

namespace tidemesh::access::test {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

using Kind = LeaseRequest::Kind;

inline auto Asks(Mac mac, Kind kind, std::optional<Ipv4> named = std::nullopt) {
  using testing::Field;
  return AllOf(Field(&LeaseRequest::phone, mac), Field(&LeaseRequest::kind, kind),
               Field(&LeaseRequest::address, named));
}

struct Seen {
  Mac phone;
  std::optional<Ipv4> address;
  Sighting how{};
  bool operator==(const Seen&) const = default;
};

// A Server with a scripted Authority. It records all that the Server asks and sends.
class Bench : public testing::Test, public Server::Authority, public IdleHost {
 public:
  explicit Bench(bool ipv6 = false)
      : context(settings(ipv6), *this, {1}, 1, Time{}), server(context, *this) {}

  // These two return the frames sent since the last call.
  std::vector<Buffer> hear(const Buffer& frame) {
    server.on_frame(context.now, frame);
    return wait(0s);
  }
  std::vector<Buffer> wait(Duration duration) {
    const Time end = context.now + duration;
    while (context.timers.next() <= end) context.timers.run(context.now = context.timers.next());
    context.now = end;
    return std::exchange(sent, {});
  }
  void lease(Mac mac, Ipv4 leased, Seconds length = 1h) {
    holders[leased] = mac;
    firm = length > context.settings.tentative_lease();
    hosting[mac] = {leased, context.now + length};
  }

  void send_access(Bytes frame) override { sent.emplace_back(frame.begin(), frame.end()); }

  void on_sighting(Mac mac, std::optional<Ipv4> from, Sighting how, Medium /*medium*/,
                   Time /*arrived*/) override {
    seen.push_back({mac, from, how});
  }
  void on_station(Mac /*phone*/, StationEvent /*event*/, Time /*arrived*/) override {}
  void request(const LeaseRequest& asked) override {
    if (asked.kind != Kind::discover) return requests.push_back(asked);
    if (const auto offered = asked.address ? asked.address : on_offer) server.offer(asked.phone, *offered);
  }
  void release(Mac /*phone*/, Ipv4 ended) override { released.push_back(ended); }
  void decline(Mac /*phone*/, Ipv4 ended) override { declined.push_back(ended); }
  bool barred(Mac mac, Ipv4 from) const override { return bars.contains({mac, from}); }
  bool ready() const override { return is_ready; }
  Use use(Mac /*phone*/) const override { return in_use; }
  bool may_be_here(Mac /*phone*/) const override { return in_doubt; }
  std::vector<Ipv4> lost(Mac mac) const override {
    std::vector<Ipv4> addresses;
    for (const auto& [loser, from] : bars) {
      if (loser == mac) addresses.push_back(from);
    }
    return addresses;
  }
  std::optional<Mac> holder(Ipv4 held) const override {
    return holders.contains(held) ? std::optional(holders.at(held)) : std::nullopt;
  }
  bool routed(Ipv4 target) const override { return routes.contains(target); }
  std::optional<Held> hosted(Mac mac) const override {
    if (!hosting.contains(mac)) return std::nullopt;
    const auto [held, ends] = hosting.at(mac);
    if (ends <= context.now) return std::nullopt;
    return Held{held, std::chrono::floor<Seconds>(ends - context.now), firm};
  }

  Use in_use;
  bool in_doubt = false;
  bool firm = true;  // the last lease
  bool is_ready = true;
  std::optional<Ipv4> on_offer = address(7);
  std::map<Ipv4, Mac> holders;
  std::map<Mac, std::pair<Ipv4, Time>> hosting;
  std::set<std::pair<Mac, Ipv4>> bars;
  std::set<Ipv4> routes;

  std::vector<Seen> seen;
  std::vector<LeaseRequest> requests;
  std::vector<Ipv4> released;
  std::vector<Ipv4> declined;
  std::vector<Buffer> sent;

  Context context;
  Server server;
};

inline uint64_t field(Bytes frame, size_t offset, size_t width) {
  return Reader(frame.subspan(offset)).number(width);
}

inline Buffer only(const std::vector<Buffer>& frames) {
  EXPECT_THAT(frames, SizeIs(1));
  return frames.at(0);
}

}  // namespace tidemesh::access::test
