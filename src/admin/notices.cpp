#include "admin/notices.hpp"

#include <zlib.h>

namespace tidemesh::admin {
namespace {

uint32_t checksum(Bytes bytes) { return crc32(0, bytes.data(), bytes.size()); }

}  // namespace

void Notices::post(const std::string& key, std::string value) {
  merge({{key, clock_ + 1, std::move(value)}}, std::nullopt);
}

std::vector<Notices::Record> Notices::starting_with(std::string_view start) const {
  std::vector<Record> found;
  for (auto next = records_.lower_bound(start); next != records_.end() && next->first.starts_with(start);
       ++next) {
    if (!next->second.value.empty()) found.push_back(next->second);
  }
  return found;
}

void Notices::merge(const std::vector<Record>& records, std::optional<NeighbourId> from) {
  const uint64_t before = revision_;
  for (const Record& record : records) {
    if (record.key.size() > kLongestKey || record.value.size() > kLongestValue) continue;
    const auto [place, added] = records_.try_emplace(record.key, record);
    Record& own = place->second;
    if (!added && std::tie(record.stamp, record.value) <= std::tie(own.stamp, own.value)) continue;
    own = record;
    clock_ = std::max(clock_, record.stamp);
    if (records_.size() > kMost) {
      records_.erase(std::ranges::min_element(records_, {}, [](const auto& each) {
        return std::pair(!each.second.value.empty(), each.second.stamp);
      }));
    }
    if (!records_.contains(record.key)) continue;
    ++revision_;
    for (const NeighbourId neighbour : channels_.neighbours()) {
      if (neighbour != from) owed_[neighbour].insert(record.key);
    }
  }
  if (revision_ == before) return;
  for (const NeighbourId neighbour : channels_.neighbours()) on_idle(neighbour);
  on_change_();
}

void Notices::on_idle(NeighbourId neighbour) {
  const auto owed = owed_.find(neighbour);
  if (owed == owed_.end() || !channels_.idle(neighbour)) return;
  constexpr size_t kFraming = 7;
  Records news;
  std::set<std::string>& keys = owed->second;
  for (size_t size = 0;
       !keys.empty() && size + kLongestKey + kLongestValue + 2 * kFraming < Channels::kMaxMessage;) {
    const auto record = records_.find(keys.extract(keys.begin()).value());
    if (record == records_.end()) continue;
    news.records.push_back(record->second);
    size += record->first.size() + record->second.value.size() + kFraming;
  }
  if (keys.empty()) owed_.erase(owed);
  channels_.send(neighbour, encode(news));
}

void Notices::on_neighbour_up(NeighbourId neighbour) {
  if (!records_.empty()) channels_.send(neighbour, encode(Digest{sum()}));
}

// Only one end may have seen the link come up, so an end that differs says so.
void Notices::on_message(NeighbourId from, const Digest& digest) {
  const uint32_t own = sum();
  if (digest.sum == own) return;
  if (!digest.answer) channels_.send(from, encode(Digest{own, true}));
  for (const auto& [key, record] : records_) owed_[from].insert(key);
  on_idle(from);
}

void Notices::on_message(NeighbourId from, const Records& news) { merge(news.records, from); }

uint32_t Notices::sum() const { return Reader(save()).u32(); }

Buffer Notices::save() const {
  Writer out;
  out.u32(0);
  for (const auto& [key, record] : records_) wire::put(out, record);
  out.patch(0, checksum(out.bytes().subspan(4)), 4);
  return out.take();
}

void Notices::load(Bytes saved) {
  Reader in(saved);
  const uint32_t expected = in.u32();
  if (expected != checksum(saved.last(in.size()))) return;
  std::vector<Record> records;
  while (!in.empty()) wire::get(in, records.emplace_back());
  if (in.ok()) merge(records, std::nullopt);
}

}  // namespace tidemesh::admin
