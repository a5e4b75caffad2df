#pragma once

#include <set>

#include "core/messages.hpp"
#include "mesh/mesh.hpp"

namespace tidemesh::mesh {

// "I am running, and my id has the same lasting part as yours."
struct Namesake {
  static constexpr Topic kTopic = Topic::namesake;
  uint8_t title = 0;  // as Host::title_to_id
  auto fields() { return std::tie(title); }
};

// Finds another router whose id has the same lasting part, and settles which of the two keeps it.
//
// A route proves nothing, since one to this router's own last run may linger. A message does: no earlier run
// knew the id that it is sent to.
class Namesakes {
 public:
  Namesakes(Context& context, Mesh& mesh) : context_(context), mesh_(mesh) {}

  void on_next_hop_changed(Anchor anchor);

  using Message = std::variant<Namesake>;
  void on_message(RouterId from, const Namesake& namesake);

 private:
  void ask();
  void tell(RouterId other);

  Context& context_;
  Mesh& mesh_;
  std::set<RouterId> in_reach_;  // at most one for each anchor
  RouterId asked_;
  Timer timer_;
};

}  // namespace tidemesh::mesh
