#pragma once

#include <boost/container/flat_set.hpp>
#include <deque>
#include <map>
#include <utility>

#include "base/round_trip.hpp"
#include "core/saved_border.hpp"
#include "leasing/landmarks.hpp"
#include "leasing/told.hpp"
#include "ownership/ring.hpp"
#include "table/claim.hpp"

namespace tidemesh::leasing {

using table::Claim;

// What a router keeps on its disk: the claims that it granted, witnessed, owns or hosts, its loans, and the
// ring. Time stands still in the file while the router is down, so downtime never shortens a lease. Each
// lease also has its deadline by the table's clock, which other routers keep running.
class Store {
 public:
  using Done = std::function<void(bool saved)>;

  // A source of spare copies, which ride in appends but cause none. They are not kept, so a new file has
  // none.
  class Spares {
   public:
    virtual ~Spares() = default;
    virtual std::vector<Claim> take() = 0;
    // How many it would have in a file with nothing spent.
    virtual size_t wanted() const = 0;
    // After every write.
    virtual void on_written(bool saved) = 0;
    // From the first until the second, the file may or may not have what was taken.
    virtual void on_replacing() = 0;
    virtual void on_replaced() = 0;
  };

  Store(Context& context, const table::Clock& clock, Bytes file);

  // The ring that a file lists, in which is the router that wrote it.
  static boost::container::flat_set<uint32_t> routers_in(Bytes file);

  void carry(Spares& spares) { spares_ = &spares; }
  // Writes an ending, and replaces the file, which may have a spare copy of any claim that it ends.
  void end_spares(const Claim& ending);

  // What the file held when it was read. Given once.
  std::vector<Claim> recall() { return std::exchange(recalled_, {}); }
  // The leases that ran out in the last few minutes, by the file's clock.
  const std::deque<Claim>& lapsed() const { return lapsed_; }
  // Another file has taken the place of this one, or none. What it holds is added, and is there to recall.
  void absorb(Bytes file);
  // As the file last read had them. Given once.
  table::SavedClocks recall_clocks() { return std::exchange(clocks_, {}); }
  const Landmarks& landmarks() const { return landmarks_; }
  const Told& told() const { return told_; }
  const boost::container::flat_set<uint32_t>& routers() const { return routers_; }
  const ownership::Ring::Absences& absences() const { return absences_; }
  // Every border that is known, with the hours for which it has been out of reach.
  const std::map<uint32_t, SavedBorder>& borders() const { return borders_; }
  // The size of the pool when the ring was last the same on every router; 0 if it never was. Older
  // files have none.
  std::optional<uint32_t> agreed_size() const { return agreed_size_; }
  const std::string& error() const { return error_; }
  size_t size() const { return kept_.size(); }
  bool keeps(const Claim& record) const { return kept_.contains(record.name()); }
  // A claim on the address is waiting for its sync.
  bool saving(Ipv4 address) const;
  // How long a write may take here, and so on a neighbour like this one.
  Duration sync_time() const;
  // The quicker of the last two writes, since a pause of the router may have lengthened one.
  Duration least_sync_time() const { return std::ranges::min(last_syncs_); }
  bool busy() const { return disk_ != Disk::idle || !waiting_.empty(); }

  // Calls `done` later, once the record is synced or has failed to be. A disk that hangs has failed.
  void save(const Claim& record, Done done);
  // These are not worth a page of flash each, so they wait a little for the next write.
  void note(const Claim& record);
  // The same, but at once.
  void note_soon(const Claim& record);
  // Keeps a record for the next file, without writing it to this one. False if it is no news, or has no room.
  bool adopt(const Claim& record);
  // Only if it ends something that is kept.
  void note_ending(const Claim& ending);
  // What a release leaves, only if the lease is kept. Its ending alone would free the address.
  void note_remnant(const Claim& remnant);
  // Only if it is a running record of a claim that is kept as doubted.
  void lift_doubt(const Claim& record);
  void forget_loan(Claim loan);
  void set_ring(std::span<const uint32_t> routers, uint32_t agreed_size,
                ownership::Ring::Absences absences = {});
  void set_borders(const std::map<uint32_t, SavedBorder>& borders);
  void set_former_sizes(uint32_t sizes);  // of the pool
  void review_told();

