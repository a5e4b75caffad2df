#include "babel/interface.hpp"

namespace tidemesh::babel {
namespace {

// An upper bound, and a loose one: a stock neighbour sends no probes, so it should not judge us quickly.
constexpr Centiseconds kAdvertisedHelloInterval{100};

}  // namespace

Interface::Interface(Context& context, Nonces& nonces, InterfaceId id, const Ipv6& address)
    : hello_due(context.now),
      context_(context),
      id_(id),
      address_(address),
      signer_(context.settings, nonces),
      hello_seqno_(context.random.next()) {}

void Interface::send(const Ipv6& to, const Chunks& chunks, Urgency urgency) {
  auto next = chunks.begin();
  do {
    Writer body;
    if (to == kAllRouters) write(body, Hello{.seqno = hello_seqno_++, .interval = kAdvertisedHelloInterval});
    if (to == kAllRouters && signature) write(body, *signature);
    if (next != chunks.end()) body.put(*next++);
    while (next != chunks.end() && body.size() + next->size() <= safe_room()) body.put(*next++);
    context_.host.send_mesh(id_, to, signer_.seal(address_, to, body.bytes()), urgency);
  } while (next != chunks.end());
}

}  // namespace tidemesh::babel
