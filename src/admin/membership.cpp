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
  context.is_member = [this](uint32_t router) { return is_member(records_, router); };
}

void Membership::on_record(const Record& record) {
  list_changed_ |= record.name.kind == Kind::border || record.name.kind == Kind::member;
}

void Membership::poll() {
  if (signer_ != context_.settings.operator_key) {
    signer_ = context_.settings.operator_key;
    list_changed_ = true;
    unchecked_.emplace();
    unsigned_.clear();
    revision_.reset();
  }
  check_signatures();
  if (context_.now >= next_look_) {
    next_look_ = context_.now + 1s;
    look_at_members();
  }
  const Unspread unspread{!unsigned_.empty(), without_key_};
  if (std::exchange(reported_, unspread) != unspread) on_unspread(unspread);
  if (!std::exchange(list_changed_, false)) return;
  const auto listed = signer_ ? records::listed_borders(records_) : std::nullopt;
  if (std::exchange(context_.listed_borders, listed) != listed) on_borders_listed_();
}

void Membership::check_signatures() {
  while (!unsigned_.empty() && records_.find(unsigned_.back().name) != unsigned_.back()) unsigned_.pop_back();
  if (!signer_ || !unchecked_ || own_checks_.available(context_.now) < 1) return;
  records_.scan(std::exchange(unchecked_, std::nullopt).value(),
                [this, &signer = *signer_](const Record& record) {
                  if (record.name.kind >= Kind::admission) return false;
                  if (!own_checks_.try_spend(context_.now)) {
                    unchecked_ = record.name;
                  } else if (!signed_by(signer, record)) {
                    unsigned_.push_back(record);
                  }
                  return !unchecked_;
                });
}

void Membership::look_at_members() {
  if (std::exchange(revision_, records_.lasting_revision()) == records_.lasting_revision()) return;
  passed_on_.clear();
  const std::vector<uint32_t> left =
      may_pass_key_on(records_) ? std::vector<uint32_t>() : members_without_copy(records_);
  without_key_ = left.empty() ? std::nullopt : std::optional(left.front());
}

// Its copy may not have come, or `revoke` may not have known of it.
std::optional<Record> Membership::pass_key_on(uint32_t router) {
  const auto [copy, fresh] = passed_on_.try_emplace(router);
  if (fresh && may_pass_key_on(records_) && is_member(records_, router)) {
    const std::optional<records::DistrictKey> key = latest_key_among(records_, context_.settings.keys);
    const std::optional<Record> member = records_.find({Kind::member, router});
    if (key && member && signer_ && signed_by(*signer_, *member))
      copy->second = passed_on_key(*key, router, member_in(*member).key);
  }
  return copy->second;
}

std::vector<Buffer> Membership::hand_to(uint32_t router) {
  const std::optional<records::Member> member = records::find_member(records_, router);
  const std::optional<Record> order = records_.find({Kind::switch_order, context_.switch_ordered()});
  if (!member && !order) return {};
  Time& next =
      next_handing_.try_emplace(member ? std::optional(router) : std::nullopt, context_.now).first->second;
  if (context_.now < next || !handings_.try_spend(context_.now)) return {};
  next = context_.now + kHandEvery;
  std::vector<Buffer> handed;
  const auto hand = [&](const std::optional<Record>& record) {
    if (record) handed.push_back(pack_alone(*record));
  };
  // By that, one that has been recovered knows the key that it is given by hand.
  if (member && member->revoked) {
    hand(records_.find(records::kKeyChange));
    return handed;
  }
  if (member) {
    look_at_members();
    hand(records::find_sealed_key(records_, router));
    hand(records_.find(records::kKeyChange));
    hand(pass_key_on(router));
  }
  hand(order);
  return handed;
}

void Membership::on_handed(Bytes packed) {
  const std::optional<Record> record = records::unpack_alone(packed);
  if (!record) return;
  const records::Name own_key{Kind::sealed_key, context_.id.hardware()};
  if (record->name == own_key && record->signature.empty()) {
    if (!std::ranges::equal(context_.passed_on_key, packed) && checks_.try_spend(context_.now))
      context_.passed_on_key.assign(packed.begin(), packed.end());
    return;
  }
  const Kind kind = record->name.kind;
  const bool wanted = record->name == own_key || kind == Kind::key_change || kind == Kind::switch_order;
  if (wanted && records_.is_news(*record) && checks_.try_spend(context_.now)) records_.hear(*record);
}

}  // namespace tidemesh::admin
