#include "admin/channels.hpp"

#include <cassert>

namespace tidemesh::admin {
namespace {

// A longer parcel waits for room in the link's budget, as catch-up does.
constexpr size_t kSmall = 200;
constexpr Duration kShortTrip = 8ms;
constexpr size_t kWidestWindow = 8;

}  // namespace

void Channels::open(NeighbourId neighbour, RouterId id) { channels_[neighbour].id = id; }

std::vector<NeighbourId> Channels::neighbours() const {
  std::vector<NeighbourId> all;
  all.reserve(channels_.size());
  for (const auto& [neighbour, channel] : channels_) all.push_back(neighbour);
  return all;
}

void Channels::send(NeighbourId to, Buffer message) {
  assert(message.size() <= kMaxMessage);
  const auto found = channels_.find(to);
  if (found == channels_.end() || found->second.queue.size() == kMaxQueued)
    return context_.count("admin.dropped");
  Channel& channel = found->second;
  const bool at_once = idle(to);
  channel.queue.push_back(std::move(message));
  if (at_once) transmit(to);
}

bool Channels::has_room(NeighbourId neighbour, size_t bytes) const {
  size_t size = 0;
  for (const Buffer& message : channels_.at(neighbour).queue) size += message.size();
  return size < bytes;
}

size_t Channels::Channel::messages_before(size_t parcel) const {
  size_t count = 0;
  for (const Packed& each : std::span(under_way).first(parcel)) count += each.messages;
  return count;
}

Duration Channels::on_air(size_t bytes) const { return 1us * (bytes * 8000 / context_.settings.link_kbps); }

// The budget lets parcels take about half of the link's time.
size_t Channels::window(NeighbourId neighbour) const {
  const RoundTrip trip = mesh_.round_trip(neighbour);
  if (!trip.measured()) return 1;
  return std::clamp<size_t>(trip.smoothed() / std::max(2 * on_air(kMaxMessage), kShortTrip), 1,
                            kWidestWindow);
}

bool Channels::idle(NeighbourId neighbour) const {
  const Channel& channel = channels_.at(neighbour);
  return channel.queue.empty() ||
         (channel.messages_before(channel.sent) == channel.queue.size() && channel.sent < window(neighbour));
}

// The next one to go, which is the same as before if it is a repeat.
Channels::Parcel Channels::Channel::next_parcel() const {
  const bool repeat = sent < under_way.size();
  Parcel parcel{.number = repeat ? under_way[sent].number : 0,
                .after = sent > 0 ? under_way[sent - 1].number : 0};
  size_t size = 0;
  for (auto next = std::next(queue.begin(), static_cast<ptrdiff_t>(messages_before(sent)));
       next != queue.end(); ++next) {
    const size_t count = parcel.messages.size();
    // Each further message takes two bytes at most for its length, and the count may take one more.
    const bool fits = count == 0 || size + next->size() + 2 * count + 1 <= kMaxMessage;
    if (repeat ? count == under_way[sent].messages : !fits) break;
    parcel.messages.emplace_back(*next);
    size += next->size();
  }
  return parcel;
}

void Channels::transmit(NeighbourId to) {
  Channel& channel = channels_.at(to);
  if (channel.repeat_at <= context_.now) {
    channel.sent = 0;
    channel.repeat_at = kNever;
    ++channel.timeouts;
  }
  Time ready = kNever;
  while (channel.sent < window(to)) {
    Parcel parcel = channel.next_parcel();
    if (parcel.messages.empty()) break;
    size_t size = 0;
    for (const Bytes message : parcel.messages) size += message.size();
    if (size > kSmall && mesh_.bulk_ready_at(to) > context_.now) {
      ready = mesh_.bulk_ready_at(to);
      break;
    }
    if (channel.sent++ == channel.under_way.size()) {
      parcel.number = next_number_++;
      channel.under_way.push_back({parcel.number, parcel.messages.size()});
    }
    mesh_.send_bulk(to, encode(parcel));
    context_.count("admin.bytes", size);
    channel.repeat_at = context_.now + mesh_.direct_timeout(to, channel.timeouts) + 2 * on_air(size);
  }
  const Time due = std::min(ready, channel.repeat_at);
  due == kNever ? channel.timer.cancel()
                : channel.timer.set(context_.timers, due, [this, to] { transmit(to); });
}

void Channels::on_message(NeighbourId from, const Parcel& parcel) {
  uint32_t& last = channels_.at(from).received;
  if (parcel.after > last) return;
  mesh_.send_request(from, encode(Receipt{parcel.number}));
  if (parcel.number <= last) return;
  last = parcel.number;
  for (const Bytes message : parcel.messages) listener_.on_parcel(from, message);
}

void Channels::on_message(NeighbourId from, const Receipt& receipt) {
  Channel& channel = channels_.at(from);
  const auto last = std::ranges::find(channel.under_way, receipt.number, &Packed::number);
  if (last == channel.under_way.end()) return;
  const size_t arrived = last + 1 - channel.under_way.begin();
  for (size_t count = channel.messages_before(arrived); count > 0; --count) channel.queue.pop_front();
  channel.under_way.erase(channel.under_way.begin(), last + 1);
  channel.sent -= std::min(channel.sent, arrived);
  channel.timeouts = 0;
  if (channel.sent == 0) channel.repeat_at = kNever;
  transmit(from);
  if (idle(from)) listener_.on_idle(from);
}

}  // namespace tidemesh::admin
