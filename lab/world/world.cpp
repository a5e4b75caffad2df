#include "world/world.hpp"

#include "world/shard.hpp"

namespace tidemesh::lab {

struct World::Parts {
  Parts(const Scenario& scenario, const RunOptions& options) : plan(scenario, options) {}

  Shard& shard_of(RouterIndex router) const { return *shards[router % shards.size()]; }
  Site& site(Time now, RouterIndex router) const {
    Shard& shard = shard_of(router);
    shard.set_now(now);
    return shard.site(router);
  }

  Plan plan;
  std::vector<std::unique_ptr<Shard>> shards;
  std::chrono::steady_clock::time_point made = std::chrono::steady_clock::now();
};

World::World(const Scenario& scenario, const RunOptions& options, uint32_t shards, Engine& engine)
    : parts_(std::make_unique<Parts>(scenario, options)) {
  if (scenario.routers.empty()) throw BadInput("the scenario has no router");
  parts_->shards.resize(std::clamp<size_t>(shards, 1, scenario.routers.size()));
  for (uint32_t index = 0; index < parts_->shards.size(); ++index) {
    parts_->shards[index] = std::make_unique<Shard>(parts_->plan, engine, parts_->shards, index);
  }
}

World::~World() = default;

uint32_t World::shards() const { return parts_->shards.size(); }
uint32_t World::shard_of(RouterIndex router) const { return router % shards(); }
Duration World::lookahead() const { return parts_->plan.lookahead; }
uint32_t World::sample() const { return parts_->plan.sample; }

Time World::advance(uint32_t shard, Time until) { return parts_->shards[shard]->advance(until); }
bool World::finished(uint32_t shard) const { return parts_->shards[shard]->finished(); }
std::optional<Time> World::origin(uint32_t shard) const { return parts_->shards[shard]->origin(); }

const Truth& World::truth(Time now, uint32_t shard) {
  parts_->shards[shard]->set_now(now);
  return parts_->shards[shard]->truth();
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

Record World::take_record() {
  const Scenario& scenario = parts_->plan.scenario;
  const Time origin = parts_->shards[0]->origin().value();
  Record record{
      .warm_up = origin - Time{},
      .tail = parts_->plan.options.tail,
      .warmed_up = parts_->shards[0]->conductor().warmed_up(),
      .wall_seconds = std::chrono::duration<double>(std::chrono::steady_clock::now() - parts_->made).count(),
      .sample = sample(),
      .lightly_probed = parts_->plan.lightly_probed.size()};
  std::vector<Log*> logs;
  logs.reserve(shards());
  for (const auto& shard : parts_->shards) logs.push_back(&shard->log());
  merge_logs(logs, origin, scenario.phones.size(), record);
  record.links.resize(scenario.links.size());
  for (RouterIndex router = 0; router < scenario.routers.size(); ++router) {
    parts_->shard_of(router).site(router).radio().hand_over_use(record);
  }
  return record;
}

}  // namespace tidemesh::lab
