#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "mesh/anchor_set.hpp"
#include "mesh/anchors.hpp"
#include "mesh/audience.hpp"
#include "mesh/mesh.hpp"
#include "mesh/wire.hpp"

namespace tidemesh::mesh {

// How soon a change goes: with some later batch, as the table's news does, or at once.
enum class Pace : uint8_t { routine, live, urgent };

// What the neighbours have been told about each anchor, and what they are still to be told. What waits is
// "this anchor changed", so the queues are bounded by the table.
class Publisher {
 public:
  Publisher(const Anchors& anchors, Mesh::Listener& listener) : anchors_(anchors), listener_(listener) {}

  // Puts the anchor in the neighbours' dictionaries, or takes it out.
  void define(Anchor anchor);
  void retire(Anchor anchor);
  bool retired(Anchor anchor) const;  // and the neighbours have been told

  void advertise(Anchor anchor, Distance distance, Pace pace, Audience waiting = kEveryone);
  // A search, wish, plea, hail or answer. It replaces one of its kind for that anchor that has not gone yet.
  void ask(const Entry& entry, Audience woken);
  void drop_asks();
  void name_onward(Anchor anchor, LinkNumber link);
  LinkNumber onward(Anchor anchor) const { return anchor < slots_.size() ? slots_[anchor].onward : 0; }
  // Lists of links wait for a batch that is going anyway, unless they are hurried.
  void tell_links(Buffer list) { lists_.push_back(std::move(list)); }
  void hurry_links() { links_hurried_ = true; }
  bool has_links() const { return !lists_.empty(); }

  size_t live() const { return live_.size(); }
  Audience to_wake() const { return to_wake_; }
  bool has_routine() const { return !routine_.empty() || links_hurried_; }
  bool owes_definitions() const { return undefined_ > 0; }

  // Adds what is waiting, routine entries last, up to `room` bytes in all.
  void write_changes(EntryWriter& out, size_t room);
  // Adds the anchor's definition as the stream has given it so far, if the stream has.
  void write_known(EntryWriter& out, Anchor anchor);

 private:
  struct Ask {
    Distance bound;
    uint16_t asked = 0;
    Anchor guide = 0;
    uint8_t scope = 0;
    uint8_t number = 0;
    bool urgent : 1 = false;
    bool voluntary : 1 = false;
  };

  struct Slot {
    Distance current;
    Distance sent;
    LinkNumber onward = 0;
    bool onward_changed : 1 = false;
    bool wanted : 1 = false;
    bool defined : 1 = false;
    uint8_t asks : 5 = 0;  // a bit for each kind that is waiting
  };

  void set_wanted(Anchor anchor, bool wanted);
  void write_change(EntryWriter& out, Anchor anchor);

  const Anchors& anchors_;
  Mesh::Listener& listener_;
  std::vector<Slot> slots_;
  AnchorSet live_;
  Audience to_wake_ = 0;  // by some of those
  boost::unordered_flat_map<uint32_t, Ask> asks_;
  AnchorSet routine_;
  std::vector<Buffer> lists_;
  bool links_hurried_ = false;
  size_t undefined_ = 0;
};

}  // namespace tidemesh::mesh
