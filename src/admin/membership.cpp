#include "admin/membership.hpp"

#include <utility>

#include "records/members.hpp"
#include "records/signing.hpp"

namespace tidemesh::admin {

using records::Kind;
using records::Record;

constexpr Duration kHandEvery = 500ms;

Membership::Membership(Context& context, records::RecordSet& records, std::function<void()> on_borders_listed)
    : Watcher(records),
      context_(context),
      records_(records),
      on_borders_listed_(std::move(on_borders_listed)) {
  context.hand_to = [this](uint32_t router) { return hand_to(router); };
  context.on_handed = [this](Bytes packed) { on_handed(packed); };
}

void Membership::on_record(const Record& record) {
  list_changed_ |= record.name.kind == Kind::border || record.name.kind == Kind::member;
}

void Membership::poll() {
  const bool has_operator = context_.settings.operator_key.has_value();
  list_changed_ |= std::exchange(had_operator_, has_operator) != has_operator;
  if (!std::exchange(list_changed_, false)) return;
  const auto listed = has_operator ? records::listed_borders(records_) : std::nullopt;
  if (std::exchange(context_.listed_borders, listed) != listed) on_borders_listed_();
}

std::vector<Buffer> Membership::hand_to(uint32_t router) {
  const std::optional<records::Member> member = records::find_member(records_, router);
  if (!member || member->revoked) return {};
  Time& next = next_handing_.try_emplace(router, context_.now).first->second;
  if (context_.now < next || !handings_.try_spend(context_.now)) return {};
  next = context_.now + kHandEvery;
  std::vector<Buffer> handed;
  for (const std::optional<Record>& record :
       {records::find_sealed_key(records_, router), records_.find(records::kKeyChange),
        records_.find({Kind::switch_order, context_.switch_ordered()})}) {
    if (record) handed.push_back(pack_alone(*record));
  }
  return handed;
}

void Membership::on_handed(Bytes packed) {
  const std::optional<Record> record = records::unpack_alone(packed);
  if (!record) return;
  const records::Name own_key{Kind::sealed_key, context_.id.hardware()};
  const bool wanted = record->name == own_key || record->name == records::kKeyChange ||
                      record->name.kind == Kind::switch_order;
  if (wanted && records_.is_news(*record) && checks_.try_spend(context_.now)) records_.hear(*record);
}

}  // namespace tidemesh::admin
