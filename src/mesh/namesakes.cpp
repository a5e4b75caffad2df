#include "mesh/namesakes.hpp"

namespace tidemesh::mesh {
namespace {

constexpr Duration kInterval = 250ms;

}  // namespace

void Namesakes::on_next_hop_changed(Anchor anchor) {
  const RouterId id = mesh_.id_of(anchor);
  if (anchor == kSelf || id.hardware() != context_.id.hardware()) return;
  if (!mesh_.next_hop(anchor)) {
    in_reach_.erase(id);
  } else if (in_reach_.insert(id).second && in_reach_.size() == 1) {
    context_.after(timer_, 0s, [this] { ask(); });
  }
}

// One at a time, since a whole district may have come from one disk image.
void Namesakes::ask() {
  if (in_reach_.empty()) return;
  const auto next = in_reach_.upper_bound(asked_);
  asked_ = next == in_reach_.end() ? *in_reach_.begin() : *next;
  tell(asked_);
  context_.after(timer_, kInterval, [this] { ask(); });
}

void Namesakes::tell(RouterId other) {
  mesh_.send_routed(other, encode(Namesake{context_.host.title_to_id()}));
}

void Namesakes::on_message(RouterId from, const Namesake& namesake) {
  if (from == context_.id || from.hardware() != context_.id.hardware()) return;
  if (std::pair(context_.host.title_to_id(), context_.id) > std::pair(namesake.title, from))
    return tell(from);
  context_.problem("id_shared", "another router has this id, so this one is taking a new one");
  context_.host.give_up_id();
}

}  // namespace tidemesh::mesh
