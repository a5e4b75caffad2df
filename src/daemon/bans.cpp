#include "daemon/bans.hpp"

#include <fmt/format.h>

#include <stdexcept>
#include <utility>

#include "commands/signed_orders.hpp"
#include "linux/bpf/tables.hpp"

namespace tidemesh::shell {

using records::RecordSet;

constexpr size_t kMostBans = RecordSet::kMost[RecordSet::bans].records;
static_assert(kMostBans <= bpf::kBans);

void Bans::ban(Mac phone, const std::string& note, std::optional<records::Stamp> given) {
  if (phone.multicast()) throw std::invalid_argument(to_string(phone) + " is a multicast address");
  if (note.size() > records::kLongestNote)
    throw std::invalid_argument(fmt::format("a note has at most {} bytes", records::kLongestNote));
  const bool full =
      notes_.size() >= records::kMostBannedPhones || records_.count(RecordSet::bans) >= kMostBans;
  if (full && !notes_.contains(phone))
    throw std::invalid_argument(
        fmt::format("{} phones are banned already, which is the most", notes_.size()));
  consult_wall_clock(records_);
  records::ban(records_, phone, note, given);
  poll();
}

void Bans::lift(Mac phone, std::optional<records::Stamp> given) {
  if (!notes_.contains(phone)) throw std::invalid_argument(to_string(phone) + " is not banned");
  consult_wall_clock(records_);
  records::unban(records_, phone, given);
  poll();
}

void Bans::poll() {
  if (std::exchange(revision_, records_.lasting_revision()) == records_.lasting_revision()) return;
  if (!records_.context().settings.operator_key) void_pardoned_bans(records_);
  const std::map<Mac, std::string> old = std::exchange(notes_, records::banned_phones(records_));
  for (const auto& [phone, note] : old) {
    if (!notes_.contains(phone)) enforce_(phone, false);
  }
  for (const auto& [phone, note] : notes_) {
    if (!old.contains(phone)) enforce_(phone, true);
  }
}

}  // namespace tidemesh::shell
