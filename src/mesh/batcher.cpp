#include "mesh/batcher.hpp"

#include <cassert>

namespace tidemesh::mesh {
namespace {

constexpr Duration kUrgentGap = 2ms;
// How long a routine route change waits for a batch that is going anyway.
constexpr Duration kRoutineDelay = 250ms;

constexpr Duration kUrgentReminder = 8ms;
constexpr Duration kLiveReminder = kBatchInterval + 15ms;
constexpr Duration kRoutineReminder = kRoutineDelay + 100ms;

// What is left after the type, the number and the entries' length.
constexpr size_t kRoom = babel::kMaxMessage - 5;
constexpr size_t kLeastUsefulRoom = 200;

}  // namespace

Time Batcher::urgent_at(const TokenBucket& allowance) const {
  return std::clamp(allowance.ready_at(context_.now, 1), last_ + kUrgentGap, last_ + kBatchInterval);
}

Time Batcher::due() {
  if (publisher_.has_routine()) routine_at_ = std::min(routine_at_, context_.now + kRoutineDelay);
  Time at = routine_at_;
  if (routes_urgent()) at = std::min(at, urgent_at(urgent_routes_));
  const News news = listener_.news();
  if (news == News::urgent) at = std::min(at, urgent_at(urgent_news_));
  if (news != News::none) at = std::min(at, left_over_ ? last_ : last_ + kBatchInterval);
  return at > context_.now ? at : links_.live_ready_at();
}

void Batcher::send() {
  const Time now = context_.now;
  const News news = listener_.news();
  const bool urgent = (routes_urgent() && urgent_routes_.try_spend(now)) ||
                      (news == News::urgent && urgent_news_.try_spend(now));

  EntryWriter entries;
  publisher_.write_changes(entries, publisher_.owes_definitions() ? kRoom : kRoom - held_.size());
  const size_t room = std::min(kRoom - entries.size(), kMaxPayload);
  bool stuck = false;
  if (news != News::none && held_.empty() && !publisher_.owes_definitions() && room >= kLeastUsefulRoom) {
    listener_.write_batch(held_, room);
    assert(held_.size() <= room);
    stuck = held_.empty();
  }
  const bool release = !publisher_.owes_definitions() && entries.size() + held_.size() <= kRoom;

  last_ = now;
  left_over_ = !stuck && listener_.news() != News::none;
  if (!publisher_.has_routine()) routine_at_ = kNever;
  if (entries.size() == 0 && (held_.empty() || !release) && !drain_unsaid_) return;

  Writer batch = begin(draining_ ? Message::draining_batch : Message::batch);
  entries.finish(batch.u16(outbox_.next()));
  if (release) batch.put(std::exchange(held_, {}).bytes());
  drain_unsaid_ = false;
  const Duration reminder = news == News::none && !routes_urgent() ? kRoutineReminder : kLiveReminder;
  outbox_.send(batch.bytes(), urgent ? kUrgentReminder : reminder);
  context_.count("mesh.batches");
  context_.count("mesh.route_bytes", entries.size());
}

Time Batcher::poll() {
  // A router with no neighbour has no budget to stop it, so one call does a bounded amount.
  for (int sent = 0; sent < 16; ++sent) {
    const Time at = due();
    if (at > context_.now) return at;
    send();
  }
  return context_.now + kUrgentGap;
}

}  // namespace tidemesh::mesh
