#pragma once

#include <boost/container/flat_map.hpp>

#include "babel/speaker.hpp"
#include "base/token_bucket.hpp"
#include "mesh/audience.hpp"

namespace tidemesh::mesh {

using babel::NeighbourId;
using babel::Use;

// These are walked at every wake, when each node of a tree would be a cache miss.
template <typename T>
using ByNeighbour = boost::container::flat_map<NeighbourId, T>;

// Sends messages, and keeps account of the share of each link, and of each radio, that they take. Only
// express ones are refused: senders of traffic that can wait ask when there is room for it.
class Links {
 public:
  Links(Context& context, babel::Speaker& speaker) : context_(context), speaker_(speaker) {}

  void add(NeighbourId neighbour) { budgets_.insert_or_assign(neighbour, Budget{.added = context_.now}); }
  void remove(NeighbourId neighbour) { budgets_.erase(neighbour); }

  void set_span(uint16_t metric) { span_ = metric; }

  size_t size() const { return budgets_.size(); }

  void send(NeighbourId neighbour, Bytes message);
  // A request for something, which waits for request_ready_at().
  void request(NeighbourId neighbour, Bytes message);
  // For catch-up.
  void send_bulk(NeighbourId neighbour, Bytes message);
  void send_express(NeighbourId neighbour, Bytes message);
  // These wait for letters_ready_at().
  void send_letters(NeighbourId neighbour, Bytes message);
  // These two return true if the message went to all the neighbours.
  bool send_page(NeighbourId neighbour, Bytes page);
  bool repair(NeighbourId neighbour, Bytes batch);
  void set_beacon(Bytes message) { speaker_.set_beacon(message); }
  bool meeting() const { return speaker_.meeting(); }
  void doubt(NeighbourId neighbour) { speaker_.doubt(neighbour, true); }
  // So many requests running have not brought all that is wanted.
  void on_asking_again(NeighbourId neighbour, unsigned times) {
    if (times >= kSeldomLost && !thin(neighbour)) speaker_.doubt_long_frames(neighbour);
  }
  std::vector<RouterId> opening() const { return speaker_.opening(); }
  // Each repair counts as the loss of one of these. The previous batch goes along, if that is cheaper than
  // its repairs would be.
  void send_batch(Bytes batch, Bytes previous, Audience woken);

  // A unicast to the neighbour is about to leave, so another would share its headers.
  bool frame_going(NeighbourId neighbour) const {
    return budgets_.at(neighbour).last_unicast == context_.now;
  }

  // The neighbour keeps losing repairs, so the link is slower than it is said to be.
  void on_congestion(NeighbourId neighbour);

  // A message that left at `sent` waited long, though control took only that `share` of the configured rate.
  void on_full_queue(NeighbourId neighbour, Time sent, double share);

  // Its queue has lately been full, which also explains the loss of long frames.
  bool thin(NeighbourId neighbour) const { return thinness(budgets_.at(neighbour)) > 1; }

  // Between short frames of one kind, whose headers alone could fill a thin link.
  Duration least_gap() const;
  Duration least_gap(NeighbourId neighbour) const;
  // Seconds of the link's time that messages have taken so far.
  double spent(NeighbourId neighbour) const { return budgets_.at(neighbour).spent; }
  double spent_on_bulk(NeighbourId neighbour) const { return budgets_.at(neighbour).spent_on_bulk; }

  RoundTrip round_trip(NeighbourId neighbour) const { return speaker_.round_trip(neighbour); }
  // For the answer to a request, which may be a message of the greatest size.
  Duration timeout(NeighbourId neighbour, unsigned attempt) const;
  // So many routers share the radio that what one has missed, several have.
  bool crowded(NeighbourId neighbour) const;
  Duration grace() const { return speaker_.grace(); }
  Time request_ready_at(NeighbourId neighbour) const;
  Time repair_ready_at(NeighbourId neighbour) const;
  Time letters_ready_at(NeighbourId neighbour) const;
  // When the link will have time that not even a catch-up wants.
  Time spare_at(NeighbourId neighbour) const;
  bool has_slack(NeighbourId neighbour) const;
  Time bulk_ready_at(NeighbourId neighbour) const;
  // For a multicast, which crosses every link.
  Time live_ready_at() const;

 private:
  static constexpr unsigned kSeldomLost = 3;

  // Tokens are seconds of the link's time.
  struct Budget {
    Time added;
    double spent = 0;
    double spent_on_bulk = 0;
    TokenBucket live{0.75, 0.04};
    TokenBucket bulk{0.45, 0.02};
    TokenBucket repairs{0.35, 0.02};  // keeps one neighbour's repairs from crowding out everyone's batches
    TokenBucket express{0.25, 0.1};
    TokenBucket slack{0.13, 0.08};  // what all messages leave of the share that control should keep to
    TokenBucket letters{0.5, 0.1};  // senders repeat theirs, which could stop the batches that answers need
    Time last_large;                // when a message of bulk size last went
    double batches = 10;            // and how many needed repair; a guess at first
    double lost = 2;
    Time last_unicast;
    Time congested;
    double slowdown = 1;  // as of `congested`
    bool full = false;    // a queue showed it, so it holds for messages that cannot wait too
  };

  void multicast(Bytes message, Urgency urgency, Use use, bool own_frame = true);
  void spend(NeighbourId neighbour, Use use, Bytes message);
  bool worth_repeating(Bytes batch) const;
  double slowdown(const Budget& budget) const;
  double thinness(const Budget& budget) const { return budget.full ? slowdown(budget) : 1; }
  double least_slowdown() const;
  double frame_time(Bytes message) const;
  double unicast_time(NeighbourId neighbour, Bytes message) const;
  void charge(Budget& budget, double seconds);

  Context& context_;
  babel::Speaker& speaker_;
  ByNeighbour<Budget> budgets_;
  bool last_was_multicast_ = false;
  uint16_t span_ = 0;  // the metric of the longest route in the district
};

}  // namespace tidemesh::mesh
