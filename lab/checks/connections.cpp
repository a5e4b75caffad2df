#include <map>

#include "checks/obligation.hpp"
#include "world/datagram.hpp"

namespace tidemesh::lab {
namespace {

using Kind = ConnectionEvent::Kind;

constexpr Duration kLook = 100ms;
// Links that are up for less than this carry no route yet.
constexpr Duration kMoment = 400ms;
// Links lose a few by themselves.
constexpr uint32_t kMostSyns = 5;
// For a datagram flow whose exit works again.
constexpr Duration kTimeToGoBack = 5s;
// For which a border that has no daemon is trusted, less the time to be sure.
constexpr Duration kLongestWithoutDaemon = 29s;
// Likewise, for a phone that has roamed meanwhile.
constexpr Duration kLongestAfterRoam = 8s;
constexpr Duration kLifeOfQuietFlow = 3min;

// Judges one connection, from its events in order.
class Life {
 public:
  explicit Life(Inquiry& inquiry) : inquiry_(inquiry), timeline_(inquiry.timeline) {}

  void take(const ConnectionEvent& event) {
    if (event.kind == Kind::tried) return on_try(event);
    if (event.kind == Kind::opened) {
      inquiry_.checked(Check::connection_kept);
      opening_ = &event;
      return;
    }
    if (opening_ == nullptr) return;
    if (event.kind == Kind::strayed) return on_stray(event);
    event.kind == Kind::waited ? on_wait(event) : on_reset(event);
  }

 private:
  RouterIndex exit() const { return opening_->router; }

  std::string name() const {
    return fmt::format("a connection of {} that began by {} at t={:.3f}", inquiry_.phone(opening_->phone),
                       inquiry_.router(exit()), to_seconds(opening_->t));
  }

  // A phone that is off the air is still where it last stood.
  RouterIndex place(Duration t) const {
    const std::span<const Stay> stays = inquiry_.ledger.stays(opening_->phone);
    const auto next = std::ranges::upper_bound(stays, t, {}, &Stay::begin);
    return next == stays.begin() ? exit() : std::prev(next)->router;
  }
  bool in_reach(Duration t) const { return timeline_.together(exit(), place(t), t, t); }
  bool works(Duration t) const { return in_reach(t) && timeline_.has_provider(exit(), t, t); }

  static bool is_tcp(const ConnectionEvent& event) { return event.host_port != kConnectionPort; }

  // A border cannot be sure that its provider is dead, so the last way out keeps its connections, and the
  // datagram flows that have moved to it.
  bool last_resort(const ConnectionEvent& event, Duration t) const {
    const auto keeps = [&](RouterIndex border) {
      return (border == exit() || !is_tcp(event)) && inquiry_.scenario.routers[border].uplink &&
             timeline_.together(border, place(t), t, t) && !timeline_.has_provider(border, t, t) &&
             std::ranges::none_of(all_routers(inquiry_.scenario), [&](RouterIndex other) {
               return timeline_.has_provider(other, t, t) && timeline_.bound(other, border, t);
             });
    };
    return std::ranges::any_of(all_routers(inquiry_.scenario), keeps);
  }

  // The phone crossed a split and came back, before it was owed a packet there. Neither side can know of
  // that.
  bool passing_visit(Duration t) const {
    const std::span<const Stay> stays = inquiry_.ledger.stays(opening_->phone);
    const auto next = std::ranges::upper_bound(stays, t, {}, &Stay::begin);
    if (next - stays.begin() < 2 || next == stays.end()) return false;
    const auto apart = [&](const Stay& stay) { return !timeline_.together(exit(), stay.router, t, t); };
    return next->begin - next[-1].begin < kReachLimit && apart(next[-2]) && apart(*next);
  }

  bool only_for_a_moment(Duration t) const {
    return !timeline_.together(exit(), place(t), t - kMoment, t) &&
           !timeline_.together(exit(), place(t), t, t + kMoment);
  }

  // At some moment from `from` to `to`.
  bool long_lost(Duration from, Duration to) const {
    Duration reached = std::max(opening_->t, from - kExitPatience) - kLook;
    for (Duration t = reached; t <= to; t += kLook) {
      if (works(t) && !passing_visit(t) && !only_for_a_moment(t)) reached = t;
      if (t - reached >= kExitPatience) return true;
    }
    return false;
  }

  // Clones share their flows. Only its silence shows that one has gone.
  bool met_a_clone(Duration t) const {
    const Ledger& ledger = inquiry_.ledger;
    const PhoneIndex phone = opening_->phone;
    if (!ledger.cloned(phone, t)) return false;
    // A border knows a datagram flow by its port alone.
    const Duration memory = is_tcp(*opening_) ? timeline_.merge_limit(opening_->t) : kLifeOfQuietFlow;
    const auto meanwhile = [&](const Stay& stay) {
      return stay.begin <= t && opening_->t - memory < stay.end;
    };
    for (PhoneIndex other = 0; other < inquiry_.scenario.phones.size(); ++other) {
      if (other != phone && ledger.identity(other) == ledger.identity(phone) &&
          std::ranges::any_of(ledger.stays(other), meanwhile))
        return true;
    }
    return false;
  }

