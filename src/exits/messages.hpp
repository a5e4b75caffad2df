#pragma once

#include "core/exit_tables.hpp"
#include "core/messages.hpp"
#include "mesh/mesh.hpp"

namespace tidemesh::exits {

inline constexpr size_t kMostAddresses = (mesh::kMaxPayload - 16) / 4;

// From a border: these phones have flows by it, and their locations do not list it.
struct Unlisted {
  static constexpr Topic kTopic = Topic::unlisted;
  std::vector<Ipv4> phones;
  auto fields() { return std::tie(phones); }
};

// To a border: which of these have no flows by it?
struct AskIdle {
  static constexpr Topic kTopic = Topic::ask_idle;
  Duration asked{};  // by the router's uptime
  std::vector<Ipv4> phones;
  auto fields() { return std::tie(asked, phones); }
};

struct Idle : AskIdle {
  static constexpr Topic kTopic = Topic::idle;
};

// From a phone's old router to its new one, until that has taken them.
struct Hints {
  static constexpr Topic kTopic = Topic::hints;
  static constexpr size_t kLongestHint = 96;
  std::vector<Hint> hints;
  auto fields() { return std::tie(hints); }
};

struct HintsTaken {
  static constexpr Topic kTopic = Topic::hints_taken;
  struct Flow {
    Ipv4 owner;
    Fingerprint flow;
    auto fields() { return std::tie(owner, flow); }
  };
  std::vector<Flow> flows;
  auto fields() { return std::tie(flows); }
};

// Calls `send` with each run of at most so many.
template <typename Item, typename Send>
void in_runs(const std::vector<Item>& items, size_t most, Send send) {
  for (size_t first = 0; first < items.size(); first += most)
    send(std::vector(items.begin() + first, items.begin() + std::min(first + most, items.size())));
}

}  // namespace tidemesh::exits
