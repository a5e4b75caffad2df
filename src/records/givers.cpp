#include "records/givers.hpp"

#include <utility>

#include "records/admission_order.hpp"
#include "records/members.hpp"

namespace tidemesh::records {

bool Givers::is_marked(const Record& order) const {
  return mark_ != 0 && AdmissionOrder(order).mark == mark_;
}

bool Givers::follow_key() {
  if (!members_only_ || keys_ == settings_.keys) return false;
  keys_ = settings_.keys;
  const uint32_t before = std::exchange(mark_, mark_of(change_, settings_.keys));
  if (mark_ == before) return false;
  ++revision_;
  unvouched_.clear();
  return true;
}

bool Givers::is_suspended(const Record& order) const {
  return !away_.empty() && away_.contains(giver_of(order)) && !is_marked(order);
}

void Givers::on_order(const Record& order) {
  if (mark_ == 0 || !order.is_admission()) return;
  const AdmissionOrder parts(order);
  if (parts.mark != mark_ && parts.giver != own_ && enrolled_.contains(parts.giver))
    unvouched_.insert(parts.giver);
}

void Givers::follow_reach(const std::function<std::set<uint32_t>()>& routers) {
  away_ = unvouched_;
  if (away_.empty()) return;
  const std::set<uint32_t> in_reach = routers();
  std::erase_if(away_, [&](uint32_t giver) { return in_reach.contains(enrolled_.at(giver)); });
}

bool Givers::on_record(const Record& record) {
  if (record.expires()) return false;
  if (record.name == kKeyChange) {
    change_ = record;
    keys_.reset();
    const bool before = std::exchange(members_only_, ends_strangers_orders(record));
    return members_only_ && !before;
  }
  const auto router = static_cast<uint32_t>(record.name.subject);
  if (record.name != Name{Kind::member, router}) return false;
  const Member member = member_in(record);
  const uint32_t giver = giver_id(router, member.recoveries);
  if (router == self_) own_ = giver;
  if (is_void(giver) && !member.revoked) ++revision_;
  enrolled_[giver] = router;
  if (!member.revoked) revoked_.erase(giver);
  const size_t before = revoked_.size();
  revoked_.merge(revoked_givers(router, member));
  revoked_.erase(kUnknownGiver);
  return revoked_.size() > before;
}

}  // namespace tidemesh::records
