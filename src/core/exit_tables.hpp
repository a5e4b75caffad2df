#pragma once

#include <array>
#include <boost/container/static_vector.hpp>
#include <optional>
#include <tuple>
#include <vector>

#include "base/address.hpp"
#include "base/time.hpp"

// The core's side of the kernel's tables of flows (docs/exits.md). An owner is a phone's IPv4 address, which
// stands for its IPv6 flows too, or a router's outbound address.
namespace tidemesh {

// A border's name, which outlasts its restarts: RouterId::hardware().
using ExitId = uint32_t;

// For which a flow is owed its exit: the 30 s that are promised, and the time to hear that it is back.
inline constexpr Duration kWaitForExit = 34s;

// The borders among which the kernel seeks a flow's exit. With none, packets follow the default route.
// NOLINTNEXTLINE(bugprone-exception-escape): moving a static vector to one of its own type cannot overflow
struct Stops {
  static constexpr size_t kMost = 5;

  boost::container::static_vector<ExitId, kMost> borders;  // a new datagram flow takes the first
  size_t listed = kMost;                                   // the rest are tried only if these lack the flow
  std::optional<ExitId> opens;                             // for a new TCP connection, or a DNS question
  uint32_t revision = 0;                                   // datagram flows tour again when it changes
  bool alone = false;   // there is no other border, so packets go unwrapped
  bool onward = false;  // from the last, a tour goes on to every border with a higher id
  boost::container::static_vector<ExitId, kMost> awaited;  // a flow that knows one keeps to it
  bool operator==(const Stops&) const = default;
};

using ExitPlan = std::array<Stops, 2>;  // IPv6, then IPv4

struct ExitOutlook {
  std::array<bool, 2> any_in_reach{};  // IPv6, then IPv4
  bool several = false;
  bool translated = false;                           // by some border, in IPv4
  std::array<std::optional<ExitId>, 2> next_border;  // by id, after this router
  Time lost_at;                                      // when a border last ceased to be fit for new flows
  std::array<bool, 2> sound{};                       // this router is a border whose provider is not lost
  bool translates = true;                            // this router, in IPv4
};

// As bpf::fingerprint_of makes it.
struct Fingerprint {
  uint32_t high = 0;
  uint32_t low = 0;

  bool v4() const { return (low & 1) != 0; }
  bool tcp() const { return (low & 2) != 0; }
  auto fields() { return std::tie(high, low); }
};

// What it takes to make a phone send a segment of a connection.
struct TcpEnds {
  Prefix peer;
  std::optional<Prefix> own;  // in IPv6
  uint32_t ports = 0;         // the phone's, above the peer's
  uint32_t sent = 0;          // the phone's next sequence number
  uint32_t acknowledged = 0;
  uint32_t settled = 0;  // the peer has acknowledged at least so much
  uint8_t finished = 0;  // a bit for each end

  bool closed() const { return finished == 3; }
  auto fields() { return std::tie(peer, own, ports, sent, acknowledged, settled, finished); }
};

// What a phone's router remembers of one flow.
struct Hint {
  Ipv4 owner;
  Fingerprint flow;
  std::optional<ExitId> exit;
  bool confirmed = false;  // by that border
  Duration idle{};
  std::optional<Duration> waited;   // with no progress, for an exit that is lost or unknown
  std::optional<Duration> refused;  // how long ago no border would take it
  bool disowned = false;            // though its exit was asked
  bool ended = false;               // the phone's packets draw a reset, or "port unreachable"
  std::optional<TcpEnds> ends;

  auto fields() {
    return std::tie(owner, flow, exit, confirmed, idle, waited, refused, disowned, ended, ends);
  }
};

// What has come from a border's provider for phones.
struct ProviderTraffic {
  uint64_t bytes = 0;
  uint32_t phones = 0;                 // roughly how many got long packets
  std::optional<Duration> least_wait;  // of a handshake, beyond the usual for its server
};

struct Carried {
  uint32_t phones = 0;
  uint32_t flows = 0;
};

class ExitTables {
 public:
  virtual ~ExitTables() = default;

  virtual void set_outlook(const ExitOutlook& outlook) = 0;
  // An owner with no plan has the router's own.
  virtual void set_plan(Ipv4 owner, const std::optional<ExitPlan>& plan) = 0;
  // Asks that border's kernel whether it has a way out: straight, and then on a tour from the `home` of new
  // flows.
  virtual void probe(ExitId border, std::optional<ExitId> home) = 0;
  virtual std::vector<ExitId> take_answers_to_probes() = 0;

  // Before it takes over: the borders that the last daemon's plan listed. Nothing if its programs cannot say.
  virtual std::optional<std::vector<ExitId>> last_borders(Ipv4 owner) = 0;
  virtual std::vector<Hint> hints() = 0;
  virtual std::optional<Hint> hint(Ipv4 owner, Fingerprint flow) = 0;
  // A new one is dropped if there is no room.
  virtual void keep(const Hint& hint) = 0;
  virtual void forget(const Hint& hint) = 0;
  // Makes a hosted phone send a segment of that connection.
  virtual void prod(const Hint& hint) = 0;
  // Both counts are of hosted phones, and wrap.
  virtual uint32_t refusals() = 0;
  virtual uint32_t connections_opened() = 0;

  // The rest is for a border. Its clients are the owners that have flows by it.
  virtual bool knows_its_clients() = 0;
  virtual bool has_client(Ipv4 owner) = 0;
  virtual std::vector<Ipv4> clients() = 0;
  // Since the last call. Some of a crowd may be left out.
  virtual std::vector<Ipv4> take_new_clients() = 0;
  virtual Carried carried() = 0;
  virtual ProviderTraffic take_provider_traffic() = 0;
};

}  // namespace tidemesh
