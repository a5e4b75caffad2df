#include "linux/access_points.hpp"

#include <filesystem>

namespace tidemesh::os {
namespace {

constexpr Duration kSearch = 1s;
constexpr size_t kMaxLinks = 15;  // 802.11be's limit

// A Wi-Fi 7 access point has a socket PATH_linkN for each of its links. Only those send events, although PATH
// itself accepts ATTACH.
std::vector<std::string> sockets_at(const std::filesystem::path& path) {
  const std::string prefix = path.filename().string() + "_link";
  std::vector<std::string> found;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path.parent_path(), error), end;
       entry != end && found.size() < kMaxLinks; entry.increment(error)) {
    const std::string name = entry->path().filename();
    const bool numbered =
        name.starts_with(prefix) && name.find_last_not_of("0123456789") + 1 == prefix.size();
    if (numbered && entry->path().native().size() < sizeof(sockaddr_un::sun_path))
      found.push_back(entry->path());
  }
  if (found.empty() && exists(path, error)) found.push_back(path);
  return found;
}

}  // namespace

AccessPoints::AccessPoints(EventLoop& loop, std::string own_prefix, Handler handler)
    : loop_(loop), own_prefix_(std::move(own_prefix)), handler_(std::move(handler)) {}

void AccessPoints::look_at(std::vector<std::string> paths, bool each) {
  auto before = std::exchange(paths_, {});
  for (const std::string& path : paths) paths_[path] = each || before[path];
  likeliest_ = paths.empty() ? "" : paths.front();
  next_search_ = {};
}

// A socket that is missing is kept on the list if the operator named it, or it was there before, or there is
// no other, so that its absence is logged and shown.
std::vector<std::string> AccessPoints::wanted_paths() {
  std::vector<std::string> wanted;
  for (auto& [path, expected] : paths_) {
    const std::vector<std::string> found = sockets_at(path);
    if (found.empty() && expected) wanted.push_back(path);
    wanted.insert(wanted.end(), found.begin(), found.end());
    expected = expected || !found.empty();
  }
  if (wanted.empty() && !paths_.empty()) wanted.push_back(likeliest_);
  return wanted;
}

void AccessPoints::search() {
  const std::vector<std::string> wanted = wanted_paths();
  const auto unwanted = [&](const Hostapd& socket) { return std::ranges::count(wanted, socket.path()) == 0; };
  for (const Hostapd& socket : sockets_) {
    if (unwanted(socket)) on_listed(socket, kNever);
  }
  sockets_.remove_if(unwanted);
  for (const std::string& path : wanted) {
    if (std::ranges::count(sockets_, path, &Hostapd::path) != 0) continue;
    sockets_.emplace_back(loop_, path, own_prefix_ + std::to_string(opened_++),
                          static_cast<Hostapd::Listener&>(*this));
  }
}

Time AccessPoints::poll(Time now) {
  if (now >= next_search_) {
    search();
    next_search_ = now + kSearch;
  }
  Time due = next_search_;
  for (Hostapd& socket : sockets_) due = std::min(due, socket.poll(now));
  return due;
}

void AccessPoints::deauthenticate(Mac phone) {
  for (Hostapd& socket : sockets_) socket.deauthenticate(phone);
}

void AccessPoints::list_again() {
  for (const auto& [phone, station] : stations_) handler_(station.associated, phone, StationEvent::listed);
}

// A phone that changes band is reported gone from one socket, often after it has connected at another.
void AccessPoints::on_station(const Hostapd& from, Time arrived, Mac phone, StationEvent event) {
  const auto known = stations_.find(phone);
  const bool elsewhere = known != stations_.end() && known->second.at != &from;
  if (elsewhere && event != StationEvent::connected) return;
  if (event == StationEvent::disconnected) {
    stations_.erase(phone);
  } else if (known != stations_.end() || stations_.size() < kMaxStations) {
    stations_[phone] = {&from, event == StationEvent::listed ? now() : arrived, arrived};
  }
  handler_(arrived, phone, event);
}

// The event for a station that has left may have been lost, and a hostapd that is killed sends none.
void AccessPoints::on_listed(const Hostapd& from, Time begun) {
  std::vector<Mac> gone;
  for (const auto& [phone, station] : stations_) {
    if (station.at == &from && station.reported < begun) gone.push_back(phone);
  }
  for (const Mac phone : gone) on_station(from, now(), phone, StationEvent::disconnected);
}

}  // namespace tidemesh::os
