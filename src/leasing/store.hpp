#pragma once

#include <map>
#include <utility>

#include "table/claim.hpp"

namespace tidemesh::leasing {

using table::Claim;

// The claims that this router granted or witnessed, on its disk. Time stands still in the file while
// the router is down, so downtime never shortens a lease.
class Store {
 public:
  using Done = std::function<void(bool saved)>;

  Store(Context& context, Bytes file);

  // What the file held at the start. Given once.
  std::vector<Claim> recall() { return std::exchange(recalled_, {}); }
  const std::string& error() const { return error_; }
  table::ClaimList kept(Mac phone, Ipv4 address) const;

  // Calls `done` once the record is synced, or has failed to be.
  void save(const Claim& record, Done done);
  // Saves the ending of a claim that is kept here. Only a revocation is worth a page of flash by itself.
  void note(const Claim& record);
  // Writes the endings that were waiting for the next save.
  void write_soon();
  // Drops a first record that will not be acknowledged, at the next write. Recalled, it could pass for a
  // firm lease.
  void forget(const Claim& record);
  void on_saved(std::string_view error);

 private:
  void load(Bytes file);
  void keep(const Claim& record);
  void encode(Writer& file, const Claim& record) const;
  void write();
  void prune();

  Context& context_;
  Time epoch_;                         // when the file's clock read zero
  std::map<Claim::Name, Claim> kept_;  // at most kMaxKept
  std::vector<Claim> recalled_;
  std::vector<Claim> unwritten_;  // at most kMaxUnwritten
  std::vector<std::pair<Claim, Done>> waiting_;
  std::vector<std::pair<Claim, Done>> syncing_;
  bool busy_ = false;
  // The file's tail may be torn, at a start or after a failure, so nothing is appended to it.
  bool must_replace_ = true;
  bool foreign_ = false;
  size_t written_ = 0;  // entries in the file
  Time last_write_;
  std::string error_;
  Timer write_timer_;
  Timer prune_timer_;
};

}  // namespace tidemesh::leasing
