#include "border/old_questions.hpp"

#include "linux/kernel/sysctls.hpp"
#include "linux/kernel/tracked_entry.hpp"

namespace tidemesh::os {

void forget_old_questions() {
  constexpr uint16_t kDns = 53;
  constexpr int64_t kAnswerIsAwaited = 10;  // seconds
  const int64_t life = std::stoll(Sysctls().read("netfilter/nf_conntrack_udp_timeout"));
  Netlink deleter(0, NETLINK_NETFILTER);
  const auto on_entry = [&](const nfgenmsg& header, const Attributes& entry) {
    const Attributes transport = entry.nested(CTA_TUPLE_ORIG).nested(CTA_TUPLE_PROTO);
    if (transport.get<uint8_t>(CTA_PROTO_NUM) != IPPROTO_UDP ||
        Reader(transport.bytes(CTA_PROTO_DST_PORT)).u16() != kDns)
      return;
    // One that went on after its first seconds is assured, and may be a VPN's.
    if ((Reader(entry.bytes(CTA_STATUS)).u32() & IPS_ASSURED) != 0) return;
    if (life - Reader(entry.bytes(CTA_TIMEOUT)).u32() <= kAnswerIsAwaited) return;
    deleter.attempt(
        Request(kDeleteTracked, 0, header).bytes(CTA_TUPLE_ORIG | NLA_F_NESTED, entry.bytes(CTA_TUPLE_ORIG)));
  };
  Netlink(0, NETLINK_NETFILTER).dump<nfgenmsg>(kGetTracked, on_entry);
}

}  // namespace tidemesh::os
