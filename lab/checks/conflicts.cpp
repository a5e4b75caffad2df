#include <algorithm>
#include <set>
#include <utility>

#include "checks/knowledge.hpp"
#include "checks/obligation.hpp"

namespace tidemesh::lab {
namespace {

// From coming back until the NAK: a deauthentication, a second to associate again, and a retry.
constexpr Duration kTimeToRefuse = 3s;
// From coming back until that deauthentication.
constexpr Duration kTimeToThrowOff = 1s;
// A phone that is kept waiting for longer may have walked on.
constexpr Duration kPromptAck = 250ms;
// From a merge until a router must have had some news from the other side.
constexpr Duration kTimeToCross = 2500ms;

// Two holds of one address that overlap in time.
class Conflict {
 public:
  Conflict(Inquiry& inquiry, const Hold& older, const Hold& newer)
      : inquiry_(inquiry),
        timeline_(inquiry.timeline),
        holds_{&older, &newer},
        address_(older.address),
        arose_(newer.begin()),
        over_(std::min({older.end, newer.end, inquiry.end})) {}

  void check() {
    inquiry_.checked(Check::conflict_settled);
    inquiry_.saw("duplicates");
    inquiry_.verdict.duplicates.push_back(
        {address_,
         arose_,
         over_,
         {holds_[0]->phone, holds_[1]->phone},
         {holds_[0]->acks.front()->router, holds_[1]->acks.front()->router}});
    if (std::ranges::all_of(moments(), [this](Duration t) { return holds_at(t); })) check_outcome();
    if (waited_) inquiry_.saw("revocations_waited");
  }

 private:
  template <typename... Args>
  bool fail(Duration t, fmt::format_string<Args...> format, Args&&... args) {
    inquiry_.violate(Check::conflict_settled, t, "{} and {} share {} since t={:.3f}: {}",
                     inquiry_.phone(holds_[0]->phone), inquiry_.phone(holds_[1]->phone), to_string(address_),
                     to_seconds(arose_), fmt::format(format, std::forward<Args>(args)...));
    return false;
  }

  // Those at which something may fall due while both phones still hold the address.
  std::set<Duration> moments() const {
    const Duration first = arose_ + kMergeLimit;
    std::set<Duration> found{first, over_ - 1us};
    for (const Duration t : timeline_.checkpoints(first, over_)) found.insert(t);
    for (const Hold* hold : holds_) {
      for (const Stay& stay : inquiry_.ledger.stays(hold->phone)) {
        found.insert({stay.begin + kTimeToThrowOff, stay.begin + kTimeToRefuse, stay.begin + kMergeLimit});
      }
      for (const Sight* ack : hold->acks) found.insert(ack->t);
    }
    std::erase_if(found, [&](Duration t) { return t < first || t >= over_; });
    return found;
  }

  // A phone greets the router that it comes to, unless it is asleep. Waking sends nothing.
  bool named_its_address(PhoneIndex phone, const Stay& stay, Duration by) const {
    const auto awake = [&](Duration t) {
      return stay.begin <= t && t <= by && !inquiry_.ledger.slept(phone, t, t);
    };
    return awake(stay.begin) || std::ranges::any_of(inquiry_.record.series, [&](const Series& series) {
             return series.phone == phone && series.upstream &&
                    std::ranges::any_of(series.probes, awake, &Probe::sent);
           });
  }

  // A phone takes its claim with it across a split. A router that has just renewed it may only just
  // have met it, and still has its ten seconds.
  std::vector<bool> must_know(const Hold& hold, Duration t) const {
    std::vector<bool> must = must_hold(inquiry_, hold, t, false, kMergeLimit);
    const Stay* stay = inquiry_.served(hold.phone, t - kMergeLimit, t);
    if (stay == nullptr || !inquiry_.belongs(address_, stay->router)) return must;
    if (!named_its_address(hold.phone, *stay, t - kMergeLimit)) return must;
    // Nor has one that arrived in the middle of asking, until its next try, whose wait has been doubling.
    const bool asking = hold.ack_at(stay->begin).t < stay->asked_again && stay->asked_again < stay->begin;
    if (asking && t - kMergeLimit < stay->begin + (stay->begin - stay->asked_again) + 1s) return must;
    for (RouterIndex router = 0; router < must.size(); ++router) {
      must[router] = must[router] || timeline_.bound(stay->router, router, t);
    }
    return must;
  }

