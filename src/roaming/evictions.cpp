#include "roaming/evictions.hpp"

#include <utility>

#include "roaming/silence.hpp"

namespace tidemesh::roaming {
namespace {

// A phone whose request is not answered repeats it, or goes on to DISCOVER, within this time.
constexpr Duration kLongestSilence = 9s;
// RFC 2131, section 4.1: 4 s, give or take one.
constexpr Duration kFirstRepeat = 5s;
// A phone that was thrown off is back within this time.
constexpr Duration kTimeToReturn = 3s;
constexpr Duration kLongestGap = 24s;
constexpr uint8_t kMostWaived = 3;
constexpr Duration kFirstRecallGap = 1s;
constexpr Duration kLongestRecallGap = 256s;

}  // namespace

bool Evictions::prolongs_wait(Duration longer) const {
  const Time over = asked_ + kLongestSilence;
  return over < context_.now + longer && over > context_.now - kTimeToReturn;
}

bool Evictions::may_be_asking() const { return context_.now - kFirstRepeat < associated_; }

void Evictions::evict(Time heard) {
  if (gap_ > 0s && heard <= evicted_) return;
  if (context_.now < spared_until_) return;
  if (context_.now < silent_at(context_, std::max(asked_ + kLongestSilence, evicted_ + gap_))) return;
  evicted_ = context_.now;
  recalling_ = false;
  gap_ = std::clamp(2 * gap_, kTimeToReturn, kLongestGap);
  context_.count("deauthentications");
  context_.host.deauthenticate(phone_);
}

void Evictions::start_afresh() {
  asked_ = Time::min();
  gap_ = {};
}

void Evictions::on_back_with_lease() {
  if (gap_ == 0s || associated_ <= evicted_ || asked_ > evicted_ || gaps_waived_ == kMostWaived) return;
  ++gaps_waived_;
  gap_ = {};
}

void Evictions::recall() {
  if (context_.now > recall_due() + recall_gap_ + kLongestSilence) recall_gap_ = {};
  recalled_ = context_.now;
  recalling_ = true;
  context_.count("stations_cleared");
  context_.host.deauthenticate(phone_);
}

void Evictions::on_here() {
  if (std::exchange(recalling_, false)) context_.host.spare(phone_);
}

void Evictions::on_associated(Time arrived) {
  associated_ = arrived;
  const bool back = arrived < recalled_ + kTimeToReturn;
  recall_gap_ = back ? std::clamp(2 * recall_gap_, kFirstRecallGap, kLongestRecallGap) : Duration{};
}

}  // namespace tidemesh::roaming
