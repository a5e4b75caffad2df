#pragma once

#include <map>

#include "babel/per_neighbour.hpp"
#include "mesh/anchor_set.hpp"
#include "table/arrivals.hpp"
#include "table/heard.hpp"
#include "table/local_roams.hpp"
#include "table/runs.hpp"
#include "table/table.hpp"
#include "table/usurpers.hpp"

namespace tidemesh::table {

using mesh::NeighbourId;

// Passes each log on to the neighbours as it grows, and keeps track of how far they have got.
class Flood {
 public:
  // Told of a log that a usable neighbour has more of. `small` marks a gap that opened just now.
  using OnBehind = std::function<void(LogId log, bool small)>;

  Flood(Context& context, Table& table, mesh::Mesh& mesh, OnBehind on_behind, Usurpers::Warn warn);

  void on_session_opened(NeighbourId neighbour);
  void on_session_paused(NeighbourId neighbour) { std::erase(open_, neighbour); }
  void on_session_resumed(NeighbourId neighbour);
  void on_session_closed(NeighbourId neighbour);
  // Looks again at all that the neighbour offers.
  void review(NeighbourId neighbour);
  void on_next_hop_changed(Anchor anchor);
  void forget(Anchor anchor);

  void write_row(Anchor anchor, Writer& out) const;
  void read_row(NeighbourId neighbour, Anchor anchor, Reader& in);
  void on_row_withdrawn(NeighbourId neighbour, Anchor anchor);

  void on_published(Lane lane);
  // The word waits until the neighbours have been sent every mark that it speaks for.
  void say(Word word);
  void take_back_word();
  // Asks for the next batch to go early.
  void hurry() { urgent_ = true; }
  // Hurries if a phone is cut off until that location has spread.
  void on_moved(Ipv4 address, Location before, Location after);
  mesh::Mesh::Listener::News news() const;
  void write_batch(Writer& out, size_t room);
  void read_batch(NeighbourId neighbour, Reader& in, Duration age);
  // False if the run was of no use, or may not be taken from that neighbour.
  bool take(NeighbourId neighbour, Anchor origin, const Run& run);
  // A location that comes by itself. False if the table has neither that nor a later one.
  bool take_early(NeighbourId neighbour, const Move& move);
  void take_pulled(NeighbourId neighbour, Anchor origin, const Run& run);

  const Arrivals& arrivals() const { return arrivals_; }
  // `informed`: this router has the table of its fragment.
  void review_arrivals(bool informed);

  const std::vector<NeighbourId>& neighbours() const { return open_; }
  // The mesh's, from a copy that is small enough to stay in the cache.
  std::optional<NeighbourId> next_hop(Anchor anchor) const {
    return anchor < next_hops_.size() ? next_hops_[anchor] : std::nullopt;
  }
  // Whether a new neighbour may be about to show that this router is behind.
  bool joining() const { return mesh_.joining(); }
  bool meeting() const { return mesh_.meeting(); }
  // How often a router has come into reach, or left it.
  uint32_t reach_changes() const { return reach_changes_; }
  // The route to a router's last run may outlive it for a moment.
  size_t routers_in_reach() const;
  // Nothing until all the marks that it speaks for have come.
  std::optional<Word> word_from(NeighbourId neighbour) const;
  // Other routers, in order.
  std::vector<Anchor> in_reach_saying(Word least, Word most) const;
  // At most so many claims are still to cross that link by their logs, in either direction.
  uint64_t claims_apart(NeighbourId neighbour) const;
  // For routers that have begun to flood their disks, and whose end marks have not come. They may have died.
  Time disks_awaited_until() const;
  // Every log that the neighbour has a mark in has a lower origin.
  size_t origins_of(NeighbourId neighbour) const { return heard_[neighbour].end(); }
  Mark heard(NeighbourId neighbour, LogId log) const { return heard_[neighbour].mark(log); }
  Mark streamed(NeighbourId neighbour, LogId log) const { return heard_[neighbour].streamed(log); }
  void on_conceded(Ipv4 address, Stamp version) { usurpers_.on_conceded(address, version); }
  // Whether that neighbour has something of the log that is wanted, and may be the source of it.
  bool offers(NeighbourId neighbour, LogId log) const;

 private:
  static constexpr std::array kClaimsFirst{kGrants, kRenewals, kLocations};

  struct Progress {
    Marks sent{};
    Mark withheld = 0;  // up to here, the locations that have not been sent are all local
    std::array<bool, kLanes.size()> mark_only{};
    bool unflooded = false;  // unflooded_ may have locations of it, which no log will take to far routers
  };

  // A run of a batch that reaches beyond its log's mark. Its head has this router's anchor, and a true
  // `from`.
  struct Offered {
    const RunHead* head;
    size_t first;  // of its records
  };
  struct Queue {
    mesh::AnchorSet origins;
    Anchor resume = kSelf;
  };

  bool usable(LogId log) const;
  void translate(NeighbourId neighbour, Runs& runs) const;
  void prefetch(const Runs& runs, std::span<const Offered> offered) const;
  void take(NeighbourId neighbour, Runs& runs, const Offered& offered);
  void queue(LogId log);
  void say_once_all_is_sent();
  void note_marks_sent();
  size_t unsent() const;
  void prefetch(Lane lane, std::span<const Anchor> origins) const;
  bool is_unflooded(const Move& move) const;
  void strand(const Move& move);
  void review_unflooded();
  bool prepare_run(LogId log);
  bool write_log(RunWriter& writer, LogId log);
  bool write_stranded(RunWriter& writer);
  bool write_lane(RunWriter& writer, Lane lane);

  const Context& context_;
  Table& table_;
  mesh::Mesh& mesh_;
  OnBehind on_behind_;
  std::vector<NeighbourId> open_;
  babel::PerNeighbour<Time> opened_{};  // or resumed
  babel::PerNeighbour<Heard> heard_;
  std::vector<std::optional<NeighbourId>> next_hops_;  // by anchor
  std::vector<Progress> progress_;                     // by anchor
  std::array<Queue, kLanes.size()> queues_;
  std::array<Lane, kLanes.size()> order_ = kClaimsFirst;  // in the next batch
  LocalRoams local_roams_;
  // Unflooded locations whose router is lost are passed on by themselves, so that all tables agree.
  std::vector<Move> stranded_;   // at most kMostStranded
  std::vector<Move> unflooded_;  // of routers in reach; at most twice as many
  size_t review_at_size_ = 0;
  Usurpers usurpers_;
  Arrivals arrivals_;
  std::map<Anchor, Time> unfinished_disks_;  // and when each log last grew
  std::optional<Word> to_say_;
  uint32_t reach_changes_ = 0;
  bool urgent_ = false;
  bool awaited_ = false;  // some of the news has a deadline of 2 s, or is part of a merge
  Run run_;
};

}  // namespace tidemesh::table
