#pragma once

#include "table/absences.hpp"
#include "table/codec.hpp"
#include "table/log.hpp"
#include "table/recent_moves.hpp"
#include "table/word.hpp"

namespace tidemesh::table {

// This router's copy of the replicated table: the claims, the locations, and the logs that say where
// each record came from, so that any stretch of any router's log can be passed on.
class Table {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    // `origin` is kMaxAnchors for a claim that has come early.
    virtual void on_claim_merged(const Claim& record, Anchor origin) = 0;
    virtual void on_claim_freed(const Claim& record) = 0;
    // `after` is unknown when the location was freed.
    virtual void on_moved(Ipv4 address, Location before, Location after) = 0;
    // The location in force has ceased to stand for a phone, or does so again.
    virtual void on_retirement_changed(Ipv4 /*address*/) {}
    virtual void on_outdated(const Move& move, Location winner) = 0;
    virtual void on_published(Lane lane) = 0;
    // The clock has joined an era or learnt of one, which the neighbours and the disk may not have.
    virtual void on_era_joined() {}
  };

  Table(Context& context, std::function<RouterId(Anchor)> id_of, Observer& observer);

  const Clock& clock() const { return clock_; }
  // Takes the clock up from the stamps of what was on the disk.
  void resume(std::span<const Claim> disk, const SavedClocks& saved);
  void remember(std::span<const Clock::FormerEra> eras);
  void keep_era(Era era, Duration ahead) { clock_.keep(era, ahead); }
  Absences& absences() { return absences_; }
  const Claims& claims() const { return claims_; }
  Standing standing(Mac phone, Ipv4 address) const { return {claims_.at(address), phone, context_.now}; }
  // The phone that wins the address, if it does so by a firm claim.
  std::optional<PhoneTag> firm_holder(Ipv4 address) const;
  Location location(Ipv4 address) const;
  Seconds age(Location location) const;
  // Its router would have repeated it by now, if it still delivered to the phone.
  bool overdue(Location location) const;
  bool abandoned(Ipv4 address, Location location) const;

  Mark mark(LogId log) const {
    if (log.lane == kLocations) return recent_.mark(log.origin);
    return log.origin < origins() ? log_of(log).mark() : 0;
  }
  Word word_of(Anchor origin) const { return word_at(mark({origin, kGrants})); }
  // Of a log of locations.
  struct Tail {
    Anchor origin = kSelf;
    Mark after = 0;
  };
  // The first `most` locations that are in force there, tail by tail. Some may be beyond their logs' marks.
  // Unless every tail is empty, it reads the whole table, so ask for many at once.
  std::vector<Move> moves_in(std::span<const Tail> tails, size_t most = SIZE_MAX / 2) const;
  std::vector<Move> moves_after(Anchor anchor, Mark mark) const { return moves_in({{{anchor, mark}}}); }
  // Of checksum() over the origin's locations that are in force.
  uint32_t sum_of(Anchor origin) const { return origin < located_.size() ? located_[origin].sum : 0; }
  static uint32_t checksum(Ipv4 address, Stamp version) {
    return mix(uint64_t{version} << 32 | address.value);
  }

  // These append to this router's own logs.
  void publish(const Claim& record);
  void say(Word word);
  // All that the disk held has been published.
  void end_disk();
  // `age` is how long ago the phone was seen. Without `exits`, it keeps those of the last location. A
  // route that is taken back for a phone that has not `arrived` is no roam, and never local.
  Move publish_location(Ipv4 address, Stamp above, Duration age = {}, PhoneTag phone = kFirmHolder,
                        std::optional<ExitList> exits = {}, bool arrived = true);
  // Publishes a local location again for all, if it is still in force.
  void spread(Ipv4 address, Stamp version);
  // Is asked about each location that this router is about to publish.
  std::function<Walked(const Move& move, Location before)> walked;

  // The run must not start beyond mark(). Records up to mark() are skipped.
  void append(Anchor origin, const Run& run);
  // It must come after mark().
  void append(const Move& move);
  void advance(LogId log, Mark mark);
  // Takes a location outside its log, and leaves the mark as it is.
  void take_early(const Move& move);
  // Takes the locations of a run that mark() already covers, but that were skipped. False if it had none.
  bool fill_in(Anchor origin, const Run& run);
  // Takes a claim ahead of its log, whose copy will replace it. False if nothing has changed.
  bool take_early(Claim record);
  // Fills `run` with at most `limit` of the records after `from`.
  void read(LogId log, Mark from, size_t limit, Run& run) const;
  // The same for a log of locations, with no look at the table. False if some are too old for that.
  bool read_recent(Anchor origin, Mark from, size_t limit, Run& run) const;

  // The table is far larger than a cache, and waiting for memory is most of what flooding costs. So a
  // batch first asks for all that it will touch. Each step needs what the one before it fetched.
  void prefetch_log(LogId log) const;
  void prefetch_address(Lane lane, Ipv4 address, Depth depth) const;

  Codec start_writing(Writer& out) const { return Codec::start_writing(context_, clock_, out); }
  Codec start_reading(Reader& in);

  bool has_records(Anchor origin) const;
  void forget(Anchor origin);

  // Frees spent records, a little at a time.
  Time poll();

 private:
  struct PackedLocation {
    Stamp version;
    Mark seq;
    uint32_t anchor;
    uint32_t whose;   // from the lowest bit: how far it has walked, whether it is retired, the phone
    uint32_t learnt;  // less `version`, which leaves nearly the same for all
    uint32_t first_exits;
    uint32_t last_exits;
  };

  // Of the locations in force that name one router.
  struct Located {
    uint32_t count = 0;
    uint32_t sum = 0;
    Mark last = 0;  // none has a higher number
  };

  static constexpr size_t kAnchorField = offsetof(PackedLocation, anchor) / sizeof(uint32_t);

  static Location unpack(const PackedLocation& packed);
  void set_location(Ipv4 address, Location location);
  void count_out(Ipv4 address, Location location);
  uint32_t uptime() const;
  size_t origins() const { return logs_.size(); }
  Log& log_of(LogId log) { return grown_to(logs_, log.origin)[log.lane == kGrants ? 0 : 1]; }
  const Log& log_of(LogId log) const { return logs_[log.origin][log.lane == kGrants ? 0 : 1]; }
  Log::Entries entries_after(LogId log, Mark mark, size_t limit = SIZE_MAX) const;
  bool beats(const Move& move, Location location) const;
  void set_retired(Ipv4 address, Location location, bool retired);
  void merge(const Move& move);
  void compact(LogId log, size_t to_come);
  void make_room(LogId log, size_t entries);
  bool admit(Claim& record);
  void add(LogId log, Mark seq, Claim record);
  void date_claims();
  void sweep_logs();
  void sweep_locations();

  Context& context_;
  std::function<RouterId(Anchor)> id_of_;
  Observer& observer_;
  Clock clock_;
  Absences absences_;
  Claims claims_;
  PackedRows<PackedLocation, 2> locations_;
  std::vector<Located> located_;  // by anchor
  RecentMoves recent_;
  std::vector<std::array<Log, 2>> logs_;  // of grants and renewals, by anchor
  Time next_sweep_;
  size_t sweeps_ = 0;
  size_t swept_origin_ = 0;
  size_t rounds_ = 0;  // of the origins
};

}  // namespace tidemesh::table
