#include "leasing/quorum.hpp"

#include "core/topic.hpp"

namespace tidemesh::leasing {
namespace {

constexpr size_t kOthers = Quorum::kRouters - 1;
constexpr size_t kCandidates = 32;
// Asking more than are needed hides a lost packet or a dead router. Each retry widens the circle.
constexpr size_t kFirstAsked = kOthers + 2;
constexpr size_t kAskedMore = 4;
constexpr size_t kMaxRounds = 2048;

constexpr Duration kFirstRetry = 60ms;
constexpr Duration kLongestRetry = 250ms;
constexpr Duration kStewardWait = 700ms;
constexpr Duration kClaimArrives = 1500ms;
constexpr Duration kDeadline = 4s;

}  // namespace

Quorum::Quorum(Context& context, const table::Table& table, const table::Readiness& readiness,
               Allocator& allocator, mesh::Mesh& mesh)
    : context_(context), table_(table), readiness_(readiness), allocator_(allocator), mesh_(mesh) {}

void Quorum::gather(std::optional<Grant> grant, Done done) {
  if (!within_reach() || rounds_.size() == kMaxRounds) return done(Outcome::too_few);
  const uint32_t nonce = next_nonce_++;
  Round& round = rounds_[nonce];
  round.grant = grant;
  round.done = std::move(done);
  round.deadline = context_.now + kDeadline;
  const bool unclaimed = grant && !table_.standing(grant->phone, grant->address).own;
  const Anchor steward = unclaimed ? allocator_.steward(grant->address) : kSelf;
  if (steward != kSelf) {
    round.candidates.push_back({mesh_.id_of(steward)});
    round.steward_awaited = context_.now + kStewardWait;
  }
  for (const Anchor anchor : mesh_.nearest(kCandidates)) {
    if (anchor != steward) round.candidates.push_back({mesh_.id_of(anchor)});
  }
  ask(nonce, kFirstRetry);
}

void Quorum::ask(uint32_t nonce, Duration interval) {
  Round& round = rounds_.at(nonce);
  if (context_.now >= round.deadline || !within_reach()) return finish(nonce, Outcome::too_few);
  if (confirmed(round)) return finish(nonce, Outcome::confirmed);
  Writer out = message(Topic::confirm);
  out.u32(nonce).u8(round.attempts++);
  if (round.grant) out.u32(round.grant->address.value).put(round.grant->phone.bytes);
  if (!round.proved) {
    round.asked = std::min(round.candidates.size(), std::max(kFirstAsked, round.asked + kAskedMore));
  }
  // Answers to different attempts may come from before a cut and after a mend, so nine must answer one.
  // Asking everyone every time would add to the congestion that usually causes a retry.
  const bool all_again = !round.proved && count(round, Answer::yes) >= kOthers;
  for (const Candidate& candidate : std::span(round.candidates).first(round.proved ? 1 : round.asked)) {
    const auto anchor = mesh_.find(candidate.id);
    if ((all_again || candidate.answer == Answer::none) && anchor) mesh_.send_routed(*anchor, out.bytes());
  }
  context_.after(round.retry, interval, [=, this] { ask(nonce, std::min(interval * 3 / 2, kLongestRetry)); });
}

void Quorum::finish(uint32_t nonce, Outcome outcome) {
  const Done done = std::move(rounds_.extract(nonce).mapped().done);
  done(outcome);
}

size_t Quorum::count(const Round& round, Answer answer) {
  return std::ranges::count(round.candidates, answer, &Candidate::answer);
}

bool Quorum::confirmed(const Round& round) const {
  return round.proved &&
         (round.candidates.front().answer != Answer::none || context_.now >= round.steward_awaited);
}

Quorum::Answer Quorum::answer_for(const Grant& grant) {
  const table::Standing standing = table_.standing(grant.phone, grant.address);
  if (standing.contested()) return Answer::rival;
  if (standing.own) return Answer::yes;
  if (!allocator_.set_aside_for_other(grant.phone, grant.address)) {
    allocator_.set_aside(grant.phone, grant.address, kClaimArrives);
    return Answer::yes;
  }
  // If any router could object, two requests that crossed would both be refused.
  return allocator_.steward(grant.address) == kSelf ? Answer::rival : Answer::yes;
}

void Quorum::on_confirm(RouterId from, Reader& in) {
  const uint32_t nonce = in.u32();
  const uint8_t attempt = in.u8();
  std::optional<Grant> grant;
  if (!in.empty()) grant = {{in.u32()}, {in.array<6>()}};
  const auto asker = mesh_.find(from);
  if (!in.ok() || !asker) return;
  Answer answer = Answer::not_ready;
  if (readiness_.ready()) answer = grant ? answer_for(*grant) : Answer::yes;
  mesh_.send_routed(
      *asker, message(Topic::confirmed).u32(nonce).u8(attempt).u8(static_cast<uint8_t>(answer)).bytes());
}

void Quorum::on_confirmed(RouterId from, Reader& in) {
  const uint32_t nonce = in.u32();
  const size_t attempt = in.u8() % Candidate{}.attempts.size();
  const auto answer = static_cast<Answer>(in.u8());
  const auto round = rounds_.find(nonce);
  if (!in.ok() || round == rounds_.end() || context_.now >= round->second.deadline) return;
  auto& candidates = round->second.candidates;
  const auto candidate = std::ranges::find(candidates, from, &Candidate::id);
  if (candidate == candidates.end()) return;
  if (answer == Answer::rival) return finish(nonce, Outcome::rival);
  candidate->answer = answer;
  candidate->attempts[attempt] = answer == Answer::yes;
  const size_t together =
      std::ranges::count_if(candidates, [&](const Candidate& c) { return c.attempts[attempt]; });
  if (together >= kOthers) round->second.proved = true;
  if (confirmed(round->second)) return finish(nonce, Outcome::confirmed);
  if (count(round->second, Answer::yes) + count(round->second, Answer::none) < kOthers)
    finish(nonce, Outcome::too_few);
}

}  // namespace tidemesh::leasing
