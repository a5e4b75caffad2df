#pragma once

#include <map>

#include "core/preserved.hpp"
#include "exits/balancer.hpp"
#include "exits/messages.hpp"
#include "exits/outlook.hpp"
#include "exits/tour_plan.hpp"
#include "table/table.hpp"

namespace tidemesh::exits {

// Keeps the list of borders of each phone at this router, and turns it into the kernel's plan for the phone's
// packets (docs/exits.md).
class Lists {
 public:
  using Message = std::variant<Unlisted, Idle>;

  // The router's own flows come from `outbound`.
  Lists(Context& context, table::Table& table, mesh::Mesh& mesh, Outlook& outlook, Balancer& balancer,
        Ipv4 outbound);

  // Before the phone is delivered to. A `newcomer` has had no flows from that address.
  void on_arrived(Ipv4 address, Mac phone, bool newcomer);
  // Before the arrivals of the phones that the last daemon delivered to.
  void on_restarted(const Preserved& last);
  void on_withdrawn(Ipv4 address);
  // For a location that is about to be published.
  table::ExitList publish(Ipv4 address);

  void on_message(RouterId from, const Unlisted& report);
  void on_message(RouterId from, const Idle& answer);
  // Needs no wake-up of its own.
  void poll();

  bool hosts(Ipv4 address) const { return guests_.contains(address); }
  std::optional<Mac> phone_at(Ipv4 address) const;
  // Null unless it is hosted.
  const ExitPlan* plan_of(Ipv4 address) const;

  std::function<void()> on_departure = [] {};
  // Something has happened to a border that a phone here may have flows by.
  std::function<void()> on_exit_changed = [] {};
  // For this border's own answer, which no route carries.
  std::function<void(const AskIdle&)> ask_self = [](const AskIdle&) {};

 private:
  using Name = table::ExitList::Name;

  struct Listed {
    Name name = 0;
    Time spread_at = kNever;  // when every router must have heard that it is listed
    Time chosen;              // when it last took new flows, or had to stand for a border that has some
    bool only_opens = false;  // this router has listed it for new connections, and it has had no other flows
  };

  // Which borders a list may lack. A flow that no listed one has tours the nearest of those too.
  struct Doubt {
    Time until = Time::min();
    Time changed_since = Time::min();
    uint32_t further = UINT32_MAX;  // than the nearest border
  };

  // NOLINTNEXTLINE(bugprone-exception-escape): as for Stops
  struct Guest {
    Mac phone;
    bool unsteered = false;  // no border was in reach at its last plan
    boost::container::static_vector<Listed, table::ExitList::kMost> list;
    Time came = Time::min();
    Doubt doubt;
    Time blind_until = Time::min();  // it has no list, so tours take in those that are yet to start too
    Time replan_at = kNever;
    Time ask_at;
    Duration asked_after{};
    ExitPlan plan;
  };

  // As in Prospect.
  struct Choice {
    std::optional<ExitId> home;
    std::optional<ExitId> opens;
  };

  static Listed* find(Guest& guest, Name name);
  std::vector<ExitId> borders_of(const Listed& listed) const;
  bool is_live(const Guest& guest, const Listed& listed) const;
  bool add(Guest& guest, ExitId exit, bool needed);
  std::optional<ExitId> known_home(const Guest& guest, bool v4) const;
  Doubt doubt_about(const Guest& guest, const table::Location& last) const;
  Choice choose(Ipv4 address, Guest& guest, bool v4);
  std::vector<ExitId> may_be_missing(const Doubt& doubt, bool v4) const;
  Time trusted_until(const Guest& guest, ExitId exit) const;
  Prospect prospect_of(const Guest& guest, Choice choice, bool v4) const;
  void replan(Ipv4 address, Guest& guest);
  // Gives whether any phone lists one of them.
  bool replan_for(const Outlook::Changed& changed);
  void ask_idle_borders();

  Context& context_;
  table::Table& table_;
  mesh::Mesh& mesh_;
  Outlook& outlook_;
  const mesh::Borders& borders_;
  const Balancer& balancer_;
  ExitTables& tables_;
  std::map<Ipv4, Guest> guests_;  // the phones that are delivered to, and this router
  // With the borders that the last daemon toured, if that is known. Until the next chore.
  std::map<Ipv4, std::optional<std::vector<ExitId>>> served_before_;
  uint64_t arrivals_ = 0;
  Time chore_at_;
};

}  // namespace tidemesh::exits