  // A fault excuses nothing once the connection has worked again. But the border's NAT has forgotten it after
  // a power cut, which may show at any later packet.
  bool is_forfeit(const ConnectionEvent& event) const {
    const Duration since = event.t - event.silence - timeline_.reach_limit(event.t - event.silence);
    return timeline_.lost_power(exit(), opening_->t - kLook, event.t) || long_lost(since, event.t) ||
           met_a_clone(event.t);
  }

  // From `t` to `until`, nothing stands between the phone and its exit but daemons that have lately stopped.
  // Their kernels forward, but follow no other change.
  bool kernels_carry(Duration t, Duration until) const {
    Duration worked = t - kLook;
    const auto all_ran = [&] {
      return works(worked) && timeline_.together(exit(), place(until), worked, worked);
    };
    while (worked > until - kLongestWithoutDaemon && !all_ran()) worked -= kLook;
    if (!all_ran()) return false;
    const Duration from = worked - timeline_.merge_limit(worked);
    const auto is_harmless = [&](const Step& step) {
      if (step.t <= from || step.t > until || step.verb == Verb::pause || step.verb == Verb::resume)
        return true;
      if (step.verb == Verb::kill) return inquiry_.record.graceful && (step.clean || !step.power);
      if (step.verb == Verb::start) {
        return std::ranges::all_of(step.routers, [&](RouterIndex router) {
          return timeline_.spell_at(router, from) != nullptr && step.disk == Disk::kept;
        });
      }
      if (step.phone == opening_->phone && step.to != kNone)
        return timeline_.settled(step.to, from, step.t) && until < worked + kLongestAfterRoam;
      return step.phone != kNone;
    };
    return timeline_.together(exit(), place(until), from, from) &&
           timeline_.together(exit(), place(from), from, from) &&
           std::ranges::all_of(inquiry_.scenario.steps, is_harmless);
  }

  // A datagram flow may move while its exit is out of reach, and must then go back.
  void on_stray(const ConnectionEvent& event) {
    waiting_since_ = event.t;
    Duration worked = event.t;
    const Duration heard = event.t - event.silence - timeline_.reach_limit(event.t - event.silence);
    // A router that was apart from the exit may not have heard of the merge when the phone comes.
    const auto usable = [&](Duration t) {
      return (works(t) && timeline_.together(exit(), place(event.t), t - kLook, t) &&
              !timeline_.silent_between(exit(), place(t), t)) ||
             kernels_carry(t, event.t);
    };
    while (worked >= heard && usable(worked)) worked -= kLook;
    const bool was_lost = worked >= heard;
    if ((was_lost && event.t - worked <= kTimeToGoBack + timeline_.slack(worked)) || is_forfeit(event))
      return inquiry_.saw("datagrams_strayed");
    if (was_lost) {
      inquiry_.violate(Check::connection_kept, event.t,
                       "{} has not gone back from {}, though its border has worked since t={:.3f}", name(),
                       inquiry_.router(event.router), to_seconds(worked));
    } else {
      inquiry_.violate(Check::connection_kept, event.t, "{} moved to {}, though its border works", name(),
                       inquiry_.router(event.router));
    }
    opening_ = nullptr;
  }

  // TCP's patience counts from its last progress, so an idle visit to its exit's side does not renew it.
  bool is_stuck(const ConnectionEvent& event) const {
    // No router knows at once that an exit works again.
    const bool works_again = works(event.t) && works(event.t - kReachLimit);
    if (!is_tcp(event) || event.kind != Kind::ended || works_again) return false;
    return event.silence >= kExitPatience || has_only_idled(event);
  }

  // A keep-alive was answered on such a visit, of which no word has come to this side of the split.
  bool has_only_idled(const ConnectionEvent& event) const {
    Duration progress = opening_->t;
    for (const Delivery& delivery : inquiry_.record.deliveries) {
      if (inquiry_.scenario.steps[delivery.step].phone == event.phone && delivery.bytes > 0 &&
          delivery.t <= event.t)
        progress = std::max(progress, delivery.t);
    }
    for (Duration t = event.t - kExitPatience; t >= progress; t -= kLook) {
      if (!in_reach(t)) return !timeline_.ever_together(exit(), event.router, t, event.t);
    }
    return false;
  }

  void on_reset(const ConnectionEvent& event) {
    if (is_forfeit(event) || is_stuck(event)) {
      inquiry_.saw("resets_excused");
      inquiry_.saw("connections_ended", event.kind == Kind::ended);
    } else if (event.kind == Kind::ended) {
      inquiry_.violate(Check::connection_kept, event.t, "{} was ended at {}", name(),
                       inquiry_.router(event.router));
    } else {
      inquiry_.violate(
          Check::connection_kept, event.t, "{} was reset, since a packet left by {}{}", name(),
          event.router == exit() ? "another of its ports" : inquiry_.router(event.router),
          timeline_.heard_of(exit(), event.t)[event.router] ? "" : ", which had never heard of that border");
    }
    opening_ = nullptr;
  }

