#include "mesh/anchors.hpp"

namespace tidemesh::mesh {

std::optional<Anchor> Anchors::intern(RouterId id) {
  if (const auto known = find(id)) return known;
  if (by_id_.size() == kMaxAnchors) {
    context_.problem("mesh.anchors_full", "too many routers are known, so a new one is ignored");
    return std::nullopt;
  }
  Anchor anchor = slots_.size();
  if (!free_.empty()) {
    anchor = free_.back();
    free_.pop_back();
  }
  grown_to(slots_, anchor) = {.id = id, .used = uptime(), .exists = true};
  by_id_.insert(anchor);
  return anchor;
}

std::optional<Anchor> Anchors::find(RouterId id) const {
  const auto found = by_id_.find(id);
  if (found == by_id_.end()) return std::nullopt;
  return *found;
}

void Anchors::forget(Anchor anchor) {
  by_id_.erase(anchor);
  slots_[anchor] = {};
  free_.push_back(anchor);
}

}  // namespace tidemesh::mesh
