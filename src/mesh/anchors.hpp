#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <optional>
#include <vector>

#include "base/growth.hpp"
#include "core/context.hpp"

namespace tidemesh::mesh {

inline constexpr Seconds kForgetAfter = 10min;

// This router's small numbers for the routers that it has heard of.
class Anchors {
 public:
  explicit Anchors(Context& context) : context_(context) { intern(context.id); }
  Anchors(const Anchors&) = delete;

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

  // Hashes and compares anchors by their ids, so that the index need not repeat those.
  struct ById {
    using is_transparent = void;  // NOLINT(readability-identifier-naming): the standard's name
    const std::vector<Slot>* slots;

    RouterId id(Anchor anchor) const { return (*slots)[anchor].id; }
    static RouterId id(RouterId id) { return id; }
    size_t operator()(auto key) const { return mix(id(key).value); }
    bool operator()(auto one, auto other) const { return id(one) == id(other); }
  };

  uint32_t uptime() const { return (context_.now - context_.started) / 1s; }

  Context& context_;
  std::vector<Slot> slots_;
  std::vector<Anchor> free_;
  boost::unordered_flat_set<Anchor, ById, ById> by_id_{0, ById{&slots_}, ById{&slots_}};
};

// Tables that are indexed by anchor grow on demand.
template <typename T>
[[gnu::noinline]] void grow_to(std::vector<T>& table, Anchor anchor) {
  make_room(table, anchor + 1);
  table.resize(anchor + 1);
}

template <typename T>
T& grown_to(std::vector<T>& table, Anchor anchor) {
  if (anchor >= table.size()) [[unlikely]]
    grow_to(table, anchor);
  return table[anchor];
}

}  // namespace tidemesh::mesh
