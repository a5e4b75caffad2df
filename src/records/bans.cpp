#include "records/bans.hpp"

#include "records/values.hpp"

namespace tidemesh::records {
namespace {

std::vector<Name> bans_of(const RecordSet& records, Mac phone) {
  std::vector<Name> names;
  for (const Record& record : records.all_of(Kind::ban)) {
    if (value_of<Ban>(record).phone == phone) names.push_back(record.name);
  }
  return names;
}

}  // namespace

void ban(RecordSet& records, Mac phone, const std::string& note) {
  std::vector<Name> names = bans_of(records, phone);
  if (names.empty()) names.push_back(records.new_name(Kind::ban));
  for (const Name& name : names) records.post(name, to_value(Ban{phone, note}));
}

void unban(RecordSet& records, Mac phone) {
  for (const Name& name : bans_of(records, phone))
    records.merge({.name = name, .version = records.next_version(), .void_from = name.number});
}

std::map<Mac, std::string> banned_phones(const RecordSet& records) {
  std::vector<Record> bans = records.all_of(Kind::ban);
  std::ranges::sort(bans, {}, [](const Record& each) { return std::tie(each.version, each.value); });
  std::map<Mac, std::string> notes;
  for (const Record& record : bans) {
    Ban ban = value_of<Ban>(record);
    notes[ban.phone] = std::move(ban.note);
  }
  return notes;
}

}  // namespace tidemesh::records
