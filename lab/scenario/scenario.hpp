#pragma once

#include <array>
#include <cstdint>
#include <iosfwd>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "base/address.hpp"
#include "base/time.hpp"

// A district and what happens in it (docs/scenarios.md). Times are durations since the end of the warm-up.
namespace tidemesh::lab {

// Positions in Scenario's vectors. The numbers that the file uses are the `id` fields.
using RouterIndex = uint32_t;
using LinkIndex = uint32_t;
using PhoneIndex = uint32_t;
inline constexpr uint32_t kNone = UINT32_MAX;

// The internet host, in ranges that are neither in use nor likely to be chosen as a pool.
inline constexpr Ipv4 kInternetIpv4{0xc0586301};                                              // 192.88.99.1
inline constexpr Ipv6 kInternetIpv6{{0x3f, 0xff, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1}};  // 3fff::1

// A cut that lasts no longer than this is a fade.
inline constexpr Duration kLongestFade = 150ms;

// With the uploads. Each has a TCP port of its own.
inline constexpr uint32_t kMostDownloads = 60'000;

// From a daemon's exit in a `restart` until the next is started.
inline constexpr Duration kRestartGap = 100ms;

// Input that the user has to mend. The message names the place and the cause.
struct BadInput : std::runtime_error {
  using std::runtime_error::runtime_error;
};

struct RouterSpec {
  uint64_t id = 0;
  double x = 0;
  double y = 0;
  bool uplink = false;
  bool up = true;
  // Routers with another pool or key form meshes of their own: a link between unlike routers joins nothing.
  std::optional<Prefix> pool;
  uint32_t key = 0;                       // equal numbers mean equal keys
  std::optional<uint32_t> provider_kbps;  // of an uplink, each way
};

struct LinkSpec {
  std::array<RouterIndex, 2> ends{};
  uint32_t kbps = 2000;
  Duration delay = 2ms;
  Duration jitter = 1ms;
  std::array<double, 2> loss{};  // of one attempt sent by ends[0], and by ends[1]
  uint32_t retries = 3;
  bool up = true;
};

// Whose DHCP and ARP timings a phone has.
enum class Make : uint8_t { plain, android, apple, stock_linux };

struct PhoneSpec {
  uint64_t id = 0;
  RouterIndex at = kNone;     // kNone unless it is a resident
  PhoneIndex mac_of = kNone;  // the phone whose MAC address it uses, which is itself no clone
  bool departed = false;      // a resident that takes its lease in the warm-up, and is gone by time 0
  Make make = Make::plain;
};

enum class Verb : uint8_t {
  // clang-format off
  join, roam, leave, flow, download, upload, sleep, decline, stray,  // phones
  cut, mend, degrade,                               // links
  kill, start, pause, resume, clock, disk, bounce, slow, provider, restart, mislead,  // routers
  // clang-format on
};

// How a phone that joins comes by its address.
enum class By : uint8_t {
  reboot,    // it asks for the one that it has, if it has one
  discover,  // it starts with DISCOVER all the same
  fixed,     // it uses Step::address, and never asks
};

enum class Disk : uint8_t {
  // What `start` finds.
  kept,
  empty,
  old,      // as it was at time 0
  torn,     // ends in the first part of a write that was never synced
  corrupt,  // some bytes in the middle are flipped
  // What `disk` sets, until the next `disk`, across restarts too.
  ok,
  full,       // writes fail with ENOSPC
  read_only,  // writes fail with EROFS
  hung,       // no sync returns
};

// What `degrade` does to one link: `loss` is in the order of the link's own ends.
struct LinkChange {
  LinkIndex link = 0;
  std::optional<std::array<double, 2>> loss;
  std::optional<uint32_t> kbps;
  std::optional<Duration> delay;
  std::optional<Duration> jitter;

  void apply(LinkSpec& spec) const;
};

// One event. Each field names the verbs that use it.
struct Step {
  Duration t{};
  Verb verb{};
  bool silent = true;    // roam, leave
  bool release = false;  // leave
  // kill, start: the reader makes a `restart` into these two, kRestartGap apart. The engine stops the daemon
  // cleanly at the first and starts the next by itself, so the second is the earliest that it can be back.
  bool clean = false;
  bool power = true;         // kill
  bool phones_last = false;  // pause: a simulated daemon then reads the mesh before its phones' frames
  bool up = true;            // provider
  Disk disk = Disk::kept;    // start, disk
  PhoneIndex phone = kNone;  // the phones' verbs
  RouterIndex to = kNone;    // join, roam
  PhoneIndex peer = kNone;   // flow: kNone is the internet host
  double pps = 50;           // flow
  uint32_t bytes = 160;      // flow
  uint32_t count = 1;        // decline: the phone answers its next `count` new addresses with DHCPDECLINE
  By by = By::reboot;        // join
  // join: a phone with no lease brings this address, or the one that that phone has; stray: it sends from it
  Ipv4 address;
  PhoneIndex address_of = kNone;
  Duration dark = 30ms;  // roam
  Duration late{};       // roam, leave, if not silent: the old router hears of it this much later
  // flow; download; upload; sleep: the phone answers no ARP and sends nothing, but still receives; bounce:
  // the routers' mesh interfaces are down, and their daemons are told so
  Duration length{};
  double factor = 1;                 // slow
  Duration offset{};                 // clock
  std::vector<RouterIndex> routers;  // the routers' verbs
  std::vector<LinkChange> links;     // the links' verbs
};

// A figure of the report that the run must reach, so that a scenario cannot pass without meeting its subject.
struct Expectation {
  std::string figure;  // a path in report.json, such as "seen.conflicts"
  std::optional<double> at_least;
  std::optional<double> at_most;
};

// The reader guarantees that steps are in order of time and make sense in that order: only a phone that is
// present roams or leaves, only an absent one joins, only a stopped router starts, and so on.
struct Scenario {
  std::string name;
  Duration length{};
  uint64_t seed = 1;
  Prefix pool = Prefix::of(Ipv4{0x64400000}, 14);
  std::optional<Prefix> ipv6;
  Seconds lease = 1h;
  uint32_t link_kbps = 2000;             // the routers' setting, which need not be true of any link
  std::optional<uint32_t> channel_kbps;  // all links share one half-duplex channel of this rate
  bool nat = false;                      // each uplink has a provider of its own, which translates IPv4
  bool layer2_updates = false;           // access points send one at each association
  bool long_probes = false;              // those for phones have each length near the MTU in turn
  std::vector<RouterSpec> routers;
  std::vector<LinkSpec> links;
  std::vector<PhoneSpec> phones;  // the residents, and every phone that a step names
  std::vector<Step> steps;
  std::vector<Expectation> expectations;

  const Prefix& pool_of(RouterIndex router) const {
    return routers[router].pool ? *routers[router].pool : pool;
  }
};

std::vector<RouterIndex> all_routers(const Scenario& scenario);

// These throw BadInput.
Scenario read_scenario(std::istream& in, const std::string& source);
Scenario read_scenario_file(const std::string& path);

void write_scenario(std::ostream& out, const Scenario& scenario);

}  // namespace tidemesh::lab
