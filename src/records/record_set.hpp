#pragma once

#include "base/jump_limit.hpp"
#include "records/givers.hpp"
#include "records/order_clock.hpp"
#include "records/own_orders.hpp"
#include "records/packed_records.hpp"

namespace tidemesh::records {

// The records that this router has heard of, and the clock by which they end. Sets that have heard the same
// are equal, in whatever order they heard it, unless one is full.
class RecordSet {
 public:
  // Is told of each change, for as long as it lives.
  class Watcher {
   public:
    explicit Watcher(RecordSet& records) : watched_(records) { records.watchers_.push_back(this); }
    Watcher(const Watcher&) = delete;
    Watcher& operator=(const Watcher&) = delete;
    virtual ~Watcher() { std::erase(watched_.watchers_, this); }
    // It may read the set only if the record lasts, and never change it.
    virtual void on_record(const Record& record) = 0;
    // Its giver has been revoked, or has given its word again. The set must not be used.
    virtual void on_dropped(const Name& /*name*/) {}
    virtual void on_relied_on(const Name& /*name*/) {}

   private:
    RecordSet& watched_;
  };

  // Each share has its own bounds, so that no use of records can crowd out another.
  enum Share : uint8_t {
    withdrawn,
    switches,
    bans,
    admissions,
    members,
    pardons,
    overruled,
    put_aside,
    unknown,
    share_count
  };
  struct Amount {
    size_t records = 0;
    size_t bytes = 0;  // of values and signatures
  };
  // Past these a record is not taken, but for a withdrawn one or a pardon, for which the oldest is forgotten.
  static constexpr std::array<Amount, share_count> kMost{{{16384, 1 << 20},
                                                          {2048, 128 << 10},
                                                          {8192, 1280 << 10},
                                                          {1'000'000, 24 << 20},
                                                          {32768, 5 << 20},
                                                          {1024, 128 << 10},
                                                          {750'000, 12 << 20},
                                                          {1'000'000, 24 << 20},
                                                          {8192, 512 << 10}}};

  // Two sets are compared slot by slot. Records that were made at about the same time end at about the same
  // time, so slots go by the end, and what a router has missed lies in few of them.
  static constexpr size_t kSlots = 640;
  static size_t slot_of(const Record& record);
  static uint32_t sum_of(Record record);
  // The first end from `earliest` on that has the slot of `like`.
  static Second end_in_slot_of(Second like, Second earliest);

  explicit RecordSet(Context& context) : context_(context) {}

  const Context& context() const { return context_; }

  // Stands at 0 until some record has been given an end. Then it runs, and jumps to any later reading that
  // is heard. So it is never ahead of the time that has really passed.
  Duration clock() const { return epoch_ ? context_.now - *epoch_ : 0s; }
  std::optional<Time> epoch() const { return epoch_; }
  // The rest is what the order clock beside it read, if that is known.
  void hear_clock(Duration reading, const Stamp& stamp = {}, std::span<const OtherEra> eras = {});
  // The reading after that long, rounded up. It starts the clock.
  Second after(Seconds length);
  const OrderClock& order_clock() const { return order_clock_; }
  Stamp stamp() const { return order_clock_.now(); }
  // Before each order.
  void consult_wall_clock(Duration wall, bool synchronised) { order_clock_.consult(wall, synchronised); }

  // One that no router has used or will use. Each run of a daemon has an id of its own, even on an old disk.
  Name new_name(Kind kind) { return {kind, context_.id.value, ++names_given_}; }
  const Givers& givers() const { return givers_; }
  // Higher than any that has been heard, and at least the second of the stamp.
  uint32_t next_version() const { return std::max<uint32_t>(highest_version_ + 1, stamp().time / 1s); }
  // A lasting record in place of any with that name. An empty value withdraws it.
  void post(const Name& name, std::string value);
  // What `give_order` would post or merge. Nothing changes.
  std::vector<Record> draft(const std::function<void()>& give_order);
  // One of this router's own, or from its disk. Says whether it was news.
  bool merge(const Record& record);
  // The same for anyone else's, which may need the operator's signature.
  bool hear(Record record);
  bool is_news(const Record& record) const;
  // For an order of admission that this router gives, or whose disk has come late.
  bool give(const Record& order);
  // It cannot know which orders it gave before its start.
  void note_empty_disk() { own_orders_.note_empty_disk(); }
  bool is_in_own_name(const Record& record) const;
  // From a disk. False if the bytes are malformed; the records before the fault are taken.
  bool merge(Bytes packed);
  // One of those. It may be known to be an order that this router gave.
  void load(Record record, bool is_own_word);
  // Rises with each record that is turned away, for its giver, or for want of a signature or of room.
  uint64_t refusals() const { return refusals_; }
  // This router's own phones need that record, so it must outlast a power cut.
  void rely_on(const Name& name);
  // Forgets what has ended, and gives orders again. It needs no timer, since nothing is lost if it is late.
  void poll();

  // The record with that name, or the span that has voided it.
  std::optional<Record> find(const Name& name) const;
  // Those that are not withdrawn, in order of name.
  std::vector<Record> all_of(Kind kind) const;
  void scan(const Name& from, const std::function<bool(const Record&)>& visit) const {
    records_.scan(from, visit);
  }
  std::vector<Record> lasting() const;
  // Rises whenever lasting() changes.
  uint64_t lasting_revision() const { return lasting_revision_; }
  size_t count(Share share) const { return used_[share].records; }
  size_t expiring() const { return expiring_; }
  // Admissions whose records outlast them by over a day.
  size_t long_kept() const { return long_kept_; }
  // Checksums, which are 0 for no records.
  uint32_t sum() const { return sum_; }
  uint32_t lasting_sum() const;
  uint32_t sum(size_t slot) const { return slot_sums_.empty() ? 0 : slot_sums_[slot]; }

  // By their lasting ids.
  std::function<std::set<uint32_t>()> routers_in_reach = [] { return std::set<uint32_t>(); };

 private:
  friend class OwnOrders;

  void follow_key();
  void forget_ended();
  bool has_room(const Record& record, const std::optional<Record>& old);
  bool make_way_for(const Record& order, uint32_t giver);
  void drop(const Record& record);
  bool beats(const Record& record, const std::optional<Record>& old) const;
  bool take(const Record& record, const std::optional<Record>& old);
  bool take_order(Record order);
  bool take_overruled(Record order);
  void retry_overruled(uint64_t phone);
  bool take_span(Record span);
  bool keep(Record record, bool replaces);
  void drop_void_orders();
  bool counts(uint32_t giver) const { return giver == givers_.own() || !givers_.is_void(giver); }
  void redate_orders(Duration last_jump);
  void remove(const Record& record);
  void account(const Record& record, int sign);

  Context& context_;
  OrderClock order_clock_{context_};
  PackedRecords records_;
  std::vector<Watcher*> watchers_;
  std::optional<std::vector<Record>> drafts_;
  std::optional<Time> epoch_;
  JumpLimit jumps_{1s};
  TokenBucket drift_{1e-3, 60};  // the seconds of jumps that crystals and delays explain
  Duration beyond_drift_{};      // the other jumps, until orders have been moved for them
  Second horizon_ = 0;           // what ends by then has been forgotten
  std::array<Amount, share_count> used_{};
  size_t expiring_ = 0;
  size_t long_kept_ = 0;
  Givers givers_{context_.id.hardware(), context_.settings};
  Time look_for_givers_at_;
  OwnOrders own_orders_{*this};
  std::map<Kind, size_t> lasting_counts_;
  uint32_t sum_ = 0;
  std::vector<uint32_t> slot_sums_;
  uint32_t names_given_ = 0;
  uint32_t highest_version_ = 0;
  uint64_t lasting_revision_ = 0;
  uint64_t refusals_ = 0;
};

}  // namespace tidemesh::records
