#pragma once

#include <bitset>
#include <boost/container/static_vector.hpp>

#include "babel/wire.hpp"
#include "core/settings.hpp"

// MAC authentication (RFC 8967), with RFC 9467's tolerance of reordering.
namespace tidemesh::babel {

// Keys beyond these are accepted but not signed with, so that the longest message still fits a packet.
inline constexpr size_t kMaxSigningKeys = 4;

using Nonce = std::array<uint8_t, 8>;

// Unpredictable indices and nonces: keyed BLAKE2s of a counter.
class Nonces {
 public:
  explicit Nonces(const Key& entropy) : entropy_(entropy) {}
  Nonce next();

 private:
  Key entropy_;
  uint64_t drawn_ = 0;
};

// The most that a packet has besides its body.
size_t packet_overhead(const Settings& settings);

// Turns bodies into packets for one interface.
class Signer {
 public:
  Signer(const Settings& settings, Nonces& nonces, uint32_t first_counter = 0)
      : settings_(settings), nonces_(nonces), index_(nonces.next()), counter_(first_counter) {}

  // The longest body that seal() takes.
  size_t room() const { return kMaxPacket - packet_overhead(settings_); }
  // The body is appended to what the first gives. The packet lasts until the next is begun.
  Writer& begin();
  Bytes seal(const Ipv6& from, const Ipv6& to);

 private:
  const Settings& settings_;
  Nonces& nonces_;
  Nonce index_;
  uint32_t counter_;
  Writer packet_;
};

bool authentic(const Settings& settings, const Ipv6& from, const Ipv6& to, const Envelope& envelope);

// Accepts each counter once, unless it is too far behind the highest.
class ReplayWindow {
 public:
  explicit ReplayWindow(uint32_t highest = 0) : highest_(highest) { seen_.set(); }
  bool accept(uint32_t counter);

 private:
  uint32_t highest_;
  std::bitset<128> seen_;  // bit n stands for highest_ - n
};

// Decides whether one neighbour's authentic packets are fresh, and runs the challenges both ways.
class Freshness {
 public:
  enum class Verdict : uint8_t { fresh, new_index, challenged, replayed };

  // Challenge requests and replies for the neighbour are appended to `out`. Unless `may_ask`, a request goes
  // only along with a reply.
  Verdict check(Time now, const PacketCounter& counter, const std::vector<Tlv>& tlvs, bool multicast,
                Nonces& nonces, Writer& out, bool may_ask = true);

 private:
  bool answered(Time now, const std::vector<Tlv>& tlvs) const;
  void challenge(Time now, Nonces& nonces, Writer& out);

  boost::container::static_vector<uint8_t, kMaxIndex> index_;
  Time index_expires_ = Time::min();
  ReplayWindow unicast_;
  ReplayWindow multicast_;
  Nonce nonce_{};
  Time nonce_expires_ = Time::min();
  Time next_request_ = Time::min();
  Time next_reply_ = Time::min();
};

}  // namespace tidemesh::babel