  // Its granter, or a neighbour of that, started in that time, and after the ACK.
  bool recalled(const Sight& ack, Duration from, Duration to) const {
    const auto started = [&](RouterIndex keeper) {
      return std::ranges::any_of(timeline_.spells(keeper), [&](const Spell& spell) {
        return std::max(ack.t, from) < spell.booted && spell.booted <= to;
      });
    };
    return started(ack.router) || std::ranges::any_of(timeline_.edges(ack.router), started, &Truth::Edge::to);
  }

  // In the ten seconds from `cause`, which include `t`, the router took back its word that this one had lost.
  bool turned(const Hold& hold, RouterIndex router, Duration cause, Duration t) const {
    if (cause > t || cause + kMergeLimit <= t) return false;
    const Duration until = std::min(cause + kMergeLimit, timeline_.next_kill(router, t));
    const PhoneIndex phone = inquiry_.ledger.identity(hold.phone);
    bool lost = false;
    for (const TableEvent* event : inquiry_.said.about(address_, router)) {
      if (event->kind != EventKind::conflict || event->t >= until) continue;
      if (event->other == phone && event->t < cause) lost = true;
      if (event->phone == phone && std::exchange(lost, false) && event->t >= cause) return true;
    }
    return false;
  }

  // The router's word of a lease or a revocation, by `t`, that began on another side of the merge.
  template <typename Test>
  bool heard_across(const Merge& merge, RouterIndex router, Duration t, Test test) const {
    return std::ranges::any_of(inquiry_.said.about(address_, router), [&](const TableEvent* event) {
      if (event->t < merge.t || event->t > t ||
          (event->kind != EventKind::lease && event->kind != EventKind::revoked))
        return false;
      const TableEvent& origin = *inquiry_.said.first(address_, [&](const TableEvent& other) {
        return other.kind == event->kind && other.phone == event->phone && other.version == event->version;
      });
      return apart_before(merge, origin.router, router) && test(origin);
    });
  }

  bool apart_before(const Merge& merge, RouterIndex a, RouterIndex b) const {
    return !timeline_.together(a, b, merge.t - 1us, merge.t - 1us);
  }

  bool silent(const Hold& hold, Duration t) const {
    return inquiry_.ledger.stay_at(hold.phone, t) == nullptr || inquiry_.ledger.slept(hold.phone, t, t);
  }

  // When the router at which the phone stands at `from` can first hear it: it is awake, and that is not
  // paused.
  Duration first_sign(const Hold& hold, Duration from) const {
    const Stay* stay = inquiry_.ledger.stay_at(hold.phone, from);
    if (stay == nullptr) return kLost;
    const Duration woke = inquiry_.ledger.awake_from(hold.phone, from);
    const auto spells = timeline_.spells(stay->router);
    const auto spell = std::ranges::upper_bound(spells, woke, {}, &Spell::end);
    const Duration sign = spell == spells.end() ? woke : std::max(woke, spell->begin);
    return sign < stay->end ? sign : kLost;
  }

  // Until `t` the router's fragment could not know that the lease runs: it was known only from a disk, or the
  // phone has slept since before a late ACK.
  bool unseen(const Hold& hold, RouterIndex router, Duration t) const {
    Duration last_seen = kLongAgo;
    for (const Stay& stay : inquiry_.ledger.stays(hold.phone)) {
      const Duration seen = first_sign(hold, stay.begin);
      if (seen < t && timeline_.together(stay.router, router, seen, seen)) last_seen = seen;
    }
    const auto seen_since = [&](Duration ack) { return ack < last_seen || first_sign(hold, ack) < t; };
    return std::ranges::any_of(hold.acks, [&](const Sight* ack) {
      const bool late = ack->requested + kPromptAck < ack->t && ack->t < t;
      return recalled(*ack, last_seen, t) ||
             (late && inquiry_.ledger.slept(hold.phone, ack->t, ack->t) && !seen_since(ack->t));
    });
  }

