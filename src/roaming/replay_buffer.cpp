#include "roaming/replay_buffer.hpp"

namespace tidemesh::roaming {
namespace {

// A phone that was sending shows by its silence when it left. Any other is taken to have been off the air for
// the usual time: a longer guess would send it more packets twice.
constexpr Duration kUsualDark = 50ms;
constexpr Duration kLongestDark = 250ms;
// Frames wait in the access radio, so the phone can be heard after one that it never got.
constexpr Duration kRadioQueue = 10ms;

}  // namespace

void ReplayBuffer::add(Time delivered, Mac phone, Ipv4 address, Bytes frame) {
  copies_.push_back({delivered, phone, address, {frame.begin(), frame.end()}});
  bytes_ += frame.size() + kOverhead;
  while (bytes_ > kMaxBytes) drop_oldest();
  expire(delivered);
}

void ReplayBuffer::expire(Time now) {
  while (!copies_.empty() && copies_.front().delivered < now - kLifetime) drop_oldest();
}

void ReplayBuffer::drop_oldest() {
  bytes_ -= copies_.front().frame.size() + kOverhead;
  copies_.pop_front();
}

std::vector<Buffer> ReplayBuffer::take(const Departure& departure, std::optional<Time> heard) {
  const bool was_sending = heard && *heard > departure.seen_elsewhere - kLongestDark;
  const Time left = was_sending ? *heard - kRadioQueue : departure.seen_elsewhere - kUsualDark;
  const auto is_its = [&](const Copy& copy) {
    return copy.phone == departure.phone && copy.address == departure.address;
  };
  std::vector<Buffer> missed;
  for (Copy& copy : copies_) {
    if (!is_its(copy)) continue;
    bytes_ -= copy.frame.size() + kOverhead;
    if (copy.delivered >= left) missed.push_back(std::move(copy.frame));
  }
  std::erase_if(copies_, is_its);
  return missed;
}

}  // namespace tidemesh::roaming
