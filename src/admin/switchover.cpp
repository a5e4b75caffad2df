#include "admin/switchover.hpp"

#include <blake2.h>
#include <fmt/format.h>
#include <zlib.h>

#include <utility>

#include "admin/terms.hpp"

namespace tidemesh::admin {
namespace {

// It is the whole key of the one order that release 0.3.0 keeps.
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

// No label has its first character.
bool is_password(const std::string& order) { return order.starts_with('#'); }

std::string password(const std::string& label, const Key& key) {
  std::array<uint8_t, 8> digest{};
  blake2s(digest.data(), label.data(), key.data(), digest.size(), label.size(), key.size());
  return fmt::format("#{:016x}", Reader(digest).u64());
}

}  // namespace

void Switchover::order(const std::string& label) {
  if (std::ranges::count(orders_, label, &Notices::Record::value) != 0) return;
  // Passwords take none of the labels' room.
  std::vector<Notices::Record> alike = orders_;
  std::erase_if(alike, [&](const auto& each) { return is_password(each.value) != is_password(label); });
  if (alike.size() >= kRemembered) {
    const Notices::Record& oldest = alike.back();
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
  due_ = overheard_ = passwords_given_ = false;
  staged_late_ = std::ranges::count(orders_, staged_.label, &Notices::Record::value) != 0;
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
  const uint32_t vouched = std::exchange(context_.switch_heard, 0);
  bool overheard = !staged_.label.empty() && vouched == hash_of(staged_.label);
  for (const uint32_t heard : {vouched, std::exchange(context_.switch_unsigned, 0)}) {
    overheard |= heard != 0 && std::ranges::count(passwords(), heard, hash_of) != 0;
  }
  if (overheard) order(staged_.label);
  // A router that has missed the undoing repeats the order too, but knows of no switch that is new here.
  const bool missed = vouched != 0 && std::ranges::count(orders_, vouched, [](const Notices::Record& each) {
                                        return hash_of(each.value);
                                      }) == 0;
  if ((overheard || missed) && !overheard_ && (undone() ? missed : overheard)) {
    // In the mesh, it is the sender that has been left behind. Hellos repeat until this router can tell.
    const StatusView status = status_();
    overheard_ = status.ready && status.apart();
    if (overheard_) review();
  }
  if (timer_.due() != kNever && !std::exchange(passwords_given_, true)) {
    for (const std::string& word : passwords()) order(word);
  }
}

// After a change that ends authentication, no Hello is signed, and a label can be guessed. So the order goes
// under a second name too, which nobody without the key can know until then.
std::vector<std::string> Switchover::passwords() const {
  std::vector<std::string> words;
  if (staged_.label.empty() || !next_keys().empty()) return words;
  for (const Key& key : context_.settings.keys) words.push_back(password(staged_.label, key));
  // 0.3.0 passes on only the last, and a router that has missed a change of key has only the first key.
  std::ranges::reverse(words);
  return words;
}

Notices::Record Switchover::latest_terms() const {
  const std::vector<Notices::Record> terms = notices_.starting_with(kTermsStart);
  return terms.empty() ? Notices::Record{} : std::ranges::max(terms, {}, &Notices::Record::stamp);
}

bool Switchover::undone() const {
  const std::string own = terms_key(staged_.label);
  const Notices::Record latest = latest_terms();
  if (notices_.starting_with(own).empty() || latest.key == own) return false;
  if (!alike_but_for_keys(latest.value, staged_.terms)) return true;
  return !work_together(latest.value, staged_.terms) &&
         work_together(latest.value, terms_of(context_.settings));
}

// A router that the switch has left apart has nothing to lose, and the keys may have changed since the order.
// Any other must fit the terms of the latest switch, since that may have undone this one, or else have
// staged the change as it was ordered and keep by it the terms that it has.
bool Switchover::ordered() {
  if (std::ranges::count(orders_, staged_.label, &Notices::Record::value) == 0) return false;
  const std::vector<Notices::Record> own = notices_.starting_with(terms_key(staged_.label));
  if (overheard_ || own.empty()) return true;
  const bool as_ordered = staged_late_ ? alike_but_for_keys(own.front().value, staged_.terms)
                                       : own.front().value == staged_.terms;
  if (as_ordered && staged_.terms == terms_of(context_.settings)) return true;
  if (work_together(latest_terms().value, staged_.terms)) return true;
  context_.problem(
      "admin.unlike_change",
      fmt::format("this router does not switch to {}: it has staged other pools, keys, routes or "
                  "wire format than most",
                  staged_.label));
  return false;
}

void Switchover::review() {
  if (timer_.due() == kNever && ordered()) context_.after(timer_, kDelay, [this] { due_ = ordered(); });
}

}  // namespace tidemesh::admin
