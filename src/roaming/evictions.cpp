#include "roaming/evictions.hpp"

namespace tidemesh::roaming {
namespace {

// A phone whose request is not answered repeats it, or goes on to DISCOVER, within this time.
constexpr Duration kLongestSilence = 9s;
constexpr Duration kFirstGap = 3s;
constexpr unsigned kMostDoublings = 3;

// A phone that was thrown off is back within this time.
constexpr Duration kTimeToReturn = 3s;
constexpr Duration kFirstRecallGap = 1s;
constexpr Duration kLongestRecallGap = 256s;

}  // namespace

void Evictions::forget_request(Mac phone, Time before) {
  const auto found = entries_.find(phone);
  if (found != entries_.end() && found->second.asked < before) found->second.asked = Time::min();
}

bool Evictions::prolongs_wait(Mac phone, Duration longer) const {
  const auto found = entries_.find(phone);
  if (found == entries_.end()) return false;
  const Time over = found->second.asked + kLongestSilence;
  return over < context_.now + longer && over > context_.now - kFirstGap;
}

void Evictions::evict(Mac phone, Time heard) {
  Entry& entry = entries_[phone];
  if (entry.asked > context_.now - kLongestSilence) return;
  if (entry.times > 0) {
    const Duration gap = kFirstGap * (1 << std::min(entry.times - 1, kMostDoublings));
    if (heard <= entry.evicted || context_.now < entry.evicted + gap) return;
  }
  entry.evicted = context_.now;
  ++entry.times;
  context_.count("deauthentications");
  context_.host.deauthenticate(phone);
}

void Recalls::on_thrown_off(Time now) {
  if (now > due() + gap_ + 3 * kTimeToReturn) gap_ = {};
  last_ = now;
}

void Recalls::on_associated(Time now) {
  gap_ = now < last_ + kTimeToReturn ? std::clamp(2 * gap_, kFirstRecallGap, kLongestRecallGap) : Duration{};
}

}  // namespace tidemesh::roaming