  // The case is open again: a merge changed the winner or brought another claim, or an unseen phone came back
  // or woke, and either won or was the first of the two to be seen.
  bool reopened(RouterIndex router, Duration t) const {
    const auto spared = [&](Duration cause) -> const Hold* {
      if (cause > t || cause + kMergeLimit <= t) return nullptr;
      const Hold* before = loser_at(router, cause - 1us);
      const Hold* after =
          loser_at(router, std::min(cause + kMergeLimit, timeline_.next_kill(router, t) - 1us));
      return after != nullptr && before != after ? before : nullptr;
    };
    const auto by_merge = [&](const Merge& merge) {
      const auto a_claim = [&](const TableEvent& origin) {
        return origin.kind == EventKind::lease && origin.t < merge.t;
      };
      if (merge.t > t || merge.t + kMergeLimit <= t ||
          !timeline_.together(merge.sides[0][0], router, merge.t, merge.t))
        return false;
      return spared(merge.t) != nullptr || heard_across(merge, router, t, a_claim);
    };
    const auto by_return = [&](const Hold* hold) {
      const Hold& other = *holds_[hold == holds_[0]];
      const auto decides = [&](Duration from) {
        const Duration sign = first_sign(*hold, from);
        if (sign > t || sign + kMergeLimit <= t) return false;
        return unseen(*hold, router, sign) &&
               (turned(*hold, router, sign, t) || (silent(other, sign) && unseen(other, router, sign)));
      };
      return std::ranges::any_of(inquiry_.ledger.stays(hold->phone), decides, &Stay::begin) ||
             std::ranges::any_of(hold->acks, decides, &Sight::t);
    };
    return std::ranges::any_of(timeline_.merges(), by_merge) || std::ranges::any_of(holds_, by_return);
  }

  // The routers that have had their ten seconds with both claims.
  std::vector<RouterIndex> due_at(Duration t) const {
    const std::vector<bool> first = must_know(*holds_[0], t);
    const std::vector<bool> second = must_know(*holds_[1], t);
    std::vector<RouterIndex> due;
    for (RouterIndex router = 0; router < first.size(); ++router) {
      const Spell* spell = timeline_.spell_at(router, t);
      if (first[router] && second[router] && spell != nullptr && spell->settled <= t &&
          spell->begin + kMergeLimit <= t && !reopened(router, t)) {
        due.push_back(router);
      }
    }
    return due;
  }

  // It is late news, from across a split, of the end of that phone's earlier lease.
  bool predates(const TableEvent& revoked, const Hold& hold) const {
    const auto [answer, fresh] = predating_.try_emplace({&hold, revoked.phone, revoked.version});
    if (!fresh) return answer->second;
    return answer->second = inquiry_.said.first(address_, [&](const TableEvent& event) {
      return event.kind == EventKind::revoked && event.phone == revoked.phone &&
             event.version == revoked.version && event.t < hold.begin();
    }) != nullptr;
  }

  // The party that the router last said had lost, or null.
  const Hold* loser_at(RouterIndex router, Duration t) const {
    const Spell* spell = timeline_.spell_at(router, t);
    const Hold* loser = nullptr;
    bool final = false;
    for (const TableEvent* event : inquiry_.said.about(address_, router)) {
      if (event->t > t || spell == nullptr || event->t < spell->booted) continue;
      // A revocation is final for its claim, but the phone may have another.
      if (final && event->kind == EventKind::lease && event->phone == inquiry_.ledger.identity(loser->phone))
        final = false;
      if (final) continue;
      for (const Hold* hold : holds_) {
        const PhoneIndex phone = inquiry_.ledger.identity(hold->phone);
        const bool revoked =
            event->kind == EventKind::revoked && event->phone == phone && !predates(*event, *hold);
        if (revoked || (event->kind == EventKind::conflict && event->other == phone)) loser = hold;
        final = final || revoked;
      }
    }
    return loser;
  }

  bool reported(Duration t) const {
    return inquiry_.said.first(address_, [&](const TableEvent& event) {
      return event.kind == EventKind::conflict && event.t <= t &&
             (event.other == inquiry_.ledger.identity(holds_[0]->phone) ||
              event.other == inquiry_.ledger.identity(holds_[1]->phone));
    }) != nullptr;
  }

