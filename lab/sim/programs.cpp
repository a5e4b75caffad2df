#include "sim/programs.hpp"

#include <fmt/format.h>

#include "sim/helpers.hpp"

// What linux/bpf/kernel.hpp and maps.hpp leave to the simulator.
namespace {

namespace helpers = tidemesh::lab::helpers;

std::vector<tidemesh::lab::MapShape> shapes{
    {".bss", BPF_MAP_TYPE_ARRAY, 1, sizeof(uint32_t), sizeof(tidemesh::bpf::Tables)}};

helpers::MapNumber declare(const tidemesh::lab::MapShape& shape) {
  shapes.push_back(shape);
  return {shapes.size() - 1};
}

template <int Id, typename Result = long, typename... Arguments>
inline Result helper(Arguments... arguments) {
  return static_cast<Result>(call(helpers::Id<Id>{}, arguments...));
}

inline __u32 priority_of(const __sk_buff* frame) { return frame->priority; }

}  // namespace

#define SIMULATED_KERNEL
#define SECTION(name)
#define VERIFIED_ONCE static inline
#define MAP(name, kind, flags, entries, Key, Value) \
  static helpers::MapNumber name = declare({#name, kind, entries, sizeof(Key), sizeof(Value)})
#define RING(name, bytes) static size_t name = bytes
#define tables (*helpers::running->tables)
#define has_uplink helpers::running->border

// The programs answer to the warnings of the compiler for BPF.
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wshadow"
#ifndef __clang__
#pragma GCC diagnostic ignored "-Wmaybe-uninitialized"
#pragma GCC diagnostic ignored "-Wextra"
#endif
#include "linux/bpf/programs.bpf.cpp"  // NOLINT(bugprone-suspicious-include)
#pragma GCC diagnostic pop

namespace tidemesh::lab {

Programs::Programs(const Pool& pool, bool border) : border_(border), alerts_(::alerts) {
  const std::map<std::string, uint32_t> sizes = os::Maps::sizes(pool, bindings());
  for (MapShape shape : shapes) {
    if (const auto size = sizes.find(shape.name); size != sizes.end()) shape.entries = size->second;
    maps_.push_back(ModelMap::make(shape));
  }
  tables_ = static_cast<bpf::Tables*>(map(".bss")->share(sizeof(bpf::Tables)).get());
}

std::shared_ptr<ModelMap>& Programs::map(std::string_view name) {
  const auto shape = std::ranges::find(shapes, name, &MapShape::name);
  if (shape == shapes.end()) throw std::logic_error(fmt::format("the programs have no map named {}", name));
  return maps_[shape - shapes.begin()];
}

int Programs::run(Name program, Frame& frame, Time now, std::vector<Frame>& clones) {
  static constexpr std::array kPrograms{bpf::access_in, bpf::mesh_in,     bpf::mesh_out,      bpf::hub_out,
                                        bpf::uplink_in, bpf::copy_access, bpf::copy_delivered};
  helpers::Run run{maps_.data(), tables_, border_, static_cast<uint64_t>(now.time_since_epoch() / 1ns),
                   &frame,       &clones, &alerts_};
  helpers::running = &run;
  const int result = kPrograms.at(program)(&frame);
  helpers::running = nullptr;
  return result;
}

std::optional<Programs::Way> Programs::way_to(Ipv4 address, Stamp stamp, Time now) const {
  helpers::Run run{maps_.data(), tables_, border_, static_cast<uint64_t>(now.time_since_epoch() / 1ns)};
  helpers::running = &run;
  const bpf::Packet packet{.destination = {{0, 0, swapped(0xffffU), swapped(address.value)}},
                           .wrapping = {stamp.word},
                           .tag = stamp.tag};
  const bpf::Stamp next = stamp_for(packet);
  const bpf::Step step = next.wrapping.word != 0 ? bpf::step_toward(next.anchor) : find_step(packet);
  const bpf::Hop& hop = tables.hops[step.place % bpf::kHops];
  const bpf::Itinerary& detour = tables.detours[bpf::detour_of(step.anchor)];
  helpers::running = nullptr;
  // A hop that is closed counts, since it may open with no change of route.
  Way way{{next.wrapping.word & ~bpf::Wrapping::kTurns, next.tag}};
  std::copy_n(hop.macs, way.neighbour.bytes.size(), way.neighbour.bytes.begin());
  if (step.is_local() || way.neighbour == Mac{}) return std::nullopt;
  if (detour.hops.first() != 0) way.detour_end = detour.end;
  return way;
}

}  // namespace tidemesh::lab
