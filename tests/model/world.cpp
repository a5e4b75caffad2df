#include "model/world.hpp"

#include "model/hash.hpp"

namespace tidemesh::model {

Claim recalled(Claim record) {
  if (!record.recalled() && record.state != Claim::State::lent)
    record.deadline = {1, static_cast<table::Stamp>((record.until - Time{}) / table::Ticks(1))};
  return record;
}

Ipv4 address_at(uint32_t index) { return {0x6440'0002 + index}; }

Mac mac_of(Index phone) { return {{2, 0, 0, 0, 0, phone}}; }

uint32_t hardware_of(Index router) {
  static const auto kHardware = [] {
    std::array<std::vector<uint32_t>, kAddresses> by_point;
    for (uint32_t hardware = 1; by_point[0].empty() || by_point[1].size() < 2; ++hardware) {
      const RouterId id = RouterId::first_of(hardware);
      by_point.at(ownership::Ring(address_at(0), kAddresses, id).owned_by(id).first).push_back(hardware);
    }
    return std::array{by_point[0][0], by_point[1][1], by_point[1][0]};
  }();
  return kHardware.at(router);
}

Router::Router(RouterId name) : id(name), ring(address_at(0), kAddresses, name) {}

uint64_t World::hash() const {
  uint64_t sum = Hash::of(std::tie(phones, cut_off, now, left, history));
  for (const auto& router : routers) sum = mix(sum + router->hash);
  for (const auto& each : pending) sum = mix(sum + each->hash);
  return sum;
}

std::optional<Index> World::running(RouterId id) const {
  for (Index index = 0; index < kRouters; ++index) {
    if (routers[index]->id == id && routers[index]->up) return index;
  }
  return std::nullopt;
}

bool World::joined(Index a, Index b) const {
  return routers[a]->up && routers[b]->up && (a == b || (cut_off != a && cut_off != b));
}

}  // namespace tidemesh::model
