#pragma once

#include "table/claim.hpp"
#include "table/lane.hpp"
#include "table/sparse_array.hpp"

namespace tidemesh::table {

// A claim record, and where it came from.
struct Logged {
  Claim claim;
  LogId log;
  Mark seq = 0;
};

// At most one claim record for each address, in 24 bytes, found by address or by phone. Nearly all records
// fit, and this is most of a router's memory. Of a record's `seq` it keeps only a tag, and gives back 0.
class PackedClaims {
 public:
  PackedClaims(const Pool& pool, Time now);

  std::optional<Logged> at(uint32_t index) const {
    const Slot* slot = slots_.find(index);
    return slot != nullptr ? std::optional(unpack(index, *slot)) : std::nullopt;
  }
  // The address's record, if it is from that log and has the tag of `seq`.
  std::optional<Claim> find(uint32_t index, LogId log, Mark seq) const;
  void collect(Mac phone, ClaimList& found) const;
  template <typename Visit>
  void for_each(size_t first_group, size_t count, Visit visit) const {
    slots_.for_each(first_group, count,
                    [&](uint32_t index, const Slot& slot) { visit(unpack(index, slot).claim); });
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

  struct Slot {
    uint64_t phone : 48;
    uint64_t origin : 16;

    uint64_t lane : 2;
    uint64_t until : kTimeBits;
    uint64_t next : 20;  // the next address in its phone's chain; the pool's first is nobody's, and ends it
    uint64_t state : 3;
    uint64_t tag : kTagBits;
    uint64_t has_rider : 1;

    uint64_t renewed : 32;
    uint64_t held : 20;  // ticks from the generation to the renewal
    uint64_t nonce : Claim::kNonceBits;
  };
  static_assert(sizeof(Slot) == 24 && kMaxAnchors <= 1 << 16 && Pool::kMaxSize <= 1 << 20);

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
  void set_rider(uint32_t index, const Claim& claim);
  void unchain(uint32_t index, const Slot& slot);

  Ipv4 first_;
  SparseArray<Slot> slots_;
  SparseArray<Stamp> endings_;  // Claim::ended_at
  SparseArray<Rider> riders_;
  Claim::Length usual_length_{};  // that of the first firm lease; any other needs a rider
  std::vector<uint32_t> chains_;  // by a hash of the phone
  Time earliest_;                 // that a record here is spent
  Time swept_;
};

}  // namespace tidemesh::table
