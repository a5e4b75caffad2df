#include "mesh/stream.hpp"

namespace tidemesh::mesh {
namespace {

constexpr size_t kMaxRequested = 64;
// A link may simply be very lossy, and requests that backed off for ever would let its session break.
constexpr Duration kLongestBackoff = 500ms;
// In a crowd, the first to ask usually asks for all.
constexpr Duration kWaitPerNeighbour = 4ms;
// Unicast is rarely lost this many times running, unless a queue is overflowing.
constexpr uint8_t kStrugglingAfter = 2;

}  // namespace

void Outbox::send(Bytes batch, Urgency urgency) {
  for (auto& [neighbour, repairs] : repairs_) repairs.repaired.reset(next_ % kRingSize);
  ring_[next_++ % kRingSize] = Buffer(batch.begin(), batch.end());
  links_.send_batch(batch, urgency);
  links_.set_beacon(begin(Message::mark).u16(next_).bytes());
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

Time Outbox::poll() {
  Time due = kNever;
  for (auto& [neighbour, repairs] : repairs_) {
    auto& wanted = repairs.wanted;
    while (!wanted.empty() && links_.repair_ready_at(neighbour) <= context_.now) {
      if (const Buffer* batch = find(wanted.front())) {
        const Sequence sequence = wanted.front();
        wanted.pop_front();
        repairs.repaired.set(sequence % kRingSize);
        context_.count("mesh.repairs");
        if (!links_.repair(neighbour, *batch)) continue;
        for (auto& [other, theirs] : repairs_) std::erase(theirs.wanted, sequence);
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
  if (index(end) > window_.size()) window_.resize(index(end), {.missed = context_.now, .ask_at = first_ask()});
  return true;
}

Duration Inbox::longest_wait() const { return std::max(links_.timeout(neighbour_, 1), kLongestBackoff); }

Time Inbox::first_ask() const {
  if (!links_.crowded()) return context_.now;
  return context_.now + context_.random.between(0ms, kWaitPerNeighbour * links_.size());
}

void Inbox::restart() {
  for (Slot& slot : window_) slot = {.batch = std::move(slot.batch), .missed = context_.now, .ask_at = first_ask()};
}

bool Inbox::awaits(Sequence sequence) const {
  return index(sequence) < window_.size() && window_[index(sequence)].batch.empty();
}

void Inbox::put(Sequence sequence, Bytes batch) {
  if (!awaits(sequence)) return;
  Slot& slot = window_[index(sequence)];
  slot.batch.assign(batch.begin(), batch.end());
  // Which request it answers is unknown, so the sample errs on the long side.
  if (slot.asked > 0) round_trip_.sample(std::min(context_.now - slot.first_asked, longest_wait()));
}

std::optional<Buffer> Inbox::take() {
  if (window_.empty() || window_.front().batch.empty()) return std::nullopt;
  Buffer batch = std::move(window_.front().batch);
  window_.pop_front();
  ++next_;
  return batch;
}

Time Inbox::poll() {
  if (window_.empty()) return kNever;
  const Time ready = links_.request_ready_at(neighbour_);
  if (ready > context_.now) return ready;
  Time due = kNever;
  Writer missing;
  bool repeated = false;
  bool struggling = false;
  size_t considered = 0;
  for (size_t i = 0; i < window_.size() && considered < kMaxRequested; ++i) {
    Slot& slot = window_[i];
    if (!slot.batch.empty()) continue;
    ++considered;
    if (slot.ask_at <= context_.now) {
      if (slot.asked == 0) slot.first_asked = context_.now;
      repeated |= slot.asked > 0;
      struggling |= slot.asked >= kStrugglingAfter;
      slot.ask_at = first_ask() + std::clamp(round_trip_.timeout(slot.asked++), links_.timeout(neighbour_, 0), longest_wait());
      missing.u16(next_ + i);
    }
    due = std::min(due, slot.ask_at);
  }
  if (!missing.empty()) {
    if (repeated) links_.doubt(neighbour_);
    links_.request(neighbour_, begin(Message::request).u8(struggling).put(missing.bytes()).bytes());
  }
  return due;
}

}  // namespace tidemesh::mesh
