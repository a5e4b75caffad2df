#pragma once

#include <boost/container/flat_set.hpp>

#include "mesh/anchor_set.hpp"
#include "mesh/mesh.hpp"

namespace tidemesh::roaming {

// Finds a router to stand in for one that is out of reach, so that its phones' packets and the notices of
// their roams meet near where it was.
//
// Each router floods a will, which lists its neighbours. Its heir is the first of them that is in reach.
// Routers that disagree on that only leave a roam to the flood.
class Heirs {
 public:
  Heirs(Context& context, mesh::Mesh& mesh, const babel::Speaker& speaker)
      : context_(context), mesh_(mesh), speaker_(speaker) {}

  // That router if it is in reach, or else its later run, or else its heir, which may be this one.
  std::optional<Anchor> stand_in(Anchor anchor) const;

  void on_neighbour_up(mesh::NeighbourId neighbour, RouterId id);
  void on_neighbour_down(mesh::NeighbourId neighbour) { neighbours_.erase(neighbour); }
  void on_next_hop_changed(Anchor anchor);
  void forget(Anchor anchor);
  void poll();

  // A will ends its router's row, and a new one begins a batch. See mesh::Mesh::Listener.
  void write_row(Anchor anchor, Writer& out) const;
  void read_row(Anchor anchor, Reader& in);
  size_t news() const { return untold_.size(); }
  void write_batch(Writer& out, size_t room);
  void read_batch(mesh::NeighbourId neighbour, Reader& in);

 private:
  static constexpr size_t kMostHeirs = 6;
  static constexpr size_t kIdBytes = 3;

  struct Will {
    uint8_t serial = 0;  // it wraps
    uint8_t size = 0;
    std::array<uint8_t, kMostHeirs * kIdBytes> ids{};

    Bytes bytes() const { return {ids.data(), size}; }
    static Will read(Reader& in);
  };

  std::optional<Anchor> in_reach(uint32_t box) const;
  void take(Anchor anchor, const Will& will);
  void drop_heir(Anchor anchor);
  void revise_own();
  void review_soon();
  void review();

  Context& context_;
  mesh::Mesh& mesh_;
  const babel::Speaker& speaker_;
  std::map<mesh::NeighbourId, uint32_t> neighbours_;  // their lasting ids
  std::vector<Will> wills_;                           // by anchor
  boost::container::flat_set<Anchor> untold_;
  boost::container::flat_set<std::pair<uint32_t, Anchor>> runs_;  // once reached, with their lasting ids
  mesh::AnchorSet lost_;                                          // of those
  std::vector<std::optional<Anchor>> heirs_;                      // by lost anchor, at the last review
  mesh::AnchorSet unsettled_;                                     // lost since then, or with a new will
  bool any_came_ = false;                                         // into reach since then
  Duration revision_wait_ = 2s;
  Timer revising_;
  Time reviewed_;
  Timer reviewing_;
};

}  // namespace tidemesh::roaming
