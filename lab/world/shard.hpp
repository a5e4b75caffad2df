#pragma once

#include <mutex>

#include "scenario/truth.hpp"
#include "world/agenda.hpp"
#include "world/conductor.hpp"
#include "world/log.hpp"
#include "world/plan.hpp"
#include "world/site.hpp"
#include "world/tracer.hpp"

namespace tidemesh::lab {

// Some sites, their agenda, and a copy of what every site must know.
class Shard {
 public:
  // Routers are dealt out in turn, so that a crowd's work is shared by all. `all` has its final size.
  Shard(const Plan& plan, Engine& engine, std::vector<std::unique_ptr<Shard>>& all, uint32_t index);

  const Plan& plan() const { return plan_; }
  Engine& engine() const { return engine_; }
  Log& log() { return log_; }
  const Tracer& tracer() const { return tracer_; }
  Site& site(RouterIndex router) { return *sites_[router / all_.size()]; }
  const Conductor& conductor() const { return *conductor_; }

  Time now() const { return now_; }
  void set_now(Time now) { now_ = now; }
  const std::optional<Time>& origin() const { return origin_; }
  // The scenario's time, which is far back until time 0 is known.
  Duration elapsed() const { return origin_ ? now_ - *origin_ : -24h; }
  Time when(Duration t) const { return origin_ ? *origin_ + t : kNever; }
  const Truth& truth();
  Ipv4 address_of(PhoneIndex phone) const { return addresses_[phone]; }

  void post(Letter letter);
  template <class Body>
  void broadcast(uint64_t stamp, const Body& body) {
    for (uint32_t shard = 0; shard < all_.size(); ++shard)
      post(shard, {now_ + plan_.lookahead, stamp, kNone, body});
  }
  Time advance(Time until);
  void on_site_ended() { ++sites_ended_; }
  bool finished() const { return sites_ended_ == sites_.size(); }

 private:
  void post(uint32_t shard, Letter letter);
  void collect_mail();
  Time send_mail();
  void open(Letter& letter);

  const Plan& plan_;
  Engine& engine_;
  std::vector<std::unique_ptr<Shard>>& all_;
  const uint32_t index_;
  Time now_;
  std::optional<Time> origin_;
  Truth truth_;
  std::vector<Ipv4> addresses_;
  Log log_;
  Tracer tracer_;
  Agenda agenda_;
  std::vector<std::vector<Letter>> outboxes_;
  std::vector<Letter> collected_;
  std::vector<std::unique_ptr<Site>> sites_;
  size_t sites_ended_ = 0;
  std::unique_ptr<Conductor> conductor_;  // in shard 0

  alignas(64) std::mutex inbox_lock_;
  std::vector<Letter> inbox_;
};

template <class Body>
void Site::broadcast(const Body& body) {
  shard_.broadcast(stamp(), body);
}

}  // namespace tidemesh::lab
