#include "leasing/quorum.hpp"

#include <bitset>
#include <utility>

#include "core/topic.hpp"

namespace tidemesh::leasing {
namespace {

constexpr size_t kOthers = Quorum::kRouters - 1;
constexpr size_t kCandidates = 32;
// Asking more than are needed hides a lost packet or a dead router. Each retry widens the circle.
constexpr size_t kFirstAsked = kOthers + 2;
constexpr size_t kAskedMore = 4;
constexpr size_t kMaxWaiting = 2048;

// Requests that come closer together share a round, so a crowd cannot fill the links with confirmations.
constexpr Duration kRoundGap = 35ms;
constexpr double kRoundsPerSecond = 8;
constexpr double kRoundsInBurst = 6;
constexpr Duration kFirstRetry = 90ms;
constexpr Duration kLongestRetry = 250ms;
constexpr Duration kPrompt = 150ms;
// Two routers seldom draw one address at once while many are free, so then a silent steward is passed over.
constexpr Duration kStewardWait = 150ms;
constexpr Duration kStewardWaitWhenScarce = 2s;
constexpr Duration kStewardRetry = 60ms;
constexpr Duration kDeadline = 4s;
// An answer says in these units, in one byte, how long ago a link of its router came up.
constexpr Duration kAgeUnit = 20ms;
static_assert(UINT8_MAX * kAgeUnit > kDeadline);

}  // namespace

Quorum::Quorum(Context& context, const table::Table& table, const table::Readiness& readiness,
               Allocator& allocator, mesh::Mesh& mesh)
    : context_(context),
      table_(table),
      readiness_(readiness),
      allocator_(allocator),
      mesh_(mesh),
      pace_(kRoundsPerSecond, kRoundsInBurst) {}

void Quorum::gather(std::optional<Grant> grant, Done done) {
  if (!within_reach() || waiting_.size() == kMaxWaiting) return done(Outcome::too_few);
  waiting_.push_back({grant, std::move(done)});
  round_timer_.set(context_.timers, std::max(context_.now, next_round_), [this] { begin_round(); });
}

void Quorum::choose_candidates(Round& round) {
  const std::vector<Anchor> nearest = mesh_.nearest(kCandidates);
  const auto add = [&](Anchor anchor) {
    const RouterId id = mesh_.id_of(anchor);
    if (std::ranges::count(round.candidates, id, &Candidate::id) == 0)
      round.candidates.push_back({.id = id, .far = std::ranges::count(nearest, anchor) == 0});
    return id;
  };
  for (auto& [grant, done, steward] : round.petitions) {
    if (!grant || table_.standing(grant->phone, grant->address).own) continue;
    if (const Anchor anchor = allocator_.steward(grant->address); anchor != kSelf) steward = add(anchor);
  }
  round.stewards = round.candidates.size();
  for (const Anchor anchor : nearest) add(anchor);
}

void Quorum::begin_round() {
  const uint32_t nonce = next_nonce_++;
  Round& round = rounds_[nonce];
  for (; !waiting_.empty() && round.petitions.size() < kMaxPetitions; waiting_.pop_front()) {
    round.petitions.push_back(std::move(waiting_.front()));
  }
  choose_candidates(round);
  pace_.spend(context_.now, 1);
  next_round_ = std::max(context_.now + kRoundGap, pace_.ready_at(context_.now, 1));
  if (!waiting_.empty()) round_timer_.set(context_.timers, next_round_, [this] { begin_round(); });
  ask(nonce, kFirstRetry);
}

void Quorum::ask(uint32_t nonce, Duration interval) {
  Round& round = rounds_.at(nonce);
  round.attempts.push_back(context_.now);
  if (conclude(nonce)) return;
  // Beside a cut, half of those that seem nearest may now be a long way round.
  const int missing =
      static_cast<int>(kOthers) - std::ranges::count(round.candidates, Answer::yes, &Candidate::answer);
  const size_t more = std::clamp<int>(2 * missing, kAskedMore, 2 * kAskedMore);
  const size_t wider = std::max({kFirstAsked, round.stewards, round.asked + more});
  round.asked = round.proved ? round.stewards : std::min(round.candidates.size(), wider);
  // Asking everyone every time would add to the congestion that usually causes a retry.
  const Time together = round.proved ? kNever : moment(round);
  for (const Candidate& candidate : std::span(round.candidates).first(round.asked)) {
    const bool stale = together != kNever && candidate.to < together;
    if (stale || candidate.answer != Answer::yes) send(nonce, round, candidate);
  }
  const Duration for_stewards = std::max(kStewardRetry, (context_.now - round.attempts[0]) / 3);
  context_.after(round.retry, round.proved ? for_stewards : interval,
                 [=, this] { ask(nonce, std::min(interval * 3 / 2, kLongestRetry)); });
}

void Quorum::send(uint32_t nonce, const Round& round, const Candidate& candidate) {
  Writer out = message(Topic::confirm);
  out.u32(nonce).u8(round.attempts.size() - 1);
  for (const Petition& petition : round.petitions) {
    const Grant grant = petition.grant.value_or(Grant{});
    if (candidate.sees(petition)) out.u32(grant.address.value).put(grant.phone.bytes);
  }
  if (const auto anchor = mesh_.find(candidate.id)) mesh_.send_routed(*anchor, out.bytes());
}

// Answers the petitions that can be answered, and says whether the round is over.
bool Quorum::conclude(uint32_t nonce) {
  Round& round = rounds_.at(nonce);
  const Duration waited = context_.now - round.attempts[0];
  const bool hopeless = waited >= kDeadline || !within_reach();
  const size_t unready = std::ranges::count(round.candidates, Answer::not_ready, &Candidate::answer);
  // A steward is slower where the nearest routers were, and may be further off in a larger district.
  const Duration due =
      std::max(3 * round.proved.value_or(0s), 500us * static_cast<int64_t>(mesh_.reachable()));
  const Duration patience =
      allocator_.scarce() ? kStewardWaitWhenScarce : std::clamp(due, kStewardWait, kStewardWaitWhenScarce);
  for (auto& [grant, done, steward] : round.petitions) {
    if (!done) continue;
    const bool patient = grant && grant->patient;
    if (hopeless || (!round.proved && !patient && round.candidates.size() - unready < kOthers)) {
      std::exchange(done, {})(Outcome::too_few);
    } else if (round.proved) {
      const auto asked = std::ranges::find(round.candidates, steward, &Candidate::id);
      // Addresses are borrowed from afar only once those nearby are scarce.
      const bool awaited = steward && asked->answer == Answer::none &&
                           waited < (asked->far ? kStewardWaitWhenScarce : patience);
      if (!awaited) {
        std::exchange(done, {})(Outcome::confirmed);
      } else if (mesh_.id_of(allocator_.steward(grant->address)) != steward) {
        gather(grant, std::exchange(done, {}));
      }
    }
  }
  const bool over =
      std::ranges::none_of(round.petitions, [](const Petition& p) { return p.done != nullptr; });
  if (over) rounds_.erase(nonce);
  return over;
}

// When the last of those that have answered first did so, or kNever if they are fewer than nine. An earlier
// moment might count on one that has gone since.
Time Quorum::moment(const Round& round) {
  std::vector<Time> firsts;
  for (const Candidate& candidate : round.candidates) {
    if (candidate.from != kNever) firsts.push_back(candidate.from);
  }
  return firsts.size() < kOthers ? kNever : std::ranges::max(firsts);
}

// A link that has come up may have been down between a router's answers, so none from before it counts.
void Quorum::start_again(Round& round, Time linked) {
  if (round.proved || linked <= round.linked) return;
  round.linked = linked;
  for (Candidate& candidate : round.candidates) {
    if (candidate.from < linked) candidate = {.id = candidate.id, .far = candidate.far};
  }
}

void Quorum::on_neighbour_up() {
  linked_ = context_.now;
  for (auto& [nonce, round] : rounds_) start_again(round, linked_);
}

bool Quorum::objects(RouterId asker, const Grant& grant) {
  if (!context_.settings.pool.leasable(grant.address)) return false;
  const table::Standing standing = table_.standing(grant.phone, grant.address);
  if (standing.contested() || standing.own) return standing.contested();
  if (const auto borrower = allocator_.borrower(grant.address)) return borrower != asker;
  // If any router could object, two requests that crossed would both be refused.
  if (allocator_.set_aside_for_other(grant.phone, grant.address))
    return allocator_.steward(grant.address) == kSelf;
  allocator_.set_aside(grant.phone, grant.address);
  return false;
}

void Quorum::on_confirm(RouterId from, Reader& in) {
  Writer out = message(Topic::confirmed);
  out.put(in.take(5));
  std::vector<Grant> grants;
  while (!in.empty() && grants.size() < kMaxPetitions) grants.push_back({{in.u32()}, {in.array<6>()}});
  const auto asker = mesh_.find(from);
  if (!in.ok() || !asker) return;
  // A router that is catching up does not count, but an objection is sound however little it knows.
  std::bitset<kMaxPetitions> objections;
  for (size_t i = 0; i < grants.size(); ++i) objections[i] = objects(from, grants[i]);
  const Duration steady = context_.now - std::max(linked_, context_.now - UINT8_MAX * kAgeUnit);
  out.u8(readiness_.ready() ? 1 : 0).u8(steady / kAgeUnit).varint(objections.to_ulong());
  mesh_.send_routed(*asker, out.bytes());
}

void Quorum::on_confirmed(RouterId from, Reader& in) {
  const uint32_t nonce = in.u32();
  const size_t attempt = in.u8();
  const Answer answer = in.u8() == 0 ? Answer::not_ready : Answer::yes;
  const Time linked = context_.now - in.u8() * kAgeUnit;
  const std::bitset<kMaxPetitions> objections = in.varint();
  const auto found = rounds_.find(nonce);
  if (!in.ok() || found == rounds_.end()) return;
  Round& round = found->second;
  if (attempt >= round.attempts.size() || context_.now - round.attempts[0] >= kDeadline) return;
  const auto candidate = std::ranges::find(round.candidates, from, &Candidate::id);
  if (candidate == round.candidates.end()) return;

  size_t bit = 0;
  for (Petition& petition : round.petitions) {
    if (candidate->sees(petition) && objections[bit++] && petition.done)
      std::exchange(petition.done, {})(Outcome::rival);
  }
  start_again(round, linked);
  const bool had_nine = moment(round) != kNever;
  candidate->answer = answer;
  if (answer == Answer::yes) {
    // A slow answer may have waited at a paused router, so it shows nothing about the time of the request.
    const Time sent = round.attempts[attempt];
    const bool prompt = context_.now - sent < kPrompt && sent >= round.linked;
    candidate->from = std::min(candidate->from, prompt ? sent : context_.now);
    candidate->to = std::max(candidate->to, sent);
  }
  // Answers may come from before a cut and after a mend, so nine must span one moment.
  const auto together = [&](Time t) {
    const auto spans = [t](const Candidate& c) { return c.from <= t && t <= c.to; };
    return std::cmp_greater_equal(std::ranges::count_if(round.candidates, spans), kOthers);
  };
  if (!round.proved && std::ranges::any_of(round.attempts, together))
    round.proved = context_.now - round.attempts[0];
  // The first of the nine must answer once more, and nothing is gained by waiting to ask.
  if (!round.proved && !had_nine && moment(round) != kNever) return ask(nonce, kFirstRetry);
  conclude(nonce);
}

}  // namespace tidemesh::leasing
