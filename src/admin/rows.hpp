#pragma once

#include "admin/update_state.hpp"
#include "core/messages.hpp"
#include "core/settings.hpp"
#include "mesh/load_meter.hpp"

// What a survey brings back about each router.
namespace tidemesh::admin {

enum class UplinkRole : uint8_t { none, down, doubtful, working, ipv4_only };

// The change that a router is ready to switch to.
struct Staged {
  std::string label;  // empty if there is none
  std::string terms;  // as terms_of gives them
  bool operator==(const Staged&) const = default;
  auto fields() { return std::tie(label, terms); }
};

// What a border has lately let out.
struct Load {
  uint32_t phones = 0;
  uint32_t flows = 0;
  uint32_t kbps_in = 0;
  uint32_t kbps_out = 0;
  auto fields() { return std::tie(phones, flows, kbps_in, kbps_out); }
};

// What only a router that is up can say of itself.
struct Health {
  std::string version;
  std::vector<uint32_t> keys;  // fingerprints
  Staged staged;
  bool ready = false;
  bool disk_failing = false;
  UplinkRole uplink{};
  uint32_t phones = 0;
  std::optional<uint32_t> exit;  // for its phones' new IPv4 connections
  std::optional<Load> load;
  std::optional<UpdateState> update;
  std::optional<std::string> public_key;  // empty once it is enrolled
  std::optional<uint32_t> operator_key;   // its fingerprint
  uint32_t faults = 0;                    // as many as its `status` lists
  std::vector<std::string> fault_texts;   // these travel in rows of their own
  // These lie in the middle of a row, so a later release adds its own at the row's end instead.
  auto fields() {
    return std::tie(version, keys, staged, ready, disk_failing, uplink, phones, exit, load, update,
                    public_key, operator_key, faults);
  }
};

// Reported by the end with the lower id, and by the other if it has a load. Both shares are 0 for a link that
// has failed lately.
struct Link {
  uint32_t peer = 0;
  uint8_t percent_in = 0;  // of frames that arrive at the first attempt
  uint8_t percent_out = 0;
  // The same at both ends. It tells apart several links between two routers, and is 0 if there is only one.
  uint32_t tag = 0;
  std::optional<mesh::LinkLoad> load;  // toward the peer, unless it is idle
  auto fields() { return std::tie(peer, percent_in, percent_out, tag, load); }
};

struct Row {
  // A router with more sends the rest in further rows, which have no health.
  static constexpr size_t kMostLinks = 18;
  // So do the texts of its first few faults.
  static constexpr size_t kMostFaults = 4;
  static constexpr size_t kLongestFault = 200;

  uint32_t hardware = 0;  // as RouterId::hardware
  std::string name;
  std::optional<Position> position;
  std::optional<Health> health;  // none if a neighbour speaks for a router that it has lost
  uint32_t seconds = 0;          // since it started, or was lost
  std::vector<Link> links;
  bool guessed = false;  // the neighbour did not see the loss, and gives its own start
  std::string fault;
  auto fields() { return std::tie(position, guessed, health, fault, name, links); }  // after the two numbers
};

Buffer encode_row(const Row& row);
std::optional<Row> decode_row(Bytes bytes);

}  // namespace tidemesh::admin
