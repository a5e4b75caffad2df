#include "admin/notices.hpp"

#include "admin/notices_file.hpp"
#include "core/sealed.hpp"

namespace tidemesh::admin {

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

bool Notices::load(Bytes saved) {
  const std::optional<Records> all = read_notices_file(saved);
  if (all) merge(*all, std::nullopt);
  return all.has_value();
}

}  // namespace tidemesh::admin
