#include "access/frame.hpp"

#include "access/wire.hpp"

namespace tidemesh::access {
namespace {

constexpr Fault kBadHeader = "access_bad_header";
constexpr Fault kBadSource = "access_bad_source";
constexpr Fault kBadArp = "access_bad_arp";
constexpr Fault kBadDhcp = "access_bad_dhcp";
constexpr Fault kBadNd = "access_bad_nd";
// A length of 6, and the start of an LLC XID response from the null SAP (IEEE 802.11F).
constexpr EtherType kLayer2UpdateLength{6};
constexpr uint32_t kLayer2UpdateStart = 0x0001af81;

class Decoder {
 public:
  Decoder(Bytes bytes, const Pool& pool) : in_(bytes), pool_(pool) {}

  std::variant<Frame, Fault> decode() {
    if (const auto fault = ethernet()) return *fault;
    return std::move(frame_);
  }

 private:
  std::optional<Fault> ethernet() {
    const Mac to{in_.array<6>()};
    frame_.phone = {in_.array<6>()};
    const auto type = static_cast<EtherType>(in_.u16());
    if (!in_.ok()) return kBadHeader;
    if (frame_.phone.multicast() || frame_.phone == Mac{} || frame_.phone == kGatewayMac) return kBadSource;
    frame_.unicast = !to.multicast();
    for_gateway_ = to.multicast() || to == kGatewayMac;
    switch (type) {
      case EtherType::arp:
        return arp();
      case EtherType::ipv4:
        return ipv4();
      case EtherType::ipv6:
        return ipv6();
    }
    frame_.layer2_update = type == kLayer2UpdateLength && in_.u32() == kLayer2UpdateStart;
    return std::nullopt;
  }

  void sent_from(Ipv4 source) {
    if (pool_.leasable(source)) frame_.address = source;
    frame_.foreign = !frame_.address && source != Ipv4{};
  }

  std::optional<Fault> arp() {
    const auto message = parse_arp(in_);
    if (!message) return kBadArp;
    if (message->sender_mac != frame_.phone) return kBadSource;
    sent_from(message->sender);
    if (!for_gateway_) return std::nullopt;
    if (message->target == pool_.gateway()) {
      frame_.how = message->request ? Sighting::arrival : Sighting::answer;
    }
    frame_.message = *message;
    return std::nullopt;
  }

  std::optional<Fault> ipv4() {
    Reader header = in_;
    const uint8_t version_and_length = header.u8();
    const size_t length = 4 * (version_and_length & 0x0f);
    header.take(5);
    const bool fragment = (header.u16() & 0x3fff) != 0;
    header.take(1);
    const uint8_t protocol = header.u8();
    header.take(2);
    const Ipv4 from{header.u32()};
    const Ipv4 to{header.u32()};
    if (!header.ok() || version_and_length >> 4 != 4 || length < 20) return kBadHeader;
    sent_from(from);

    const Bytes whole_header = in_.take(length);
    in_.take(2);
    const bool to_server = for_gateway_ && (!frame_.unicast || to == pool_.gateway() || to == kBroadcast);
    if (protocol != kUdp || fragment || !to_server || in_.u16() != kDhcpServerPort) return std::nullopt;
    if (checksum({whole_header}) != 0) return kBadHeader;
    return dhcp();
  }

  // The UDP checksum is not checked: over a virtual link, the sender's kernel leaves it unfinished.
  std::optional<Fault> dhcp() {
    const size_t length = in_.u16();
    in_.take(2);
    auto message = parse_dhcp(in_.take(std::max<size_t>(length, 8) - 8));
    if (!message) return kBadDhcp;
    if (message->chaddr != frame_.phone) return kBadSource;
    if (!message->ciaddr) frame_.how = Sighting::arrival;
    frame_.message = std::move(*message);
    return std::nullopt;
  }

  std::optional<Fault> ipv6() {
    const uint32_t version = in_.u32() >> 28;
    const uint16_t length = in_.u16();
    const uint8_t next_header = in_.u8();
    const uint8_t hop_limit = in_.u8();
    const Ipv6 from{in_.array<16>()};
    const Ipv6 to{in_.array<16>()};
    if (!in_.ok() || version != 6 || from.bytes[0] == 0xff) return kBadHeader;
    frame_.source6 = from;
    frame_.needs_prefix = for_gateway_ && from.link_local() && !to.link_local() && to.bytes[0] != 0xff;
    if (pool_.ipv6) frame_.address = pool_.address_of(from);
    if (next_header != kIcmpv6 || !for_gateway_) return std::nullopt;

    using enum Icmpv6Type;
    const auto type = static_cast<Icmpv6Type>(Reader(in_).u8());
    if (type == echo_reply && to == kGatewayLinkLocal) frame_.how = Sighting::answer;
    if (type != router_solicitation && type != neighbour_solicitation && type != neighbour_advertisement) {
      return std::nullopt;
    }
    const auto message = parse_nd(from, to, hop_limit, in_.take(length));
    if (!message) return kBadNd;
    if (type == neighbour_advertisement) {
      if (message->solicited && to == kGatewayLinkLocal) frame_.how = Sighting::answer;
    } else if (type == router_solicitation || message->target == kGatewayLinkLocal) {
      frame_.how = Sighting::arrival;
    } else if (pool_.ipv6 && message->target == pool_.gateway6()) {
      // A search has the source of the packet that waits for it. A check by unicast has any.
      frame_.needs_prefix = from.link_local() && to.bytes[0] == 0xff;
    }
    frame_.message = *message;
    return std::nullopt;
  }

  Reader in_;
  const Pool& pool_;
  Frame frame_;
  bool for_gateway_ = false;
};

}  // namespace

std::variant<Frame, Fault> decode(Bytes bytes, const Pool& pool) { return Decoder(bytes, pool).decode(); }

}  // namespace tidemesh::access
