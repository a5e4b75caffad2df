#include "ownership/confirmation.hpp"

namespace tidemesh::ownership {
namespace {

// Time for a phone to take up an offer.
constexpr Duration kShortestLife = 100ms;

}  // namespace

void Confirmation::ask(Environment& env, Mac phone, Ticket ticket) {
  if (state_ != State::unasked) return;
  asked_ = env.now();
  if (!env.quorum_in_reach()) return on_answer(env, false);
  state_ = State::asked;
  env.confirm(phone, ticket);
}

bool Confirmation::fresh(Environment& env, Mac phone, Ticket ticket) {
  const bool aged = env.now() > good_until_ && env.keeps(Safeguard::dated_answer);
  if (state_ != State::asked && (aged || env.quorum_in_reach() != routed_)) state_ = State::unasked;
  ask(env, phone, ticket);
  return state_ != State::asked;
}

// An answer is good for as long again as it took, since a second would be no newer by the time that it came.
void Confirmation::on_answer(const Environment& env, bool by_ten) {
  routed_ = env.quorum_in_reach();
  state_ = by_ten && routed_ ? State::ten : State::fewer;
  good_until_ = env.now() + std::max(env.now() - asked_, kShortestLife);
}

}  // namespace tidemesh::ownership
