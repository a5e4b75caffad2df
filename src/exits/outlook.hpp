#pragma once

#include "mesh/borders.hpp"

namespace tidemesh::exits {

// What has become of each border, as far as flows are concerned.
class Outlook {
 public:
  using Changed = std::optional<std::vector<ExitId>>;

  Outlook(Context& context, mesh::Borders& borders);

  const mesh::Borders& borders() const { return borders_; }
  // Packets may be sent to it. One whose daemon is restarting or paused still is, while its kernel answers
  // probes. To ask about such a border begins those, as does asking about one that a hail has not found.
  bool live(ExitId exit, bool v4);
  // Its daemon says that it is fit for the flows that it has.
  bool keeps_flows(ExitId exit, bool v4) const { return fitness(exit, v4) != Fitness::none; }
  // It is fit for new flows: only distance makes another the best.
  bool welcomes(ExitId exit, bool v4) const { return fitness(exit, v4) == Fitness::new_flows; }
  // Until when a known border that has stopped without a word may only be restarting, or behind a slow link.
  Time awaited_until(ExitId exit, bool v4);
  // Of those that keep flows, the one with the lowest id above that.
  std::optional<ExitId> border_after(std::optional<ExitId> exit, bool v4) const;
  bool alone() const { return !several_; }
  // A connection of that family would be reset if it left by another border.
  bool translated(bool v4) const { return v4 && translated_; }
  // When a border last began or ceased to be fit for flows.
  Time changed_at() const { return changed_at_; }
  Time changed_at(ExitId exit) const { return known_.at(exit).changed; }
  // Since when every border that any router here knows of has served that family, or kNever.
  Time whole_since(bool v4) const;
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

  struct Known {
    std::array<Fitness, 2> fitness{};  // IPv6, then IPv4
    mesh::Borders::Entry entry;        // as last told
    std::array<bool, 2> serves{};
    uint16_t epoch = 0;
    Time changed = Time::min();  // its fitness
    Time forgot = Time::min();
    Time stopped = kNever;     // since when it has served neither family
    bool unexplained = false;  // since then it has been out of reach, or its kernel has had a way out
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
  Fitness fitness_of(const mesh::Borders::Entry& entry, bool v4, bool has_flows) const;
  void on_borders_changed();
  void follow_hails();
  void probe(ExitId exit, Time due);
  void probe_after(ExitId exit, Duration delay);

  Context& context_;
  const mesh::Borders& borders_;
  ExitTables& tables_;
  std::map<ExitId, Known> known_;  // as Borders::all()
  // The best borders, several_ and translated_, as last told.
  std::tuple<std::optional<ExitId>, std::optional<ExitId>, bool, bool> common_;
  Time changed_at_ = Time::min();
  Time lost_at_;
  uint32_t hail_revision_ = 0;
  bool several_ = false;
  bool translated_ = true;
};

}  // namespace tidemesh::exits
