#pragma once

#include <array>
#include <bitset>
#include <deque>

#include "mesh/links.hpp"
#include "mesh/messages.hpp"

// Reliable, ordered multicast. Receivers ask for what they missed, and nobody acknowledges anything.
namespace tidemesh::mesh {

// How many batches a sender keeps, and so how far a receiver may fall behind.
inline constexpr size_t kRingSize = 256;

class Outbox {
 public:
  Outbox(Context& context, Links& links) : context_(context), links_(links) {}

  Sequence next() const { return next_; }
  // `batch` carries the number next(). A lost last batch leaves no gap to notice, so Hellos carry the number
  // too.
  void send(const Batch& batch, Audience woken = 0);

  void on_request(NeighbourId neighbour, const Request& request);
  void remove(NeighbourId neighbour) { repairs_.erase(neighbour); }
  Time poll();

 private:
  struct Repairs {
    std::deque<Sequence> wanted;
    std::bitset<kRingSize> repaired;  // by place in the ring
  };

  const KeptBatch* find(Sequence sequence) const;
  void repair(NeighbourId neighbour, Repairs& repairs);

  Context& context_;
  Links& links_;
  Sequence next_ = 0;
  bool asked_ = false;  // for a repair that has yet to go
  ByNeighbour<Repairs> repairs_;
  std::array<std::optional<KeptBatch>, kRingSize> ring_;
};

// One neighbour's batches, from a given number on.
class Inbox {
 public:
  Inbox(Context& context, Links& links, NeighbourId neighbour, Sequence first)
      : context_(context), links_(links), neighbour_(neighbour), next_(first) {}

  Sequence next() const { return next_; }
  // Notes that all batches before `end` were sent. False if some of them are beyond repair.
  bool expect(Sequence end);
  // Call expect() first.
  void put(const Batch& batch);
  std::optional<KeptBatch> take();
  // In place of put() and take(), for a batch that comes in its turn while none is awaited.
  bool pass(Sequence sequence);
  bool awaits(Sequence sequence) const;
  size_t backlog() const { return window_.size(); }
  // The link is back, and the time for which it was down does not count.
  void restart();
  // How long the next batch has been known to be missing.
  Duration lag() const { return window_.empty() ? Duration{} : context_.now - window_.front().missed; }

  Time poll();

 private:
  struct Slot {
    std::optional<KeptBatch> batch;
    Time missed;
    Time first_asked;
    Time ask_at;
    unsigned asked = 0;
  };

  Time first_ask() const;
  Duration longest_wait() const;
  size_t index(Sequence sequence) const { return sequence - next_; }

  Context& context_;
  Links& links_;
  NeighbourId neighbour_;
  Sequence next_;
  std::deque<Slot> window_;
  RoundTrip round_trip_{10ms};  // which includes a repair's wait for its turn
};

}  // namespace tidemesh::mesh
