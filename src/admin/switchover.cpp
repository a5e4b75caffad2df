#include "admin/switchover.hpp"

#include <blake2.h>
#include <fmt/format.h>
#include <zlib.h>

#include <utility>

namespace tidemesh::admin {
namespace {

// It is the whole key of the one order that release 0.3.0 keeps.
constexpr std::string_view kKeyStart = "s";
// Hellos have room for one label, so the labels take turns.
constexpr Duration kTurn = 1s;

uint32_t hash_of(const std::string& label) {
  const Buffer bytes(label.begin(), label.end());
  return crc32(0, bytes.data(), bytes.size()) | 1;
}

// No label has its first character.
std::string password(const std::string& label, const Key& key) {
  std::array<uint8_t, 8> digest{};
  blake2s(digest.data(), label.data(), key.data(), digest.size(), label.size(), key.size());
  return fmt::format("#{:016x}", Reader(digest).u64());
}

}  // namespace

void Switchover::order(const std::string& label) {
  if (std::ranges::count(orders_, label, &Notices::Record::value) != 0) return;
  if (orders_.size() >= kRemembered) notices_.post(std::string(orders_.back().key), "");
  notices_.post(fmt::format("{}{:08x}", kKeyStart, hash_of(label)), label);
}

void Switchover::set_staged(const std::string& label) {
  staged_ = label;
  due_ = passwords_given_ = false;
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
  if (!staged_.empty() && context_.switch_heard == hash_of(staged_)) order(staged_);
  for (const uint32_t heard : {context_.switch_heard, std::exchange(context_.switch_unsigned, 0)}) {
    if (heard != 0 && std::ranges::count(passwords(), heard, hash_of) != 0) order(staged_);
  }
  if (timer_.due() != kNever && !std::exchange(passwords_given_, true)) {
    for (const std::string& word : passwords()) order(word);
  }
}

// After a change that ends authentication, no Hello is signed, and a label can be guessed. So the order goes
// under a second name too, which nobody without the key can know until then.
std::vector<std::string> Switchover::passwords() const {
  std::vector<std::string> words;
  if (staged_.empty() || !next_keys().empty()) return words;
  for (const Key& key : context_.settings.keys) words.push_back(password(staged_, key));
  return words;
}

void Switchover::review() {
  if (timer_.due() == kNever && std::ranges::count(orders_, staged_, &Notices::Record::value) != 0)
    context_.after(timer_, kDelay, [this] { due_ = true; });
}

}  // namespace tidemesh::admin
