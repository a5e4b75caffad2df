#include "border/overdue.hpp"

namespace tidemesh::os {

std::vector<uint64_t> flows_of_new_holder(std::span<const Bindings::Entry> flows, Ipv4 address, Mac phone,
                                          Time lapsed, Time now) {
  constexpr Duration kLeaseIsKnown = 6s;
  std::vector<uint64_t> newest;
  for (const auto& [key, binding] : flows) {
    if (key.owner != address.value || binding.finished == bpf::kClosed) continue;
    const Time began = now - since(binding.born, now);
    const bool anothers = binding.sender != 0 && binding.sender != bpf::sender_tag(phone.number());
    // It got no answer while the daemon was stopped.
    const bool still_opening = binding.answered == 0 && since(binding.used, now) <= kLeaseIsKnown;
    if (!anothers && (still_opening || began > std::max(lapsed, now - kLeaseIsKnown))) {
      newest.push_back(key.fingerprint);
    } else if (began > lapsed && binding.sender == 0) {
      return {};
    }
  }
  return newest;
}

}  // namespace tidemesh::os