  bool third_party() const {
    return inquiry_.said.first(address_, [&](const TableEvent& event) {
      return event.kind == EventKind::conflict && event.t >= holds_[0]->begin() &&
             event.t <= std::max(holds_[0]->end, holds_[1]->end) + kMergeLimit &&
             event.phone != holds_[0]->phone && event.phone != holds_[1]->phone;
    }) != nullptr;
  }

  bool agree(const std::vector<RouterIndex>& routers, Duration t) {
    std::map<RouterIndex, std::pair<RouterIndex, const Hold*>> first_word;  // by fragment
    for (const RouterIndex router : routers) {
      const Hold* loser = loser_at(router, t);
      // One that started after the loser's lease had ended need never hear of it.
      if (loser == nullptr && timeline_.spell_at(router, t)->booted < arose_) {
        return fail(t, "{} has named no winner", inquiry_.router(router));
      }
      if (loser == nullptr || both_lost_at(router, t)) continue;
      const auto [other, its_loser] =
          first_word.try_emplace(timeline_.fragment(router, t), router, loser).first->second;
      if (its_loser != loser && timeline_.bound(router, other, t) && !third_party()) {
        return fail(t, "{} says that {} lost, and {} that {} did", inquiry_.router(router),
                    inquiry_.phone(loser->phone), inquiry_.router(other), inquiry_.phone(its_loser->phone));
      }
    }
    return true;
  }

  // A firm lease is revoked only by ten routers, which have ten seconds from when they are ten.
  bool may_wait(const Hold& loser, RouterIndex router, Duration t) const {
    // It may have a firm claim that it never heard of, whose end has not come this far.
    bool claimed = false;
    for (const TableEvent* event : inquiry_.said.about(address_, router)) {
      if (event->phone != loser.phone || event->t > t || event->kind == EventKind::conflict) continue;
      claimed = event->kind == EventKind::lease && (claimed || event->firm);
    }
    const auto firm = [&](const Sight* ack) { return inquiry_.ledger.firm(*ack); };
    if (!claimed && std::ranges::none_of(loser.acks, firm)) return false;
    size_t sure = 0;
    for (RouterIndex other = 0; other < inquiry_.scenario.routers.size() && sure < kQuorum; ++other) {
      sure += timeline_.bound(router, other, t) && timeline_.together(router, other, t - kMergeLimit, t);
    }
    return sure < kQuorum || timeline_.hit_near(router, kQuorum, t - kReachLimit, t);
  }

  bool thrown_off(const Hold& hold, Duration t) const {
    return std::ranges::any_of(inquiry_.ledger.sights(hold.phone), [&](const Sight* sight) {
      return sight->saw == Saw::deauth && arose_ <= sight->t && sight->t <= t;
    });
  }

  bool refused(const Hold& hold, const std::vector<RouterIndex>& due, Duration t) {
    const bool again = hold.ack_at(t).t == t;
    const bool overdue = again || inquiry_.served(hold.phone, t - kTimeToRefuse, t) != nullptr;
    const Stay* stay = inquiry_.served(hold.phone, again ? t : t - kTimeToThrowOff, t);
    if (stay == nullptr || !std::ranges::binary_search(due, stay->router)) return true;
    if (loser_at(stay->router, t) != &hold || (!overdue && thrown_off(hold, t))) return true;
    // It walked here asleep, with no event and no frame.
    if (!again && stay->roamed && still_listed(inquiry_.ledger, hold.phone, *stay) &&
        !named_its_address(hold.phone, *stay, t - (overdue ? kTimeToRefuse : kTimeToThrowOff)))
      return true;
    if (may_wait(hold, stay->router, t)) return waited_ = true;
    const char* fault = overdue ? "has not refused it" : "has not deauthenticated it";
    return fail(t, "{} lost, and {} {}", inquiry_.phone(hold.phone), inquiry_.router(stay->router),
                again ? "acknowledged it again" : fault);
  }

