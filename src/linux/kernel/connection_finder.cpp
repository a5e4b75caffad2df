#include "linux/kernel/connection_finder.hpp"

#include "linux/kernel/tracked_entry.hpp"
#include "linux/kernel/tracked_flows.hpp"

namespace tidemesh::os {
namespace {

Request question_about(Ipv4 source, const TcpEnds& ends) {
  Request request(kGetTracked, 0, nfgenmsg{.nfgen_family = AF_INET});
  Tuple{source, ends.peer, ends.ports, IPPROTO_TCP}.add_to(request, CTA_TUPLE_ORIG);
  return request;
}

NatState tracking_in(const Attributes& entry, const TcpEnds& ends) {
  const Attributes first = entry.nested(CTA_TUPLE_ORIG).nested(CTA_TUPLE_IP);
  const bool inbound = Reader(first.bytes(CTA_IP_V4_SRC)).u32() == ends.peer.value;
  if ((Reader(entry.bytes(CTA_STATUS)).u32() & IPS_SEEN_REPLY) == 0)
    return inbound ? NatState::half_open : NatState::none;
  switch (tcp_state(entry)) {
    case TCP_CONNTRACK_SYN_SENT:
    case TCP_CONNTRACK_TIME_WAIT:  // its ends may be in use again, by another border
    case TCP_CONNTRACK_CLOSE:
      return NatState::none;
    case TCP_CONNTRACK_SYN_RECV:
    case TCP_CONNTRACK_SYN_SENT2:
      return NatState::half_open;
    default:
      return NatState::open;
  }
}

}  // namespace

std::optional<NatState> ConnectionFinder::find(const TcpConnection& connection) {
  if (!netlink_) netlink_.emplace(0, NETLINK_NETFILTER);
  const std::optional<NatState> found = find_from(connection.phone, connection.ends);
  return found == NatState::none ? find_from(stand_in_for(connection.phone), connection.ends) : found;
}

std::optional<NatState> ConnectionFinder::find_from(Ipv4 source, const TcpEnds& ends) {
  std::optional<NatState> found;
  const int error = netlink_.value().query<nfgenmsg>(
      question_about(source, ends),
      [&](const nfgenmsg&, const Attributes& entry) { found = tracking_in(entry, ends); });
  return error == ENOENT ? NatState::none : found;
}

}  // namespace tidemesh::os
