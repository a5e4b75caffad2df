#pragma once

#include "core/messages.hpp"
#include "table/lane.hpp"

// What the tables of two neighbours say to each other. docs/table.md has the rules. An anchor is always that
// of the router that is asked, which is the one that answers.
namespace tidemesh::table {

struct Pull {
  struct Item {
    static constexpr size_t kMaxSize = 11;
    Anchor origin = 0;
    Lane lane = kGrants;
    bool brief = false;
    Mark from = 0;
    auto fields() { return std::tie(origin, lane, brief, from); }
  };
  static constexpr Topic kTopic = Topic::pull;
  uint8_t number = 0;
  std::vector<Item> items;
  auto fields() { return std::tie(number, items); }
};

struct Pulled {
  static constexpr Topic kTopic = Topic::pulled;
  static constexpr size_t kMaxHeader = 6;
  uint8_t number = 0;
  bool last = false;
  Bytes runs;
  auto fields() { return std::tie(number, last, runs); }
};

struct Compare {
  struct Item {
    Anchor origin = 0;
    Mark to = 0;
    uint32_t sum = 0;  // over the locations that are in force, up to there
    auto fields() { return std::tie(origin, to, sum); }
  };
  static constexpr Topic kTopic = Topic::compare;
  std::vector<Item> items;
  auto fields() { return std::tie(items); }
};

// Some router heard another that was unknown to it, and was heard by it.
struct Forming {
  static constexpr Topic kTopic = Topic::forming;
  Duration age{};
  auto fields() { return std::tie(age); }
};

struct Digest {
  static constexpr Topic kTopic = Topic::digest;
  uint32_t slice = 0;
  uint32_t slices = 1;
  std::vector<uint32_t> parts;
  auto fields() { return std::tie(slice, slices, parts); }
};

struct AskSums {
  static constexpr Topic kTopic = Topic::ask_sums;
  uint32_t first = 0;
  uint32_t slices = 1;
  bool starting = false;  // the asker is not ready until it has the answers
  auto fields() { return std::tie(first, slices, starting); }
};

struct Sums {
  static constexpr Topic kTopic = Topic::sums;
  uint32_t first = 0;
  uint32_t slices = 1;
  std::vector<uint32_t> sums;  // of the slices from the first on; none if the sender is not ready yet
  auto fields() { return std::tie(first, slices, sums); }
};

// That router holds claims from the table's copies, which may be in no log.
struct CopyWord {
  static constexpr Topic kTopic = Topic::copy_word;
  uint32_t newest = 0;  // their latest stamp; 0 says that the sender's logs have all that it has
  RouterId holder;
  auto fields() { return std::tie(newest, holder); }
  auto operator<=>(const CopyWord&) const = default;
};

struct Suspects {
  static constexpr Topic kTopic = Topic::suspects;
  static constexpr size_t kMaxHeader = 3;
  Bytes claims;
  auto fields() { return std::tie(claims); }
};

struct Disputed {
  static constexpr Topic kTopic = Topic::disputed;
  static constexpr size_t kMaxHeader = 10;
  uint32_t number = 0;
  Bytes addresses;  // how many of the pool's lie before each and after the last, in a Rice code
  Bytes claims;
  auto fields() { return std::tie(number, addresses, claims); }
};

struct DisputedHeard {
  static constexpr Topic kTopic = Topic::disputed_heard;
  uint32_t number = 0;
  auto fields() { return std::tie(number); }
};

}  // namespace tidemesh::table
