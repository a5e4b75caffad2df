#pragma once

#include <boost/container/flat_map.hpp>
#include <functional>

#include "mesh/publisher.hpp"

namespace tidemesh::mesh {

using babel::neighbour_at;
using babel::number_of;

// The links of the routers nearby. Each lists its own when they change, and the lists spread a few hops in
// the batches. They are only hints: a wrong one can lose a packet that was on a detour, and nothing more.
class Vicinity {
 public:
  struct Link {
    uint32_t peer : 24;  // the lasting part of its id
    uint32_t number : 8;
    bool operator==(const Link&) const = default;
  };
  using Reachable = std::function<bool(RouterId)>;

  Vicinity(Context& context, Publisher& publisher, Reachable reachable);

  void set_own(std::vector<Link> links);
  void on_list(Bytes bytes);
  // For a new neighbour.
  void retell();
  void forget(RouterId router) { lists_.erase(router); }
  // Needs no wake-up of its own, since a Hello is always due soon.
  void poll();

  // The links that this router has to routers which that one has a link to as well.
  Audience shared_with(RouterId neighbour) const;
  // The shortest way to that neighbour, and to each of its own, that begins with one of the `first` links.
  std::vector<Detour> ways_round(LinkNumber link, RouterId neighbour, const std::vector<Link>& first) const;

 private:
  struct List {
    uint32_t serial = 0;
    uint8_t hops = 0;  // that it has come
    bool untold = false;
    std::vector<Link> links;
  };

  bool make_room(uint8_t hops);
  size_t tell(RouterId origin, List& list);
  void pass_on(List& list);
  const List* list_of(uint32_t hardware) const;

  Context& context_;
  Publisher& publisher_;
  Reachable reachable_;
  boost::container::flat_map<RouterId, List> lists_;
  Time tell_at_;
  bool any_untold_ = false;
  bool crowded_ = false;
};

}  // namespace tidemesh::mesh
