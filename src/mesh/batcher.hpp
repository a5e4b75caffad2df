#pragma once

#include "mesh/publisher.hpp"
#include "mesh/rarity.hpp"
#include "mesh/stream.hpp"
#include "mesh/tempo.hpp"

namespace tidemesh::mesh {

// Decides when a batch goes, and fills it with route changes and the listener's news.
class Batcher {
 public:
  Batcher(Context& context, Links& links, Outbox& outbox, Publisher& publisher, Mesh::Listener& listener)
      : context_(context), links_(links), outbox_(outbox), publisher_(publisher), listener_(listener) {}

  // From now on, every batch tells the neighbours to route round this router.
  void drain() { draining_ = drain_unsaid_ = true; }
  bool draining() const { return draining_; }

  // `span` is the metric of the longest route in the district. Every batch passes it on.
  void set_district(size_t routers, uint16_t span) {
    tempo_.set_district(routers, span_ = span, links_.size());
  }
  Time poll();

 private:
  Audience to_wake() const { return !held_.empty() || drain_unsaid_ ? kEveryone : publisher_.to_wake(); }
  bool routes_urgent() const { return to_wake() != 0; }
  Time urgent_at(const TokenBucket& allowance, Duration gap) const;
  Time due();
  void send();

  Context& context_;
  Links& links_;
  Outbox& outbox_;
  Publisher& publisher_;
  Mesh::Listener& listener_;

  EntryWriter entries_;
  Writer held_;  // the listener's news, until the anchors that it names are defined
  Tempo tempo_{context_.now};
  uint16_t span_ = 0;
  Time routine_at_ = kNever;
  bool left_over_ = false;  // the last batch had no room for all that was waiting
  TokenBucket urgent_routes_{40, 60};
  TokenBucket urgent_news_{30, 20};
  Rarity rarity_;
  bool draining_ = false;
  bool drain_unsaid_ = false;
};

}  // namespace tidemesh::mesh
