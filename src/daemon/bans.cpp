#include "daemon/bans.hpp"

#include <fmt/format.h>

#include <stdexcept>
#include <utility>

#include "linux/bpf/tables.hpp"

namespace tidemesh::shell {

using admin::BanList;

static_assert(BanList::kMostBans <= bpf::kBans);

void Bans::ban(admin::Notices& notices, Mac phone, const std::string& note) const {
  if (phone.multicast()) throw std::invalid_argument(to_string(phone) + " is a multicast address");
  if (note.size() > BanList::kLongestNote)
    throw std::invalid_argument(fmt::format("a note has at most {} bytes", BanList::kLongestNote));
  if ((notes_.size() >= BanList::kMostPhones || notices.bans().full()) && !notes_.contains(phone))
    throw std::invalid_argument(
        fmt::format("{} phones are banned already, which is the most", notes_.size()));
  notices.ban(phone, note);
}

void Bans::lift(admin::Notices& notices, Mac phone) const {
  if (!notes_.contains(phone)) throw std::invalid_argument(to_string(phone) + " is not banned");
  notices.unban(phone);
}

void Bans::on_notices(const admin::Notices& notices) {
  const std::map<Mac, std::string> old = std::exchange(notes_, notices.bans().notes());
  for (const auto& [phone, note] : old) {
    if (!notes_.contains(phone)) enforce_(phone, false);
  }
  for (const auto& [phone, note] : notes_) {
    if (!old.contains(phone)) enforce_(phone, true);
  }
}

}  // namespace tidemesh::shell
