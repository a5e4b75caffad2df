#include "leasing/unwitnessed.hpp"

namespace tidemesh::leasing {

void Unwitnessed::on_disk_read(std::span<const table::Claim> disk) {
  for (const table::Claim& record : disk) newest_on_disk_ = std::max(newest_on_disk_, record.renewed);
}

void Unwitnessed::add(const table::Claim& record, Time before, Time now) {
  if (now >= next_sweep_) {
    std::erase_if(entries_, [&](const auto& entry) { return entry.second.lapses <= now; });
    next_sweep_ = now + table::kRest;
  }
  Entry& entry = entries_[{record.address, record.phone}];
  entry = {std::max(entry.renewed, record.renewed), std::max(entry.lapses, record.lapses()), before};
}

void Unwitnessed::on_witnessed(const table::Claim& record) {
  const auto found = entries_.find({record.address, record.phone});
  if (found == entries_.end()) return;
  found->second.witnessed_until = std::max(found->second.witnessed_until, record.lapses());
}

Time Unwitnessed::witnessed_until(const table::Claim& claim, bool copied, Time now) const {
  const auto found = entries_.find({claim.address, claim.phone});
  if (found != entries_.end() && claim.renewed <= found->second.renewed)
    return std::min(claim.lapses(), found->second.witnessed_until);
  return copied && claim.renewed > newest_on_disk_ && claim.running() ? claim.lapses() : now;
}

}  // namespace tidemesh::leasing
