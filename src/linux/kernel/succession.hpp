#pragma once

#include "linux/bpf/flows.hpp"
#include "router/router.hpp"

namespace tidemesh::os {

// Or 0 if only a location tells of the phone.
inline uint32_t sender_tag_of(const Holder& holder) {
  return holder.phone != Mac{} ? bpf::sender_tag(static_cast<uint16_t>(holder.phone.number())) : 0;
}

// The step from the phone that a border has noted for an address to the one that the table shows. A flow is
// the noted phone's unless it names its sender, so all others' flows must end before the note changes.
struct Succession {
  // Whether the note is wrong, or lacks what the table can tell.
  bool changes_note() const { return changes_hands() || (noted.phone == Mac{} && shown.phone != Mac{}); }
  bool changes_hands() const { return noted.differs_from(shown); }

  // `sender` is the bpf::sender_tag() that a flow names, or 0.
  bool spares(uint32_t sender) const {
    if (sender == 0) return !changes_hands();
    // With no lease the border names every answer, so these can wait until it can tell whose they are.
    if (shown.phone == Mac{}) return true;
    return sender == sender_tag_of(shown) && !(changes_hands() && sender == sender_tag_of(noted));
  }

  Holder noted;
  Holder shown;
};

using Successions = std::map<Ipv4, Succession>;

}  // namespace tidemesh::os
