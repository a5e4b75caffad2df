#pragma once

#include <memory>

#include "access/lease_request.hpp"
#include "core/context.hpp"
#include "core/messages.hpp"

namespace tidemesh::access {

// How a phone showed that it is here.
enum class Sighting : uint8_t {
  arrival,  // what phones do on arriving: association, DHCP, ARP for the gateway, a solicitation
  answer,   // a reply to Server::ask
  traffic,  // any other frame
};

// What it did so by.
enum class Medium : uint8_t { link, dhcp, ipv4, ipv6 };

// From a phone's old router to its new one: the other phones that it has lately asked for by ARP, and if
// it seems to have only IPv6, where to solicit it.
struct Peers {
  static constexpr Topic kTopic = Topic::peers;
  Mac phone;
  std::vector<Ipv4> addresses;
  Duration ago{};  // since it last asked for one
  std::optional<Prefix> link_local{};
  auto fields() { return std::tie(phone, addresses, ago, link_local); }
};

// The access side's protocols: DHCP, ARP and neighbour discovery. It decides nothing about leases.
class Server {
 public:
  // An Authority may call the Server's methods.
  class Authority {
   public:
    virtual ~Authority() = default;

    // Comes first for every well-formed frame. `address` is the leasable address that the frame was
    // sent from, or whose /64 it was sent from.
    virtual void on_sighting(Mac phone, std::optional<Ipv4> address, Sighting how, Medium medium,
                             Time arrived) = 0;

    // For the return of a phone that its access point still lists, of which hostapd says nothing.
    virtual void on_station(Mac phone, StationEvent event, Time arrived) = 0;

    // Answered by Server::offer, grant or refuse, within a few seconds or never. A repeated request joins the
    // exchange that is under way.
    virtual void request(const LeaseRequest& request) = 0;
    virtual void release(Mac phone, Ipv4 address) = 0;
    virtual void decline(Mac phone, Ipv4 address) = 0;

    // Another phone wins the address, and this one has no lease to fall back on. The gateway does not answer
    // it.
    virtual bool barred(Mac phone, Ipv4 address) const = 0;
    // The router knows enough to tell a phone that it has lost an address.
    virtual bool ready() const = 0;
    struct Use {
      bool ipv4 = false;              // the phone has shown IPv4, and so gets and renews its leases by DHCP
      std::optional<Ipv4> unclaimed;  // the address that it uses, if nobody claims that
      bool anothers = false;          // only other phones claim the address that it uses
    };
    virtual Use use(Mac phone) const = 0;
    // No other router is known to have heard the phone since this one did.
    virtual bool may_be_here(Mac phone) const = 0;
    // The addresses on which it has had a claim, and lost.
    virtual std::vector<Ipv4> lost(Mac phone) const = 0;
    virtual std::optional<Mac> holder(Ipv4 address) const = 0;
    // Leases do not cross a stock Babel router, but the routes to them do.
    virtual bool routed(Ipv4 address) const = 0;
    struct Held {
      Ipv4 address;
      Seconds remaining;
      bool firm = true;
      bool recalled = false;  // from a disk, so it may turn out to be over
    };
    // The lease that the phone is using, if this router hosts it.
    virtual std::optional<Held> hosted(Mac phone) const = 0;
  };

  Server(Context& context, Authority& authority);
  ~Server();

  void on_frame(Time arrived, Bytes frame);
  // A lease on the address, or a renewal, has entered the table.
  void on_claimed(Ipv4 address);
  void on_renewed_elsewhere(Mac phone, Ipv4 address);
  void on_station(Mac phone, StationEvent event);
  // What the phone's next router should be sent.
  std::optional<Peers> peers_of(Mac phone) const;
  using Message = std::variant<Peers>;
  void on_message(RouterId from, const Peers& peers);

  // The access point lists other stations, but not this one.
  bool unlisted(Mac phone) const;

  void offer(Mac phone, Ipv4 address);
  void grant(Mac phone, Ipv4 address, Seconds lease);
  void refuse(Mac phone);

  // Asks the phone whether it is here.
  void ask(Mac phone, Ipv4 address);
  // Asks a station that has shown no address whether it has an IPv6 prefix, or needs one.
  void ask_for_prefix(Mac phone);
  // This router has begun or ceased to host the phone, or hosts it at another address.
  void on_hosting_changed(Mac phone);

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tidemesh::access
