#include "admin/switchover.hpp"

#include <fmt/format.h>
#include <zlib.h>

#include <utility>

namespace tidemesh::admin {
namespace {

using records::Kind;
using records::Record;

// Hellos have room for one label, so the labels take turns.
constexpr Duration kTurn = 1s;
constexpr Duration kLookEvery = 1s;

uint32_t hash_of(const std::string& label) {
  const Buffer bytes(label.begin(), label.end());
  return crc32(0, bytes.data(), bytes.size()) | 1;
}

records::Name terms_of(const std::string& label) { return {Kind::switch_terms, hash_of(label)}; }

}  // namespace

Switchover::Switchover(Context& context, records::RecordSet& records, std::function<StatusView()> status,
                       std::function<bool()> apart)
    : Watcher(records),
      context_(context),
      records_(records),
      status_(std::move(status)),
      apart_(std::move(apart)) {
  context.switch_ordered = [this] { return order_to_repeat(); };
}

void Switchover::recall(const std::string& made, const std::string& completed) {
  made_ = made;
  completed_ = completed;
  // The disk may have been too full for the order itself, and routers that missed it are still to follow.
  order(made);
}

// A router that is apart may have missed an undoing, so it leaves the repeating to the majority. But it
// cannot until it has seen that there is one.
uint32_t Switchover::order_to_repeat() const {
  if (orders_.empty() || (made_ == completed_ && apart_())) return 0;
  return hash_of(orders_[(context_.now - context_.started) / kTurn % orders_.size()].value);
}

void Switchover::order(const std::string& label) {
  if (std::ranges::count(orders_, label, &Record::value) != 0) return;
  if (orders_.size() >= kRemembered) {
    const Record oldest = orders_.back();
    records_.post(oldest.name, "");
    if (has_terms(oldest.value)) records_.post(terms_of(oldest.value), "");
  }
  records_.post({Kind::switch_order, hash_of(label)}, label);
}

void Switchover::order(const Staged& change) {
  records_.post(terms_of(change.label), change.terms);
  order(change.label);
}

void Switchover::set_staged(const Staged& change) {
  staged_ = change;
  due_ = overheard_ = false;
  timer_.cancel();
  review();
}

bool Switchover::has_terms(const std::string& label) const {
  const std::optional<Record> terms = records_.find(terms_of(label));
  return terms && !terms->withdrawn();
}

void Switchover::on_record(const Record& record) {
  if (record.expires()) return;
  orders_ = records_.all_of(Kind::switch_order);
  std::ranges::sort(orders_, std::greater(), &Record::version);
  review();
}

void Switchover::poll() {
  if (made_ != completed_ && context_.now >= look_at_) {
    look_at_ = context_.now + kLookEvery;
    if (!apart_()) completed_ = made_;
  }
  // The rest of the district has switched, and can no longer pass records to this part of it.
  const uint32_t heard = std::exchange(context_.switch_heard, 0);
  if (heard == 0 || staged_.label.empty()) return;
  // With an operator's key the order itself is handed over.
  if (heard == hash_of(staged_.label) && !context_.settings.operator_key && context_.settings.unsigned_orders)
    order(staged_.label);
  // A router that has missed the undoing repeats the order too, but knows of no switch that is new here.
  const bool known =
      std::ranges::any_of(orders_, [&](const auto& each) { return hash_of(each.value) == heard; });
  if (overheard_ || (undone() ? known : heard != hash_of(staged_.label))) return;
  // In the mesh, it is the sender that has been left behind. Hellos repeat until this router can tell.
  const StatusView status = status_();
  overheard_ = status.ready && status.apart();
  if (overheard_) review();
}

std::optional<Record> Switchover::unlike_terms() const {
  if (!has_terms(staged_.label)) return std::nullopt;
  const Record latest = std::ranges::max(records_.all_of(Kind::switch_terms), {}, &Record::version);
  return latest.value == staged_.terms ? std::nullopt : std::optional(latest);
}

bool Switchover::undone() const {
  const std::optional<Record> latest = unlike_terms();
  return latest && latest->name != terms_of(staged_.label);
}

// A router that the switch has left apart has nothing to lose. Any other must fit the terms of the latest
// switch, since that may have undone this one.
bool Switchover::ordered() {
  if (std::ranges::count(orders_, staged_.label, &Record::value) == 0) return false;
  if (overheard_ || !unlike_terms()) return true;
  context_.problem(
      "admin.unlike_change",
      fmt::format(
          "this router does not switch to {}: it has staged other pools, routes or wire format than most",
          staged_.label));
  return false;
}

void Switchover::review() {
  if (timer_.due() == kNever && ordered()) context_.after(timer_, kDelay, [this] { due_ = ordered(); });
}

}  // namespace tidemesh::admin
