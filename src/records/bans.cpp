#include "records/bans.hpp"

#include "records/signing.hpp"
#include "records/values.hpp"

namespace tidemesh::records {
namespace {

// Stamps of different eras cannot be compared, so a phone has a pardon for each.
Name pardon_of(Mac phone, const Stamp& stamp) { return {Kind::pardon, phone.number(), stamp.era}; }

// A pardon's value is its time in so many bytes, the highest first, so that the later has the higher rank.
constexpr size_t kTimeBytes = 6;

Record pardon_at(Mac phone, const Stamp& stamp) {
  const Buffer time = Writer().number(stamp.time / 1ms, kTimeBytes).take();
  return {.name = pardon_of(phone, stamp),
          .version = static_cast<uint32_t>(stamp.time / 1s),
          .value = {time.begin(), time.end()}};
}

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

void ban(RecordSet& records, Mac phone, const std::string& note, std::optional<Stamp> given) {
  Ban fresh{phone, note, given.value_or(records.stamp())};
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

void unban(RecordSet& records, Mac phone, std::optional<Stamp> given) {
  for (const auto& [record, ban] : all_bans(records)) {
    if (ban.phone == phone || pardoned(records, ban)) make_void(records, record.name);
  }
  const Stamp now = given.value_or(records.stamp());
  const Record pardon = pardon_at(phone, now);
  if (now.era != Stamp::kInterrupted && records.is_news(pardon)) records.merge(pardon);
}

bool was_asked_for(const Record& draft, const BanRequest& request, const std::vector<Record>& known,
                   const PublicKey& signer) {
  const auto signed_one = [&](const Name& name) {
    const auto found = std::ranges::find(known, name, &Record::name);
    return found != known.end() && signed_by(signer, *found) ? std::optional(*found) : std::nullopt;
  };
  if (draft.name.kind != Kind::ban || draft.expires())
    return request.lifts && draft == pardon_at(request.phone, request.given);
  if (!draft.void_from) return !request.lifts && value_of<Ban>(draft).phone == request.phone;
  const std::optional<Record> voided = signed_one(draft.name);
  if (!voided || draft.void_from != draft.name.number) return false;
  const Ban ban = value_of<Ban>(*voided);
  if (ban.phone == request.phone) return true;
  const std::optional<Record> pardon = signed_one(pardon_of(ban.phone, ban.given));
  return pardon && stamp_of(*pardon).surely_after(ban.given);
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
