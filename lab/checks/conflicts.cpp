#include <algorithm>
#include <set>

#include "checks/claims.hpp"

namespace tidemesh::lab {
namespace {

// From a loser's coming back until it is deauthenticated.
constexpr Duration kTimeToThrowOff = 1s;
// From its asking for the address until the NAK.
constexpr Duration kTimeToRefuse = 3s;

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
    if (std::ranges::all_of(moments(), [this](Duration t) { return judge_at(t); })) check_outcome();
  }

 private:
  template <typename... Args>
  bool fail(Duration t, fmt::format_string<Args...> format, Args&&... args) {
    inquiry_.violate(Check::conflict_settled, t, "{} and {} share {} since t={:.3f}: {}",
                     inquiry_.phone(holds_[0]->phone), inquiry_.phone(holds_[1]->phone), to_string(address_),
                     to_seconds(arose_), fmt::format(format, std::forward<Args>(args)...));
    return false;
  }

  // A failure that may be only a missed deadline. The check goes on, lest that hide a wrong answer.
  template <typename... Args>
  bool miss(Duration t, fmt::format_string<Args...> format, Args&&... args) {
    const std::string what = fmt::format(format, std::forward<Args>(args)...);
    if (std::exchange(last_miss_, t) == kLongAgo) {
      ++inquiry_.verdict.missed_deadlines;
      fail(t, "{}", what);
    }
    unsettled_since_ = std::min(unsettled_since_, t);
    return !inquiry_.never_came(Check::conflict_settled, t, t - unsettled_since_, what);
  }

  // Those at which something may fall due while both leases are in force.
  std::set<Duration> moments() const {
    const Duration first = arose_ + timeline_.merge_limit(arose_);
    std::set<Duration> found{first, over_ - 1us};
    for (const Duration t : timeline_.checkpoints(first, over_)) found.insert(t);
    for (const Hold* hold : holds_) {
      for (const Use& use : inquiry_.ledger.uses(hold->phone)) found.insert(use.begin + kTimeToThrowOff);
      for (const Bid& bid : inquiry_.ledger.bids(hold->phone)) found.insert(bid.t + refuse_limit(bid.t));
    }
    std::erase_if(found, [&](Duration t) {
      return t < first || t >= over_ || !inquiry_.in_force(*holds_[0], t) ||
             !inquiry_.in_force(*holds_[1], t);
    });
    return found;
  }

  Duration refuse_limit(Duration t) const { return kTimeToRefuse + timeline_.slack(t); }

  // The routers that have had their time with both claims.
  std::vector<RouterIndex> due_at(Duration t) const {
    const std::vector<bool> first = must_know(inquiry_, *holds_[0], t);
    const std::vector<bool> second = must_know(inquiry_, *holds_[1], t);
    std::vector<RouterIndex> due;
    for (RouterIndex router = 0; router < first.size(); ++router) {
      if (first[router] && second[router] && timeline_.settled(router, t, t)) due.push_back(router);
    }
    return due;
  }

  // A new claim, a promotion or an ending may change the winner, and reaches routers at different moments.
  bool differ(RouterIndex a, RouterIndex b, Duration t) const {
    const auto news = [&](const TableEvent* event) {
      if (event->kind == EventKind::conflict || event->kind == EventKind::location) return false;
      if (event->t <= t - timeline_.known_limit(t) || event->t > t) return false;
      // A restart forgets a running claim, whose return then changes the rank of the one from the disk.
      const TableEvent* last = nullptr;
      for (const TableEvent* old : inquiry_.said.about(address_, event->router)) {
        if (old->t < event->t && old->kind == event->kind && old->phone == event->phone &&
            old->firm == event->firm)
          last = old;
      }
      return event->kind != EventKind::lease || last == nullptr || last->recalled != event->recalled;
    };
    return inquiry_.winner(a, address_, t) != inquiry_.winner(b, address_, t) && timeline_.bound(a, b, t) &&
           std::ranges::none_of(inquiry_.said.about(address_), news);
  }

  bool agree(const std::vector<RouterIndex>& due, Duration t) {
    std::map<RouterIndex, RouterIndex> firsts;  // by fragment
    for (const RouterIndex router : due) {
      const PhoneIndex winner = inquiry_.winner(router, address_, t);
      if (winner == kNone) {
        if (!miss(t, "{} has named no winner", inquiry_.router(router))) return false;
        continue;
      }
      const RouterIndex other = firsts.try_emplace(timeline_.fragment(router, t), router).first->second;
      if (differ(router, other, t)) {
        return fail(t, "{} says that {} won, and {} that {} did", inquiry_.router(router),
                    inquiry_.phone(winner), inquiry_.router(other),
                    inquiry_.phone(inquiry_.winner(other, address_, t)));
      }
    }
    return true;
  }