  // A NAK that only the phone's own renewal brought about is no substitute for the deauthentication.
  void check_thrown_off(const Hold& loser) {
    const Duration since = loser.end - kTimeToThrowOff;
    const Stay* stay = inquiry_.served(loser.phone, since, loser.end);
    if (stay == nullptr || loser.ending->asking != Asking::renew || thrown_off(loser, loser.end)) return;
    bool revoked = false;
    for (const TableEvent* event : inquiry_.said.about(address_, stay->router)) {
      if (event->phone != loser.phone || event->t < arose_ || event->t > since) continue;
      // Another of its claims has arrived, and must be judged first.
      if (event->kind == EventKind::lease) revoked = false;
      // A revocation stands for a lease from when it was made.
      const auto same = [&](const TableEvent& other) {
        return other.kind == EventKind::revoked && other.phone == loser.phone &&
               other.version == event->version;
      };
      if (event->kind == EventKind::revoked && timeline_.settled(stay->router, event->t, loser.end) &&
          since < inquiry_.said.first(address_, same)->t + inquiry_.scenario.lease)
        revoked = true;
    }
    if (!revoked) return;
    fail(loser.end, "{} lost, and {} has not deauthenticated it", inquiry_.phone(loser.phone),
         inquiry_.router(stay->router));
  }

  bool holds_at(Duration t) {
    const std::vector<RouterIndex> due = due_at(t);
    if (due.empty() || !inquiry_.said.given()) return true;
    if (!reported(t))
      return fail(t, "no router has reported it, though {} must know both", inquiry_.router(due[0]));
    return agree(due, t) && refused(*holds_[0], due, t) && refused(*holds_[1], due, t);
  }

  // One stands for a whole lease, so it also ends what a router that had not heard of it granted meanwhile.
  const TableEvent* revocation(const Hold& hold) const {
    const Sight& grant = *hold.acks.front();
    const auto unknown_to_granter = [&](const TableEvent& revoked) {
      return std::ranges::none_of(inquiry_.said.about(address_, grant.router), [&](const TableEvent* event) {
        return event->kind == EventKind::revoked && event->phone == hold.phone && event->t < grant.t &&
               event->version == revoked.version && grant.t < timeline_.next_kill(grant.router, event->t);
      });
    };
    // One that never reached the router which refused the phone is not why it was refused.
    const auto acted_on = [&](const TableEvent& revoked) {
      if (hold.ending == nullptr || hold.ending->saw != Saw::nak) return true;
      return std::ranges::any_of(inquiry_.said.about(address_, hold.ending->router),
                                 [&](const TableEvent* event) {
                                   return event->kind == EventKind::revoked && event->phone == hold.phone &&
                                          event->t <= hold.end && event->version == revoked.version;
                                 });
    };
    return inquiry_.said.first(address_, [&](const TableEvent& event) {
      return event.kind == EventKind::revoked && event.phone == hold.phone &&
             hold.begin() - inquiry_.scenario.lease <= event.t && event.t <= hold.end &&
             unknown_to_granter(event) && acted_on(event);
    });
  }

  // Two fragments may each revoke the other's phone, and a revocation is final.
  bool judged_together() const {
    struct Judgement {
      Duration t;
      RouterIndex router;
      PhoneIndex loser;
    };
    std::array<Judgement, 2> both{};
    std::ranges::transform(holds_, both.begin(), [this](const Hold* hold) {
      const TableEvent* first = revocation(*hold);
      return first != nullptr ? Judgement{first->t, first->router, hold->phone}
                              : Judgement{hold->end, hold->ending->router, hold->phone};
    });
    std::ranges::sort(both, {}, &Judgement::t);
    const Judgement& first = both[0];
    const Judgement& second = both[1];
    const auto heard = [&](const TableEvent* event) {
      return event->kind == EventKind::revoked && event->phone == first.loser && event->t <= second.t &&
             second.t < timeline_.next_kill(second.router, event->t);
    };
    const bool died_with_it = timeline_.next_kill(first.router, first.t) <= second.t &&
                              std::ranges::none_of(inquiry_.said.about(address_, second.router), heard);
    // One from a disk was made in an earlier life, and was out of reach when the other was made.
    const TableEvent* later = revocation(*holds_[holds_[1]->phone == second.loser]);
    const bool from_disk = later != nullptr && inquiry_.recalled(*later);
    // The first was for an earlier lease. So was the second, or the phone walked to where only the first was
    // known.
    const Hold& earlier = *holds_[holds_[1]->phone == first.loser];
    const auto [from, to] = std::minmax(second.t, earlier.end);
    const bool old_verdict =
        first.t < earlier.begin() && earlier.ending != nullptr &&
        (second.t < arose_ || !timeline_.together(second.router, earlier.ending->router, from, to));
    return timeline_.together(first.router, second.router, first.t, second.t) && !died_with_it &&
           !from_disk && !old_verdict && !unaware_of(first.router, second.router, second.t);
  }

