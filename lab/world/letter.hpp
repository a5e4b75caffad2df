#pragma once

#include <memory>
#include <variant>

#include "world/datagram.hpp"
#include "world/engine.hpp"

namespace tidemesh::lab {

class Phone;

// All that can happen at a router.
namespace letters {

// clang-format off
struct Frame { Port port; LinkIndex link; Buffer bytes; };
struct Station { Mac mac; bool connected; };
struct StationTimeout { Mac mac; };
struct EngineWake { uint32_t token; };
struct RouterStep { uint32_t step; };  // kNone is the first start
struct BounceEnd {};
struct End {};
// A frame has waited its turn at a provider that has a rate.
struct Provided { bool outward; Buffer frame; };

struct PhoneWake { PhoneIndex phone; };
struct Arrival { std::unique_ptr<Phone> phone; };
// An upstream probe has arrived: at the internet host, or with no uplink at another phone.
struct Receipt { ProbeId probe; Outside from; uint16_t port; };
// A download's packet for the internet host, which left by that uplink.
struct ToServer { RouterIndex uplink; Buffer frame; };
struct ServerWake { uint32_t download; };

// These two go to the conductor.
enum class Progress : uint8_t { ready, served, busy };
struct Beat {};

// These two go to the Air, at the conductor's site.
struct Transmission { RouterIndex from; Buffer frame; };
struct AirFree { RouterIndex around; };

// These three go to every shard.
struct Address { PhoneIndex phone; Ipv4 address; };
struct Admit {};
struct Begin { Time origin; };
// clang-format on

}  // namespace letters

// New phones bring thousands of Address and Progress letters a second, too many for a datagram each to every
// machine.
inline constexpr Duration kWaitForCompany = 100ms;

struct Letter {
  using Body = std::variant<letters::Frame, letters::Station, letters::StationTimeout, letters::EngineWake,
                            letters::RouterStep, letters::BounceEnd, letters::End, letters::PhoneWake,
                            letters::Arrival, letters::Receipt, letters::Progress, letters::Beat,
                            letters::Address, letters::Admit, letters::Begin, letters::Transmission,
                            letters::AirFree, letters::ToServer, letters::ServerWake, letters::Provided>;

  Time at;
  // The writer, and its count of letters. It orders those of one instant the same way however shards are cut.
  uint64_t stamp = 0;
  RouterIndex to = kNone;  // kNone is the whole shard
  Body body;
};

}  // namespace tidemesh::lab
