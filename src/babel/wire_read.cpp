#include <nettle/memops.h>

#include <utility>

#include "babel/codes.hpp"
#include "babel/wire.hpp"

namespace tidemesh::babel {
namespace {

using namespace codes;

constexpr size_t kMaxNonce = 192;

// TLVs and sub-TLVs are framed alike.
template <class Visit>
void for_each_tlv(Reader& in, Visit visit) {
  while (!in.empty()) {
    const uint8_t type = in.u8();
    if (type == kPad1) continue;
    const Bytes value = in.take(in.u8());
    if (in.ok()) visit(type, value);
  }
}

// Reads the sub-TLVs. We know no mandatory one, so any voids its TLV.
bool understood(Reader& in) {
  bool mandatory = false;
  for_each_tlv(in, [&](uint8_t type, Bytes) { mandatory |= (type & kSubTlvMandatory) != 0; });
  return !mandatory;
}

bool is_ipv4(uint8_t as) { return as == kIpv4 || as == kIpv4ViaIpv6; }
bool is_routable(uint8_t as) { return is_ipv4(as) || as == kIpv6; }

Ipv6 read_ipv6(Reader& in, uint8_t as) {
  if (as == kIpv6) return {in.array<16>()};
  Ipv6 address;
  std::ranges::copy(kLinkLocalHalf, address.bytes.begin());
  std::ranges::copy(in.array<8>(), address.bytes.begin() + 8);
  return address;
}

// Fills `bytes` from `omitted` on.
Prefix read_prefix(Reader& in, uint8_t as, uint8_t length, size_t omitted, Ipv6& bytes) {
  const size_t size = (length + 7) / 8;
  const size_t width = is_ipv4(as) ? 4 : 16;
  if (size > width || omitted > width) {
    in.fail();
    return {};
  }
  std::fill(bytes.bytes.begin() + omitted, bytes.bytes.end(), 0);
  if (size > omitted) std::ranges::copy(in.take(size - omitted), bytes.bytes.begin() + omitted);
  return is_ipv4(as) ? Prefix::of(Ipv4{Reader(bytes.bytes).u32()}, length) : Prefix::of(bytes, length);
}

Prefix read_prefix(Reader& in, uint8_t as, uint8_t length) {
  Ipv6 bytes;
  return read_prefix(in, as, length, 0, bytes);
}

class Parser {
 public:
  Parser(std::vector<Tlv>& tlvs, Buffer& joined) : tlvs_(tlvs), joined_(joined) {}

  bool parse(Bytes body) {
    Reader in(body);
    for_each_tlv(in, [&](uint8_t type, Bytes value) {
      Reader fields(value);
      read(type, fields);
      if (!fields.ok()) in.fail();
    });
    return in.ok() && message_start_ == joined_.size();
  }

 private:
  void read(uint8_t type, Reader& in) {
    switch (type) {
      case kAckRequest:
        in.u16();
        return keep(AckRequest{in.u16(), Centiseconds(in.u16())}, in);
      case kAck:
        return keep(Ack{in.u16()}, in);
      case kHello:
        return keep(Hello{(in.u16() & kHelloUnicast) != 0, in.u16(), Centiseconds(in.u16())}, in);
      case kIhu:
        return read_ihu(in);
      case kRouterId:
        in.u16();
        return set_origin(in.u64());
      case kNextHop:
        return read_next_hop(in);
      case kUpdate:
        return read_update(in);
      case kRouteRequest:
        return read_route_request(in);
      case kSeqnoRequest:
        return read_seqno_request(in);
      case kPacketCounter:
        if (in.size() <= 4 + kMaxIndex) tlvs_.emplace_back(PacketCounter{in.u32(), in.rest()});
        return;
      case kChallengeRequest:
        if (in.size() <= kMaxNonce) tlvs_.emplace_back(ChallengeRequest{in.rest()});
        return;
      case kChallengeReply:
        tlvs_.emplace_back(ChallengeReply{in.rest()});
        return;
      case kIdentity:
        return read_identity(in);
      case kProbe:
        return read_probe(in);
      case kSwitched:
        tlvs_.emplace_back(Switched{in.u32()});
        return;
      case kHanded:
        tlvs_.emplace_back(Handed{in.rest()});
        return;
      case kHeard:
        tlvs_.emplace_back(Heard{{in.array<16>()}});
        return;
      case kGauge:
        tlvs_.emplace_back(
            Gauge{static_cast<Gauge::Kind>(in.u8()), Gauge::kCargoes.at(in.u8() % Gauge::kCargoes.size())});
        return;
      case kMessagePart:
      case kMessageEnd:
        return read_message(in.rest(), type == kMessageEnd);
      default:
        return;
    }
  }

  void keep(const Tlv& tlv, Reader& in) {
    if (understood(in)) tlvs_.push_back(tlv);
  }

  // No router has all zeros or all ones (§4.1.3).
  void set_origin(uint64_t id) {
    origin_ = id == 0 || id == UINT64_MAX ? std::nullopt : std::optional(RouterId{id});
  }

