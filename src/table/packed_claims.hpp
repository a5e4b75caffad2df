#pragma once

#include "table/claim.hpp"
#include "table/lane.hpp"
#include "table/packed_rows.hpp"

namespace tidemesh::table {

// A claim record, and where it came from.
struct Logged {
  Claim claim;
  LogId log;
  Mark seq = 0;
};

// At most one claim record for each address, found by address or by phone. Nearly all records fit, and this
// is most of a router's memory. Of a record's `seq` it keeps only a tag, and gives back 0.
class PackedClaims {
 public:
  PackedClaims(const Pool& pool, Time now);

  std::optional<Logged> at(uint32_t index) const {
    const auto slot = slots_.find(index);
    return slot ? std::optional(unpack(index, *slot)) : std::nullopt;
  }
  // The address's record, if it is from that log and has the tag of `seq`.
  std::optional<Claim> find(uint32_t index, LogId log, Mark seq) const;
  void collect(Mac phone, ClaimList& found) const;
  template <typename Visit>
  void for_each(uint32_t first, uint32_t end, Visit visit) const {
    slots_.for_each(first, end, [&](uint32_t index, const Slot& slot) { visit(unpack(index, slot).claim); });
  }

  // Takes the place of the address's record. If it does not fit, nothing changes and the result is false.
  bool put(const Logged& record);
  void set_life(uint32_t index, Time until);
  void erase(uint32_t index);
  // Times are kept in whole milliseconds, modulo 12 days. Each call says that the records which were spent at
  // the time of the one before have been erased.
  void on_swept(Time now) { earliest_ = std::exchange(swept_, now); }

  void prefetch(uint32_t index, Depth depth) const { slots_.prefetch(index, depth); }
  void prefetch(Mac phone) const { prefetch_memory(&chains_[chain_of(phone)]); }

 private:
  static constexpr int kTimeBits = 30;  // of milliseconds
  static constexpr int kTagBits = 7;
  static constexpr int kHeldBits = 20;

  struct Slot {
    uint32_t phone_low;
    uint32_t phone_high;
    uint32_t next;  // the next address in its phone's chain; the pool's first is nobody's, and ends it
    uint32_t origin;
    uint32_t tag;
    uint32_t kind;  // from the lowest bit: whether it has a rider, its lane, its state
    uint32_t renewed;
    uint32_t until;  // less `renewed`, which leaves nearly the same for all
    uint32_t held;   // ticks from the generation to the renewal
    uint32_t nonce;

    uint64_t phone() const { return uint64_t{phone_high} << 32 | phone_low; }
    bool has_rider() const { return kind % 2 != 0; }
    Lane lane() const { return static_cast<Lane>(kind / 2 % 4); }
    Claim::State state() const { return static_cast<Claim::State>(kind / 8); }
  };

  // For what few records have.
  struct Rider {
    Reading deadline;
    uint32_t length : Claim::kLengthBits = 0;
    uint32_t doubted : 1 = 0;
  };

  static Slot pack(const Logged& record);
  Logged unpack(uint32_t index, const Slot& slot, Stamp ended_at) const;
  Logged unpack(uint32_t index, const Slot& slot) const;
  size_t chain_of(uint64_t phone) const { return mix(phone) & (chains_.size() - 1); }
  size_t chain_of(Mac phone) const { return chain_of(phone.number()); }
  bool needs_rider(const Claim& claim);
  void unchain(uint32_t index, const Slot& slot);

  Ipv4 first_;
  PackedRows<Slot> slots_;
  SparseArray<Stamp> endings_;  // Claim::ended_at
  SparseArray<Rider> riders_;
  Claim::Length usual_length_{};  // that of the first firm lease; any other needs a rider
  std::vector<uint32_t> chains_;  // by a hash of the phone
  Time earliest_;                 // that a record here is spent
  Time swept_;
};

}  // namespace tidemesh::table
