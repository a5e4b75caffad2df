#pragma once

#include "leasing/store.hpp"
#include "table/audit.hpp"

namespace tidemesh::leasing {

// Gets a record on to a second router's disk, and does the same for others.
class Witness {
 public:
  using Done = std::function<void(bool kept)>;

  Witness(Context& context, table::Table& table, table::Audit& audit, Store& store, mesh::Mesh& mesh);

  void on_neighbour_up() { ++neighbours_; }
  void on_neighbour_down() { --neighbours_; }

  // Calls `done` once: with true when another router has synced the record, or when there is no other.
  void find(const Claim& record, Done done);

  void on_keep(RouterId from, Reader& in);
  void on_kept(Reader& in);

 private:
  struct Search {
    Claim record;
    Done done;
    Time began;
    size_t tries = 0;
    Timer retry;
  };

  void ask(uint32_t nonce);
  void finish(uint32_t nonce, bool kept);

  Context& context_;
  table::Table& table_;
  table::Audit& audit_;
  Store& store_;
  mesh::Mesh& mesh_;
  size_t neighbours_ = 0;
  std::map<uint32_t, Search> searches_;  // at most kMaxSearches
  uint32_t next_nonce_ = 0;
};

}  // namespace tidemesh::leasing
