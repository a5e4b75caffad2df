#include "daemon/bans.hpp"

#include <fmt/format.h>

#include <stdexcept>
#include <utility>

namespace tidemesh::shell {
namespace {

constexpr std::string_view kKeyStart = "b";

std::string key_of(Mac phone) {
  return std::string(kKeyStart).append(phone.bytes.begin(), phone.bytes.end());
}

}  // namespace

// An empty value would withdraw the notice, so the note follows a mark.
void Bans::ban(admin::Notices& notices, Mac phone, const std::string& note) const {
  constexpr size_t kLongestNote = admin::Notices::kLongestValue - 1;
  if (phone.multicast()) throw std::invalid_argument(to_string(phone) + " is a multicast address");
  if (note.size() > kLongestNote)
    throw std::invalid_argument(fmt::format("a note has at most {} bytes", kLongestNote));
  if (notes_.size() >= kMost && !notes_.contains(phone))
    throw std::invalid_argument(
        fmt::format("{} phones are banned already, which is the most", notes_.size()));
  notices.post(key_of(phone), "!" + note);
}

void Bans::lift(admin::Notices& notices, Mac phone) const {
  if (!notes_.contains(phone)) throw std::invalid_argument(to_string(phone) + " is not banned");
  notices.post(key_of(phone), "");
}

void Bans::on_notices(const admin::Notices& notices) {
  std::map<Mac, std::string> old = std::exchange(notes_, {});
  for (const admin::Notices::Record& record : notices.starting_with(kKeyStart)) {
    Mac phone;
    if (record.key.size() != kKeyStart.size() + phone.bytes.size()) continue;
    std::ranges::copy(record.key.substr(kKeyStart.size()), phone.bytes.begin());
    notes_[phone] = record.value.substr(1);
  }
  for (const auto& [phone, note] : old) {
    if (!notes_.contains(phone)) enforce_(phone, false);
  }
  for (const auto& [phone, note] : notes_) {
    if (!old.contains(phone)) enforce_(phone, true);
  }
}

}  // namespace tidemesh::shell
