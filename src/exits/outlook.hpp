#pragma once

#include "mesh/borders.hpp"

namespace tidemesh::exits {

// What has become of each border, as far as flows are concerned.
class Outlook {
 public:
  using Changed = std::optional<std::vector<ExitId>>;

  Outlook(Context& context, mesh::Borders& borders);

  const mesh::Borders& borders() const { return borders_; }
  // For new flows. It is Borders::best(), unless none that is in reach works, and a better one is live
  // without its daemon.
  std::optional<ExitId> best(bool v4) const { return best_.at(v4 ? 1 : 0); }
  // Packets may be sent to it. One whose daemon is restarting or paused still is, until its kernel fails to
  // answer probes.
  bool live(ExitId exit, bool v4) const;
  // A plan names that known border, so it is to be probed if it is in question.
  void watch(ExitId exit);
  // By which probes and tours go to a border that has no daemon.
  std::optional<ExitId> relay(bool v4) const;
  // Its daemon says that it is fit for the flows that it has.
  bool keeps_flows(ExitId exit, bool v4) const { return fitness(exit, v4) != Fitness::none; }
  // And not only as a last resort.
  bool is_sound(ExitId exit, bool v4) const;
  // It is fit for new flows: only distance makes another the best.
  bool welcomes(ExitId exit, bool v4) const { return fitness(exit, v4) == Fitness::new_flows; }
  // Until when a known border that has stopped without a word may only be restarting, or behind a slow link.
  Time awaited_until(ExitId exit, bool v4) const;
  // Of those that keep flows, the one with the lowest id above that.
  std::optional<ExitId> border_after(std::optional<ExitId> exit, bool v4) const;
  bool alone() const { return !several_; }
  // A connection of that family would be reset if it left by another border.
  bool translated(bool v4) const { return v4 && translated_; }
  // In IPv4, as far as is known.
  bool translates(ExitId exit) const;
  // When a border last began or ceased to be fit for flows.
  Time changed_at() const { return changed_at_; }
  Time changed_at(ExitId exit) const { return known_.at(exit).changed; }
  // Since when a known border has served neither family, or kNever.
  Time stopped_at(ExitId exit) const { return known_.at(exit).stopped; }
  Time silent_since(ExitId exit) const { return known_.at(exit).silent; }
  // When it was last found to have rebooted, or to have lost a public address.
  Time forgot_at(ExitId exit) const;
  // Called when any answer above may have changed: about those borders alone, or with none given about any.
  std::function<void(const Changed&)> on_change = [](const Changed&) {};

  // Needs no wake-up of its own.
  void poll();

 private:
  // What a border's own word makes it fit for.
  enum class Fitness : uint8_t { none, old_flows, new_flows };
  using Rank = decltype(mesh::Borders::Entry{}.rank(true));
  using Choices = std::array<std::optional<ExitId>, 2>;  // IPv6, then IPv4
  // What every plan depends on: best_, the same of Borders, several_ and translated_.
  using Common = std::tuple<Choices, Choices, bool, bool>;

  struct Known {
    std::array<Fitness, 2> fitness{};  // IPv6, then IPv4
    mesh::Borders::Entry entry;        // as last told
    std::array<bool, 2> serves{};
    uint16_t epoch = 0;
    Time changed = Time::min();  // its fitness
    Time forgot = Time::min();
    Time stopped = kNever;     // since when it has served neither family
    bool unexplained = false;  // since then it has been out of reach, or its kernel has had a way out
    bool answered = false;     // a probe, since then
    unsigned unanswered = 0;
    Time silent = kNever;  // since when its kernel is taken to have stopped too
    Timer probing;
    bool sought = false;  // as Borders::sought() last said

    void end_probes() {
      unanswered = 0;
      probing.cancel();
    }
  };

  Fitness fitness(ExitId exit, bool v4) const;
  Rank rank_of(ExitId exit, bool v4) const;
  std::optional<ExitId> choose(bool v4) const;
  Fitness fitness_of(const mesh::Borders::Entry& entry, bool v4) const;
  void on_borders_changed();
  void judge(std::vector<ExitId> changed);
  void follow_hails();
  void probe(ExitId exit, Time due);
  void probe_after(ExitId exit, Duration delay);

  Context& context_;
  const mesh::Borders& borders_;
  ExitTables& tables_;
  std::map<ExitId, Known> known_;  // as Borders::all()
  Choices best_;
  std::optional<Common> common_;  // as last told
  Time changed_at_ = Time::min();
  Time lost_at_;
  uint32_t hail_revision_ = 0;
  bool several_ = false;
  bool translated_ = true;
};

}  // namespace tidemesh::exits
