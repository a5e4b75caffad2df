#include "border/uplink_queue.hpp"

#include <linux/veth.h>
#include <net/if.h>

#include "linux/io/faults.hpp"
#include "linux/kernel/filters.hpp"
#include "linux/kernel/links.hpp"
#include "linux/kernel/routes.hpp"
#include "linux/kernel/shaper.hpp"

namespace tidemesh::os {
namespace {

constexpr const char* kExitName = "tidemesh2";
constexpr Duration kReviewEvery = 5s;
// The queue forms here only if this is narrower than the line, whose framing is not known.
constexpr uint64_t kPercentUsed = 92;

Request make_pair() {
  constexpr uint32_t kAnyLength = 65535;
  constexpr uint32_t kMostWaiting = 16384;  // in each class; the outlets drop far sooner
  const ifinfomsg quiet{.ifi_flags = IFF_NOARP, .ifi_change = IFF_NOARP | IFF_MULTICAST};
  Request peer = Request(0, 0, quiet).text(IFLA_IFNAME, kExitName).number(IFLA_MTU, kAnyLength);
  const Bytes about_peer(static_cast<const uint8_t*>(mnl_nlmsg_get_payload(peer.message())),
                         mnl_nlmsg_get_payload_len(peer.message()));
  return Request(RTM_NEWLINK, NLM_F_CREATE, quiet)
      .text(IFLA_IFNAME, kQueueName)
      .number(IFLA_MTU, kAnyLength)
      .number(IFLA_TXQLEN, kMostWaiting)
      .nest(IFLA_LINKINFO, [&](Request& info) {
        info.text(IFLA_INFO_KIND, "veth").nest(IFLA_INFO_DATA, [&](Request& veth) {
          veth.bytes(VETH_INFO_PEER, about_peer);
        });
      });
}

uint32_t ns_per_byte(uint32_t kbps) { return 8'000'000 * uint64_t{100} / (kbps * kPercentUsed) + 1; }

}  // namespace

void UplinkQueue::want(UplinkRates rates) {
  if (std::exchange(rates_, rates) != rates) due_ = {};
}

// The last daemon's programs may use the queue until these take over.
void UplinkQueue::poll(Time now) {
  const bool wanted = rates_ != UplinkRates{};
  if (worker_.busy() || now < due_ || (!wanted && programs_.tables().in_charge == 0)) return;
  due_ = wanted ? now + kReviewEvery : kNever;
  worker_.start([this, rates = rates_] { rates != UplinkRates{} ? set_up(rates) : remove(); },
                [](const std::string& error) {
                  report_fault("uplink_queue",
                               error.empty() ? "" : "phones do not share the uplink: " + error);
                });
}

void UplinkQueue::set_up(UplinkRates rates) try {
  Netlink netlink;
  bpf::Tables& tables = programs_.tables();
  if (if_nametoindex(kQueueName) == 0)
    netlink.require(make_pair(), fmt::format("cannot create {} (is veth missing?)", kQueueName));
  const std::vector<Link> links = read_links(netlink);
  const Link* entrance = find_link(links, kQueueName);
  const Link* exit = find_link(links, kExitName);
  if (entrance == nullptr || exit == nullptr) fail(EEXIST, fmt::format("{} is not the daemon's", kQueueName));
  if (tables.queue.entrance != static_cast<uint32_t>(entrance->index)) bypass();
  publish(tables.queue.exit, exit->index);
  publish(tables.queue.entrance, entrance->index);
  Filters::attach(netlink, exit->index, Filters::Side::ingress, programs_.mesh_in);
  Filters::attach(netlink, entrance->index, Filters::Side::egress, programs_.mesh_out);
  for (const Link* end : {entrance, exit}) {
    if (!end->enabled) netlink.require(enable_link(end->index, true), "cannot bring its queue up");
  }
  for (const auto direction : {bpf::UplinkQueue::down, bpf::UplinkQueue::up}) {
    const uint32_t pace = ns_per_byte(rates.at(direction));
    Shaper(netlink, true).follow(entrance->index, direction, pace, 0);
    publish(tables.outlets[bpf::kHops + direction].ns_per_byte, pace);
  }
} catch (const std::system_error&) {
  bypass();
  throw;
}

void UplinkQueue::bypass() {
  for (const auto direction : {bpf::UplinkQueue::down, bpf::UplinkQueue::up})
    publish(programs_.tables().outlets[bpf::kHops + direction].ns_per_byte, 0);
}

void UplinkQueue::remove() {
  bypass();
  if (if_nametoindex(kQueueName) != 0) Netlink().attempt(remove_link(kQueueName));
}

}  // namespace tidemesh::os