  // A merge has only just joined them, and no word of the address has yet come from that side. For the
  // router, the split goes on.
  bool unaware_of(RouterIndex far, RouterIndex router, Duration t) const {
    return std::ranges::any_of(timeline_.merges(), [&](const Merge& merge) {
      return merge.t <= t && t < merge.t + kTimeToCross && apart_before(merge, far, router) &&
             !heard_across(merge, router, t, [](const TableEvent&) { return true; });
    });
  }

  // That happened, and the router has taken both revocations, so it has no winner to name.
  bool both_lost_at(RouterIndex router, Duration t) const {
    const auto lost = [&](const Hold* hold) {
      return revocation(*hold) != nullptr &&
             std::ranges::any_of(inquiry_.said.about(address_, router), [&](const TableEvent* event) {
               return event->kind == EventKind::revoked && event->phone == hold->phone && event->t <= t;
             });
    };
    return std::ranges::all_of(holds_, lost) && !judged_together();
  }

  // Most conflicts end with a NAK well before anything falls due.
  void check_outcome() {
    const auto was_refused = [](const Hold* hold) {
      return hold->ending != nullptr && hold->ending->saw == Saw::nak;
    };
    const Hold* loser = holds_[holds_[1]->end < holds_[0]->end];
    if (!was_refused(loser) || !inquiry_.said.given() || !inquiry_.belongs(address_, loser->ending->router))
      return;
    inquiry_.saw("losers_refused");
    check_thrown_off(*loser);
    const RouterIndex judge = loser->ending->router;
    const Duration t = std::min(loser->end + kMergeLimit, inquiry_.end);
    if (!reported(t)) {
      fail(t, "{} was refused, and no router reported why", inquiry_.phone(loser->phone));
      return;
    }
    const Hold* winner = holds_[loser == holds_[0]];
    // The loser may have been granted the address anew across a split, and won that other conflict.
    const auto anew = [&](const Hold* rival) {
      return rival->begin() >= loser->end && inquiry_.said.first(address_, [&](const TableEvent& event) {
        return event.kind == EventKind::conflict && event.phone == inquiry_.ledger.identity(rival->phone) &&
               event.other == winner->phone && rival->begin() <= event.t + kTimeToThrowOff;
      }) != nullptr;
    };
    // So may a firm lease whose ACK it just missed, which no router can tell from one that it had.
    const auto firm_since = [&](const Sight* left) {
      return left->t > loser->end && inquiry_.said.first(address_, [&](const TableEvent& event) {
        return event.kind == EventKind::lease && event.firm && event.phone == loser->phone &&
               event.router == left->router && std::chrono::abs(event.t - left->t) < kPromptAck;
      }) != nullptr;
    };
    if (was_refused(winner) && !third_party() && judged_together() &&
        std::ranges::none_of(inquiry_.ledger.unanswered(loser->phone, winner->end), firm_since) &&
        std::ranges::none_of(inquiry_.ledger.rivals(*winner), anew)) {
      fail(winner->end, "both were refused");
      return;
    }
    std::vector<RouterIndex> routers;
    for (RouterIndex router = 0; router < inquiry_.scenario.routers.size(); ++router) {
      if (timeline_.together(judge, router, t - kMergeLimit, t) && timeline_.bound(judge, router, t) &&
          loser_at(router, t) != nullptr && !reopened(router, t)) {
        routers.push_back(router);
      }
    }
    if (t == loser->end + kMergeLimit) agree(routers, t);
  }

