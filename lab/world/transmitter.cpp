#include "world/transmitter.hpp"

#include "world/shard.hpp"

namespace tidemesh::lab {
namespace {

constexpr uint32_t kRadioSeeds = 2;

bool is_overdue_probe(Bytes frame) {
  const auto probe = is_control(frame) ? std::nullopt : parse_datagram(parse_packet(frame).value());
  return probe && probe->overdue;
}

}  // namespace

bool is_control(Bytes frame) {
  const auto packet = parse_packet(frame);
  return !packet || packet->link_scoped();
}

Transmitter::Transmitter(Site& site, RouterIndex router)
    : site_(site), random_(site.shard().plan().seed(kRadioSeeds, router)) {
  const Truth& truth = site.shard().truth();
  const std::vector<uint32_t> empty(site.shard().plan().seconds());
  for (const auto [to, link] : truth.edges(router))
    outlets_.push_back({to, link, Channel(truth.link(link).ends[0] == router ? 0 : 1), {empty, empty}});
}

std::span<Transmitter::Outlet> Transmitter::outlets_for(Bytes frame) {
  const Mac to = destination_of(frame);
  if (to.multicast()) return outlets_;
  const auto found = std::ranges::find(outlets_, to, [](const Outlet& one) { return radio_mac(one.to); });
  return {found, found == outlets_.end() ? 0U : 1U};
}

Channel::Fate Transmitter::launch(Outlet& outlet, Bytes frame) {
  const Truth& truth = site_.shard().truth();
  LinkSpec link = truth.link(outlet.link);
  // A router with no power acknowledges nothing, so every retry is spent.
  link.up = link.up && truth.state(outlet.to) != RouterState::off;
  const auto send = [&] {
    return outlet.channel.send(site_.shard().now(), link, frame.size(), !destination_of(frame).multicast(),
                               random_);
  };
  Channel::Fate fate = send();
  while (fate.faded && is_overdue_probe(frame)) {
    const auto spent = fate.attempts;
    fate = send();
    fate.attempts += spent;
  }
  return fate;
}

void Transmitter::settle(Outlet& outlet, Bytes frame, const Channel::Fate& fate) {
  Shard& shard = site_.shard();
  const bool control = is_control(frame);
  LinkUse& use = outlet.use;
  if (const Duration t = shard.elapsed(); t >= 0s && t / 1s < std::ssize(use.control_bytes)) {
    (control ? use.control_bytes : use.phone_bytes)[t / 1s] += fate.attempts * frame.size();
    if (fate.attempts == 0) ++use.queue_drops;
  }
  if (fate.arrival != kNever) {
    site_.post(outlet.to, fate.arrival,
               letters::Frame{Port::radio, outlet.link, {frame.begin(), frame.end()}});
  } else if (const auto lost = control ? std::nullopt : parse_datagram(parse_packet(frame).value()); lost) {
    if (fate.faded) shard.log().faded.push_back(lost->id);
    if (lost->traced) shard.log().passed.push_back({lost->id, outlet.to, kNone, shard.now() + 1us - Time{}});
  }
}

void Transmitter::log_use() {
  for (Outlet& outlet : outlets_)
    site_.shard().log().used.push_back({outlet.link, outlet.channel.end(), std::move(outlet.use)});
}

}  // namespace tidemesh::lab
