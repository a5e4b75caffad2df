#pragma once

#include <mutex>

#include "scenario/truth.hpp"
#include "world/agenda.hpp"
#include "world/air.hpp"
#include "world/conductor.hpp"
#include "world/log.hpp"
#include "world/plan.hpp"
#include "world/site.hpp"
#include "world/tracer.hpp"

namespace tidemesh::lab {

// A World's routers are dealt out to its shards in turn, so that a crowd's work is shared by all.
struct Seating {
  Stretch stretch;
  std::vector<uint32_t> seats;  // each router's position in the stretch, or kNone
  std::vector<std::unique_ptr<Shard>> shards;

  // kNone if the router is in another World.
  uint32_t shard_of(RouterIndex router) const {
    return seats[router] == kNone ? kNone : seats[router] % static_cast<uint32_t>(shards.size());
  }
};

// Some sites, their agenda, and a copy of what every site must know.
class Shard {
 public:
  // Seating::shards has its final size.
  Shard(const Plan& plan, Engine& engine, const Seating& seating, uint32_t index);

  const Plan& plan() const { return plan_; }
  Engine& engine() const { return engine_; }
  Log& log() { return log_; }
  const Tracer& tracer() const { return tracer_; }
  Site& site(RouterIndex router) { return *sites_[seating_.seats[router] / outboxes_.size()]; }
  RouterIndex conductor_at() const { return seating_.stretch.conductor; }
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
    const Time at =
        now_ + plan_.notice_to_all(std::is_same_v<Body, letters::Address> ? kWaitForCompany : 0ms);
    for (uint32_t shard = 0; shard < outboxes_.size(); ++shard) post(shard, {at, stamp, kNone, body});
    if (seating_.stretch.send) seating_.stretch.send({at, stamp, kNone, body});
  }
  // From any thread.
  void take_in(Letter letter);
  Time advance(Time until);
  // Once, at the end.
  Log take_log();
  void on_site_ended() { ++sites_ended_; }
  bool finished() const { return sites_ended_ == sites_.size(); }

 private:
  void post(uint32_t shard, Letter letter);
  void look_ahead();
  void collect_mail();
  Time send_mail();
  void open(Letter& letter);

  const Plan& plan_;
  Engine& engine_;
  const Seating& seating_;
  const uint32_t index_;
  Time now_;
  std::optional<Time> origin_;
  Truth truth_;
  std::vector<Ipv4> addresses_;
  Log log_;
  Tracer tracer_;
  Agenda agenda_;
  std::vector<std::vector<Letter>> outboxes_;
  std::vector<uint32_t> addressees_;  // the shards whose outboxes are not empty
  std::vector<Letter> collected_;
  std::vector<std::unique_ptr<Site>> sites_;
  size_t sites_ended_ = 0;
  std::unique_ptr<Conductor> conductor_;  // in one shard of the district
  std::unique_ptr<Air> air_;              // beside the conductor, if the links share a channel

  alignas(64) std::mutex inbox_lock_;
  std::vector<Letter> inbox_;
};

template <class Body>
void Site::broadcast(const Body& body) {
  shard_.broadcast(stamp(), body);
}

}  // namespace tidemesh::lab
