#include "access/server.hpp"

#include "access/advertiser.hpp"
#include "access/recent_claims.hpp"

namespace tidemesh::access {
namespace {

// After a pause, an old frame's sender has moved on.
constexpr Duration kMaxFrameAge = 2s;

Guard::Kind kind_of(const Frame& frame) {
  if (std::holds_alternative<DhcpMessage>(frame.message)) return Guard::Kind::dhcp;
  return std::holds_alternative<std::monostate>(frame.message) ? Guard::Kind::traffic
                                                               : Guard::Kind::neighbour;
}

Medium medium_of(const Frame& frame) {
  if (std::holds_alternative<DhcpMessage>(frame.message)) return Medium::dhcp;
  if (frame.source6) return Medium::ipv6;
  return frame.address ? Medium::ipv4 : Medium::link;
}

std::optional<Ipv4> given_up_by(const DhcpMessage& message) {
  if (message.type == DhcpType::release) return message.ciaddr;
  return message.type == DhcpType::decline ? message.requested : std::nullopt;
}

}  // namespace

class Server::Parts {
 public:
  Parts(Context& context, Authority& authority)
      : context_(context),
        authority_(authority),
        associations_(context, authority),
        guard_(context, authority, associations_),
        dhcp_(context, authority, guard_) {
    if (pool().ipv6) advertiser_.emplace(context, authority, guard_, dhcp_);
  }

  void on_frame(Time arrived, Bytes bytes) {
    const auto decoded = decode(bytes, pool());
    if (const auto* fault = std::get_if<Fault>(&decoded)) return context_.count(*fault);
    const auto& frame = std::get<Frame>(decoded);
    if (!guard_.admit(frame.phone, kind_of(frame))) return;
    if (frame.layer2_update) {
      // Any other association is reported by hostapd.
      if (associations_.lists(frame.phone))
        authority_.on_station(frame.phone, StationEvent::connected, arrived);
      return;
    }
    if (frame.address && !guard_.admit_claim(frame.phone, frame.address)) return;
    associations_.on_frame(frame.phone, arrived);
    // Whoever uses another network's address is not using this MAC address's lease.
    if (!frame.foreign || frame.how != Sighting::traffic)
      authority_.on_sighting(frame.phone, frame.address, frame.how, medium_of(frame), arrived);
    const auto* dhcp = std::get_if<DhcpMessage>(&frame.message);
    if (advertiser_ && (dhcp != nullptr || medium_of(frame) == Medium::ipv4))
      advertiser_->on_ipv4(frame.phone);
    const bool renews = dhcp != nullptr && may_still_renew(*dhcp, context_.now - arrived);
    const auto given_up = dhcp != nullptr ? given_up_by(*dhcp) : std::nullopt;
    if ((context_.now - arrived > kMaxFrameAge && !renews) || (given_up && claims_.since(arrived, *given_up)))
      return context_.count("access_stale");

    if (dhcp != nullptr) {
      if (advertiser_) advertiser_->on_dhcp(frame.phone);
      dhcp_.on_message(*dhcp);
    }
    if (const auto* arp = std::get_if<ArpMessage>(&frame.message)) on_arp(frame, *arp);
    if (frame.source6 && advertiser_) on_ipv6(frame);
  }

  void on_claimed(Ipv4 address) { claims_.add(address, context_.now); }
  Guard& guard() { return guard_; }
  Associations& associations() { return associations_; }

  std::optional<Peers> peers_of(Mac phone) const {
    std::optional<Peers> peers = associations_.peers_of(phone);
    const auto link_local = advertiser_ ? advertiser_->address_to_hand_over(phone) : std::nullopt;
    if (!link_local) return peers;
    if (!peers) peers = Peers{phone};
    peers->link_local = Prefix::of(*link_local, 128);
    return peers;
  }

  void on_peers(const Peers& peers) {
    associations_.on_peers(peers);
    if (advertiser_ && peers.link_local) advertiser_->on_handed_over(peers.phone, {peers.link_local->bytes});
  }

  void ask(Mac phone, Ipv4 address) {
    context_.host.send_access(arp_request(pool().gateway(), phone, address));
    if (advertiser_) advertiser_->probe(phone);
  }

