#include "admin/notices.hpp"

#include "core/sealed.hpp"

namespace tidemesh::admin {
namespace {

// 0.3.0 sends records in order of key, so these follow those of the bans.
constexpr uint8_t kHandedOver = 'h';
constexpr uint8_t kNamed = 'n';

std::string key_of(uint8_t kind, BanList::Name name) {
  const Buffer key = Writer().u8(kind).u64(name.run.value).u32(name.number).take();
  return {key.begin(), key.end()};
}

std::optional<BanList::Name> name_in(uint8_t kind, const Notices::Record& record) {
  const Buffer key(record.key.begin(), record.key.end());
  Reader in(key);
  if (in.u8() != kind) return std::nullopt;
  const BanList::Name name{RouterId{in.u64()}, in.u32()};
  return in.ok() ? std::optional(name) : std::nullopt;
}

// `named` are the phone's bans that were handed over. If 0.3.0 has left its record alone, they stand under
// their names, so that an unban which was given elsewhere meanwhile lifts them. Otherwise its record replaces
// them, as it does if another router has handed one over as `lifted`.
BanList::News news_of(Mac phone, const Notices::Record& record, std::vector<BanList::Ban> named,
                      const BanList& lifted) {
  BanList::News over;
  for (const BanList::Ban& ban : named) lifted.describe(ban.name, over);
  const auto note = record.value.empty() ? std::nullopt : std::optional(record.value.substr(1));
  if (!note || !over.lifted.empty() || std::ranges::count(named, record.stamp, &BanList::Ban::stamp) == 0) {
    BanList::News news = BanList::from_notice(phone, record.stamp, note);
    // An earlier upgrade may have given the record this very name.
    for (const BanList::Ban& given : news.bans)
      std::erase_if(named, [&](const BanList::Ban& ban) { return ban.name == given.name; });
    for (const BanList::Ban& ban : named) news.lifted.push_back({ban.name, ban.name.number, record.stamp});
    return news;
  }
  // Only a name from 0.3.0 replaces that release's lower stamps. Any other name may itself have been replaced
  // by one of them elsewhere, and the two would lift each other.
  std::optional<uint32_t> oldest;
  for (BanList::Ban& ban : named) {
    if (BanList::from_last_release(ban.name))
      oldest = std::min(oldest.value_or(record.stamp), ban.name.number);
    std::tie(ban.stamp, ban.note) = std::tie(record.stamp, *note);
  }
  return {BanList::from_notice(phone, oldest.value_or(0), std::nullopt).lifted, std::move(named)};
}

void read_first_format(Reader& in, Notices::Records& out) {
  std::map<Mac, std::pair<Notices::Record, std::vector<BanList::Ban>>> phones;
  while (!in.empty()) {
    Notices::Record record;
    wire::get(in, record);
    if (const std::optional<Mac> phone = Notices::banned_by(record.key)) {
      phones[*phone].first = record;
    } else if (const auto first = name_in(kHandedOver, record)) {
      out.bans.lifted.push_back({*first, record.stamp, record.stamp});
    } else if (const auto name = name_in(kNamed, record)) {
      if (const auto whose = parse_mac(record.value))
        phones[*whose].second.push_back({*name, *whose, record.stamp});
    } else {
      out.records.push_back(record);
    }
  }
  BanList lifted;
  lifted.merge(out.bans);
  for (const auto& [phone, records] : phones) {
    const BanList::News news = news_of(phone, records.first, records.second, lifted);
    std::ranges::copy(news.lifted, std::back_inserter(out.bans.lifted));
    std::ranges::copy(news.bans, std::back_inserter(out.bans.bans));
  }
}

}  // namespace

// 0.3.0 keeps a ban as a record: "b" and the MAC address, and then "!" and the note.
std::optional<Mac> Notices::banned_by(std::string_view key) {
  Mac phone;
  if (!key.starts_with('b') || key.size() != 1 + phone.bytes.size()) return std::nullopt;
  std::ranges::copy(key.substr(1), phone.bytes.begin());
  return phone;
}

// Of two spans that begin alike, the longer wins. With no value, it never takes the room of a ban.
Notices::Record Notices::handed_over(const BanList::Span& names) {
  return {key_of(kHandedOver, names.first), names.last};
}

Notices::Record Notices::named(const BanList::Ban& ban, uint32_t stamp) {
  return {key_of(kNamed, ban.name), stamp, to_string(ban.phone)};
}

void Notices::post(const std::string& key, std::string value) {
  merge({.records = {{key, clock_ + 1, std::move(value)}}}, std::nullopt);
}

void Notices::ban(Mac phone, const std::string& note) {
  merge({.bans = bans_.to_ban(context_.id, phone, note)}, std::nullopt);
}

void Notices::unban(Mac phone) { merge({.bans = bans_.to_lift(phone)}, std::nullopt); }

std::vector<Notices::Record> Notices::starting_with(std::string_view start) const {
  std::vector<Record> found;
  for (auto next = records_.lower_bound(start); next != records_.end() && next->first.starts_with(start);
       ++next) {
    if (!next->second.value.empty()) found.push_back(next->second);
  }
  return found;
}

bool Notices::take(const Record& record) {
  if (record.key.size() > kLongestKey || record.value.size() > kLongestValue) return false;
  const auto [place, added] = records_.try_emplace(record.key, record);
  Record& own = place->second;
  if (!added && std::tie(record.stamp, record.value) <= std::tie(own.stamp, own.value)) return false;
  own = record;
  clock_ = std::max(clock_, record.stamp);
  if (records_.size() > kMost) {
    records_.erase(std::ranges::min_element(records_, {}, [](const auto& each) {
      return std::pair(!each.second.value.empty(), each.second.stamp);
    }));
  }
  return records_.contains(record.key);
}

void Notices::merge(const Records& news, std::optional<NeighbourId> from) {
  std::vector<std::string> keys;
  for (const Record& record : news.records) {
    if (take(record)) keys.push_back(record.key);
  }
  const std::vector<BanList::Span> names = bans_.merge(news.bans);
  if (bans_.full() && !news.bans.bans.empty())
    context_.problem("admin.bans_full", "the list of bans is full, so this router takes no more; lift some");
  if (keys.empty() && names.empty()) return;
  ++revision_;
  for (const NeighbourId neighbour : channels_.neighbours()) {
    if (neighbour == from) continue;
    Owed& owed = owed_[neighbour];
    owed.keys.insert(keys.begin(), keys.end());
    for (const BanList::Span& span : names) {
      owed.names.erase(owed.names.lower_bound(span.first), owed.names.upper_bound(span.end()));
      owed.names.insert(span.first);
    }
    on_idle(neighbour);
  }
  on_change_();
}

void Notices::on_idle(NeighbourId neighbour) {
  const auto owed = owed_.find(neighbour);
  if (owed == owed_.end() || !channels_.idle(neighbour)) return;
  constexpr size_t kLargestItem = 96;
  Records news;
  auto& [keys, names] = owed->second;
  const auto has_room = [&] { return encode(news).size() + kLargestItem < Channels::kMaxMessage; };
  while (!keys.empty() && has_room()) {
    const auto record = records_.find(keys.extract(keys.begin()).value());
    if (record != records_.end()) news.records.push_back(record->second);
  }
  while (!names.empty() && has_room()) bans_.describe(names.extract(names.begin()).value(), news.bans);
  if (keys.empty() && names.empty()) owed_.erase(owed);
  channels_.send(neighbour, encode(news));
}

void Notices::on_neighbour_up(NeighbourId neighbour) {
  if (!records_.empty() || !bans_.empty()) channels_.send(neighbour, encode(Digest{sum()}));
}

// Only one end may have seen the link come up, so an end that differs says so.
void Notices::on_message(NeighbourId from, const Digest& digest) {
  const uint32_t own = sum();
  if (digest.sum == own) return;
  if (!digest.answer) channels_.send(from, encode(Digest{own, true}));
  Owed& owed = owed_[from];
  for (const auto& [key, record] : records_) owed.keys.insert(key);
  const BanList::News all = bans_.all();
  for (const BanList::Span& span : all.lifted) owed.names.insert(span.first);
  for (const BanList::Ban& ban : all.bans) owed.names.insert(ban.name);
  on_idle(from);
}

void Notices::on_message(NeighbourId from, const Records& news) { merge(news, from); }

Buffer Notices::save() const { return seal(contents()); }

uint32_t Notices::sum() const { return checksum(contents()); }

Buffer Notices::contents() const {
  Records all{.bans = bans_.all()};
  for (const auto& [key, record] : records_) all.records.push_back(record);
  Writer out;
  wire::put(out, std::move(all));
  return out.take();
}

// A file of 0.3.0 has a checksum but no mark.
bool Notices::load(Bytes saved) {
  const std::optional<Bytes> sealed = unseal(saved);
  const std::optional<Bytes> contents = sealed ? sealed : checked(saved);
  if (!contents) return saved.empty();
  Records all;
  Reader in(*contents);
  sealed ? wire::get(in, all) : read_first_format(in, all);
  if (in.ok()) merge(all, std::nullopt);
  return in.ok();
}

}  // namespace tidemesh::admin
