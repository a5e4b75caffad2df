#include "admin/switchover.hpp"

#include <fmt/format.h>
#include <zlib.h>

#include <utility>

namespace tidemesh::admin {
namespace {

constexpr std::string_view kKeyStart = "s";
// It sorts before that, and so is sent first.
constexpr std::string_view kTermsStart = "S";
// Hellos have room for one label, so the labels take turns.
constexpr Duration kTurn = 1s;

uint32_t hash_of(const std::string& label) {
  const Buffer bytes(label.begin(), label.end());
  return crc32(0, bytes.data(), bytes.size()) | 1;
}

std::string terms_key(const std::string& label) {
  return fmt::format("{}{:08x}", kTermsStart, hash_of(label));
}

}  // namespace

void Switchover::order(const std::string& label) {
  if (std::ranges::count(orders_, label, &Notices::Record::value) != 0) return;
  if (orders_.size() >= kRemembered) {
    const Notices::Record oldest = orders_.back();
    notices_.post(oldest.key, "");
    if (!notices_.starting_with(terms_key(oldest.value)).empty()) notices_.post(terms_key(oldest.value), "");
  }
  notices_.post(fmt::format("{}{:08x}", kKeyStart, hash_of(label)), label);
}

void Switchover::order(const Staged& change) {
  notices_.post(terms_key(change.label), change.terms);
  order(change.label);
}

void Switchover::set_staged(const Staged& change) {
  staged_ = change;
  due_ = overheard_ = false;
  timer_.cancel();
  review();
}

void Switchover::on_notices() {
  orders_ = notices_.starting_with(kKeyStart);
  std::ranges::sort(orders_, std::greater(), &Notices::Record::stamp);
  review();
}

void Switchover::poll() {
  if (!orders_.empty())
    context_.switch_ordered =
        hash_of(orders_[(context_.now - context_.started) / kTurn % orders_.size()].value);
  // The rest of the district has switched, and can no longer pass notices to this part of it.
  const uint32_t heard = std::exchange(context_.switch_heard, 0);
  if (heard == 0 || staged_.label.empty()) return;
  if (heard == hash_of(staged_.label)) order(staged_.label);
  // A router that has missed the undoing repeats the order too, but knows of no switch that is new here.
  const bool known =
      std::ranges::any_of(orders_, [&](const auto& each) { return hash_of(each.value) == heard; });
  if (overheard_ || (undone() ? known : heard != hash_of(staged_.label))) return;
  // In the mesh, it is the sender that has been left behind. Hellos repeat until this router can tell.
  const StatusView status = status_();
  overheard_ = status.ready && status.apart();
  if (overheard_) review();
}

std::optional<Notices::Record> Switchover::unlike_terms() const {
  if (notices_.starting_with(terms_key(staged_.label)).empty()) return std::nullopt;
  const Notices::Record latest =
      std::ranges::max(notices_.starting_with(kTermsStart), {}, &Notices::Record::stamp);
  return latest.value == staged_.terms ? std::nullopt : std::optional(latest);
}

bool Switchover::undone() const {
  const std::optional<Notices::Record> latest = unlike_terms();
  return latest && latest->key != terms_key(staged_.label);
}

// A router that the switch has left apart has nothing to lose. Any other must fit the terms of the latest
// switch, since that may have undone this one.
bool Switchover::ordered() {
  if (std::ranges::count(orders_, staged_.label, &Notices::Record::value) == 0) return false;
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
