#pragma once

#include "table/claims.hpp"
#include "table/locations.hpp"

namespace tidemesh::table {

// A stretch (from, to] of one log. Records that it leaves out have been superseded.
struct Run {
  struct Record {
    Mark seq = 0;
    Ipv4 address;
    Stamp version = 0;  // in the locations lane
    Claim claim;        // in the other two
  };

  Lane lane = kGrants;
  Mark from = 0;  // equal to `to` when the sender only says how far it has got
  Mark to = 0;
  std::vector<Record> records;
  bool vouched = false;  // with a bare mark: see Vouching

  // `mark` must be within the stretch.
  bool skips_after(Mark mark) const {
    return to - mark != records.end() - std::ranges::upper_bound(records, mark, {}, &Record::seq);
  }
};

// The wire form of records. A message starts with its sender's clock, and stamps are relative to that.
// A read that meets a bad value fails the Reader.
class Codec {
 public:
  static constexpr size_t kMaxRecordSize = 36;
  static constexpr size_t kMaxRunOverhead = 24;

  static Codec start_writing(const Context& context, const Clock& clock, Writer& out);
  static Codec start_reading(const Context& context, Reader& in);
  Stamp reading() const { return reading_; }

  void write_address(Writer& out, Ipv4 address) const;
  Ipv4 read_address(Reader& in) const;
  void write_stamp(Writer& out, Stamp stamp) const;
  Stamp read_stamp(Reader& in) const;
  void write_claim(Writer& out, const Claim& claim) const;
  Claim read_claim(Reader& in) const;

  // Writes as much of the run as fits `room`, and returns the mark that it reached. Given `shared` claims,
  // which the reader is thought to have too, a record of an address's youngest claim is brief: it leaves
  // out the phone and the grant stamp.
  Mark write_run(Writer& out, const Run& run, size_t room, const Claims* shared = nullptr) const;
  // False if `shared` could not fill in the brief records. The run is then empty.
  bool read_run(Reader& in, Run& run, const Claims* shared = nullptr) const;

 private:
  static constexpr uint32_t kUsualTerm = (1h + kMargin + kRest) / Ticks(1);

  // The part of a record that is much like the last record's. A location has nothing else.
  struct Head {
    Mark seq = 0;
    Ipv4 address;
    Stamp stamp = 0;             // the version, or the renewal stamp
    uint32_t term = kUsualTerm;  // ticks from the renewal until the record is freed
    uint8_t flags = static_cast<uint8_t>(Claim::State::firm);
  };

  Codec(const Context& context, Stamp reading);
  Head head_of(const Claim& claim, const Claims* shared) const;
  Claim read_body(Reader& in, const Head& head) const;
  void write_head(Writer& out, Lane lane, const Head& head, const Head& last) const;
  bool read_head(Reader& in, Lane lane, Head& head) const;
  void write_lone_record(Writer& out, Lane lane, const Run::Record& record) const;
  Run::Record read_lone_record(Reader& in, Lane lane, Mark seq) const;
  bool write_fresh_move(Writer& out, const Run& run) const;
  void read_fresh_move(Reader& in, uint8_t first, Run& run) const;
  Mark write_records(Writer& out, const Run& run, size_t limit, const Claims* shared) const;
  bool read_records(Reader& in, Run& run, const Claims* shared) const;

  const Pool& pool_;
  Time now_;
  Stamp reading_;
  int address_bits_;
};

}  // namespace tidemesh::table
