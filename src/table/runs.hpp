#pragma once

#include "table/codec.hpp"

// Runs of many logs, as one stream of bits. docs/wire.md gives the format.
namespace tidemesh::table {

// What the writer and the reader of one message both expect next.
struct Forecast {
  uint32_t after = 0;  // one more than the last anchor, or 0 before the first
  uint32_t term = (1h + kMargin + kRest) / Ticks(1);
  Stamp stamp = 0;            // of the last record of this run, or 0 before the first
  Era era = 0;                // of the last deadline
  uint32_t true_term = term;  // from the renewal to that deadline
  Claim::Length length = 1h;
  ExitList exits;
  Lane lane = kGrants;
  uint8_t flags = static_cast<uint8_t>(Claim::State::firm);

  Scale step{5};
  Scale from{8};
  Scale count{0};
  Scale skipped{0};
  Scale age{1};
  Scale rise{1};
  Scale term_change{1};
  Scale held{12};
};

// The two ends of a stretch of that length differ in this bit, so it tells one from the other.
inline bool telling_bit(Mark mark, Mark length) { return (mark >> std::countr_zero(length) & 1) != 0; }

class RunWriter {
 public:
  struct Options {
    // The reader knows where the last run of this log ended, and this one starts there.
    bool follows = false;
    // Claims that the reader is thought to have too. A record of an address's youngest claim is then brief:
    // it leaves out the phone and the grant stamp.
    const Claims* shared = nullptr;
  };

  // `out` will not grow beyond `limit`.
  RunWriter(const Codec& codec, Writer& out, size_t limit) : codec_(&codec), bits_(out), limit_(limit) {}

  // Writes as much of the run as fits, and returns the mark that it reached, or nothing if none of it fits.
  // `origin` is this router's anchor. Runs are shortest in rising order of that, lane by lane.
  std::optional<Mark> write(Anchor origin, const Run& run, Options options);
  std::optional<Mark> write(Anchor origin, const Run& run) { return write(origin, run, {}); }
  void write_claim(const Claim& claim, const Claims* shared = nullptr);
  void finish() { bits_.finish(); }

 private:
  void write_name(Anchor origin, Lane lane);
  void write_stretch(const Run& run, std::span<const Run::Record> records, Mark to, Options options);
  void write_kind(uint8_t flags, Claim::Length length);
  void write_exits(ExitList exits);
  void write_deadline(const Claim& claim);
  void write_sighting(Ipv4 address, Stamp stamp);

  const Codec* codec_;
  BitWriter bits_;
  size_t limit_;
  Forecast forecast_;
};

// What a run says before its records.
struct RunHead {
  LogId log;        // by the writer's anchor
  Mark from = 0;    // or only one bit of it, if the run follows
  Mark length = 0;  // in marks, once the records have been read
  uint32_t count = 0;
  bool follows = false;
  bool skips = false;
  bool tags = false;  // its locations say whose they are, and how far their phones have walked

  // `last` is where the last run of the log ended. The writer may already have said where this one ends, and
  // then `last` may be that too.
  Mark start(Mark last) const {
    if (!follows) return from;
    return telling_bit(last, length) == (from != 0) ? last : last - std::min(length, last);
  }
};

using Moves = boost::container::small_vector<Move, 512>;

// A message's runs, decoded with no look at the table. The records are in the order of their runs, and each
// `seq` counts from its run's start.
struct Runs {
  boost::container::small_vector<RunHead, 512> heads;
  Moves locations;  // with no anchors
  std::vector<Run::Record> claims;
};

class RunReader {
 public:
  RunReader(const Codec& codec, const Reader& in) : codec_(&codec), bits_(in) {}

  bool ok() const { return bits_.ok(); }
  bool empty() const { return bits_.empty(); }

  // Each run begins with the name of its log, by the writer's anchor.
  LogId read_name();
  // The run must not follow another. False if `shared` could not fill in the brief records: it is then empty.
  bool read(Run& run, const Claims* shared = nullptr);
  // Names and all, up to the end or the first that is malformed.
  void read_all(Runs& runs);
  Claim read_claim();
  void finish(Reader& in) const { bits_.finish(in); }

 private:
  struct Sighting {
    Ipv4 address;
    Stamp stamp = 0;
  };

  void read_head(RunHead& head);
  void advance(RunHead& head, uint32_t records);
  void read_locations(RunHead& head, Moves& moves);
  bool read_claims(RunHead& head, std::vector<Run::Record>& records, const Claims* shared);
  Sighting read_sighting();
  Claim read_claim(Sighting sighting);
  ExitList read_exits();
  void read_kind();
  Reading read_deadline(Stamp renewed);
  Stamp checked(Stamp stamp);

  const Codec* codec_;
  BitReader bits_;
  Forecast forecast_;
};

}  // namespace tidemesh::table
