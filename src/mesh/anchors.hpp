#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <vector>

#include "core/context.hpp"

namespace tidemesh::mesh {

inline constexpr Seconds kForgetAfter = 10min;

// This router's small numbers for the routers that it has heard of.
class Anchors {
 public:
  explicit Anchors(Context& context) : context_(context) { intern(context.id); }

  std::optional<Anchor> intern(RouterId id);
  std::optional<Anchor> find(RouterId id) const;
  RouterId id_of(Anchor anchor) const { return slots_.at(anchor).id; }
  // Every anchor is below end(), but not every number below it exists.
  Anchor end() const { return slots_.size(); }
  bool exists(Anchor anchor) const { return slots_[anchor].exists; }

  // An anchor must outlive its place in every neighbour's dictionary.
  void hold(Anchor anchor) { ++slots_[anchor].holders; }
  void release(Anchor anchor) { --slots_[anchor].holders; }
  bool held(Anchor anchor) const { return slots_[anchor].holders > 0; }

  void touch(Anchor anchor) { slots_[anchor].used = uptime(); }
  Seconds idle(Anchor anchor) const { return Seconds(uptime() - slots_[anchor].used); }
  void forget(Anchor anchor);

 private:
  struct Slot {
    RouterId id;
    uint32_t used = 0;
    uint32_t holders : 31 = 0;
    bool exists : 1 = false;
  };

  uint32_t uptime() const { return (context_.now - context_.started) / 1s; }

  Context& context_;
  std::vector<Slot> slots_;
  std::vector<Anchor> free_;
  boost::unordered_flat_map<uint64_t, Anchor> by_id_;
};

// Tables that are indexed by anchor grow on demand, in small steps, since there are many of them.
template <typename T>
[[gnu::noinline]] void grow_to(std::vector<T>& table, Anchor anchor) {
  if (anchor >= table.capacity()) table.reserve(anchor + anchor / 8 + 16);
  table.resize(anchor + 1);
}

template <typename T>
T& grown_to(std::vector<T>& table, Anchor anchor) {
  if (anchor >= table.size()) [[unlikely]]
    grow_to(table, anchor);
  return table[anchor];
}

}  // namespace tidemesh::mesh
