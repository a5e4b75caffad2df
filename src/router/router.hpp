#pragma once

#include <memory>

#include "core/upstreams.hpp"
#include "core/views.hpp"
#include "roaming/radio.hpp"

namespace tidemesh {

namespace admin {
class Admin;
}

// What a router is given when it starts.
struct Boot {
  Mac hardware;                       // only names the router
  std::array<uint8_t, 32> entropy{};  // fresh at every start
  Buffer disk;                        // the store's file, whatever state it is in
  std::optional<Preserved>
      preserved;  // only while the last daemon's tables are in the kernel, and with anchored routes
  std::optional<uint32_t> former;  // the lasting part of the id that this router has just given up
  std::map<Ipv4, Mac> served;      // by a last daemon whose tables are gone
};

// The phone that an address belongs to. Each field is zero if it is not known.
struct Holder {
  uint16_t tag = 0;
  Mac phone;

  bool differs_from(const Holder& other) const {
    if (phone != Mac{} && other.phone != Mac{}) return phone != other.phone;
    return tag != 0 && other.tag != 0 && tag != other.tag;
  }
};

// One router's protocol, with no I/O. The shell gives it any number of inputs, then calls poll().
// `now` never goes back. `arrived` is when the input reached the machine, which after a pause is long ago.
class Router {
 public:
  Router(Settings settings, Host& host, const Boot& boot, Time now);
  ~Router();

  // `address` is the interface's link-local address, or nothing while it is down or gone.
  void on_interface(Time now, InterfaceId interface, const std::optional<Ipv6>& address);
  void on_mesh_packet(Time now, Time arrived, InterfaceId interface, const Ipv6& from, const Ipv6& to,
                      Bytes packet);
  // Phones' packets are going to that neighbour, and nothing has come from it lately. `stopped` says that
  // phones' packets were coming until then.
  void on_unanswered(Time now, const NextHop& to, bool stopped);
  // Every ARP, DHCP and neighbour discovery frame. Of other frames it needs only the first 64 bytes, and
  // only of those whose source has no local host route.
  void on_access_frame(Time now, Time arrived, Bytes frame);
  // For a station that is listed, `arrived` is up to a second before it associated, or Time::min() if the
  // list does not say.
  void on_station(Time now, Time arrived, Mac phone, StationEvent event);
  // This router's own access points.
  void on_radios(Time now, std::vector<roaming::Radio> radios);
  // Answers Host::save. An empty `error` means that the bytes are synced.
  void on_saved(Time now, std::string_view error);
  // Another file has taken the place of the store's, or none.
  void on_disk_found(Time now, Bytes file);
  void on_uplink(Time now, Upstreams states);
  // Takes new keys, lease length, resolvers, portal and link rate. The pool and route mode cannot change.
  void reconfigure(Time now, const Settings& settings);
  // Starts a clean stop: neighbours route round this router, and it grants nothing more.
  void drain(Time now);
  // Before a stop: saves what was waiting for a later write. It is to be polled for as long as this is true.
  bool save_all(Time now);
  // Empties the forwarding tables, for another router that takes this one's place on the same host. Nothing
  // may be called after it.
  void vacate();

  // Does what is due, sends what the inputs caused, and says when to call again.
  // Input that reached the machine at `unread_since` or later may still be waiting.
  Time poll(Time now, Time unread_since = kNever);
  // How long after that routine packets must be read.
  Duration routine_wait() const;
  // What the last poll sent had left by then. A shell in which polls take no time need not say.
  void on_sent(Time left);

  // For an operator's questions and orders, which are inputs like the others.
  admin::Admin& admin(Time now);
  const admin::Admin& admin() const;
  // Changes with each of the operator's messages and lasting records.
  uint32_t admin_revision() const;

  StatusView status() const;
  std::vector<NeighbourView> neighbours() const;
  const std::vector<roaming::Radio>& next_radios() const;
  // For Settings::former_resolvers.
  const std::vector<Prefix>& former_resolvers() const;
  std::vector<RouteView> routes() const;
  std::vector<ConflictView> conflicts() const;
  // Those of the `count` addresses from `first`, in order of address and then phone.
  std::vector<LeaseView> leases(Ipv4 first, uint32_t count) const;
  std::vector<LeaseView> leases(Mac phone) const;
  // The winner, or else a phone to which the address is routed on credit.
  std::optional<Holder> holder(Ipv4 address) const;

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tidemesh
