#include "babel/codes.hpp"
#include "babel/wire.hpp"

namespace tidemesh::babel {
namespace {

using namespace codes;

// Starts a TLV, and fills in its length at the end of the statement or scope.
class Open {
 public:
  Open(Writer& out, Type type) : out_(out), start_(out.u8(type).u8(0).size()) {}
  Open(const Open&) = delete;
  ~Open() { out_.patch(start_ - 1, out_.size() - start_, 1); }
  Writer* operator->() { return &out_; }

 private:
  Writer& out_;
  size_t start_;
};

// Requests name an IPv4 prefix with encoding 1, whatever its next hop (RFC 9229 §2.3).
Encoding encoding(const std::optional<Prefix>& prefix, Encoding if_ipv4) {
  if (!prefix) return kWildcard;
  return prefix->v4 ? if_ipv4 : kIpv6;
}

Bytes significant(const Prefix& prefix) { return Bytes(prefix.bytes).first((prefix.length + 7) / 8); }

}  // namespace

void write_header(Writer& out, size_t body_size) { out.u8(kMagic).u8(kVersion).u16(body_size); }

void write_mac(Writer& out, Bytes mac) { Open(out, kMac)->put(mac); }

void write_padding(Writer& out, size_t size) {
  while (out.size() + 2 <= size) {
    const size_t length = std::min<size_t>(size - out.size() - 2, 255);
    Open(out, kPadN)->zeros(length);
  }
  if (out.size() < size) out.u8(kPad1);
}

void write_message(Writer& out, Bytes message) {
  Reader rest(message);
  while (rest.size() > 255) Open(out, kMessagePart)->put(rest.take(255));
  Open(out, kMessageEnd)->put(rest.rest());
}

void write_router_id(Writer& out, RouterId id) { Open(out, kRouterId)->u16(0).u64(id.value); }

void write(Writer& out, const AckRequest& request) {
  Open(out, kAckRequest)->u16(0).u16(request.opaque).u16(request.interval.count());
}

void write(Writer& out, const Ack& ack) { Open(out, kAck)->u16(ack.opaque); }

void write(Writer& out, const Hello& hello) {
  Open(out, kHello)->u16(hello.unicast ? kHelloUnicast : 0).u16(hello.seqno).u16(hello.interval.count());
}

void write(Writer& out, const Ihu& ihu) {
  Bytes address = ihu.about ? Bytes(ihu.about->bytes) : Bytes();
  Encoding as = ihu.about ? kIpv6 : kWildcard;
  if (ihu.about && std::ranges::equal(address.first(8), kLinkLocalHalf)) {
    as = kLinkLocal;
    address = address.last(8);
  }
  Open tlv(out, kIhu);
  tlv->u8(as).u8(0).u16(ihu.rxcost).u16(ihu.interval.count()).put(address);
  if (ihu.your_stamp) tlv->u8(kSubTlvStamp).u8(2).u16(*ihu.your_stamp);
}

void write(Writer& out, const Update& update) {
  const Prefix prefix = update.prefix.value_or(Prefix{});
  Open tlv(out, kUpdate);
  tlv->u8(encoding(update.prefix, kIpv4ViaIpv6)).u8(0).u8(prefix.length).u8(0).u16(update.interval.count());
  tlv->u16(update.distance.seqno).u16(update.distance.metric).put(significant(prefix));
}

void write(Writer& out, const RouteRequest& request) {
  const Prefix prefix = request.prefix.value_or(Prefix{});
  Open(out, kRouteRequest)->u8(encoding(request.prefix, kIpv4)).u8(prefix.length).put(significant(prefix));
}

void write(Writer& out, const SeqnoRequest& request) {
  Open tlv(out, kSeqnoRequest);
  tlv->u8(encoding(request.prefix, kIpv4)).u8(request.prefix.length).u16(request.seqno);
  tlv->u8(request.hop_count).u8(0).u64(request.origin.value).put(significant(request.prefix));
}

void write(Writer& out, const PacketCounter& counter) {
  Open(out, kPacketCounter)->u32(counter.value).put(counter.index);
}

void write(Writer& out, const ChallengeRequest& request) { Open(out, kChallengeRequest)->put(request.nonce); }

void write(Writer& out, const ChallengeReply& reply) { Open(out, kChallengeReply)->put(reply.nonce); }

void write(Writer& out, const Identity& identity) {
  Open tlv(out, kIdentity);
  tlv->u64(identity.id.value)
      .u32(identity.tag)
      .u8(identity.version)
      .u16(identity.stamp)
      .u8(identity.hello.count());
}

void write(Writer& out, const Probe& probe) {
  Open tlv(out, kProbe);
  tlv->u8((probe.asks ? kProbeAsks : 0) | (probe.answers ? kProbeAnswers : 0));
  tlv->u32(probe.session).u32(probe.your_session).u16(probe.rxcost).u16(probe.stamp).u16(probe.your_stamp);
  tlv->u16(probe.held);
}

void write(Writer& out, const Switched& switched) { Open(out, kSwitched)->u32(switched.change); }

void write(Writer& out, const Handed& handed) { Open(out, kHanded)->put(handed.record); }

void write(Writer& out, const Heard& heard) { Open(out, kHeard)->put(heard.about.bytes); }

void write(Writer& out, const Gauge& gauge) { Open(out, kGauge)->u8(gauge.kind).u8(gauge.cargo); }

}  // namespace tidemesh::babel
