#pragma once

#include <functional>

#include "babel/neighbours.hpp"
#include "babel/route_table.hpp"
#include "base/token_bucket.hpp"

namespace tidemesh::babel {

// Sends one neighbour its updates and seqno requests: unicast, paced and acknowledged.
//
// What is queued is "this prefix changed", so the queue is bounded by the table, and a lost batch is
// made good with what is true by then. Batches are numbered in their Acknowledgment Requests, and a
// tidemesh receiver drops one that has been overtaken, so an old update never replaces a newer one.
class Advertiser {
 public:
  using Index = RouteTable::Index;
  // Called when a destination may no longer be owed to this neighbour.
  using Settled = std::function<void(Index)>;

  Advertiser(Context& context, RouteTable& table, const Neighbour& neighbour, uint16_t& batches,
             Settled settled);

  // Queues whatever this neighbour should now be told, if anything.
  void offer(Index index, bool urgent);
  // Queues an update or a retraction, whatever the neighbour is thought to know.
  void answer(Index index);
  void offer_all();
  void request(const SeqnoRequest& request);
  void retract_unknown(const Prefix& prefix);
  // Removes every trace of the neighbour from the table, except its routes.
  void abandon();

  // Plans the acknowledgment of one of the neighbour's batches. False if the batch has been overtaken.
  bool admit(const AckRequest& request);
  void on_ack(const Ack& ack);

  // Gives the chunk to send now, if any.
  std::optional<Buffer> take();
  Time due() const;

 private:
  struct Batch {
    uint16_t number = 0;
    Time sent;
    std::vector<Index> destinations;
  };

  // How one destination stands with this neighbour.
  struct Marks {
    bool told : 1 = false;    // it may hold a route through this router
    bool dirty : 1 = false;   // it is owed an update
    bool urgent : 1 = false;  // the destination is in that queue
    bool bulk : 1 = false;
  };

  Marks marks(Index index) const { return index < marks_.size() ? marks_[index] : Marks{}; }
  void set_marks(Index index, Marks fresh);
  bool wants_route(const Destination& destination) const;
  void enqueue(Index index, bool urgent);
  void requeue_lost();
  Duration timeout() const;
  Time send_at() const;
  void write_batch(Writer& out);
  void write_updates(Writer& out, size_t room, Batch& batch);

  Context& context_;
  RouteTable& table_;
  const Neighbour& neighbour_;
  uint16_t& batches_;  // the last number used; it outlives a session, as old packets do
  Settled settled_;
  TokenBucket bytes_;
  TokenBucket packets_;

  std::vector<Marks> marks_;  // by destination
  // A destination may be in a queue and no longer dirty, or in both queues.
  std::deque<Index> urgent_;
  std::deque<Index> bulk_;
  std::deque<std::variant<SeqnoRequest, Update>> one_offs_;
  std::deque<Batch> in_flight_;
  int backoff_ = 0;

  // A stock neighbour must drop what it had from this router before anything new is sent.
  bool resetting_;
  Centiseconds interval_ = kNoRefresh;
  Time refresh_due_ = kNever;

  Writer acks_;
  Time acks_due_ = kNever;
  std::optional<uint16_t> last_admitted_;
};

}  // namespace tidemesh::babel
