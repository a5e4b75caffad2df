#include "leasing/quorum.hpp"

#include <utility>

#include "ownership/environment.hpp"

namespace tidemesh::leasing {
namespace {

constexpr size_t kOthers = Quorum::kRouters - 1;
// Asking more than are needed hides a lost packet or a dead router. Each retry widens the circle.
constexpr size_t kFirstAsked = kOthers + 2;
constexpr size_t kAskedMore = 7;
constexpr size_t kMostAsked = 32;
constexpr size_t kMaxWaiting = 2048;
// A proof needs two round trips, so ballots are remembered for as long as an exchange can wait for one.
constexpr size_t kMaxBallots = 256;
constexpr size_t kKeptForTiming = 16;
// Answers that come in their usual time, and within this, count as given at one moment.
constexpr Duration kPrompt = 150ms;
// If nine have not answered this long after they should have, a phone is better off with a tentative lease
// than with none.
constexpr Duration kPatience = 6s;
// Or if nine have, but never all to one of this many ballots.
constexpr size_t kEnoughBallots = 24;
// Routers that start together are ready within this time of each other.
constexpr Duration kNearlyReady = 300ms;

}  // namespace

void Quorum::confirm(Done done) {
  waiting_.push_back({context_.now, next_ballot_, std::move(done)});
  call_soon();
}

void Quorum::call_soon() {
  const Time due = pace_.ready_at(context_.now, 1);
  if (due < timer_.due()) timer_.set(context_.timers, due, [this] { call_ballot(); });
}

void Quorum::finish_first(bool by_ten) {
  const Done done = std::move(waiting_.front().done);
  waiting_.pop_front();
  if (waiting_.empty()) timer_.cancel();
  done(by_ten);
}

void Quorum::call_ballot() {
  const std::vector<Anchor> nearest = mesh_.nearest(kMostAsked);
  const Duration timeout =
      nearest.empty() ? 0s : mesh_.timeout(nearest[std::min(kOthers, nearest.size()) - 1], 0);
  const auto hopeless = [&](const Waiter& waiter) {
    return !in_reach() || nearest.empty() || waiting_.size() > kMaxWaiting ||
           next_ballot_ - waiter.first_ballot >= kMaxBallots ||
           (context_.now >= waiter.since + kPatience + timeout &&
            (next_ballot_ - waiter.first_ballot >= kEnoughBallots ||
             heard(waiter.first_ballot).size() < kOthers));
  };
  while (!waiting_.empty() && hopeless(waiting_.front())) finish_first(false);
  if (waiting_.empty()) return;

  const size_t overdue = std::min<size_t>((context_.now - waiting_.front().since) / timeout, kMostAsked);
  const Buffer question = encode(Confirm{next_ballot_});
  for (const Anchor anchor :
       std::span(nearest).first(std::min(nearest.size(), kFirstAsked + kAskedMore * overdue)))
    mesh_.send_routed(anchor, question);
  while (ballots_.size() >= kMaxBallots ||
         (ballots_.size() > kKeptForTiming && ballots_.front().number < waiting_.front().first_ballot))
    ballots_.pop_front();
  ballots_.push_back({next_ballot_, context_.now});
  // If all have answered, their paths are timed, and only losses are left to overcome.
  const uint32_t first = waiting_.back().first_ballot;
  const unsigned attempt = heard(first).size() < kOthers ? next_ballot_ - first : 0;
  ++next_ballot_;
  const Duration retry = std::min(RoundTrip::backed_off(timeout, attempt), ownership::kLongestRetry);
  pace_.spend(context_.now, 1);
  timer_.set(context_.timers, std::max(context_.now + retry, pace_.ready_at(context_.now, 1)),
             [this] { call_ballot(); });
}

void Quorum::on_message(RouterId from, const Confirm& confirm) {
  mesh_.send_routed(from, encode(Confirmed{confirm.ballot, readiness_.informed()}));
}

Quorum::Heard Quorum::heard(uint32_t first) const {
  Heard heard;
  for (const Ballot& ballot : ballots_) {
    if (ballot.number < first) continue;
    // The first answer alone counts: a router that was paused answers all its ballots at once.
    for (const auto& [router, from] : ballot.answers) heard.try_emplace(router, from);
  }
  return heard;
}

// Answers may come from before a cut and after a mend. So nine routers must have answered one ballot, each
// promptly or else having been heard before it. One that answered only others may have been cut off
// meanwhile.
bool Quorum::proved(uint32_t first) const {
  const Heard all = heard(first);
  return std::ranges::any_of(ballots_, [&](const Ballot& ballot) {
    const auto was_there = [&](const Answer& answer) {
      return std::min(answer.from, all.at(answer.router)) <= ballot.number;
    };
    return ballot.number >= first &&
           std::cmp_greater_equal(std::ranges::count_if(ballot.answers, was_there), kOthers);
  });
}

void Quorum::on_message(RouterId from, const Confirmed& confirmed) {
  const auto ballot = std::ranges::find(ballots_, confirmed.ballot, &Ballot::number);
  const auto anchor = mesh_.find(from);
  if (ballot == ballots_.end() || !anchor || ballot->answers.size() == kMostAsked) return;
  if (std::ranges::count(ballot->answers, from, &Answer::router) > 0) return;
  if (!confirmed.ready) {
    const bool too_few = mesh_.reachable() < kRouters + ++ballot->unready;
    while (too_few && !waiting_.empty() && waiting_.front().first_ballot <= confirmed.ballot &&
           context_.now >= waiting_.front().since + kNearlyReady)
      finish_first(false);
    return;
  }
  const Duration trip = context_.now - ballot->sent;
  // A late answer may have waited at a paused router, so it shows nothing about the time of its ballot.
  ballot->answers.push_back(
      {from, trip <= std::min(kPrompt, mesh_.timeout(*anchor, 0)) ? ballot->number : next_ballot_});
  // The time for which this router was paused says nothing of the path.
  mesh_.on_round_trip(*anchor, std::max(context_.arrived, ballot->sent) - ballot->sent);
  while (!waiting_.empty() && proved(waiting_.front().first_ballot)) finish_first(true);
  // Nine have answered, but late. Nothing is gained by waiting to ask again.
  if (!waiting_.empty() && ballot->answers.size() == kOthers &&
      ballot->number >= waiting_.front().first_ballot)
    call_soon();
}

}  // namespace tidemesh::leasing
