#include "world/access_point.hpp"

#include "world/shard.hpp"

namespace tidemesh::lab {
namespace {

constexpr Duration kToRouter = 100us;

}  // namespace

std::vector<Mac> AccessPoint::stations() const {
  std::vector<Mac> macs;
  macs.reserve(listed_.size());
  for (const auto& [mac, listing] : listed_) macs.push_back(mac);
  return macs;
}

bool AccessPoint::associate(Phone& phone) {
  associated_.emplace(phone.mac().number(), &phone);
  const bool news = listed_.insert_or_assign(phone.mac(), Listing{site_.shard().now(), kNever}).second;
  const bool updates = site_.shard().plan().scenario.layer2_updates;
  // A daemon may read the two in either order.
  const bool update_first = phone.mac().bytes.back() % 2 == 0;
  if (updates && update_first) from_phone(layer2_update(phone.mac()));
  if (news) report(phone.mac(), true);
  if (updates && !update_first) from_phone(layer2_update(phone.mac()));
  return news || updates;
}

void AccessPoint::leave(Phone& phone, Duration noticed) {
  auto entry = associated_.lower_bound(phone.mac().number());
  while (entry->second != &phone) ++entry;
  associated_.erase(entry);
  if (associated_.contains(phone.mac().number())) return;
  const Time until = site_.shard().now() + noticed;
  listed_[phone.mac()].until = until;
  site_.post(until, letters::StationTimeout{phone.mac()});
}

void AccessPoint::on_timeout(Mac mac) {
  const auto station = listed_.find(mac);
  if (station == listed_.end() || station->second.until > site_.shard().now()) return;
  listed_.erase(station);
  report(mac, false);
}

void AccessPoint::deauthenticate(Mac mac) {
  if (listed_.erase(mac) != 0) report(mac, false);
  while (associated_.contains(mac.number())) {
    const auto entry = associated_.lower_bound(mac.number());
    Phone& phone = *entry->second;
    associated_.erase(entry);
    phone.on_deauthenticated();
  }
}

void AccessPoint::report(Mac mac, bool connected) {
  site_.post(site_.shard().now() + kToRouter, letters::Station{mac, connected});
}

void AccessPoint::from_phone(Buffer frame) {
  site_.post(site_.shard().now() + kToRouter, letters::Frame{Port::access, kNone, std::move(frame)});
}

void AccessPoint::to_phones(Bytes frame) {
  const Mac to = destination_of(frame);
  auto [first, last] = to.multicast() ? std::pair(associated_.begin(), associated_.end())
                                      : associated_.equal_range(to.number());
  for (; first != last; ++first) first->second->on_frame(frame);
}

}  // namespace tidemesh::lab
