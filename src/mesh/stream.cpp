#include "mesh/stream.hpp"

namespace tidemesh::mesh {
namespace {

// Just before Babel would send a Hello anyway, so it costs hardly anything.
constexpr Duration kReminder = 90ms;
constexpr unsigned kEagerReminders = 16;
constexpr Duration kIdleReminder = 2s;

constexpr size_t kMaxRequested = 64;
constexpr Duration kLongestRetry = 500ms;
// Unicast is rarely lost this many times running, unless a queue is overflowing.
constexpr uint8_t kStrugglingAfter = 2;

}  // namespace

void Outbox::send(Bytes batch, Urgency urgency) {
  for (auto& [neighbour, repairs] : repairs_) repairs.repaired.reset(next_ % kRingSize);
  ring_[next_++ % kRingSize] = Buffer(batch.begin(), batch.end());
  links_.send_batch(batch, urgency);
  reminders_ = 0;
  remind_at_ = context_.now + kReminder;
}

const Buffer* Outbox::find(Sequence sequence) const {
  const Buffer& batch = ring_[sequence % kRingSize];
  return static_cast<Sequence>(next_ - 1 - sequence) < kRingSize && !batch.empty() ? &batch : nullptr;
}

bool Outbox::on_request(NeighbourId neighbour, Reader& in) {
  const bool struggling = in.u8() != 0;
  if (in.empty() || in.size() % sizeof(Sequence) != 0) return false;
  auto& [wanted, repaired] = repairs_[neighbour];
  while (!in.empty() && wanted.size() < kRingSize) {
    const Sequence sequence = in.u16();
    if (std::ranges::find(wanted, sequence) != wanted.end()) continue;
    wanted.push_back(sequence);
    // Only a repair that was sent and lost says anything about the link.
    if (struggling && repaired[sequence % kRingSize]) links_.on_congestion(neighbour);
  }
  return true;
}

void Outbox::remind() {
  links_.multicast(begin(Message::mark).u16(next_).bytes(), Urgency::routine);
  context_.count("mesh.reminders");
  remind_at_ = context_.now + (++reminders_ < kEagerReminders ? kReminder : kIdleReminder);
}

Time Outbox::poll() {
  if (remind_at_ <= context_.now) remind();
  Time due = remind_at_;
  for (auto& [neighbour, repairs] : repairs_) {
    auto& wanted = repairs.wanted;
    while (!wanted.empty() && links_.repair_ready_at(neighbour) <= context_.now) {
      if (const Buffer* batch = find(wanted.front())) {
        links_.repair(neighbour, *batch);
        repairs.repaired.set(wanted.front() % kRingSize);
        context_.count("mesh.repairs");
        wanted.pop_front();
      } else {
        links_.send(neighbour, begin(Message::gone).u16(wanted.front()).bytes());
        wanted.clear();
      }
    }
    if (!wanted.empty()) due = std::min(due, links_.repair_ready_at(neighbour));
  }
  return due;
}

bool Inbox::expect(Sequence end) {
  if (!babel::newer(end, next_)) return true;
  if (index(end) > kRingSize) return false;
  if (index(end) > window_.size())
    window_.resize(index(end), {.missed = context_.now, .ask_at = context_.now});
  return true;
}

bool Inbox::awaits(Sequence sequence) const {
  return index(sequence) < window_.size() && window_[index(sequence)].batch.empty();
}

void Inbox::put(Sequence sequence, Bytes batch) {
  if (!awaits(sequence)) return;
  Slot& slot = window_[index(sequence)];
  slot.batch.assign(batch.begin(), batch.end());
  if (slot.asked > 0)
    round_trip_ += (std::min(context_.now - slot.first_asked, kLongestRetry) - round_trip_) / 8;
}

std::optional<Buffer> Inbox::take() {
  if (window_.empty() || window_.front().batch.empty()) return std::nullopt;
  Buffer batch = std::move(window_.front().batch);
  window_.pop_front();
  ++next_;
  return batch;
}

Time Inbox::poll() {
  Time due = kNever;
  Writer missing;
  bool struggling = false;
  size_t considered = 0;
  for (size_t i = 0; i < window_.size() && considered < kMaxRequested; ++i) {
    Slot& slot = window_[i];
    if (!slot.batch.empty()) continue;
    ++considered;
    if (slot.ask_at <= context_.now) {
      if (slot.asked == 0) slot.first_asked = context_.now;
      struggling |= slot.asked >= kStrugglingAfter;
      slot.ask_at = context_.now + std::min((2 * round_trip_ + 10ms) * (1 << slot.asked), kLongestRetry);
      slot.asked = std::min(slot.asked + 1, 6);
      missing.u16(next_ + i);
    }
    due = std::min(due, slot.ask_at);
  }
  if (!missing.empty()) {
    links_.send(neighbour_, begin(Message::request).u8(struggling).put(missing.bytes()).bytes());
  }
  return due;
}

}  // namespace tidemesh::mesh
