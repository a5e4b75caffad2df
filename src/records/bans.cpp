#include "records/bans.hpp"

#include "records/values.hpp"

namespace tidemesh::records {
namespace {

// Stamps of different eras cannot be compared, so a phone has a pardon for each.
Name pardon_of(Mac phone, const Stamp& stamp) { return {Kind::pardon, phone.number(), stamp.era}; }

// A pardon's value is its time in so many bytes, the highest first, so that the later has the higher rank.
constexpr size_t kTimeBytes = 6;

Stamp stamp_of(const Record& pardon) {
  const Buffer value(pardon.value.begin(), pardon.value.end());
  return {1ms * static_cast<int64_t>(Reader(value).number(kTimeBytes)), pardon.name.number};
}

bool pardoned(const RecordSet& records, const Ban& ban) {
  const std::optional<Record> pardon = records.find(pardon_of(ban.phone, ban.given));
  return pardon && stamp_of(*pardon).surely_after(ban.given);
}

// Only a router that has met both eras' clocks can tell, and it forgets them when it restarts.
bool pardoned_in_another_era(const RecordSet& records, const Ban& ban) {
  const std::optional<Duration> banned_at = records.order_clock().reading_at(ban.given);
  bool later = false;
  records.scan({Kind::pardon, ban.phone.number()}, [&](const Record& pardon) {
    if (pardon.name.kind != Kind::pardon || pardon.name.subject != ban.phone.number()) return false;
    later = banned_at && records.order_clock().reading_at(stamp_of(pardon)) > *banned_at + OrderClock::kSlack;
    return !later;
  });
  return later;
}

// The latest comes last.
std::vector<std::pair<Record, Ban>> all_bans(const RecordSet& records) {
  std::vector<std::pair<Record, Ban>> bans;
  for (const Record& record : records.all_of(Kind::ban)) bans.emplace_back(record, value_of<Ban>(record));
  std::ranges::sort(bans, {}, [](const auto& each) {
    return std::tie(each.first.version, each.second.given.time, each.first.value);
  });
  return bans;
}

void make_void(RecordSet& records, const Name& name) {
  records.merge({.name = name, .version = records.next_version(), .void_from = name.number});
}

}  // namespace

void ban(RecordSet& records, Mac phone, const std::string& note) {
  Ban fresh{phone, note, records.stamp()};
  if (const std::optional<Record> pardon = records.find(pardon_of(phone, fresh.given)))
    fresh.given.time = std::max(fresh.given.time, stamp_of(*pardon).time);
  auto earlier = all_bans(records);
  std::erase_if(earlier, [&](const auto& each) { return each.second.phone != phone; });
  const bool no_room = records.count(RecordSet::bans) >= RecordSet::kMost[RecordSet::bans].records;
  const Name name = no_room && !earlier.empty() ? earlier.back().first.name : records.new_name(Kind::ban);
  records.post(name, to_value(fresh));
  // The last one stays, since a router may hear that the others are void before it hears of the new one.
  for (size_t i = 0; i + 1 < earlier.size(); ++i) make_void(records, earlier[i].first.name);
}

void unban(RecordSet& records, Mac phone) {
  for (const auto& [record, ban] : all_bans(records)) {
    if (ban.phone == phone || pardoned(records, ban)) make_void(records, record.name);
  }
  const Stamp now = records.stamp();
  if (now.era == Stamp::kInterrupted) return;
  const Buffer time = Writer().number(now.time / 1ms, kTimeBytes).take();
  Record pardon{.name = pardon_of(phone, now),
                .version = static_cast<uint32_t>(now.time / 1s),
                .value = {time.begin(), time.end()}};
  if (records.is_news(pardon)) records.merge(pardon);
}

void void_pardoned_bans(RecordSet& records) {
  for (const auto& [record, ban] : all_bans(records)) {
    if (pardoned(records, ban) || pardoned_in_another_era(records, ban)) make_void(records, record.name);
  }
}

std::map<Mac, std::string> banned_phones(const RecordSet& records) {
  std::map<Mac, std::string> notes;
  for (const auto& [record, ban] : all_bans(records)) {
    if (!pardoned(records, ban)) notes[ban.phone] = ban.note;
  }
  return notes;
}

}  // namespace tidemesh::records
