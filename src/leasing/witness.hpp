#pragma once

#include "base/token_bucket.hpp"
#include "core/messages.hpp"
#include "leasing/store.hpp"
#include "table/audit.hpp"

namespace tidemesh::leasing {

struct Keep {
  static constexpr Topic kTopic = Topic::keep;
  static constexpr uint32_t kFirstCopy = 1;  // beside the search's number: no disk has the record yet
  static constexpr uint32_t kUrgent = 2;     // the lease that it renews is near its end
  static constexpr uint32_t kFlags = kFirstCopy | kUrgent;
  uint32_t search = 0;
  Claim record;  // without `until`
  Duration left{};
  auto fields() {
    return std::tie(search, record.address, record.phone, record.generation, record.renewed, record.nonce,
                    record.state, left, record.length, record.deadline.era, record.deadline.stamp);
  }
};

struct Kept {
  static constexpr Topic kTopic = Topic::kept;
  uint32_t search = 0;
  bool saved = true;  // or else the sender's disk has failed, and it has the record only in memory
  auto fields() { return std::tie(search, saved); }
};

// Gets a record on to a second router's disk, and does the same for others.
class Witness {
 public:
  enum class Saved : uint8_t { no, on_one_disk, yes };
  using Done = std::function<void(Saved)>;
  using Message = std::variant<Keep, Kept>;

  Witness(Context& context, table::Audit& audit, Store& store, mesh::Mesh& mesh)
      : context_(context), audit_(audit), store_(store), mesh_(mesh) {}

  void on_neighbour_up(babel::NeighbourId neighbour, RouterId id);
  void on_neighbour_down(babel::NeighbourId neighbour) {
    neighbours_.erase(neighbour);
    if (neighbours_.empty()) start_again();
  }

  // As Store::save, but if this router's disk fails or is slow, another's stands in for it.
  // The record renews a lease that `lapses` then.
  void save_anywhere(const Claim& record, Time lapses, Done done);
  // While that calls `done`: it is another's that has the record.
  bool has_stand_in() const { return half_done_ && searches_.at(*half_done_).stand_in; }
  bool saving(Ipv4 address) const;
  // Calls `done` later: with `yes` when a second disk has synced the record, or this router has no neighbour.
  // What save_anywhere() has saved makes do with one disk after a while, if a second router has it too.
  // If too many searches are open, the oldest fails now.
  void find(const Claim& record, Done done);

  void on_message(RouterId from, const Keep& keep);
  void on_message(RouterId from, const Kept& kept);

  // For another router's disk, so this one's may be the only one that has the record.
  std::function<void(const Claim&)> on_stood_in = [](const Claim&) {};

 private:
  struct Search {
    Claim record;
    Done done;
    Time began;
    size_t tries = 0;
    std::map<Anchor, Time> asked;  // first; one at most for each try
    bool reported = false;
    // While the record is on no disk yet: how this router's own stands.
    enum class First : uint8_t { saved, saving, failed } first = First::saved;
    std::optional<uint32_t>
        stand_in;                // the hardware that has the first copy, which a restart does not change
    std::optional<Time> lapses;  // the lease that it renews
    bool seconded = false;       // the renewal is on a disk, and two routers have it
    Timer retry;
  };

  void start_again();
  std::vector<Anchor> adjacent() const;
  std::vector<Anchor> candidates(size_t tries) const;
  bool is_urgent(const Search& search) const;
  void ask(uint32_t number);
  void give_up(uint32_t number);
  void on_first_copy(uint32_t number);
  uint32_t open(const Claim& record, Done done);
  void send(RouterId to, Bytes letter, bool urgent);
  void finish(uint32_t number, Saved saved);
  void answer(RouterId granter, uint32_t errand, const Claim& record, bool saved);

  Context& context_;
  table::Audit& audit_;
  Store& store_;
  mesh::Mesh& mesh_;
  std::map<babel::NeighbourId, RouterId> neighbours_;
  std::map<uint32_t, Search> searches_;  // at most kMaxSearches
  uint32_t next_search_ = 0;
  TokenBucket urgent_letters_{100, 100};    // so that a crowd's do not fill a link themselves
  std::array<Duration, 2> last_answers_{};  // how long they took
  std::optional<uint32_t> half_done_;       // its first copy is being reported, and find() may take it over
};

}  // namespace tidemesh::leasing
