#pragma once

#include <set>

#include "mesh/network_exits.hpp"

namespace tidemesh::exits {

// What the borders, and those that have been lost, mean for flows.
class Outlook {
 public:
  Outlook(const Context& context, const mesh::Borders& borders) : context_(context), borders_(borders) {}

  // For when the borders change, and every few seconds. True if flows must be judged again.
  bool update();
  // Of a flow's exit, which counts as lost until it is in reach. One that nobody can name counts for as long
  // as the flow waits. True if update() is due.
  bool hear_of(std::optional<ExitId> exit);

  const mesh::Borders& borders() const { return borders_; }
  ExitChoice choice() const;
  // Where it would leave if it were new.
  std::optional<ExitId> best_for(const Flow& flow) const;
  // Its peer is on a network of its exit's own, so it needs no uplink.
  bool ends_behind_its_exit(const Flow& flow) const;
  // Its peer is on a private network that only other borders have.
  bool ends_behind_others(const Flow& flow) const;
  // False while a flow can have no exit but the one that the default route leads to.
  bool wraps() const { return wraps_; }
  // A flow of that family may be reset if it leaves by another exit than its own, or than that one.
  bool binds(bool v4) const;
  bool binds(bool v4, ExitId exit) const;
  bool translates(ExitId exit) const;
  // Its provider is known to answer in that family.
  bool works(std::optional<ExitId> exit, bool v4) const;
  // The exit is fit for the flows that it has. One that it does not bind leaves at the first doubt.
  bool keeps(ExitId exit, bool v4) const;
  // And for one that it has not yet answered, which loses nothing by trying another.
  bool trusts(ExitId exit, bool v4) const;
  // And for new ones: only distance makes another the best.
  bool welcomes(ExitId exit, bool v4) const;
  // When the exit was last found to have lost connections, or to have started so that it may have.
  Time forgot_at(ExitId exit) const;
  // Then a connection that it refuses was most likely its own.
  bool has_lately_forgotten(ExitId exit) const;
  // A phone may have been in another fragment, unseen: some border may be out of reach, or was until lately.
  bool divided() const;
  // And each has been so for longer than its flows are owed a wait.
  bool long_divided() const;
  bool lacks_border() const;
  // A digest of the borders in reach, which is never 0.
  uint16_t reach() const;
  // Some border may be in reach that was not in that one.
  bool reaches_beyond(uint16_t earlier) const;
  // There is no way out for IPv4, and its flows are translated.
  bool stranded() const { return stranded_; }
  // Until then, the first border to come back may be followed by the one that a flow with no exit has used.
  Time settles_at() const;
  // Only the flow's SYN was seen, and the phone may have repeated it, or may yet, by an exit that nobody here
  // will hear of. The phone came to this router at `arrived`.
  bool doubts(const Flow& flow, Time arrived) const;

 private:
  struct Known {
    bool translates = false;
    std::array<bool, 2> serves{};
    std::array<bool, 2> trusted{};
    std::array<bool, 2> welcome{};
    std::vector<Prefix> networks{};
    Time lost = kNever;
    std::optional<RouterId> run{};  // the last in reach
    uint16_t epoch = 0;             // that run's highest
    Time forgot = Time::min();
  };

  void note_ways_out();

  const Context& context_;
  const mesh::Borders& borders_;
  std::map<ExitId, Known> known_;  // at most twice mesh::kMaxBorders
  mesh::NetworkExits network_exits_;
  std::set<uint16_t> reaches_;  // each reach() since a border last came into it, so one for each lost since
  Time merged_until_ = Time::min();
  Time unnamed_until_ = Time::min();
  std::optional<ExitId> last_best_;  // for IPv4
  Time best_since_ = kNever;         // there has been one without a break
  Time routed_since_ = kNever;       // so has a default route, at each update()
  bool stranded_ = false;
  bool wraps_ = false;
};

}  // namespace tidemesh::exits
