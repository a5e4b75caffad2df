#include "border/masqueraded.hpp"

#include <bit>

namespace tidemesh::os {

void Masqueraded::look(const Pool& pool) {
  for (Translation& each : all_) ++each.missed;
  std::vector<Translation> first;
  const auto on_entry = [&](const nfgenmsg&, const Attributes& entry) {
    const Tuple inside = Tuple::in(entry.nested(CTA_TUPLE_ORIG));
    const Tuple answer = Tuple::in(entry.nested(CTA_TUPLE_REPLY));
    const uint32_t status = Reader(entry.bytes(CTA_STATUS)).u32();
    const bool open = inside.protocol == IPPROTO_UDP || tcp_state(entry) == TCP_CONNTRACK_ESTABLISHED ||
                      tcp_state(entry) == TCP_CONNTRACK_CLOSE_WAIT;
    if (!open || (status & IPS_NAT_MASK) != IPS_SRC_NAT || !pool.leasable(inside.from)) return;
    const Translation seen{inside, answer.to, entry.get<uint32_t>(CTA_MARK), entry.get<uint32_t>(CTA_TIMEOUT),
                           static_cast<uint16_t>(answer.ports)};
    if (!taken_) first.push_back(seen);
    const auto known = std::ranges::lower_bound(all_, inside, {}, &Translation::inside);
    if (known != all_.end() && known->inside == inside) *known = seen;
  };
  Netlink(0, NETLINK_NETFILTER).dump<nfgenmsg>(kGetTracked, on_entry, {.nfgen_family = AF_INET});
  std::ranges::sort(first, {}, &Translation::inside);
  if (!std::exchange(taken_, true)) all_ = std::move(first);
  // The address may have gone just before this look.
  std::erase_if(all_, [](const Translation& each) { return each.missed > 1; });
  all_.shrink_to_fit();
}

void Masqueraded::forget(const Unwanted& unwanted) {
  std::erase_if(all_, [&](const Translation& each) {
    return unwanted.phones.contains(each.inside.from) || unwanted.public_addresses.contains(each.address);
  });
}

Request Masqueraded::request_for(const Translation& translation) {
  const Tuple& inside = translation.inside;
  Request request(kSetTracked, NLM_F_CREATE | NLM_F_EXCL, nfgenmsg{.nfgen_family = AF_INET});
  inside.add_to(request, CTA_TUPLE_ORIG);
  Tuple{inside.to, inside.from, std::rotl(inside.ports, 16), inside.protocol}.add_to(request,
                                                                                     CTA_TUPLE_REPLY);
  const auto port = [&](Request& out) { out.number(CTA_PROTONAT_PORT_MIN, htons(translation.port)); };
  request.nest(CTA_NAT_SRC, [&](Request& out) {
    out.number(CTA_NAT_V4_MINIP, htonl(translation.address.value)).nest(CTA_NAT_PROTO, port);
  });
  request.number(CTA_TIMEOUT, translation.timeout);
  request.number(CTA_STATUS, htonl(IPS_CONFIRMED | IPS_SEEN_REPLY | IPS_ASSURED));
  if (translation.mark != 0) request.number(CTA_MARK, translation.mark);
  return inside.protocol == IPPROTO_TCP ? add_tcp_state(request, TCP_CONNTRACK_ESTABLISHED) : request;
}

// One that is put back names its address, and so needs no more care.
void Masqueraded::restore() {
  Netlink netlink(0, NETLINK_NETFILTER);
  int refusal = 0;
  std::erase_if(all_, [&](const Translation& each) {
    const int error = netlink.attempt(request_for(each));
    if (error != 0 && error != EEXIST) refusal = error;
    return error != EEXIST;
  });
  if (refusal != 0) fail(refusal, "the kernel refused");
}

}  // namespace tidemesh::os
