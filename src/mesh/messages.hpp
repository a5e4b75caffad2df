#pragma once

#include "core/messages.hpp"
#include "mesh/wire.hpp"

// What the mesh layers of two neighbours say to each other. docs/mesh.md has the rules.
namespace tidemesh::mesh {

struct Batch {
  static constexpr Topic kTopic = Topic::batch;
  static constexpr size_t kMaxHeader = 19;  // with the lengths of both parts
  Sequence number = 0;
  Duration age{};  // of one that is sent again
  uint16_t span = 0;
  bool stopping = false;
  Bytes entries;
  Bytes news;
  auto fields() { return std::tie(number, age, span, stopping, entries, news); }
};

// A batch that outlives the packet or the call that brought it.
class KeptBatch {
 public:
  KeptBatch(const Batch& batch, Time now) : bytes_(encode(batch)), written_(now - batch.age) {}

  // The result points into this object. Its age is rounded down, since lifetimes in it must never shrink.
  Batch at(Time now) const {
    Reader in(Bytes(bytes_).subspan(1));
    Batch batch;
    wire::get(in, batch);
    batch.age = std::chrono::floor<std::chrono::milliseconds>(now - written_);
    return batch;
  }

 private:
  Buffer bytes_;
  Time written_;
};

struct StreamEnd {
  static constexpr Topic kTopic = Topic::stream_end;
  Sequence next = 0;
  auto fields() { return std::tie(next); }
};

struct Request {
  static constexpr Topic kTopic = Topic::request;
  bool struggling = false;  // some batch is being asked for a third time
  std::vector<Sequence> numbers;
  auto fields() { return std::tie(struggling, numbers); }
};

struct Gone {
  static constexpr Topic kTopic = Topic::gone;
  Sequence number = 0;
  auto fields() { return std::tie(number); }
};

struct Fetch {
  static constexpr Topic kTopic = Topic::fetch;
  static constexpr size_t kMaxNamed = 24;
  Anchor first = 0;
  // Wanted out of turn.
  std::vector<Anchor> anchors;
  std::vector<RouterId> routers;
  auto fields() { return std::tie(first, anchors, routers); }
};

struct Page {
  static constexpr Topic kTopic = Topic::page;
  static constexpr size_t kMaxHeader = 17;  // a last page has one more, for which its last row leaves room
  static constexpr Anchor kNoMore = 0xffff;
  Sequence stamp = 0;
  Anchor first = 0;
  Anchor next = kNoMore;
  uint32_t reach_sum = 0;
  Bytes entries;
  auto fields() { return std::tie(stamp, first, next, reach_sum, entries); }
};

struct Letter {
  // Each is left out if it is that of the letter before, or at first that of the link.
  std::optional<RouterId> to;
  std::optional<RouterId> from;
  uint8_t hops = 0;  // that it has made
  Bytes payload;
  static constexpr size_t kMaxHeader = 22;
  auto fields() { return std::tie(to, from, hops, payload); }
};

struct Letters {
  static constexpr Topic kTopic = Topic::letters;
  std::vector<Letter> letters;
  auto fields() { return std::tie(letters); }
};

// Times are in microseconds, and wrap.
struct Echo {
  static constexpr Topic kTopic = Topic::echo;
  uint32_t sent = 0;  // by the asker's clock
  auto fields() { return std::tie(sent); }
};

struct Echoed {
  static constexpr Topic kTopic = Topic::echoed;
  uint32_t sent = 0;
  uint32_t arrived = 0;   // by the clock of the router that answers
  uint32_t kept = 0;      // microseconds from then until its daemon answered
  uint32_t received = 0;  // as in Traffic
  auto fields() { return std::tie(sent, arrived, kept, received); }
};

}  // namespace tidemesh::mesh