  // For all of that time the phone stood at one of those routers, which had named its rival the winner.
  const Stay* losing(const Hold& hold, const std::vector<RouterIndex>& due, Duration from,
                     Duration to) const {
    const PhoneIndex rival = holds_[&hold == holds_[0]]->phone;
    const Stay* stay = inquiry_.served(hold.phone, from, to);
    const bool loses = stay != nullptr && std::ranges::binary_search(due, stay->router) &&
                       inquiry_.winner(stay->router, address_, from) == rival &&
                       inquiry_.winner(stay->router, address_, to) == rival;
    return loses ? stay : nullptr;
  }

  bool told(const Hold& hold, const std::vector<RouterIndex>& due, Duration t) {
    const Use* use = inquiry_.ledger.use_at(hold.phone, t);
    const Stay* stay = losing(hold, due, t - kTimeToThrowOff, t);
    if (stay != nullptr && use != nullptr && use->begin + kTimeToThrowOff <= t) {
      return miss(t, "{} lost, and {} has not deauthenticated it", inquiry_.phone(hold.phone),
                  inquiry_.router(stay->router));
    }
    const Duration asked = t - refuse_limit(t);
    const auto asks = [&](const Bid& bid) {
      return bid.t == asked && bid.sight->address == address_ &&
             (!bid.heard() || bid.sight->asking != Asking::discover);
    };
    stay = losing(hold, due, asked, t);
    if (stay == nullptr || std::ranges::none_of(inquiry_.ledger.bids(hold.phone), asks)) return true;
    // Only ten routers may refuse a lease that may be firm, here or across a split.
    const auto bids = standing_bids(inquiry_, hold.phone, address_, stay->router, t);
    const bool may_be_firm =
        strength_of(inquiry_, bids, t) == Strength::firm || inquiry_.scenario.routers.size() >= kQuorum;
    if (may_be_firm && !inquiry_.has_quorum(stay->router, asked, t)) return true;
    return miss(t, "{} lost, and {} has not refused it", inquiry_.phone(hold.phone),
                inquiry_.router(stay->router));
  }

  // False once it has found more than lateness.
  bool judge_at(Duration t) {
    if (!inquiry_.said.given()) return true;
    const std::vector<RouterIndex> due = due_at(t);
    const bool go_on = agree(due, t) && told(*holds_[0], due, t) && told(*holds_[1], due, t);
    if (last_miss_ != t) unsettled_since_ = kForever;
    return go_on;
  }

  // Most conflicts are over well before anything falls due.
  void check_outcome() {
    const Hold& loser = *holds_[holds_[1]->end < holds_[0]->end];
    const Hold& winner = *holds_[&loser == holds_[0]];
    if (!loser.ended_by(Saw::nak) && !loser.ended_by(Saw::ack)) return;
    const RouterIndex judge = loser.ending->router;
    if (!inquiry_.belongs(address_, judge) || !knows(inquiry_, judge, winner, loser.end)) return;
    inquiry_.saw(loser.ended_by(Saw::nak) ? "losers_refused" : "losers_renumbered");
    const Duration due = loser.end + timeline_.merge_limit(loser.end);
    const auto reports = [&](const TableEvent& event) {
      return event.kind == EventKind::conflict && event.other == loser.phone && event.t <= due;
    };
    // A REQUEST for an offer does not show that the phone had the address already.
    if (loser.ended_by(Saw::nak) && loser.ending->asking != Asking::discover && inquiry_.said.given() &&
        inquiry_.said.first(address_, reports) == nullptr)
      fail(due, "{} was refused, and no router reported why", inquiry_.phone(loser.phone));
  }

  Inquiry& inquiry_;
  const Timeline& timeline_;
  std::array<const Hold*, 2> holds_;
  Ipv4 address_;
  Duration arose_;
  Duration over_;
  Duration last_miss_ = kLongAgo;
  Duration unsettled_since_ = kForever;
};

}  // namespace

void check_conflicts(Inquiry& inquiry) {
  const Ledger& ledger = inquiry.ledger;
  for (const Hold* newer : ledger.all_holds()) {
    for (const Hold* older : ledger.rivals(*newer)) {
      if (std::pair(older->begin(), older->phone) < std::pair(newer->begin(), newer->phone) &&
          !ledger.cloned(older->phone, older->end) && !ledger.cloned(newer->phone, newer->end))
        Conflict(inquiry, *older, *newer).check();
    }
  }
}

}  // namespace tidemesh::lab
