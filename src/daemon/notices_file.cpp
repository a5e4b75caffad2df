#include "daemon/notices_file.hpp"

#include "core/sealed.hpp"
#include "linux/io/system.hpp"

namespace tidemesh::shell {
namespace {

using admin::Notices;

constexpr std::string_view kWhole = "notices since 0.4.0";
static_assert(kWhole.size() > Notices::kLongestKey);
// With the bans and the unbans, they must fit among the 2,048 records of 0.3.0.
constexpr size_t kMostSpans = 384;

std::string key_of(Mac phone) { return std::string("b").append(phone.bytes.begin(), phone.bytes.end()); }

uint32_t latest_stamp(const admin::BanList::News& all) {
  uint32_t latest = 0;
  for (const admin::BanList::Span& span : all.lifted) latest = std::max(latest, span.stamp);
  for (const admin::BanList::Ban& ban : all.bans) latest = std::max(latest, ban.stamp);
  return latest;
}

// The names that this release has given among those, lifted or not, the latest first. Those that came from
// 0.3.0 are replaced by a higher stamp alone, unless that stamp stands for one of this release's `named`.
std::vector<admin::BanList::Span> names_given(admin::BanList::News all,
                                              const std::vector<admin::BanList::Ban>& named) {
  std::map<RouterId, uint32_t> stamps;
  for (const admin::BanList::Ban& ban : named) {
    if (!admin::BanList::from_last_release(ban.name))
      stamps[admin::BanList::last_releases_run(ban.phone)] = ban.stamp;
  }
  for (const admin::BanList::Ban& ban : all.bans)
    all.lifted.push_back({ban.name, ban.name.number, ban.stamp});
  std::erase_if(all.lifted, [&](const auto& span) {
    return admin::BanList::from_last_release(span.first) && span.last >= stamps[span.first.run];
  });
  admin::BanList joined;
  joined.merge({.lifted = all.lifted});
  std::vector<admin::BanList::Span> spans = joined.all().lifted;
  std::ranges::stable_sort(spans, std::greater(), &admin::BanList::Span::stamp);
  return spans;
}

}  // namespace

bool NoticesFile::load(Bytes file, Notices& notices) {
  std::string whole;
  for (Reader in(checked(file).value_or(Bytes())); in.ok() && !in.empty();) {
    Notices::Record record;
    wire::get(in, record);
    if (record.key == kWhole) whole = record.value;
    const std::optional<Mac> phone = Notices::banned_by(record.key);
    if (!phone) continue;
    if (record.value.empty()) {
      note_lifted(*phone, record.stamp);
    } else {
      banned_.insert(*phone);
    }
  }
  return notices.load(whole.empty() ? file : os::bytes_of(whole));
}

void NoticesFile::note_lifted(Mac phone, uint32_t stamp) {
  lifted_[phone] = std::max(lifted_[phone], stamp);
  if (lifted_.size() > kMostLifted)
    lifted_.erase(std::ranges::min_element(lifted_, {}, [](const auto& each) { return each.second; }));
}

// In 0.3.0 the higher stamp wins, so a ban keeps its own, which an unban that is not known here beats.
Buffer NoticesFile::save(const Notices& notices) {
  const uint32_t latest = latest_stamp(notices.bans().all());
  const std::map<Mac, std::string> notes = notices.bans().notes();
  for (const Mac phone : std::exchange(banned_, {})) {
    if (!notes.contains(phone)) note_lifted(phone, latest);
  }
  std::map<Mac, uint32_t> stamps;
  for (const admin::BanList::Ban& ban : notices.bans().all().bans)
    stamps[ban.phone] = std::max(stamps[ban.phone], ban.stamp);
  Writer out;
  for (const auto& [phone, note] : notes) {
    banned_.insert(phone);
    lifted_.erase(phone);
    wire::put(out, Notices::Record{key_of(phone), stamps[phone], "!" + note});
  }
  for (const auto& [phone, stamp] : lifted_) wire::put(out, Notices::Record{key_of(phone), stamp});
  // The names take the room that the bans leave. With too many, all are handed over as if they were lifted.
  admin::BanList::News unnamed = notices.bans().all();
  std::vector<admin::BanList::Ban> named;
  if (notes.size() + unnamed.bans.size() <= admin::BanList::kMostPhones) named.swap(unnamed.bans);
  for (const admin::BanList::Ban& ban : named) wire::put(out, Notices::named(ban, stamps[ban.phone]));
  // Once 0.3.0 has dropped the rest, only these keep an older copy of a ban from coming back.
  const std::vector<admin::BanList::Span> given = names_given(std::move(unnamed), named);
  for (const admin::BanList::Span& names : std::span(given).first(std::min(given.size(), kMostSpans)))
    wire::put(out, Notices::handed_over(names));
  // Of the orders to switch, 0.3.0 keeps only the last. Borders' standings are the same in both.
  const std::vector<Notices::Record> orders = notices.starting_with("s");
  if (const auto last = std::ranges::max_element(orders, {}, &Notices::Record::stamp); last != orders.end())
    wire::put(out, Notices::Record{"s", last->stamp, last->value});
  for (const Notices::Record& standing : notices.starting_with("B")) wire::put(out, standing);
  const Buffer whole = notices.save();
  wire::put(out, Notices::Record{std::string(kWhole), 0, {whole.begin(), whole.end()}});
  return Writer().u32(checksum(out.bytes())).put(out.bytes()).take();
}

}  // namespace tidemesh::shell
