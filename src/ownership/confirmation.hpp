#pragma once

#include "ownership/environment.hpp"

namespace tidemesh::ownership {

// What one exchange knows of the fragment's size. The answer is dated, since an exchange can outlast a cut or
// a merge.
class Confirmation {
 public:
  // Does nothing once the question has been put.
  void ask(Environment& env, Mac phone, Ticket ticket);
  // For the moment of acting: asks again if the answer is stale. True if there is one to act on.
  bool fresh(Environment& env, Mac phone, Ticket ticket);
  void on_answer(const Environment& env, bool by_ten);

  bool by_ten(const Environment& env) const { return state_ == State::ten && env.quorum_in_reach(); }
  bool awaited() const { return state_ == State::asked; }
  bool good(const Environment& env) const { return by_ten(env) && env.now() <= good_until_; }
  bool by_fewer() const { return state_ == State::fewer; }

  auto fields() { return std::tie(state_, routed_, asked_, good_until_); }

 private:
  enum class State : uint8_t { unasked, asked, ten, fewer };

  State state_ = State::unasked;
  bool routed_ = false;  // there were routes to nine others when the answer came
  Time asked_;
  Time good_until_;
};

}  // namespace tidemesh::ownership
