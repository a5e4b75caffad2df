#include "fuzz/subject.hpp"

#include <cassert>
#include <utility>

#include "admin/admin.hpp"
#include "babel/wire.hpp"
#include "records/admissions.hpp"
#include "support/phone_frames.hpp"

namespace tidemesh::fuzz {
namespace {

constexpr size_t kMaxFrame = 1514;
constexpr size_t kMaxDatagram = 1452;

Boot boot(uint8_t number, const Buffer& disk) {
  return {.hardware = {{2, 0, 0, 0, 1, number}}, .entropy = {number, !disk.empty()}, .disk = disk};
}

}  // namespace

Settings settings_for(Mode mode) {
  Settings settings{
      .pool = {Prefix::of(access::test::address(0), 24), Prefix::of(access::test::address6(0), 56)},
      .routes = mode == Mode::plain ? RouteMode::plain : RouteMode::anchored,
      .lease = 20s,
      .dns = {access::test::kGateway},
      .dns6 = {kGatewayLinkLocal},
      .portal = "https://portal.example",
      .name = "lamppost",
      .position = Position::at(51.5, 0),
      .uplink_preference = 1,
      .unsigned_orders = true};
  if (mode == Mode::authenticated) settings.keys = {Key{1}};
  return settings;
}

Ipv6 link_local(uint8_t router) { return {{0xfe, 0x80, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, router}}; }

Subject::Subject(Mode mode, uint8_t number, Buffer disk)
    : pool_(settings_for(mode).pool),
      address_(link_local(number)),
      disk_(std::move(disk)),
      router_(settings_for(mode), *this, boot(number, disk_), now_) {
  router_.on_interface(now_, 0, address_);
  poll();
}

void Subject::apply(const Step& step) {
  advance(step.after_ms * 1ms);
  const bool odd = step.who % 2 != 0;
  switch (step.kind) {
    case Step::Kind::multicast:
      router_.on_mesh_packet(now_, now_, 0, link_local(step.who), babel::kAllRouters, step.bytes);
      break;
    case Step::Kind::unicast:
      router_.on_mesh_packet(now_, now_, 0, link_local(step.who), address_, step.bytes);
      break;
    case Step::Kind::frame:
    case Step::Kind::mended_frame:
      router_.on_access_frame(now_, now_, step.bytes);
      break;
    case Step::Kind::station:
      router_.on_station(now_, now_, {Reader(step.bytes).array<6>()},
                         static_cast<StationEvent>(step.who % 3));
      router_.on_radios(now_, {{.ssid = "Town", .channel = step.who}});
      break;
    case Step::Kind::saved:
      if (std::exchange(saving_, false)) router_.on_saved(now_, odd ? "no space" : "");
      break;
    case Step::Kind::interface:
      router_.on_interface(now_, 0, odd ? std::optional(address_) : std::nullopt);
      break;
    case Step::Kind::uplink:
      router_.on_uplink(now_, odd ? Upstream::working : Upstream::down);
      break;
    case Step::Kind::drain:
      router_.drain(now_);
      break;
    case Step::Kind::order:
      order(step);
      break;
    default:
      return advance(step.who * 100ms);
  }
  poll();
}

void Subject::order(const Step& step) {
  admin::Admin& admin = router_.admin(now_);
  admin.survey.refresh(now_, true);
  admin.tracer.start(pool_.at(step.who));
  std::string value(step.bytes.begin(), step.bytes.end());
  admin.records.post({records::Kind{step.who}}, value.substr(0, records::kLongestValue));
  records::admit(admin.records, Mac::of(step.who), 1h);
}

void Subject::advance(Duration duration) {
  const Time end = now_ + duration;
  while (due_ <= end) {
    now_ = due_;
    poll();
  }
  now_ = end;
}

void Subject::wait_until_ready() {
  for (int turns = 0; !router_.status().ready; ++turns) {
    assert(turns < 60 && "never ready");
    apply({.kind = Step::Kind::saved, .after_ms = 250});
  }
}

void Subject::poll() {
  for (int turns = 0; (due_ = router_.poll(now_)) <= now_; ++turns) assert(turns < 1000 && "a busy loop");
}

void Subject::inspect() const {
  assert(router_.status().leases <= pool_.size());
  router_.neighbours();
  router_.routes();
  router_.conflicts();
  for (const LeaseView& lease : router_.leases(pool_.at(0), pool_.size())) {
    assert(pool_.leasable(lease.address));
    assert(!lease.holder || !router_.leases(lease.phone).empty());
  }
}

std::vector<Subject::Packet> Subject::take_packets() { return std::exchange(packets_, {}); }

void Subject::send_mesh(InterfaceId interface, const Ipv6& to, Bytes packet, Urgency) {
  assert(interface == 0 && packet.size() <= kMaxDatagram);
  packets_.push_back({to, Buffer(packet.begin(), packet.end())});
}

void Subject::send_access(Bytes frame) { assert(frame.size() >= 42 && frame.size() <= kMaxFrame); }

void Subject::save(Bytes bytes, bool replace) {
  assert(!saving_);
  saving_ = true;
  if (replace) disk_.clear();
  disk_.insert(disk_.end(), bytes.begin(), bytes.end());
}

void Subject::deliver_host(Ipv4 address, Mac /*phone*/) { assert(pool_.leasable(address)); }
void Subject::anchor_host(Ipv4 address, const HostRoute& route) {
  assert(pool_.leasable(address) && route.anchor < kMaxAnchors);
}
void Subject::drop_host(Ipv4 address) { assert(pool_.leasable(address)); }
void Subject::route_anchor(Anchor anchor, const std::optional<NextHop>& /*via*/) {
  assert(anchor < kMaxAnchors);
}

void Subject::route_prefix(const Prefix& prefix, const std::optional<NextHop>& /*via*/) {
  assert(parse_prefix(to_string(prefix)) == prefix);
}

// A few phones have the same flows at every router, so that each message about them has some to garble.
std::vector<Hint> Subject::hints() {
  std::vector<Hint> all;
  for (const Ipv4 owner : clients()) {
    all.push_back({.owner = owner, .flow = {0, 1}, .waited = 1s});
    all.push_back({.owner = owner, .flow = {0, 3}, .exit = 1, .confirmed = true, .ends = TcpEnds{}});
  }
  return all;
}

void Subject::keep(const Hint& hint) {
  assert(hint.idle >= 0s && hint.waited.value_or(0s) >= 0s && hint.flow.tcp() == hint.ends.has_value());
}

}  // namespace tidemesh::fuzz