  // Every router hears of a revocation, and each answer takes a walk through all their events.
  mutable std::map<std::tuple<const Hold*, PhoneIndex, uint32_t>, bool> predating_;
  Inquiry& inquiry_;
  const Timeline& timeline_;
  std::array<const Hold*, 2> holds_;
  Ipv4 address_;
  Duration arose_;
  Duration over_;
  bool waited_ = false;
};

// A phone that shares the hold's address came or went in the ten seconds up to `t`.
bool stirred(const Ledger& ledger, const Hold& hold, Duration t) {
  const auto lately = [t](Duration moment) { return t - kMergeLimit < moment && moment <= t; };
  return std::ranges::any_of(ledger.holds_of(hold.address), [&](const Hold* other) {
    return lately(other->end) || ledger.slept(other->phone, t - kMergeLimit, t) ||
           std::ranges::any_of(ledger.stays(other->phone),
                               [&](const Stay& stay) { return lately(stay.begin) || lately(stay.end); });
  });
}

// Two phones with one MAC address stand still at different routers.
void check_clones(Inquiry& inquiry, const Hold& hold, const Stay& one, const Stay& other, Duration from,
                  Duration to) {
  const Duration due = from + kMergeLimit;
  if (due >= to || one.router == other.router || !inquiry.timeline.bound(one.router, other.router, from))
    return;
  if (!inquiry.timeline.together(one.router, other.router, from, to)) return;
  inquiry.checked(Check::conflict_settled);
  inquiry.saw("clones");
  const auto reports = [&](const TableEvent& event) {
    return event.kind == EventKind::clone && event.t <= due;
  };
  if (inquiry.said.first(hold.address, reports) == nullptr) {
    inquiry.violate(
        Check::conflict_settled, due, "{} is at {} and at {} since t={:.3f}, and no router reports a clone",
        inquiry.lease(hold), inquiry.router(one.router), inquiry.router(other.router), to_seconds(from));
    return;
  }
  RouterIndex place = kNone;
  for (const TableEvent* event : inquiry.said.about(hold.address, one.router)) {
    if (event->kind != EventKind::location || std::exchange(place, event->at) == event->at) continue;
    if (event->t <= due || event->t >= to || stirred(inquiry.ledger, hold, event->t) ||
        !inquiry.timeline.faults(event->t - kMergeLimit, event->t).empty())
      continue;
    inquiry.violate(Check::conflict_settled, event->t,
                    "{} and its clone have not settled: the route moves to {}", inquiry.lease(hold),
                    inquiry.router(event->at));
    return;
  }
}

// A third clone, with another address, shares its access point, to which the two are one station.
bool overshadowed(const Ledger& ledger, const Hold& hold, const Stay& stay, Duration to) {
  return std::ranges::any_of(ledger.all_holds(), [&](const Hold* third) {
    const auto beside = [&](const Stay& its) {
      return its.router == stay.router && its.begin < to && stay.begin < its.end;
    };
    return third->phone != hold.phone && third->address != hold.address &&
           ledger.identity(third->phone) == ledger.identity(hold.phone) &&
           std::ranges::any_of(ledger.stays(third->phone), beside);
  });
}

void check_shared_mac(Inquiry& inquiry, const Hold& first, const Hold& second) {
  if (!inquiry.said.given()) return;
  for (const Stay& one : inquiry.ledger.stays(first.phone)) {
    for (const Stay& other : inquiry.ledger.stays(second.phone)) {
      // One that is reconnecting answers no probe until its ACK.
      const Duration from =
          std::max({findable_from(first, one), findable_from(second, other), first.begin(), second.begin()});
      const Duration to = std::min({one.end, other.end, first.end, second.end, inquiry.end});
      const bool awake =
          !inquiry.ledger.slept(first.phone, from, to) && !inquiry.ledger.slept(second.phone, from, to);
      if (awake && !overshadowed(inquiry.ledger, first, one, to) &&
          !overshadowed(inquiry.ledger, second, other, to))
        check_clones(inquiry, first, one, other, from, to);
    }
  }
}

}  // namespace

void check_conflicts(Inquiry& inquiry) {
  const Ledger& ledger = inquiry.ledger;
  for (const Hold* newer : ledger.all_holds()) {
    for (const Hold* older : ledger.holds_of(newer->address)) {
      if (std::pair(older->begin(), older->phone) >= std::pair(newer->begin(), newer->phone)) continue;
      if (older->end <= newer->begin()) continue;
      if (ledger.identity(older->phone) == ledger.identity(newer->phone)) {
        check_shared_mac(inquiry, *older, *newer);
      } else if (!ledger.cloned(older->phone, older->end) && !ledger.cloned(newer->phone, newer->end)) {
        Conflict(inquiry, *older, *newer).check();
      }
    }
  }
}

}  // namespace tidemesh::lab