  // The file's clocks move only with a write, and a lease that ran out since the last would run again after a
  // power cut. So it is written about once a minute, for as long as any disk may have a lease.
  void keep_time(Time until);
  // And soon, if it does not name the present era, since the table's copy is dated by it.
  void note_eras();
  // And before a stop.
  void note_time();
  // Writes now what was waiting. False once there is nothing more to wait for.
  bool hurry();

  // The deadlines in the file are by a clock that may soon be gone.
  void on_era_joined();
  void on_saved(std::string_view error);

 private:
  // When one of these fails, a later kind is tried.
  enum class Write : uint8_t { replacement, append_instead, append, saves_alone };

  void load(Bytes file);
  void read_later_fields(Reader& in, Claim& record) const;
  void keep(const Claim& record);
  std::vector<Claim> kept_of_generation(const Claim& record) const;  // and of its address and phone
  bool has_room_for(const Claim& record) const;
  // As it must be written, so that it lasts as long as what is kept under its name.
  Claim covering(Claim record) const;
  bool add_note(const Claim& record);
  bool unwritten(const Claim& record) const;  // or it may be
  bool erase_loan(const Claim& loan);
  void encode(Writer& file, const Claim& record) const;
  // The era, how many are saved and the last to be dropped, whether the wall clock is synchronised, and when
  // it has the machine boot.
  using ClockState = std::tuple<table::Era, size_t, table::Stamp, bool, Seconds>;
  ClockState clock_state() const;
  void encode_clocks(Writer& file);
  void read_clocks(Reader& in);
  void read_border(Reader& in);
  void write_within(Duration delay);
  void write_ring_within(Duration delay);
  void write_time_when_idle();
  void write_lazily(const Claim& record);
  void encode_ring(Writer& file) const;
  bool mostly_spent() const;
  void write();
  void send(Write kind);
  void encode_all(Writer& file);
  void encode_notes(Writer& file, bool with_clocks);
  void encode_what_saves_need(Writer& file, bool with_endings) const;
  void put_notes_off();
  void watch_write(Seconds taken, Seconds limit);
  void answer(std::string_view error);
  void keep_lapse(const Claim& record);
  size_t drop_spent();
  void prune();

  Context& context_;
  const table::Clock& clock_;
  Time epoch_;                                    // when the file's clock read zero
  std::map<Claim::Name, Claim> kept_;             // at most kMaxWithRenewals
  boost::container::flat_set<uint32_t> routers_;  // at most Ring::kMaxSeats
  ownership::Ring::Absences absences_;            // as many
  std::map<uint32_t, SavedBorder> borders_;       // as many
  std::optional<uint32_t> agreed_size_;
  table::SavedClocks clocks_;
  ClockState clocks_written_;
  Landmarks landmarks_;
  Told told_{context_};
  std::vector<Claim> recalled_;
  std::deque<Claim> lapsed_;      // at most kMaxKept
  std::vector<Claim> unwritten_;  // at most kMaxUnwritten
  std::vector<Claim> writing_;    // what was unwritten, until the disk answers
  std::vector<std::pair<Claim, Done>> waiting_;
  std::vector<std::pair<Claim, Done>> syncing_;
  std::vector<Claim> given_up_;  // failed saves that may be in the file; at most kMaxUnwritten
  std::vector<Done> refused_;    // since the last poll
  enum class Disk : uint8_t { idle, busy, overdue } disk_ = Disk::idle;
  // The file's tail may be torn, at a start or after a failure, or it has what is no longer kept.
  bool must_replace_ = true;
  // The file has this clock, so a replacement that fails can be put off.
  bool can_append_ = false;
  Write sent_ = Write::append;
  bool sent_notes_ = false;
  bool ring_unwritten_ = false;
  bool ring_writing_ = false;
  bool has_given_up_ = false;  // on saves that an overdue write may yet put in the file
  bool foreign_ = false;
  bool time_noted_ = false;
  size_t written_ = 0;  // entries in the file, but for spares
  size_t spares_written_ = 0;
  Spares* spares_ = nullptr;
  Time last_write_;
  Time time_needed_until_ = Time::min();
  Time write_by_ = kNever;
  RoundTrip sync_time_{10ms};
  std::array<Duration, 2> last_syncs_{};
  std::string error_;
  Timer write_timer_;
  Timer watch_timer_;
  Timer refusal_timer_;
  Timer prune_timer_;
  Timer time_timer_;
  Timer told_timer_;
};

}  // namespace tidemesh::leasing
