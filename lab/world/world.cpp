#include "world/world.hpp"

#include "world/shard.hpp"

namespace tidemesh::lab {

struct World::Parts {
  Parts(const Scenario& scenario, const RunOptions& options) : plan(scenario, options) {}

  Shard& shard_of(RouterIndex router) const { return *seating.shards[seating.shard_of(router)]; }
  Site& site(Time now, RouterIndex router) const {
    Shard& shard = shard_of(router);
    shard.set_now(now);
    return shard.site(router);
  }

  Plan plan;
  Seating seating;
  std::chrono::steady_clock::time_point made = std::chrono::steady_clock::now();
};

Stretch whole_district(const Scenario& scenario) { return {.routers = all_routers(scenario)}; }

World::World(const Scenario& scenario, const RunOptions& options, uint32_t shards, Engine& engine,
             Stretch stretch)
    : parts_(std::make_unique<Parts>(scenario, options)) {
  if (scenario.routers.empty()) throw BadInput("the scenario has no router");
  Seating& seating = parts_->seating;
  seating.stretch = std::move(stretch);
  const std::vector<RouterIndex>& routers = seating.stretch.routers;
  seating.seats.assign(scenario.routers.size(), kNone);
  for (uint32_t seat = 0; seat < routers.size(); ++seat) seating.seats[routers[seat]] = seat;
  seating.shards.resize(std::clamp<size_t>(shards, 1, routers.size()));
  for (uint32_t index = 0; index < seating.shards.size(); ++index) {
    seating.shards[index] = std::make_unique<Shard>(parts_->plan, engine, seating, index);
  }
}

World::~World() = default;

const Plan& World::plan() const { return parts_->plan; }
uint32_t World::shards() const { return parts_->seating.shards.size(); }
uint32_t World::shard_of(RouterIndex router) const { return parts_->seating.shard_of(router); }
Duration World::lookahead() const { return parts_->plan.lookahead; }
uint32_t World::sample() const { return parts_->plan.sample; }

Time World::advance(uint32_t shard, Time until) { return parts_->seating.shards[shard]->advance(until); }
bool World::finished(uint32_t shard) const { return parts_->seating.shards[shard]->finished(); }
std::optional<Time> World::origin(uint32_t shard) const { return parts_->seating.shards[shard]->origin(); }

const Truth& World::truth(Time now, uint32_t shard) {
  parts_->seating.shards[shard]->set_now(now);
  return parts_->seating.shards[shard]->truth();
}

const Tracer& World::tracer(RouterIndex router) const { return parts_->shard_of(router).tracer(); }

void World::transmit(Time now, RouterIndex router, Port port, Bytes frame) {
  parts_->site(now, router).transmit(port, frame);
}

void World::deauthenticate(Time now, RouterIndex router, Mac phone) {
  parts_->site(now, router).access_point().deauthenticate(phone);
}

std::vector<Mac> World::stations(RouterIndex router) const {
  return parts_->shard_of(router).site(router).access_point().stations();
}

Time World::listed_since(RouterIndex router, Mac station) const {
  return parts_->shard_of(router).site(router).access_point().listed_since(station);
}

void World::report(Time now, RouterIndex router, const Event& event) {
  parts_->site(now, router).report(event);
}

void World::dump(Time now, TableDump table) {
  table.t = now - Time{};
  std::erase_if(table.leases, [&](const LeaseView& lease) { return lease.address.value % sample() != 0; });
  table.leases.shrink_to_fit();
  parts_->shard_of(table.router).log().tables.push_back(std::move(table));
}

void World::wake_at(Time when, RouterIndex router, uint32_t token) {
  parts_->shard_of(router).site(router).post(when, letters::EngineWake{token});
}

void World::take_in(Letter letter) {
  if (const RouterIndex to = letter.to; to != kNone) return parts_->shard_of(to).take_in(std::move(letter));
  const auto copy_to_all = [&]<class Body>(const Body& body) {
    if constexpr (std::is_copy_constructible_v<Body>) {
      for (const auto& shard : parts_->seating.shards) shard->take_in({letter.at, letter.stamp, kNone, body});
    }
  };
  std::visit(copy_to_all, letter.body);
}

std::vector<Log> World::take_logs() {
  std::vector<Log> logs(shards());
  for (uint32_t shard = 0; shard < shards(); ++shard) logs[shard] = parts_->seating.shards[shard]->take_log();
  return logs;
}

Record World::take_record() { return record_of(take_logs()); }

Record World::record_of(std::vector<Log> logs) const {
  const Shard& leader = parts_->shard_of(parts_->seating.stretch.conductor);
  const Time origin = leader.origin().value();
  Record record{
      .graceful = parts_->plan.options.routes == RouteMode::anchored,
      .warm_up = origin - Time{},
      .tail = parts_->plan.options.tail,
      .warmed_up = leader.conductor().warmed_up(),
      .wall_seconds = std::chrono::duration<double>(std::chrono::steady_clock::now() - parts_->made).count(),
      .sample = sample(),
      .lightly_probed = parts_->plan.lightly_probed.size()};
  merge_logs(logs, origin, parts_->plan.scenario, record);
  return record;
}

}  // namespace tidemesh::lab
