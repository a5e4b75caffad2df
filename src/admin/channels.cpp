#include "admin/channels.hpp"

#include <cassert>

namespace tidemesh::admin {
namespace {

// A longer parcel waits for room in the link's budget, as catch-up does.
constexpr size_t kSmall = 200;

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
  channel.queue.push_back(std::move(message));
  if (channel.queue.size() == 1) transmit(to);
}

bool Channels::has_room(NeighbourId neighbour, size_t bytes) const {
  size_t size = 0;
  for (const Buffer& message : channels_.at(neighbour).queue) size += message.size();
  return size < bytes;
}

void Channels::transmit(NeighbourId to) {
  Channel& channel = channels_.at(to);
  Parcel parcel;
  size_t size = 0;
  for (const Buffer& message : channel.queue) {
    const size_t count = parcel.messages.size();
    // Each further message takes two bytes at most for its length, and the count may take one more.
    const bool fits = count == 0 || size + message.size() + 2 * count + 1 <= kMaxMessage;
    if (channel.attempt == 0 ? !fits : count == channel.packed) break;
    parcel.messages.emplace_back(message);
    size += message.size();
  }
  const Duration wait = size > kSmall ? mesh_.bulk_ready_at(to) - context_.now : 0s;
  if (wait > 0s) return context_.after(channel.timer, wait, [this, to] { transmit(to); });
  if (channel.attempt == 0) channel.number = next_number_++;
  channel.packed = parcel.messages.size();
  parcel.number = channel.number;
  mesh_.send_bulk(to, encode(parcel));
  context_.count("admin.bytes", size);
  const Duration on_air = 1us * (size * 8000 / context_.settings.link_kbps);
  context_.after(channel.timer, mesh_.direct_timeout(to, channel.attempt++) + 2 * on_air,
                 [this, to] { transmit(to); });
}

void Channels::on_message(NeighbourId from, const Parcel& parcel) {
  mesh_.send_request(from, encode(Receipt{parcel.number}));
  uint32_t& last = channels_.at(from).received;
  if (parcel.number <= last) return;
  last = parcel.number;
  for (const Bytes message : parcel.messages) listener_.on_parcel(from, message);
}

void Channels::on_message(NeighbourId from, const Receipt& receipt) {
  Channel& channel = channels_.at(from);
  if (channel.attempt == 0 || receipt.number != channel.number) return;
  channel.attempt = 0;
  channel.timer.cancel();
  for (; channel.packed > 0; --channel.packed) channel.queue.pop_front();
  channel.queue.empty() ? listener_.on_idle(from) : transmit(from);
}

}  // namespace tidemesh::admin
