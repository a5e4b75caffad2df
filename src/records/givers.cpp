#include "records/givers.hpp"

#include <utility>

#include "records/members.hpp"

namespace tidemesh::records {
namespace {

// It changes at each recovery, so that the thief's orders stay void.
uint32_t giver_id(uint32_t router, uint8_t recoveries) {
  constexpr uint32_t kStep = 0x9e'3779;  // far from the ids of one batch of routers
  return (router + recoveries * kStep) & 0xff'ffff;
}

}  // namespace

bool Givers::on_record(const Record& record) {
  if (record.expires()) return false;
  if (record.name == kKeyChange) {
    const bool before = std::exchange(members_only_, ends_strangers_orders(record));
    return members_only_ && !before;
  }
  const auto router = static_cast<uint32_t>(record.name.subject);
  if (record.name != Name{Kind::member, router}) return false;
  const Member member = member_in(record);
  const uint32_t giver = giver_id(router, member.recoveries);
  if (router == self_) own_ = giver;
  if (is_void(giver) && !member.revoked) ++revision_;
  enrolled_.insert(giver);
  if (!member.revoked) revoked_.erase(giver);
  const size_t before = revoked_.size();
  for (int each = 0; each < member.recoveries + (member.revoked ? 1 : 0); ++each)
    revoked_.insert(giver_id(router, each));
  revoked_.erase(kUnknownGiver);
  return revoked_.size() > before;
}

}  // namespace tidemesh::records
