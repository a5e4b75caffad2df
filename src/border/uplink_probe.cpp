#include "border/uplink_probe.hpp"

#include <linux/if_packet.h>
#include <linux/pkt_sched.h>
#include <sys/random.h>

#include "access/wire.hpp"
#include "linux/bpf/checks.hpp"
#include "linux/kernel/exits.hpp"

namespace tidemesh::os {
namespace {

// So that it ends at the gateway even while the firewall is missing.
constexpr uint8_t kOneHopTtl = 2;

}  // namespace

std::vector<Prefix> check_sources(const Pool& pool) {
  const Ipv4 source{pool.ipv4.ipv4().value + bpf::kCheckSource};
  std::vector sources{Prefix::of(source, 32)};
  if (pool.ipv6) {
    Ipv6 source6{pool.subnet_of(source).bytes};
    source6.bytes.back() = kProtocol;
    sources.push_back(Prefix::of(source6, 128));
  }
  return sources;
}

UplinkProbe::UplinkProbe(EventLoop& loop, const Pool& pool, std::function<void(const Echo&)> on_answer,
                         OnKnockAnswer on_knock_answer)
    : sources_(check_sources(pool)),
      on_answer_(std::move(on_answer)),
      on_knock_answer_(std::move(on_knock_answer)),
      socket_(AF_PACKET, SOCK_DGRAM) {
  check(getrandom(&secret_, sizeof secret_, 0), "cannot get random bytes");
  check(getrandom(&identifier_, sizeof identifier_, 0), "cannot get random bytes");
  set_option(socket_.fd(), SOL_SOCKET, SO_PRIORITY, TC_PRIO_INTERACTIVE);
  loop.watch(socket_.fd(),
             [this] { socket_.receive([this](const Datagram& packet) { on_packet(packet.bytes); }); });
}

void UplinkProbe::set_hub(const Link* hub) {
  hub_ = hub != nullptr ? hub->index : 0;
  if (hub == nullptr) return;
  hub_mac_ = hub->mac.value_or(Mac{});
  const sockaddr_ll address{
      .sll_family = AF_PACKET, .sll_protocol = htons(bpf::kCheckAnswer), .sll_ifindex = hub_};
  if (bind_to(socket_.fd(), address) < 0) hub_ = 0;
}

void UplinkProbe::ping(const Prefix& target, const Echo& echo) { send(target, 0, admin::kUsualTtl, echo); }

void UplinkProbe::ping_next_hop(size_t far, const Echo& echo) {
  send(far_away(echo.v4).at(far), next_hop_tag(far), kOneHopTtl, echo);
}

// Each has an identifier of its own, since NAT is settled only at a flow's first packet.
void UplinkProbe::send(const Prefix& to, uint64_t tag, uint8_t ttl, Echo echo) {
  echo.secret = secret_;
  send(to.v4, encode(admin::UplinkPing{source_for(to), to, ttl, ++identifier_, tag, echo}));
}

void UplinkProbe::knock(const Prefix& server, uint16_t port) {
  const auto own_port = static_cast<uint16_t>(++identifier_ | 0x8000);
  send(server.v4, encode(admin::UplinkKnock{source_for(server), server, own_port, port,
                                            static_cast<uint32_t>(secret_)}));
}

void UplinkProbe::send(bool v4, Bytes packet) {
  const auto type = static_cast<uint16_t>(v4 ? access::EtherType::ipv4 : access::EtherType::ipv6);
  sockaddr_ll hub{.sll_family = AF_PACKET,
                  .sll_protocol = htons(type),
                  .sll_ifindex = hub_,
                  .sll_halen = sizeof hub_mac_.bytes};
  std::ranges::copy(hub_mac_.bytes, hub.sll_addr);
  sendto(socket_.fd().get(), packet.data(), packet.size(), 0, reinterpret_cast<sockaddr*>(&hub), sizeof hub);
}

void UplinkProbe::on_packet(Bytes packet) {
  if (const auto echo = admin::read_uplink_echo(packet); echo && echo->secret == secret_) on_answer_(*echo);
  const auto answer = admin::read_answer_to_knock(packet);
  if (!answer || answer->reset.sequence != static_cast<uint32_t>(secret_ + 1)) return;
  const auto& [accepted, reset] = *answer;
  if (accepted) send(reset.to.v4, encode(reset));
  on_knock_answer_(reset.to, reset.to_port, accepted);
}

}  // namespace tidemesh::os
