#include "babel/auth.hpp"

#include <blake2.h>
#include <nettle/hmac.h>

namespace tidemesh::babel {
namespace {

// Shorter than the RFC's 300 ms, so that one lost challenge does not double the time to bring a link up.
constexpr Duration kRequestSpacing = 100ms;
constexpr Duration kReplySpacing = 50ms;
constexpr Duration kNonceLifetime = 5s;
// RFC 8967 §4.4: a packet that was held back must not stay acceptable for ever.
constexpr Duration kIndexLifetime = 5min;
constexpr size_t kCounterTlvSize = 2 + 4 + sizeof(Nonce);

size_t mac_size(MacAlgorithm algorithm) { return algorithm == MacAlgorithm::blake2s128 ? 16 : 32; }

std::span<const Key> signing_keys(const Settings& settings) {
  return std::span(settings.keys).first(std::min(settings.keys.size(), kMaxSigningKeys));
}

// RFC 8967 §4.1.
class PacketMac {
 public:
  PacketMac(MacAlgorithm algorithm, const Key& key, const Ipv6& from, const Ipv6& to, Bytes covered)
      : size_(mac_size(algorithm)) {
    static constexpr std::array<uint8_t, 2> kPortBytes{kPort >> 8, kPort & 0xff};
    const std::array<Bytes, 5> parts{from.bytes, kPortBytes, to.bytes, kPortBytes, covered};
    if (algorithm == MacAlgorithm::blake2s128) {
      blake2s_state state;
      blake2s_init_key(&state, size_, key.data(), key.size());
      for (const Bytes part : parts) blake2s_update(&state, part.data(), part.size());
      blake2s_final(&state, digest_.data(), size_);
    } else {
      hmac_sha256_ctx state;
      hmac_sha256_set_key(&state, key.size(), key.data());
      for (const Bytes part : parts) hmac_sha256_update(&state, part.size(), part.data());
      hmac_sha256_digest(&state, size_, digest_.data());
    }
  }

  Bytes bytes() const { return Bytes(digest_).first(size_); }

 private:
  size_t size_;
  std::array<uint8_t, 32> digest_{};
};

}  // namespace

Nonce Nonces::next() {
  Writer input;
  input.u64(drawn_++);
  Nonce nonce{};
  blake2s(nonce.data(), input.bytes().data(), entropy_.data(), nonce.size(), input.size(), entropy_.size());
  return nonce;
}

size_t packet_overhead(const Settings& settings) {
  const size_t macs = signing_keys(settings).size() * (2 + mac_size(settings.mac_algorithm));
  return kHeaderSize + kCounterTlvSize + macs;
}

Writer& Signer::begin() {
  packet_.clear();
  write_header(packet_, 0);
  return packet_;
}

Bytes Signer::seal(const Ipv6& from, const Ipv6& to) {
  if (!settings_.keys.empty()) {
    write(packet_, PacketCounter{counter_, index_});
    if (++counter_ == 0) index_ = nonces_.next();
  }
  const size_t covered = packet_.size();
  packet_.patch(kHeaderSize - 2, covered - kHeaderSize, 2);
  for (const Key& key : signing_keys(settings_)) {
    write_mac(packet_,
              PacketMac(settings_.mac_algorithm, key, from, to, packet_.bytes().first(covered)).bytes());
  }
  return packet_.bytes();
}

bool authentic(const Settings& settings, const Ipv6& from, const Ipv6& to, const Envelope& envelope) {
  return std::ranges::any_of(settings.keys, [&](const Key& key) {
    return has_mac(envelope.trailer,
                   PacketMac(settings.mac_algorithm, key, from, to, envelope.covered).bytes());
  });
}

bool ReplayWindow::accept(uint32_t counter) {
  if (counter > highest_) {
    seen_ <<= counter - highest_;
    highest_ = counter;
  }
  const uint32_t behind = highest_ - counter;
  if (behind >= seen_.size() || seen_[behind]) return false;
  seen_[behind] = true;
  return true;
}

Freshness::Verdict Freshness::check(Time now, const PacketCounter& counter, const std::vector<Tlv>& tlvs,
                                    bool multicast, Nonces& nonces, Writer& out, bool may_ask) {
  const bool known = now < index_expires_ && std::ranges::equal(index_, counter.index);
  if (known && !(multicast ? multicast_ : unicast_).accept(counter.value)) return Verdict::replayed;

  const auto* request = find<ChallengeRequest>(tlvs);
  if (request && !multicast && now >= next_reply_) {
    write(out, ChallengeReply{request->nonce});
    next_reply_ = now + kReplySpacing;
  }
  if (!known && !answered(now, tlvs)) {
    if (may_ask || !out.empty()) challenge(now, nonces, out);
    return Verdict::challenged;
  }
  index_expires_ = now + kIndexLifetime;
  if (known) return Verdict::fresh;
  index_.assign(counter.index.begin(), counter.index.end());
  unicast_ = multicast_ = ReplayWindow(counter.value);
  nonce_expires_ = Time::min();
  return Verdict::new_index;
}

bool Freshness::answered(Time now, const std::vector<Tlv>& tlvs) const {
  return now < nonce_expires_ && std::ranges::any_of(tlvs, [&](const Tlv& tlv) {
           const auto* reply = std::get_if<ChallengeReply>(&tlv);
           return reply && std::ranges::equal(reply->nonce, nonce_);
         });
}

void Freshness::challenge(Time now, Nonces& nonces, Writer& out) {
  if (now < next_request_) return;
  next_request_ = now + kRequestSpacing;
  // A retry repeats the nonce, or no reply would ever match on a link with a long round trip.
  if (now >= nonce_expires_) {
    nonce_ = nonces.next();
    nonce_expires_ = now + kNonceLifetime;
  }
  write(out, ChallengeRequest{nonce_});
}

}  // namespace tidemesh::babel
