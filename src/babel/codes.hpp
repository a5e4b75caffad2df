#pragma once

#include <array>
#include <cstdint>

// The numbers that reading and writing packets share.
namespace tidemesh::babel::codes {

inline constexpr uint8_t kMagic = 42;
inline constexpr uint8_t kVersion = 2;

enum Type : uint8_t {
  kPad1 = 0,
  kPadN = 1,
  kAckRequest = 2,
  kAck = 3,
  kHello = 4,
  kIhu = 5,
  kRouterId = 6,
  kNextHop = 7,
  kUpdate = 8,
  kRouteRequest = 9,
  kSeqnoRequest = 10,
  kMac = 16,
  kPacketCounter = 17,
  kChallengeRequest = 18,
  kChallengeReply = 19,
  kIdentity = 224,
  kProbe = 225,
  kMessagePart = 226,
  kMessageEnd = 227,
  kSwitched = 228,
  kHeard = 229,
  kGauge = 230,
  kHanded = 231,
};

enum Encoding : uint8_t { kWildcard, kIpv4, kIpv6, kLinkLocal, kIpv4ViaIpv6, kEncodings };

inline constexpr uint16_t kHelloUnicast = 0x8000;
inline constexpr uint8_t kUpdateSetsPrefix = 0x80;
inline constexpr uint8_t kUpdateSetsRouterId = 0x40;
inline constexpr uint8_t kSubTlvMandatory = 0x80;
inline constexpr uint8_t kSubTlvStamp = 112;
inline constexpr uint8_t kProbeAsks = 1;
inline constexpr uint8_t kProbeAnswers = 2;

inline constexpr std::array<uint8_t, 8> kLinkLocalHalf{0xfe, 0x80};

}  // namespace tidemesh::babel::codes
