#include "admin/channels.hpp"

#include <cassert>

namespace tidemesh::admin {
namespace {

// A longer message waits for room in the link's budget, as catch-up does.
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

void Channels::transmit(NeighbourId to) {
  Channel& channel = channels_.at(to);
  const Buffer& message = channel.queue.front();
  const Duration wait = message.size() > kSmall ? mesh_.bulk_ready_at(to) - context_.now : 0s;
  if (wait > 0s) return context_.after(channel.timer, wait, [this, to] { transmit(to); });
  if (channel.attempt == 0) channel.number = next_number_++;
  mesh_.send_bulk(to, encode(Parcel{channel.number, message}));
  context_.count("admin.bytes", message.size());
  const Duration on_air = 1us * (message.size() * 8000 / context_.settings.link_kbps);
  context_.after(channel.timer, mesh_.direct_timeout(to, channel.attempt++) + 2 * on_air,
                 [this, to] { transmit(to); });
}

void Channels::on_message(NeighbourId from, const Parcel& parcel) {
  mesh_.send_request(from, encode(Receipt{parcel.number}));
  uint32_t& last = channels_.at(from).received;
  if (parcel.number <= last) return;
  last = parcel.number;
  listener_.on_parcel(from, parcel.message);
}

void Channels::on_message(NeighbourId from, const Receipt& receipt) {
  Channel& channel = channels_.at(from);
  if (channel.attempt == 0 || receipt.number != channel.number) return;
  channel.attempt = 0;
  channel.timer.cancel();
  channel.queue.pop_front();
  channel.queue.empty() ? listener_.on_idle(from) : transmit(from);
}

}  // namespace tidemesh::admin