  // Nothing has happened since the last wait that lets a router begin to count again.
  bool same_wait(const ConnectionEvent& event) const {
    if (wait_ == nullptr || wait_->t - wait_->silence != event.t - event.silence) return false;
    // Between two keep-alives the phone may have gone unreported to its exit, for all that a router knows.
    const Ledger& ledger = inquiry_.ledger;
    const auto is_way_out = [&](RouterIndex border) {
      return inquiry_.scenario.routers[border].uplink &&
             timeline_.together(border, place(event.t), event.t, event.t);
    };
    if (!is_tcp(event) && event.t - wait_->t > kReachLimit && !inquiry_.scenario.layer2_updates &&
        std::ranges::none_of(all_routers(inquiry_.scenario), is_way_out) &&
        ledger.stay_at(event.phone, wait_->t) == ledger.stay_at(event.phone, event.t))
      return false;
    for (Duration t = wait_->t; t <= event.t; t += kLook) {
      if (works(t) != works(event.t) || last_resort(event, t) || !timeline_.settled(place(t), t, t))
        return false;
      if (!timeline_.together(place(t), place(std::min(t + kLook, event.t)), t, t)) return false;
    }
    return !address_doubted(event);
  }

  bool address_doubted(const ConnectionEvent& event) const {
    const Stay* stay = inquiry_.ledger.stay_at(event.phone, event.t);
    const Hold* hold = inquiry_.ledger.hold_at(event.phone, event.t);
    return hold == nullptr || (stay != nullptr && address_in_doubt(inquiry_, *hold, *stay, event.t));
  }

  // Routers must outwait a border whose return they may hear of a merge's time late.
  void on_wait(const ConnectionEvent& event) {
    if (!same_wait(event)) waiting_since_ = event.t;
    const Duration due = waiting_since_ + kExitPatience + timeline_.merge_limit(event.t);
    // Only this wait shows that the last one was not answered.
    const ConnectionEvent* last = std::exchange(wait_, &event);
    if (last == nullptr || last->t < due || !owed(inquiry_, last->phone, last->t, last->t)) return;
    if (!std::exchange(hung_, true)) {
      inquiry_.miss(Check::connection_kept, last->t,
                    "{} has had no answer since t={:.3f}, and was not ended{}", name(),
                    to_seconds(event.t - event.silence), works(event.t) ? ", though its border works" : "");
    }
    if (inquiry_.never_came(Check::connection_kept, last->t, last->t - due, name() + " hangs"))
      opening_ = nullptr;
  }

  bool has_way_out(const ConnectionEvent& event) const {
    const Duration lately = event.t - timeline_.reach_limit(event.t);
    return owed(inquiry_, event.phone, event.t, event.t) &&
           std::ranges::any_of(all_routers(inquiry_.scenario), [&](RouterIndex border) {
             return timeline_.has_provider(border, lately, event.t) &&
                    timeline_.bound(border, event.router, event.t) &&
                    !timeline_.path_hit(std::array{border, event.router}, lately, event.t);
           });
  }

  // Probes time new connections closely. This finds those that fail by TCP alone.
  void on_try(const ConnectionEvent& event) {
    if (!has_way_out(event)) {
      tries_ = 0;
      return;
    }
    if (event.silence < timeline_.slack(event.t) || tries_++ < kMostSyns) return;
    if (tries_ == kMostSyns + 1) {
      tries_due_ = event.t;
      inquiry_.miss(Check::connection_kept, event.t,
                    "{} at {} could not connect: {} SYNs in a row had no answer", inquiry_.phone(event.phone),
                    inquiry_.router(event.router), kMostSyns);
    } else if (inquiry_.never_came(Check::connection_kept, event.t, event.t - tries_due_,
                                   inquiry_.phone(event.phone) + " cannot connect")) {
      tries_due_ = inquiry_.end;  // once is enough
    }
  }

  Inquiry& inquiry_;
  const Timeline& timeline_;
  const ConnectionEvent* opening_ = nullptr;  // null unless it is open
  const ConnectionEvent* wait_ = nullptr;     // the latest
  Duration waiting_since_{};
  uint32_t tries_ = 0;  // in a row, each with a way out
  Duration tries_due_{};
  bool hung_ = false;
};

}  // namespace

void check_connections(Inquiry& inquiry) {
  std::map<std::tuple<PhoneIndex, uint16_t, uint16_t>, Life> lives;
  for (const ConnectionEvent& event : inquiry.record.connections)
    lives.try_emplace({event.phone, event.port, event.host_port}, inquiry).first->second.take(event);
}

}  // namespace tidemesh::lab
