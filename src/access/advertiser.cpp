#include "access/advertiser.hpp"

#include <utility>

namespace tidemesh::access {
namespace {

// A dual-stack phone solicits and starts DHCP at about the same time. DHCP goes first, as it may be
// asking for a particular address.
constexpr Duration kDhcpHeadStart = 1s;
constexpr Duration kWantLifetime = 15s;
constexpr Duration kRetry = 2s;
constexpr Duration kLeastGap = 1s;
// How long a phone whose prefix is withdrawn has to come back, or to answer while it is asked often.
constexpr Duration kRenumbering = 1min;
constexpr size_t kMaxPrefixes = 4;
// For a lease that may turn out to be over. Android ignores a prefix of under 3 minutes.
constexpr Seconds kRecalledLifetime = 5min;

// A phone ignores any attempt to shorten this (RFC 4862 section 5.5.3), so it never outlasts the lease.
Seconds promised(const Server::Authority::Held& held) {
  return held.recalled ? std::min(held.remaining, kRecalledLifetime) : held.remaining;
}

bool link_local(const Ipv6& address) { return Prefix::of(address, 64) == Prefix::of(kGatewayLinkLocal, 64); }

}  // namespace

Advertiser::Advertiser(Context& context, Server::Authority& authority, Guard& guard, const DhcpServer& dhcp)
    : context_(context), authority_(authority), guard_(guard), dhcp_(dhcp) {}

void Advertiser::on_frame(const Frame& frame) {
  const Mac mac = frame.phone;
  const auto* message = std::get_if<NdMessage>(&frame.message);
  const bool solicits = message && message->type == Icmpv6Type::router_solicitation;
  const bool barred = frame.address && authority_.ready() && authority_.barred(mac, *frame.address);
  const auto held = authority_.hosted(mac);
  const auto use = authority_.use(mac);
  const auto known = phones_.find(mac);
  // The phone has come back with a prefix from elsewhere.
  if (known != phones_.end() && frame.how == Sighting::arrival && frame.address && !barred)
    known->second.wanted_until = Time::min();
  // Only neighbour discovery stands for DHCP.
  const bool asks = frame.how != Sighting::traffic;
  if (asks && !held && known != phones_.end() && known->second.wanted_from <= context_.now &&
      context_.now < known->second.wanted_until) {
    // A phone that is using an address for IPv4 needs no second one. If that is another's, only DHCP can
    // move it, and a new lease would hide that it still uses the old.
    const auto kept = use.ipv4 ? use.unclaimed : std::nullopt;
    if (!use.ipv4 || !use.anothers)
      request(known->second, {mac, kept ? LeaseRequest::Kind::renewing : LeaseRequest::Kind::commit, kept});
    if (frame.how == Sighting::answer) return;
  }
  // A phone that still has a router does not solicit one when its prefix runs out. It asks for the gateway
  // from its link-local address. But so does one whose lease is across a split, so only a packet is proof.
  const bool may_lack_prefix = frame.how == Sighting::arrival && link_local(*frame.source6);
  // Nor does it solicit when its prefix is deprecated, so a loser's answer to a probe stands for that.
  const bool loser_answers = frame.how == Sighting::answer && known != phones_.end() &&
                             known->second.withdrawn && !authority_.lost(mac).empty();
  const bool wants = !held && (solicits || frame.needs_prefix || loser_answers);
  // As INIT-REBOOT does, this names an address. Its lease may be across a split: a free address is
  // claimed, and a taken one is reported as a conflict.
  const bool names = !held && !solicits && frame.how == Sighting::arrival && frame.address &&
                     (authority_.barred(mac, *frame.address) || !authority_.holder(*frame.address));
  // One that greeted a router which was down has only its answer with which to ask.
  const bool keeps = !held && frame.how == Sighting::answer && !use.ipv4 && use.unclaimed;
  if (!held && frame.how != Sighting::arrival && !barred && !wants && !keeps) return;
  Phone* phone = track(mac, guard_.has_lease(mac, frame.address));
  if (!phone) return;

  phone->unheard = false;
  if (link_local(*frame.source6)) phone->link_local = frame.source6;
  if (barred) on_barred(mac, *frame.address);
  const bool newly_wanted = wants && context_.now >= phone->wanted_until;
  if (newly_wanted) phone->wanted_from = context_.now + kDhcpHeadStart;
  if (wants) phone->wanted_until = context_.now + kWantLifetime;
  if (held && may_lack_prefix) advertise_again(mac, *phone);
  if (!held && may_lack_prefix && !frame.unicast && !wants && !use.ipv4) ask_for_prefix(mac);
  if (solicits || newly_wanted) schedule(mac, *phone, 0s);
  if (names) request(*phone, {mac, LeaseRequest::Kind::renewing, frame.address});
  if (keeps) request(*phone, {mac, LeaseRequest::Kind::renewing, use.unclaimed});
  if (asks && held && runs_low(*held) && !renews_by_dhcp(mac, *phone))
    request(*phone, {mac, LeaseRequest::Kind::renewing, held->address});
}

// The phone may be back from across a split, where it was told of another prefix, with no sign that it ever
// left.
void Advertiser::on_greeting(Mac mac) {
  const auto found = phones_.find(mac);
  if (found == phones_.end()) return;
  Phone& phone = found->second;
  phone.unheard = false;
  if (authority_.hosted(mac)) advertise_again(mac, phone);
}

void Advertiser::advertise_again(Mac mac, Phone& phone) {
  const Time due = std::max(phone.last_advertised + kLeastGap, context_.now);
  if (due < phone.timer.due()) schedule(mac, phone, due - context_.now);
}

void Advertiser::on_dhcp(Mac mac) {
  if (const auto found = phones_.find(mac); found != phones_.end()) found->second.wanted_until = Time::min();
}

void Advertiser::on_ipv4(Mac mac) {
  if (const auto found = phones_.find(mac); found != phones_.end()) found->second.ipv4_asked = kNever;
}

// A phone that goes on using the address has not heard, however often it was told.
void Advertiser::on_barred(Mac mac, Ipv4 address) {
  Phone* phone = track(mac, authority_.hosted(mac).has_value());
  if (!phone) return;
  if (phone->withdrawn == address && context_.now < phone->last_advertised + kLeastGap) return;
  phone->advertised = address;
  phone->lease_ends = kNever;
  schedule(mac, *phone, 0s);
}

void Advertiser::on_granted(Mac mac, Ipv4 address, Seconds lease) {
  Phone* phone = track(mac, true);
  if (!phone) return;
  if (phone->granted != address) phone->unheard = true;
  phone->granted = address;
  phone->granted_at = context_.now;
  phone->granted_until = context_.now + lease;
  schedule(mac, *phone, 0s);
}

void Advertiser::on_hosting_changed(Mac mac) {
  Phone* phone = track(mac, true);
  if (!phone) return;
  schedule(mac, *phone, 0s);
}

std::optional<Ipv6> Advertiser::address_to_hand_over(Mac mac) const {
  const auto found = phones_.find(mac);
  if (found == phones_.end() || authority_.use(mac).ipv4) return std::nullopt;
  return found->second.link_local ? found->second.link_local : found->second.handed_over;
}

void Advertiser::on_handed_over(Mac mac, const Ipv6& address) {
  if (!link_local(address) || !authority_.hosted(mac)) return;
  const bool welcomed = phones_.contains(mac);
  Phone* phone = track(mac, true);
  if (!phone) return;
  phone->handed_over = address;
  // on_hosting_changed() says when its prefix is sure.
  if (!welcomed) schedule(mac, *phone, kRenumbering);
}

void Advertiser::probe(Mac mac) {
  // A phone that has only just roamed here has shown no address to solicit.
  const auto found = phones_.find(mac);
  const auto target = found == phones_.end() ? std::nullopt : found->second.link_local;
  context_.host.send_access(target ? neighbour_solicitation(mac, *target) : echo_request(mac));
  const auto handed_over = found == phones_.end() || target ? std::nullopt : found->second.handed_over;
  if (handed_over) context_.host.send_access(neighbour_solicitation(mac, *handed_over));
}

// A phone answers a global address from its prefix if it has one, and otherwise shows that it needs one. It
// needs a route to answer by, and dhcpcd takes no default route while it has no prefix.
void Advertiser::ask_for_prefix(Mac mac) {
  const Ipv6 gateway = context_.settings.pool.gateway6();
  const std::array route{
      PrefixInformation{.prefix = Prefix::of(gateway, 64), .valid = 1min, .on_link = true}};
  context_.host.send_access(router_advertisement(context_.settings, mac, route, context_.host.phones_mtu()));
  context_.host.send_access(echo_request(mac, gateway));
}

Advertiser::Phone* Advertiser::track(Mac mac, bool leased) {
  const bool stranger = !leased && !guard_.listed(mac);
  const bool room =
      stranger ? strangers_ < kMaxStrangers : phones_.size() - strangers_ < guard_.bound_for(mac, kMaxPhones);
  if (const auto found = phones_.find(mac); found != phones_.end()) {
    if (!stranger && room && std::exchange(found->second.stranger, false)) --strangers_;
    return &found->second;
  }
  if (!room) {
    context_.problem("nd_phones_full", "too many phones want IPv6 here; some get no advertisement");
    return nullptr;
  }
  Phone& phone = phones_[mac];
  phone.stranger = stranger;
  if (stranger) ++strangers_;
  schedule(mac, phone, 0s);
  return &phone;
}

void Advertiser::schedule(Mac mac, Phone& phone, Duration delay) {
  context_.after(phone.timer, delay, [this, mac] {
    const auto held = authority_.hosted(mac);
    return held ? serve_hosted(mac, phones_.at(mac), *held) : serve_unhosted(mac, phones_.at(mac));
  });
}

void Advertiser::withdraw(Phone& phone, Ipv4 address) const {
  phone.withdrawn = address;
  phone.withdrawn_until = context_.now + kAdvertisedLifetime;
}

void Advertiser::serve_hosted(Mac mac, Phone& phone, Held held) {
  // The table's figure leaves out the time that saving took, and a sleeping phone would lose its prefix
  // early.
  if (phone.granted == held.address && phone.granted_until > context_.now + held.remaining)
    held.remaining = std::chrono::floor<Seconds>(phone.granted_until - context_.now);
  if (phone.advertised && *phone.advertised != held.address) withdraw(phone, *phone.advertised);
  if (phone.withdrawn == held.address || context_.now >= phone.withdrawn_until) phone.withdrawn.reset();
  // The phone may have left before the ACK, and be back with another lease. So it is told once, and then
  // asked.
  const bool withheld =
      phone.unheard && phone.granted == held.address && phone.last_advertised >= phone.granted_at;
  if (phone.advertised != held.address || phone.lease_ends < context_.now + held.remaining - kRetry)
    phone.changed = context_.now;
  phone.advertised = held.address;
  phone.last_advertised = context_.now;
  phone.lease_ends = context_.now + held.remaining;
  phone.wanted_until = Time::min();
  if (!withheld) advertise(mac, phone, held);
  // A phone may have turned IPv4 off since it showed it.
  const bool doubted = runs_low(held) && renews_by_dhcp(mac, phone);
  if (doubted) {
    context_.host.send_access(arp_request(context_.settings.pool.gateway(), mac, held.address));
    phone.ipv4_asked = std::min(phone.ipv4_asked, context_.now);
  }
  if (withheld || (runs_low(held) && !doubted)) probe(mac);
  // A firewall may drop a ping to all nodes. But every node answers this, and so shows an address to solicit.
  if (runs_low(held) && !doubted && !phone.link_local) context_.host.send_access(listener_query(mac));
  // Several advertisements fit in any lifetime, so one or two may be lost.
  const Duration interval =
      std::clamp<Duration>(Duration(promised(held)) / 4, kLeastGap, context_.random.between(300s, 600s));
  // But a phone that missed the news lives by what it was told before, perhaps by another router.
  schedule(mac, phone, std::min(interval, std::max(kRetry, 3 * (context_.now - phone.changed))));
}

void Advertiser::serve_unhosted(Mac mac, Phone& phone) {
  const Time now = context_.now;
  // If the phone still holds the address, it has only roamed away. If the lease has run out, so has the
  // prefix, unless the phone has renewed it where this router has not heard yet.
  const auto last = std::exchange(phone.advertised, std::nullopt);
  const auto holder = last ? authority_.holder(*last) : std::nullopt;
  const bool lost = last && authority_.ready() && (holder ? holder != mac : now < phone.lease_ends);
  if (lost) withdraw(phone, *last);
  const bool wanted = now < phone.wanted_until;
  const bool untold = still_loses(mac, phone);
  if (phone.withdrawn && (lost || wanted || untold)) {
    phone.last_advertised = now;
    advertise(mac, phone, std::nullopt);
  }
  if ((lost && holder) || (untold && !wanted)) probe(mac);

  const bool lately = phone.withdrawn && now + kAdvertisedLifetime < phone.withdrawn_until + kRenumbering;
  if (wanted) {
    schedule(mac, phone, now < phone.wanted_from ? phone.wanted_from - now : kRetry);
    // The phone may have walked on, and would never hear of the lease.
    if (now >= phone.wanted_from) probe(mac);
  } else if (untold || lately) {
    schedule(mac, phone, untold && lately ? kRetry : kRenumbering);
  } else {
    if (phone.stranger) --strangers_;
    phones_.erase(mac);
  }
}

void Advertiser::advertise(Mac mac, const Phone& phone, const std::optional<Held>& held) {
  const Pool& pool = context_.settings.pool;
  std::vector<PrefixInformation> prefixes;
  // A lifetime of zero would withdraw a prefix whose renewal may be on its way.
  if (held && held->remaining > 0s) {
    const Seconds valid = std::min<Seconds>(promised(*held), kAdvertisedLifetime);
    prefixes.push_back({pool.subnet_of(held->address), valid, valid * 3 / 4});
  }
  // The phone may have lost an address at another router, or before this one started.
  std::vector<Ipv4> lost = authority_.lost(mac);
  if (phone.withdrawn) lost.insert(lost.begin(), *phone.withdrawn);
  for (const Ipv4 address : lost) {
    const Prefix prefix = pool.subnet_of(address);
    if (prefixes.size() < kMaxPrefixes &&
        std::ranges::count(prefixes, prefix, &PrefixInformation::prefix) == 0)
      prefixes.push_back({.prefix = prefix});
  }
  context_.count("nd_router_advertisements");
  context_.host.send_access(
      router_advertisement(context_.settings, mac, prefixes, context_.host.phones_mtu()));
}

// A DHCP client renews with half of its lease left, so only a phone without one gets down to two fifths.
bool Advertiser::runs_low(const Held& held) const {
  const Settings& settings = context_.settings;
  return held.remaining <= (held.firm ? settings.lease : settings.tentative_lease()) * 2 / 5;
}

bool Advertiser::renews_by_dhcp(Mac mac, const Phone& phone) const {
  return authority_.use(mac).ipv4 && phone.ipv4_asked > context_.now - kLeastGap;
}

// It has shown no other address, so it may have missed the withdrawal. A phone whose IPv4 is in use is told
// by DHCP.
bool Advertiser::still_loses(Mac mac, const Phone& phone) const {
  if (context_.now >= phone.withdrawn_until || !phone.withdrawn || !authority_.may_be_here(mac)) return false;
  const auto use = authority_.use(mac);
  return !use.ipv4 && !use.unclaimed && std::ranges::count(authority_.lost(mac), *phone.withdrawn) != 0;
}

void Advertiser::request(Phone& phone, const LeaseRequest& request) {
  if (context_.now < phone.quiet_until || dhcp_.busy(request.phone)) return;
  phone.quiet_until = context_.now + kRetry;
  if (!guard_.admit_claim(request.phone, request.address)) return;
  if (const auto rationed = guard_.ration(request)) authority_.request(*rationed);
}

}  // namespace tidemesh::access
