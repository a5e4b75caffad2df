#include "world/radio.hpp"

#include "world/shard.hpp"

namespace tidemesh::lab {
namespace {

constexpr uint32_t kRadioSeeds = 2;
constexpr Duration kTurn = 2s;

size_t seconds_in(const Plan& plan) { return std::chrono::ceil<Seconds>(plan.end()).count(); }

}  // namespace

Radio::Radio(Site& site) : site_(site), random_(site.shard().plan().seed(kRadioSeeds, site.index())) {
  const Truth& truth = site.shard().truth();
  const std::vector<uint32_t> empty(seconds_in(site.shard().plan()));
  for (const auto [to, link] : truth.edges(site.index())) {
    outlets_.push_back({to, link, Channel(truth.link(link).ends[0] == site.index() ? 0 : 1), {empty, empty}});
  }
}

void Radio::transmit(Bytes frame) {
  Shard& shard = site_.shard();
  const Truth& truth = shard.truth();
  const Mac to = destination_of(frame);
  const auto packet = parse_packet(frame);
  const bool control = !packet || packet->link_scoped();
  for (Outlet& outlet : outlets_) {
    if (!to.multicast() && to != radio_mac(outlet.to)) continue;
    LinkSpec link = truth.link(outlet.link);
    // A router with no power acknowledges nothing, so every retry is spent.
    link.up = link.up && truth.state(outlet.to) != RouterState::off;
    const auto fate = outlet.channel.send(shard.now(), link, frame.size(), !to.multicast(), random_);
    account(outlet.use, control, fate.attempts * frame.size());
    if (fate.arrival != kNever) {
      site_.post(outlet.to, fate.arrival,
                 letters::Frame{Port::radio, outlet.link, {frame.begin(), frame.end()}});
    } else if (const auto lost = control ? std::nullopt : parse_datagram(*packet); lost) {
      if (fate.faded) shard.log().faded.push_back(lost->id);
      if (lost->traced)
        shard.log().passed.push_back({lost->id, outlet.to, kNone, shard.now() + 1us - Time{}});
    }
  }
}

void Radio::account(LinkUse& use, bool control, size_t bytes) {
  const Duration t = site_.shard().elapsed();
  if (t < 0s || t / 1s >= std::ssize(use.control_bytes)) return;
  (control ? use.control_bytes : use.phone_bytes)[t / 1s] += bytes;
  if (bytes == 0) ++use.queue_drops;
}

void Radio::on_crossing(LinkIndex link, const Packet& packet, ProbeId probe) {
  Shard& shard = site_.shard();
  const Time now = shard.now();
  if (now >= turn_at_) {
    older_crossings_ = std::exchange(crossings_, {});
    turn_at_ = now + kTurn;
  }
  const uint64_t key =
      mix(uint64_t{probe.phone} << 32 | probe.series) ^ (uint64_t{probe.number} << 32 | link);
  const auto [crossing, fresh] = crossings_.try_emplace(key, now);
  Time before = std::exchange(crossing->second, now);
  if (fresh) {
    const auto older = older_crossings_.find(key);
    if (older == older_crossings_.end()) return;
    before = older->second;
  }

  const Ipv4 address = packet.v6 ? shard.plan().pool.address_of(packet.destination6).value_or(kInternetIpv4)
                                 : packet.destination;
  std::vector<Loop>& loops = shard.log().loops;
  const auto latest = loops_.find(address);
  if (latest != loops_.end() && loops[latest->second].last >= before - Time{}) {
    loops[latest->second].last = now - Time{};
  } else {
    loops_[address] = loops.size();
    loops.push_back({before - Time{}, now - Time{}, address, site_.index()});
  }
}

void Radio::log_use() {
  for (Outlet& outlet : outlets_)
    site_.shard().log().used.push_back({outlet.link, outlet.channel.end(), std::move(outlet.use)});
}

}  // namespace tidemesh::lab
