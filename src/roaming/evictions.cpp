#include "roaming/evictions.hpp"

#include <utility>

#include "roaming/silence.hpp"
#include "roaming/whereabouts.hpp"

namespace tidemesh::roaming {
namespace {

// A phone whose request is not answered repeats it, or goes on to DISCOVER, within this time.
constexpr Duration kLongestSilence = 9s;
// A phone that was thrown off is back within this time.
constexpr Duration kTimeToReturn = 3s;
constexpr Duration kLongestGap = 24s;
constexpr uint8_t kMostWaived = 3;

}  // namespace

bool Evictions::prolongs_wait(Duration longer) const {
  const Time over = asked_ + kLongestSilence;
  return over < context_.now + longer && over > context_.now - kTimeToReturn;
}

bool Evictions::may_be_asking() const { return context_.now - kFirstRepeat < associated_; }

void Evictions::evict(Time heard) {
  if (gap_ > 0s && heard <= evicted_) return;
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
  recalling_ = true;
  context_.count("stations_recalled");
  context_.host.deauthenticate(phone_);
}

void Evictions::on_here() {
  if (std::exchange(recalling_, false)) context_.host.spare(phone_);
}

}  // namespace tidemesh::roaming
