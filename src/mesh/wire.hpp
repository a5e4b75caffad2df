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
    links,
    hail,
    answer,
    plea
  };

  static constexpr size_t kMaxRow = 40;
  static constexpr size_t kMaxSize = 18 + kMaxRow;
  static constexpr uint8_t kMaxScope = 127;

  Kind kind{};
  Anchor anchor = 0;
  RouterId id;             // define
  Bytes row;               // define; links: a router's list of them, whatever the anchor
  LinkNumber onward = 0;   // define, onward: the link that the sender's route takes, or 0
  uint8_t scope = 0;       // search, hail: how many hops it may still go
  uint8_t number = 0;      // hail, answer: of the hail, for that anchor
  bool urgent = false;     // of those, wish and plea: it is to be passed on, and answered, at once
  bool voluntary = false;  // search, plea: the route that it would replace still works
  uint16_t asked = 0;      // wish, plea: the tag of the neighbour that it is for
  Anchor guide = 0;        // plea: the router whose lead it follows, or 0 for the anchor's own
  Distance distance;       // what is advertised, or the bound that is asked for
  // Set by reading: `distance` holds only how far the metric is below the last one. Use resolve().
  bool relative = false;

  Distance resolve(Distance last) const;
};

// Names a neighbour in a wish. A clash may make one more router try to help.
constexpr uint16_t tag_of(RouterId id, Entry::Kind kind = Entry::Kind::wish) {
  return kind == Entry::Kind::wish ? id.value >> 1 & Entry::kMaxScope : id.hardware() & 0xffff;
}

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
  // Keeps its memory for the next batch.
  void clear();

 private:
  // A group's further anchors are a list in `steps_`.
  struct Step {
    Anchor gap = 0;
    uint16_t next = 0;  // or 0 for none
  };

  struct Group {
    Entry::Kind kind{};
    Anchor step = 0;  // from the first anchor of the group before
    Anchor last = 0;
    uint16_t first_step = 0;
    uint16_t last_step = 0;
    uint32_t body_at = 0;
    uint32_t body_size = 0;
    uint32_t bits = 0;

    size_t further() const { return (bits + 7) / 8; }
    bool brief() const;
    uint32_t head() const;
    size_t size_beside_body() const;
  };

  void extend(Group& group, Anchor anchor);
  void write_steps(const Group& group);

  std::vector<Group> groups_;
  std::vector<Step> steps_;
  boost::unordered_flat_map<uint64_t, uint32_t> by_content_;
  Writer bodies_;
  Writer out_;
  size_t size_ = 0;
  Anchor previous_ = 0;
};

// Gives the entries one by one, with every change before any search or the like, whose bound is relative to
// it.
class EntryReader {
 public:
  explicit EntryReader(Bytes bytes) : in_(bytes) {}

  // Nothing at the end, or at an entry that is malformed. It lasts until the next call, and its row points
  // into the bytes.
  const Entry* next();
  bool ok() const { return in_.ok(); }

 private:
  bool next_in_group();
  bool next_group();

  Reader in_;
  Entry entry_;
  Anchor first_ = 0;  // of the group
  Bytes steps_;
  size_t bit_ = 0;
  bool second_pass_ = false;
  std::optional<std::pair<Reader, Anchor>> passed_over_;  // the place of the first that waits for it
};

}  // namespace tidemesh::mesh
