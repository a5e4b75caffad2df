#pragma once

#include <utility>

#include "table/bits.hpp"
#include "table/claims.hpp"
#include "table/locations.hpp"

namespace tidemesh::table {

// A stretch (from, to] of one log. Records that it leaves out have been superseded, or are local.
struct Run {
  struct Record {
    Mark seq = 0;
    Ipv4 address;
    Stamp version = 0;             // in the locations lane
    PhoneTag phone = kFirmHolder;  // likewise
    Claim claim;                   // in the other two
    ExitList exits;                // of a location
    Walked walked = kFlooded;      // likewise

    static Record of(const Move& move) {
      return {move.seq, move.address, move.version, move.phone, {}, move.exits, move.walked};
    }
    Move move(Anchor origin) const { return {address, version, origin, seq, phone, exits, walked}; }
  };

  Lane lane = kGrants;
  Mark from = 0;  // equal to `to` when the sender only says how far it has got
  Mark to = 0;
  std::vector<Record> records;

  // Becomes the stretch (after, end] of a log of locations, or its first `limit` records. `moves` are in
  // order.
  void assign(Mark after, Mark end, std::span<const Move> moves, size_t limit);
};

// The wire form of records. A message starts with its sender's clock, and stamps are relative to that.
// A read that meets a bad value fails the Reader.
class Codec {
 public:
  static constexpr size_t kMaxRecordSize = 48;

  static Codec start_writing(const Context& context, const Clock& clock, Writer& out);
  static Codec start_reading(const Context& context, Reader& in) {
    return start_reading(context.settings.pool, context.now, in);
  }
  static Codec start_reading(const Pool& pool, Time now, Reader& in);
  // The lifetimes in a message that has waited this long have been running meanwhile.
  void backdate(Duration age) { now_ -= age; }
  Reading reading() const { return {era_, reading_}; }

  void write_address(Writer& out, Ipv4 address) const;
  Ipv4 read_address(Reader& in) const;
  void write_stamp(Writer& out, Stamp stamp) const;
  Stamp read_stamp(Reader& in) const;
  void write_claim(Writer& out, const Claim& claim) const;
  Claim read_claim(Reader& in) const;
  // All but its anchor.
  void write_move(Writer& out, const Move& move) const;
  Move read_move(Reader& in) const;
  // One run, or as much of it as fits `room`, which must hold a record.
  void write_run(Writer& out, const Run& run, size_t room) const;
  void read_run(Reader& in, Run& run) const;

 private:
  friend class RunWriter;
  friend class RunReader;

  Codec(const Pool& pool, Time now, Reading reading);

  const Pool& pool_;
  Time now_;
  Stamp reading_;
  Era era_;
  int address_bits_;
  uint32_t first_leasable_ = pool_.index(pool_.first_leasable());
  uint32_t leasable_count_ = pool_.leasable_count();
};

}  // namespace tidemesh::table
