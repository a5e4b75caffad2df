#pragma once

#include "table/readiness.hpp"

namespace tidemesh::table {

// Finds claims that the logs have lost, and publishes them again. That happens when a router dies
// before it has flooded a grant, or after it has told a neighbour to skip a record that it had replaced.
class Audit {
 public:
  Audit(Context& context, Table& table, const Flood& flood, const Readiness& readiness, mesh::Mesh& mesh);

  // The record exists, so it should reach the table within `wait`.
  void expect(const Claim& record, Duration wait);
  Time poll();

  using Message = std::variant<Digest, Suspects>;
  void on_message(NeighbourId neighbour, const Digest& digest);
  void on_message(NeighbourId neighbour, const Suspects& suspects);

 private:
  static constexpr size_t kParts = 16;

  struct Slice {
    uint32_t number = 0;
    uint32_t count = 1;
  };

  std::vector<Claim> records_in(Slice slice) const;
  void send_digest();

  Context& context_;
  Table& table_;
  const Flood& flood_;
  const Readiness& readiness_;
  mesh::Mesh& mesh_;
  std::multimap<Time, Claim> expected_;  // at most kMaxExpected
  Time next_digest_;
  uint32_t turn_;
};

}  // namespace tidemesh::table