  void ask_for_prefix(Mac phone) {
    if (advertiser_) advertiser_->ask_for_prefix(phone);
  }

  void grant(Mac phone, Ipv4 address, Seconds lease) {
    guard_.on_granted(phone, address, lease);
    dhcp_.grant(phone, address, lease);
    if (advertiser_) advertiser_->on_granted(phone, address, lease);
  }

  void offer(Mac phone, Ipv4 address) {
    guard_.on_address_found(phone, address);
    dhcp_.offer(phone, address);
  }

  void refuse(Mac phone) {
    const auto address = dhcp_.refuse(phone);
    if (address && advertiser_) advertiser_->on_barred(phone, *address);
  }

  void on_hosting_changed(Mac phone) {
    if (advertiser_) advertiser_->on_hosting_changed(phone);
  }

 private:
  const Pool& pool() const { return context_.settings.pool; }

  // An iPhone's next try is a minute away. So the renewal of a running lease is passed on however late it is,
  // and that of an unknown one for as long as it might have waited in an exchange.
  bool may_still_renew(const DhcpMessage& message, Duration waited) const {
    if (message.type != DhcpType::request || !message.ciaddr) return false;
    const auto holder = authority_.holder(*message.ciaddr);
    return holder ? holder == message.chaddr : waited < DhcpServer::kExchangeLifetime;
  }

  void on_arp(const Frame& frame, const ArpMessage& message) {
    if (gateway_answers(message, frame.unicast, pool(), authority_) &&
        guard_.admit_answer(frame.phone, frame.address)) {
      context_.host.send_access(arp_reply(message));
      if (message.target != pool().gateway()) associations_.on_asked_for(frame.phone, message.target, 0s);
      if (advertiser_ && frame.how == Sighting::arrival) advertiser_->on_greeting(frame.phone);
    }
  }

  void on_ipv6(const Frame& frame) {
    // The global address is on the link for a phone that has been asked for its prefix.
    const auto* message = std::get_if<NdMessage>(&frame.message);
    const bool seeks_gateway = message && message->type == Icmpv6Type::neighbour_solicitation &&
                               (message->target == kGatewayLinkLocal || message->target == pool().gateway6());
    if ((seeks_gateway || frame.how == Sighting::arrival) && !guard_.admit_answer(frame.phone, frame.address))
      return;
    if (seeks_gateway)
      context_.host.send_access(neighbour_advertisement(frame.phone, *frame.source6, message->target));
    advertiser_->on_frame(frame);
  }

  Context& context_;
  Authority& authority_;
  Associations associations_;
  Guard guard_;
  DhcpServer dhcp_;
  RecentClaims claims_;
  std::optional<Advertiser> advertiser_;
};

Server::Server(Context& context, Authority& authority)
    : parts_(std::make_unique<Parts>(context, authority)) {}
Server::~Server() = default;

void Server::on_frame(Time arrived, Bytes frame) { parts_->on_frame(arrived, frame); }
void Server::on_claimed(Ipv4 address) { parts_->on_claimed(address); }
void Server::on_renewed_elsewhere(Mac phone, Ipv4 address) {
  parts_->guard().on_renewed_elsewhere(phone, address);
}
void Server::on_station(Mac phone, StationEvent event) { parts_->associations().on_station(phone, event); }
std::optional<Peers> Server::peers_of(Mac phone) const { return parts_->peers_of(phone); }
void Server::on_message(RouterId /*from*/, const Peers& peers) { parts_->on_peers(peers); }

bool Server::unlisted(Mac phone) const { return parts_->associations().omits(phone); }

void Server::offer(Mac phone, Ipv4 address) { parts_->offer(phone, address); }
void Server::grant(Mac phone, Ipv4 address, Seconds lease) { parts_->grant(phone, address, lease); }
void Server::refuse(Mac phone) { parts_->refuse(phone); }
void Server::ask(Mac phone, Ipv4 address) { parts_->ask(phone, address); }
void Server::ask_for_prefix(Mac phone) { parts_->ask_for_prefix(phone); }
void Server::on_hosting_changed(Mac phone) { parts_->on_hosting_changed(phone); }

}  // namespace tidemesh::access