  void read_ihu(Reader& in) {
    const uint8_t as = in.u8();
    in.u8();
    Ihu ihu{in.u16(), Centiseconds(in.u16())};
    if (as == kIpv6 || as == kLinkLocal) ihu.about = read_ipv6(in, as);
    if (!ihu.about && as != kWildcard) return;
    Reader sub_tlvs = in;
    for_each_tlv(sub_tlvs, [&](uint8_t type, Bytes value) {
      if (type == kSubTlvStamp && value.size() == 2) ihu.your_stamp = Reader(value).u16();
    });
    keep(ihu, in);
  }

  void read_identity(Reader& in) {
    Identity identity{RouterId{in.u64()}, in.u32()};
    if (!in.empty()) {
      identity.version = in.u8();
      identity.stamp = in.u16();
      identity.hello = Centiseconds(in.u8());
    }
    tlvs_.emplace_back(identity);
  }

  void read_next_hop(Reader& in) {
    const uint8_t as = in.u8();
    in.u8();
    if (as == kIpv6 || as == kLinkLocal) next_hop_ = read_ipv6(in, as);
  }

  void read_update(Reader& in) {
    const uint8_t as = in.u8();
    const uint8_t flags = in.u8();
    const uint8_t length = in.u8();
    const uint8_t omitted = in.u8();
    Update update{.interval = Centiseconds(in.u16())};
    update.distance = {in.u16(), in.u16()};
    if (as == kWildcard && update.distance.retraction() && length == 0 && omitted == 0)
      return keep(update, in);
    // A link-local prefix is never routed, but the parser's state must follow it (§4.5).
    if (as == kLinkLocal && (flags & kUpdateSetsRouterId) != 0) {
      const Bytes bits = in.take(std::clamp((length + 7) / 8, 8, 16) - 8);
      return set_origin(Reader(Writer().put(bits).zeros(8).bytes()).u64());
    }
    if (!is_routable(as) || (omitted > 0 && !default_prefix_[as])) return;

    Ipv6 bytes = default_prefix_[as].value_or(Ipv6{});
    update.prefix = read_prefix(in, as, length, omitted, bytes);
    if ((flags & kUpdateSetsPrefix) != 0) default_prefix_[as] = bytes;
    if ((flags & kUpdateSetsRouterId) != 0) {
      const Bytes all = update.prefix->bytes;
      set_origin(is_ipv4(as) ? Reader(all).u32() : Reader(all.last(8)).u64());
    }
    if (!origin_ && !update.distance.retraction()) return;
    update.origin = origin_.value_or(RouterId{});
    if (as != kIpv4) update.next_hop = next_hop_;
    keep(update, in);
  }

  void read_route_request(Reader& in) {
    const uint8_t as = in.u8();
    const uint8_t length = in.u8();
    if (as == kWildcard && length == 0) keep(RouteRequest{}, in);
    if (is_routable(as)) keep(RouteRequest{read_prefix(in, as, length)}, in);
  }

  void read_seqno_request(Reader& in) {
    const uint8_t as = in.u8();
    const uint8_t length = in.u8();
    SeqnoRequest request{.seqno = in.u16(), .hop_count = in.u8()};
    in.u8();
    request.origin = RouterId{in.u64()};
    if (!is_routable(as) || request.hop_count == 0) return;
    request.prefix = read_prefix(in, as, length);
    keep(request, in);
  }

  void read_probe(Reader& in) {
    const uint8_t flags = in.u8();
    tlvs_.emplace_back(Probe{(flags & kProbeAsks) != 0, (flags & kProbeAnswers) != 0, in.u32(), in.u32(),
                             in.u16(), in.u16(), in.u16(), in.u16()});
  }

  void read_message(Bytes part, bool last) {
    joined_.insert(joined_.end(), part.begin(), part.end());
    if (!last) return;
    tlvs_.emplace_back(Message{Bytes(joined_).subspan(message_start_)});
    message_start_ = joined_.size();
  }

  std::vector<Tlv>& tlvs_;
  Buffer& joined_;  // has room for the whole body, so it never moves
  size_t message_start_ = 0;
  // The parser state of RFC 8966 §4.5.
  std::array<std::optional<Ipv6>, kEncodings> default_prefix_;
  std::optional<RouterId> origin_;
  std::optional<Ipv6> next_hop_;
};

}  // namespace

std::optional<Envelope> open_envelope(Bytes packet) {
  Reader in(packet);
  if (in.u8() != kMagic || in.u8() != kVersion) return std::nullopt;
  const Bytes body = in.take(in.u16());
  if (!in.ok()) return std::nullopt;
  return Envelope{packet.first(kHeaderSize + body.size()), body, in.rest()};
}

bool has_mac(Bytes trailer, Bytes mac) {
  bool found = false;
  Reader in(trailer);
  for_each_tlv(in, [&](uint8_t type, Bytes value) {
    found |= type == kMac && value.size() == mac.size() && memeql_sec(value.data(), mac.data(), mac.size());
  });
  return found;
}

bool Body::parse(Bytes body) {
  // A long list of prefixes is rare.
  constexpr size_t kTlvsKept = 32;
  if (tlvs_.capacity() > kTlvsKept) tlvs_ = std::vector<Tlv>();
  tlvs_.clear();
  joined_.clear();
  joined_.reserve(body.size());
  const bool ok = Parser(tlvs_, joined_).parse(body);
  if (!ok) tlvs_.clear();
  return ok;
}

}  // namespace tidemesh::babel
