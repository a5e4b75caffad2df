#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <vector>

#include "base/bytes.hpp"
#include "core/feasibility.hpp"
#include "core/host.hpp"

// The entries of batches and pages. docs/wire.md gives their layout.
namespace tidemesh::mesh {

using babel::Distance;

// Numbers a router's batches, and wraps. A turn takes years, so no pause of a neighbour can hide one.
using Sequence = uint32_t;

constexpr bool follows(Sequence later, Sequence earlier) { return static_cast<int32_t>(later - earlier) > 0; }

// One fact about one of the sender's anchors. Several kinds are relative to the distance that the
// sender last gave for it, which a reliable stream makes safe.
struct Entry {
  enum class Kind : uint8_t {
    define,
    retire,
    retract,
    lower,
    next_seqno,
    update,
    search,
    wish,
    onward,
    links
  };

  static constexpr size_t kMaxRow = 20;
  static constexpr size_t kMaxSize = 18 + kMaxRow;
  static constexpr uint8_t kMaxScope = 127;

  Kind kind{};
  Anchor anchor = 0;
  RouterId id;             // define
  Bytes row;               // define; links: a router's list of them, whatever the anchor
  LinkNumber onward = 0;   // define, onward: the link that the sender's route takes, or 0
  uint8_t scope = 0;       // search: how many hops it may still spread; wish: the tag of the neighbour asked
  bool urgent = false;     // search, wish: it is to be passed on, and answered, at once
  bool voluntary = false;  // search: the route that it would replace still works
  Distance distance;       // what is advertised, or the bound that is asked for
  // Set by reading: `distance` holds only how far the metric is below the last one. Use resolve().
  bool relative = false;

  Distance resolve(Distance last) const;
};

// Names a neighbour in a wish. A clash may make one more router try to help.
constexpr uint8_t tag_of(RouterId id) { return id.value >> 1 & Entry::kMaxScope; }

// The kind that says `next` most briefly.
Entry::Kind kind_of_change(Distance last, Distance next);

// Entries are shortest when their anchors ascend. Those that then differ only in their anchors are written as
// one, so the routes behind a link are sought, granted or retracted for a few bits each.
class EntryWriter {
 public:
  void add(const Entry& entry, Distance last);
  size_t size() const { return size_; }
  // They last until the next call.
  Bytes bytes();

 private:
  struct Group {
    Entry::Kind kind{};
    Anchor step = 0;  // from the first anchor of the group before
    Anchor last = 0;
    size_t body_at = 0;
    size_t body_size = 0;
    size_t bits = 0;
    Buffer further;  // the steps to its other anchors

    void add(Anchor anchor);
    bool brief() const;
    uint32_t head() const;
    size_t size_beside_body() const;
  };

  std::vector<Group> groups_;
  boost::unordered_flat_map<uint64_t, size_t> by_content_;
  Writer bodies_;
  Writer out_;
  size_t size_ = 0;
  Anchor previous_ = 0;
};

// Gives nothing if any is malformed. Rows point into the bytes.
std::optional<std::vector<Entry>> read_entries(Bytes bytes);

}  // namespace tidemesh::mesh
