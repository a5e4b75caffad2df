#include "babel/interface.hpp"

#include <utility>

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

void Interface::send(const Ipv6& to, Bytes first, const Chunks& chunks, Urgency urgency) {
  size_t next = 0;
  do {
    Writer& out = signer_.begin();
    if (to == kAllRouters) write(out, Hello{.seqno = hello_seqno_++, .interval = kAdvertisedHelloInterval});
    if (to == kAllRouters && signature) write(out, *signature);
    out.put(first.empty() && next < chunks.size() ? chunks[next++] : std::exchange(first, {}));
    while (next < chunks.size() && out.size() - kHeaderSize + chunks[next].size() <= safe_room())
      out.put(chunks[next++]);
    context_.host.send_mesh(id_, to, signer_.seal(address_, to), urgency);
  } while (next < chunks.size());
}

void Interface::send_wrapped(const Ipv6& to, Bytes chunk, bool v6) {
  signer_.begin().put(chunk);
  context_.host.send_wrapped({id_, to}, signer_.seal(address_, to), v6);
}

}  // namespace tidemesh::babel
