#pragma once

#include "leasing/store.hpp"
#include "mesh/mesh.hpp"
#include "table/table.hpp"

namespace tidemesh::leasing {

// Copies the leases of phones at nearby routers into pages that are written anyway. When such a phone comes
// here, its lease is already on the disk and needs no page of its own. The copies are made from the table, so
// they take two bits of memory for each address.
class Nearby final : Store::Spares {
 public:
  Nearby(Context& context, const table::Table& table, const mesh::Mesh& mesh, Store& store);

  // The file has the address's lease as it now stands.
  bool saved(Ipv4 address) const { return current_[index(address)]; }
  void on_claim_merged(const Claim& record);

 private:
  std::vector<Claim> take() override;
  size_t wanted() const override { return wanted_; }
  void on_written(bool saved) override;
  void on_replacing() override { current_.assign(current_.size(), false); }
  void on_replaced() override { copied_.assign(copied_.size(), false); }

  uint32_t index(Ipv4 address) const { return context_.settings.pool.index(address); }

  Context& context_;
  const table::Table& table_;
  const mesh::Mesh& mesh_;
  Store& store_;
  std::vector<bool> copied_;   // by address: the file may have a copy
  std::vector<bool> current_;  // and it is synced, and no record has come since
  std::vector<Ipv4> syncing_;  // at most kMostInAWrite
  size_t wanted_ = 0;
  Time next_look_;
};

}  // namespace tidemesh::leasing
