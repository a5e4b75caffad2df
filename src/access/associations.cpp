#include "access/associations.hpp"

#include "access/arp.hpp"

namespace tidemesh::access {
namespace {

// The wait before each announcement. An access point may report a connection 10 ms before the phone has its
// key, and a frame sent then can stall an 802.11n radio for a second. A slow phone is later still.
constexpr std::array<Duration, 4> kAnnouncementGaps{20ms, 25ms, 45ms, 130ms};

// An older sighting has come across a split, or is a presumption about a phone that is asleep.
constexpr Duration kRecent = 3s;
// Two routers' clocks cannot order sightings that are closer together.
constexpr Duration kClockSkew = 750ms;
// A phone that is here after all has answered its router's probes by then.
constexpr Duration kTimeToAnswer = 300ms;
// One that has come back asleep is hosted again by then.
constexpr Duration kTimeToSettle = 2s;

}  // namespace

Associations::Associations(Context& context, const Server::Authority& authority)
    : context_(context), authority_(authority) {}

void Associations::on_station(Mac phone, StationEvent event, Time arrived) {
  if (event == StationEvent::disconnected) return static_cast<void>(stations_.erase(phone));
  if (stations_.size() == kMaxStations && !lists(phone)) return context_.count("access_stations_full");
  Station& station = stations_[phone];
  if (event == StationEvent::listed) return;
  on_heard(phone, arrived);
  context_.after(station.announce, kAnnouncementGaps[0], [=, this] { announce_gateway(phone, 0); });
}

void Associations::on_heard(Mac phone, Time arrived) {
  const auto found = stations_.find(phone);
  if (found == stations_.end()) return;
  found->second.heard = std::max(found->second.heard, arrived);
  found->second.clear.cancel();
}

// Linux empties its ARP cache at a roam. What it asks while its radio is between access points is lost,
// and it asks again only a second later. So the gateway answers unasked.
void Associations::announce_gateway(Mac phone, size_t sent) {
  // An answer alone makes an iPhone resume its old address, so that must be one that it holds.
  if (const auto held = authority_.hosted(phone); held && authority_.holder(held->address) == phone) {
    const Ipv4 gateway = context_.settings.pool.gateway();
    context_.host.send_access(arp_reply({.sender_mac = phone, .sender = held->address, .target = gateway}));
  }
  if (++sent == kAnnouncementGaps.size()) return;
  context_.after(stations_.at(phone).announce, kAnnouncementGaps.at(sent),
                 [=, this] { announce_gateway(phone, sent); });
}

// An access point lists a phone that has roamed away for five minutes more. If it returns meanwhile there may
// be no event, and WPA3 makes it wait a second. The deauthentication is sent on the air, where a phone that
// has gone ignores it, so that a mistake costs a reconnection and does not leave the phone cut off unawares.
void Associations::on_seen_elsewhere(Mac phone, Duration ago) {
  const auto found = stations_.find(phone);
  if (found == stations_.end() || ago > kRecent) return;
  const bool may_be_back = found->second.heard > context_.now - ago - kClockSkew;
  context_.after(found->second.clear, may_be_back ? kTimeToSettle : kTimeToAnswer, [=, this] {
    if (authority_.hosted(phone)) return;
    context_.count("stations_cleared");
    context_.host.deauthenticate(phone);
  });
}

}  // namespace tidemesh::access
