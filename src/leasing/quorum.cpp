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
constexpr Duration kDeadline = 4s;

}  // namespace

Quorum::Quorum(Context& context, const table::Table& table, const table::Readiness& readiness,
               mesh::Mesh& mesh)
    : context_(context), table_(table), readiness_(readiness), mesh_(mesh) {}

void Quorum::gather(std::optional<Grant> grant, Done done) {
  if (!within_reach() || rounds_.size() == kMaxRounds) return done(Outcome::too_few);
  const uint32_t nonce = next_nonce_++;
  Round& round = rounds_[nonce];
  round.grant = grant;
  round.done = std::move(done);
  round.deadline = context_.now + kDeadline;
  for (const Anchor anchor : mesh_.nearest(kCandidates)) {
    round.candidates.emplace_back(mesh_.id_of(anchor), Answer::none);
  }
  ask(nonce, kFirstRetry);
}

void Quorum::ask(uint32_t nonce, Duration interval) {
  Round& round = rounds_.at(nonce);
  if (context_.now >= round.deadline || !within_reach()) return finish(nonce, Outcome::too_few);
  Writer out = message(Topic::confirm);
  out.u32(nonce);
  if (round.grant) out.u32(round.grant->address.value).put(round.grant->phone.bytes);
  round.asked = std::min(round.candidates.size(), std::max(kFirstAsked, round.asked + kAskedMore));
  for (const auto& [id, answer] : std::span(round.candidates).first(round.asked)) {
    const auto anchor = mesh_.find(id);
    if (answer == Answer::none && anchor) mesh_.send_routed(*anchor, out.bytes());
  }
  context_.after(round.retry, interval, [=, this] { ask(nonce, std::min(interval * 3 / 2, kLongestRetry)); });
}

void Quorum::finish(uint32_t nonce, Outcome outcome) {
  const Done done = std::move(rounds_.extract(nonce).mapped().done);
  done(outcome);
}

void Quorum::on_confirm(RouterId from, Reader& in) {
  const uint32_t nonce = in.u32();
  Answer answer = readiness_.ready() ? Answer::yes : Answer::not_ready;
  if (!in.empty()) {
    const Grant grant{{in.u32()}, {in.array<6>()}};
    if (answer == Answer::yes && table_.standing(grant.phone, grant.address).contested())
      answer = Answer::rival;
  }
  const auto asker = mesh_.find(from);
  if (!in.ok() || !asker) return;
  mesh_.send_routed(*asker, message(Topic::confirmed).u32(nonce).u8(static_cast<uint8_t>(answer)).bytes());
}

void Quorum::on_confirmed(RouterId from, Reader& in) {
  const uint32_t nonce = in.u32();
  const auto answer = static_cast<Answer>(in.u8());
  const auto round = rounds_.find(nonce);
  if (!in.ok() || round == rounds_.end() || context_.now >= round->second.deadline) return;
  auto& candidates = round->second.candidates;
  const auto candidate = std::ranges::find(candidates, from, &std::pair<RouterId, Answer>::first);
  if (candidate == candidates.end()) return;
  if (answer == Answer::rival) return finish(nonce, Outcome::rival);
  candidate->second = answer;
  const auto count = [&](Answer wanted) -> size_t {
    return std::ranges::count(candidates, wanted, &std::pair<RouterId, Answer>::second);
  };
  if (count(Answer::yes) >= kOthers) return finish(nonce, Outcome::confirmed);
  if (count(Answer::yes) + count(Answer::none) < kOthers) finish(nonce, Outcome::too_few);
}

}  // namespace tidemesh::leasing
