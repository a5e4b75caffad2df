#pragma once

#include "core/host.hpp"
#include "linux/bpf/itinerary.hpp"
#include "world/wire.hpp"

namespace tidemesh::lab {

// The part of the model kernel that src/linux/bpf/detours.hpp is of the real one.
class Detours {
 public:
  struct Step {
    Mac to;
    Buffer option;  // for Packet::detour
  };

  void choose(Anchor anchor, uint8_t slot);
  void set(uint8_t slot, const Detour& detour) { ways_.at(slot) = bpf::itinerary_of(detour); }
  void number(LinkNumber link, std::optional<Mac> neighbour) { links_.at(link) = neighbour; }

  std::optional<Step> begin(Anchor anchor) const;
  // Nothing if it has no hops left, or names a link that is not here.
  std::optional<Step> go_on(Bytes option) const;
  static bool ends_at(Bytes option, uint32_t router);
  // The lasting id of the router to which the anchor's packets are taken.
  std::optional<uint32_t> end_for(Anchor anchor) const;

 private:
  const bpf::Itinerary& way_for(Anchor anchor) const {
    return ways_.at(anchor < slots_.size() ? slots_[anchor] : 0);
  }
  std::optional<Step> step(const bpf::Itinerary& itinerary) const;

  std::vector<uint8_t> slots_;  // by anchor
  std::array<bpf::Itinerary, bpf::kDetourSlots> ways_{};
  std::array<std::optional<Mac>, 256> links_;
};

}  // namespace tidemesh::lab
