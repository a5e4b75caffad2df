#include "admin/ban_list.hpp"

namespace tidemesh::admin {
namespace {

auto wording(const BanList::Ban& ban) { return std::tie(ban.stamp, ban.note, ban.phone); }

}  // namespace

BanList::News BanList::to_ban(RouterId run, Mac phone, const std::string& note) {
  News news;
  for (const auto& [name, ban] : bans_) {
    if (ban.phone == phone) news.bans.push_back({name, phone, clock_ + 1, note});
  }
  if (news.bans.empty()) news.bans.push_back({{run, ++given_}, phone, clock_ + 1, note});
  return news;
}

BanList::News BanList::to_lift(Mac phone) const {
  News news;
  for (const auto& [name, ban] : bans_) {
    if (ban.phone == phone) news.lifted.push_back({name, name.number, clock_ + 1});
  }
  return news;
}

std::vector<BanList::Span> BanList::merge(const News& news) {
  std::vector<Span> learnt;
  for (const Span& span : news.lifted) {
    if (const std::optional<Span> grown = take(span)) learnt.push_back(*grown);
  }
  for (const Ban& ban : news.bans) {
    if (take(ban)) learnt.push_back({ban.name, ban.name.number});
  }
  return learnt;
}

const BanList::Span* BanList::span_with(Name name) const {
  const auto found = lifted_.lower_bound(name);
  return found != lifted_.end() && found->second.first <= name ? &found->second : nullptr;
}

bool BanList::take(const Ban& ban) {
  if (ban.note.size() > kLongestNote || span_with(ban.name) != nullptr) return false;
  const auto own = bans_.find(ban.name);
  if (own == bans_.end() ? full() : wording(ban) <= wording(own->second)) return false;
  bans_[ban.name] = ban;
  clock_ = std::max(clock_, ban.stamp);
  return true;
}

std::optional<BanList::Span> BanList::take(Span span) {
  const Span* own = span_with(span.first);
  if (span.last < span.first.number || (own != nullptr && own->last >= span.last && own->stamp >= span.stamp))
    return std::nullopt;
  clock_ = std::max(clock_, span.stamp);
  const size_t bans_before = bans_.size();
  bans_.erase(bans_.lower_bound(span.first), bans_.upper_bound(span.end()));

  auto next = lifted_.lower_bound({span.first.run, std::max(span.first.number, 1U) - 1});
  for (; next != lifted_.end() && next->first.run == span.first.run &&
         next->second.first.number <= uint64_t{span.last} + 1;
       next = lifted_.erase(next)) {
    const Span& touching = next->second;
    span = {std::min(span.first, touching.first), std::max(span.last, touching.last),
            std::max(span.stamp, touching.stamp)};
  }
  if (lifted_.size() == kMostSpans) {
    const auto age = [](const Span& each) { return std::pair(each.stamp, each.first); };
    const auto oldest =
        std::ranges::min_element(lifted_, {}, [&](const auto& each) { return age(each.second); });
    if (age(span) < age(oldest->second)) {
      if (bans_.size() == bans_before) return std::nullopt;
      span.stamp = ++clock_;  // other routers still have the ban that it lifts
    }
    lifted_.erase(oldest);
  }
  return lifted_[span.end()] = span;
}

void BanList::describe(Name name, News& out) const {
  if (const Span* span = span_with(name)) out.lifted.push_back(*span);
  if (const auto ban = bans_.find(name); ban != bans_.end()) out.bans.push_back(ban->second);
}

BanList::News BanList::all() const {
  News news;
  for (const auto& [end, span] : lifted_) news.lifted.push_back(span);
  for (const auto& [name, ban] : bans_) news.bans.push_back(ban);
  return news;
}

std::map<Mac, std::string> BanList::notes() const {
  std::map<Mac, const Ban*> latest;
  for (const auto& [name, ban] : bans_) {
    const Ban*& kept = latest[ban.phone];
    if (kept == nullptr || wording(*kept) < wording(ban)) kept = &ban;
  }
  std::map<Mac, std::string> notes;
  for (const auto& [phone, ban] : latest) notes.emplace_hint(notes.end(), phone, ban->note);
  return notes;
}

}  // namespace tidemesh::admin
