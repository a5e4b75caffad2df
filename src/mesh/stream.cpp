#include "mesh/stream.hpp"

namespace tidemesh::mesh {
namespace {

constexpr size_t kMaxRequested = 64;
// A link may simply be very lossy, and requests that backed off for ever would let its session break.
constexpr Duration kLongestBackoff = 500ms;
// In a crowd, the first to ask usually asks for all.
constexpr Duration kWaitPerNeighbour = 6ms;
// Unicast is rarely lost this many times running, unless a queue is overflowing.
constexpr uint8_t kStrugglingAfter = 2;

}  // namespace

void Outbox::send(const Batch& batch, Audience woken) {
  for (auto& [neighbour, repairs] : repairs_) repairs.repaired.reset(next_ % kRingSize);
  ring_[next_++ % kRingSize].emplace(batch, context_.now);
  const KeptBatch* previous = find(batch.number - 1);
  links_.send_batch(encode(batch), previous ? encode(previous->at(context_.now)) : Buffer(), woken);
  links_.set_beacon(encode(StreamEnd{next_}));
}

const KeptBatch* Outbox::find(Sequence sequence) const {
  const auto& batch = ring_[sequence % kRingSize];
  return next_ - 1 - sequence < kRingSize && batch ? &*batch : nullptr;
}

void Outbox::on_request(NeighbourId neighbour, const Request& request) {
  auto& [wanted, repaired] = repairs_[neighbour];
  asked_ = true;
  for (const Sequence sequence : request.numbers) {
    if (wanted.size() == kRingSize || std::ranges::find(wanted, sequence) != wanted.end()) continue;
    wanted.push_back(sequence);
    // Only a repair that was sent and lost says anything about the link.
    if (request.struggling && repaired[sequence % kRingSize]) links_.on_congestion(neighbour);
  }
}

void Outbox::repair(NeighbourId neighbour, Repairs& repairs) {
  const Sequence sequence = repairs.wanted.front();
  const KeptBatch* batch = find(sequence);
  if (batch == nullptr) {
    repairs.wanted.clear();
    return links_.send(neighbour, encode(Gone{sequence}));
  }
  repairs.wanted.pop_front();
  repairs.repaired.set(sequence % kRingSize);
  context_.count("mesh.repairs");
  if (!links_.repair(neighbour, encode(batch->at(context_.now)))) return;
  for (auto& [other, theirs] : repairs_) std::erase(theirs.wanted, sequence);
}

// The oldest batch goes first, since the neighbours may share one radio's budget.
Time Outbox::poll() {
  if (!asked_) return kNever;
  for (;;) {
    std::pair<Time, int> first{kNever, 0};
    NeighbourId chosen = 0;
    for (const auto& [neighbour, repairs] : repairs_) {
      if (repairs.wanted.empty()) continue;
      const std::pair turn(links_.repair_ready_at(neighbour),
                           static_cast<int>(repairs.wanted.front() - next_));
      if (turn < first) std::tie(first, chosen) = std::pair(turn, neighbour);
    }
    asked_ = first.first != kNever;
    if (first.first > context_.now) return first.first;
    repair(chosen, repairs_.at(chosen));
  }
}

bool Inbox::expect(Sequence end) {
  if (!follows(end, next_)) return true;
  if (index(end) > kRingSize) return false;
  if (index(end) > window_.size())
    window_.resize(index(end), {.missed = context_.now, .ask_at = first_ask()});
  return true;
}

Duration Inbox::longest_wait() const { return std::max(links_.timeout(neighbour_, 1), kLongestBackoff); }

Time Inbox::first_ask() const {
  if (!links_.crowded(neighbour_)) return context_.now;
  return context_.now + context_.random.between(0ms, kWaitPerNeighbour * links_.size());
}

void Inbox::restart() {
  for (Slot& slot : window_)
    slot = {.batch = std::move(slot.batch), .missed = context_.now, .ask_at = first_ask()};
}

bool Inbox::awaits(Sequence sequence) const {
  return index(sequence) < window_.size() && !window_[index(sequence)].batch;
}

bool Inbox::pass(Sequence sequence) {
  if (!window_.empty() || sequence != next_) return false;
  ++next_;
  return true;
}

void Inbox::put(const Batch& batch) {
  if (!awaits(batch.number)) return;
  Slot& slot = window_[index(batch.number)];
  slot.batch.emplace(batch, context_.now);
  // Which request it answers is unknown, so the sample errs on the long side.
  if (slot.asked > 0) round_trip_.sample(std::min(context_.now - slot.first_asked, longest_wait()));
}

std::optional<KeptBatch> Inbox::take() {
  if (window_.empty() || !window_.front().batch) return std::nullopt;
  auto batch = std::move(window_.front().batch);
  window_.pop_front();
  ++next_;
  return batch;
}

Time Inbox::poll() {
  if (window_.empty()) return kNever;
  const Time ready = links_.request_ready_at(neighbour_);
  if (ready > context_.now) return ready;
  Time due = kNever;
  Request request;
  size_t considered = 0;
  for (size_t i = 0; i < window_.size() && considered < kMaxRequested; ++i) {
    Slot& slot = window_[i];
    if (slot.batch) continue;
    ++considered;
    if (slot.ask_at <= context_.now) {
      if (slot.asked == 0) slot.first_asked = context_.now;
      links_.on_asking_again(neighbour_, slot.asked);
      request.struggling |= slot.asked >= kStrugglingAfter;
      slot.ask_at = first_ask() + std::clamp(round_trip_.timeout(slot.asked++), links_.timeout(neighbour_, 0),
                                             longest_wait());
      request.numbers.push_back(next_ + i);
    }
    due = std::min(due, slot.ask_at);
  }
  if (request.struggling) links_.doubt(neighbour_);
  if (!request.numbers.empty()) links_.request(neighbour_, encode(request));
  return due;
}

}  // namespace tidemesh::mesh
