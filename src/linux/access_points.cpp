#include "linux/access_points.hpp"

#include <fmt/ranges.h>

#include <filesystem>

#include "base/chore.hpp"
#include "linux/hostapd_files.hpp"
#include "linux/io/state_files.hpp"
#include "linux/io/text.hpp"

namespace tidemesh::os {
namespace {

constexpr Duration kSearch = 1s;
constexpr Duration kReading = 2s;  // while a radio's file is missing
constexpr size_t kMaxLinks = 15;   // 802.11be's limit
constexpr size_t kMaxExpected = 64;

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

std::string access_point_of(const Hostapd& socket) {
  return socket.path().substr(0, socket.path().rfind("_link"));
}

}  // namespace

AccessPoints::AccessPoints(EventLoop& loop, std::string own_prefix, Handler handler)
    : loop_(loop), own_prefix_(std::move(own_prefix)), handler_(std::move(handler)), reader_(loop) {}

void AccessPoints::look_at(std::vector<std::string> paths, bool each) {
  paths_ = {paths.begin(), paths.end()};
  each_ = each;
  likeliest_ = paths.empty() ? "" : paths.front();
  next_search_ = {};
}

void AccessPoints::on_attached() {
  ++attachments_;
  next_reading_ = {};
}

void AccessPoints::read_files() {
  const auto found = std::make_shared<std::map<std::string, Isolation>>();
  for (const Hostapd& socket : sockets_) {
    if (socket.awaits_judging()) found->try_emplace(interface_of(socket.path()));
  }
  const auto read = [found, files = files_.value()] {
    for (auto& [interface, isolation] : *found) isolation = isolation_of(interface, files);
  };
  reader_.start(read, [this, found, attachments = attachments_](const std::string& error) {
    // One that has started meanwhile may have read a later file.
    if (attachments != attachments_ || !error.empty()) return;
    for (Hostapd& socket : sockets_) {
      if (const auto own = found->find(interface_of(socket.path())); own != found->end())
        socket.judge(own->second);
    }
  });
}

std::vector<std::string> AccessPoints::faults(const std::function<bool(const std::string&)>& is_down) const {
  std::vector<std::string> faults;
  for (const Hostapd& socket : sockets_) {
    if (!each_ && !expected_.contains(access_point_of(socket))) continue;
    if (socket.dead()) {
      faults.push_back(fmt::format("hostapd at {}: {}", socket.path(), socket.problem()));
    } else if (const std::string radio = interface_of(socket.path()); is_down(radio)) {
      faults.push_back(fmt::format("the radio {} is down", radio));
    }
  }
  return faults;
}

void AccessPoints::expect(Bytes file) {
  const std::string text(file.begin(), file.end());
  for (const std::string_view line : split(text, '\n')) {
    const bool fit = line.starts_with('/') && line.size() < sizeof(sockaddr_un::sun_path);
    if (fit && expected_.size() < kMaxExpected) expected_.emplace(line);
  }
}

void AccessPoints::remember_in(Disk& disk, const std::string& path) {
  expect(disk.read(path, kRadiosFile.largest));
  found_ = [&disk, path] { return disk.found(path); };
  save_ = [this, &disk, path] {
    const std::string lines = fmt::format("{}\n", fmt::join(expected_, "\n"));
    disk.save(path, Buffer(lines.begin(), lines.end()));
  };
}

void AccessPoints::forget_others() {
  if (std::erase_if(expected_, [&](const std::string& path) { return each_ || !paths_.contains(path); }) != 0)
    save_();
}

// A socket that is missing is kept on the list if the operator named it, or it was there before, even if its
// port has left the bridge, or there is no other, so that its absence is logged and shown.
std::vector<std::string> AccessPoints::wanted_paths() {
  std::vector<std::string> wanted;
  std::set<std::string> paths = paths_;
  if (!each_) paths.insert(expected_.begin(), expected_.end());
  for (const std::string& path : paths) {
    const std::vector<std::string> found = sockets_at(path);
    if (found.empty() && (each_ || expected_.contains(path))) wanted.push_back(path);
    // A radio that has left the bridge is another network's only if it is known to run.
    if (!paths_.contains(path) && std::ranges::any_of(found, Hostapd::listens_at)) continue;
    wanted.insert(wanted.end(), found.begin(), found.end());
    if (!found.empty() && !each_ && expected_.size() < kMaxExpected && expected_.insert(path).second) save_();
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
    sockets_.emplace_back(loop_, path, own_prefix_ + std::to_string(opened_++), avoid_files_,
                          programs_ != nullptr ? &programs_->report_filter() : nullptr,
                          static_cast<Hostapd::Listener&>(*this));
  }
}

Time AccessPoints::poll(Time now) {
  if (const std::optional<Buffer> file = found_()) {
    expect(*file);
    save_();
  }
  if (take_chore(now, next_search_, kSearch)) {
    search();
    report_neighbours();
    if (take_chore(now, next_airwaves_, Airwaves::kPeriod)) read_airwaves();
  }
  const bool unjudged = files_ && std::ranges::any_of(sockets_, &Hostapd::awaits_judging);
  if (unjudged && !reader_.busy() && take_chore(now, next_reading_, kReading)) read_files();
  if (programs_ != nullptr && programs_->renew_report_budget())
    std::ranges::for_each(sockets_, &Hostapd::list_soon);
  Time due = next_search_;
  for (Hostapd& socket : sockets_) due = std::min(due, socket.poll(now));
  return due;
}

void AccessPoints::deauthenticate(Mac phone) {
  for (Hostapd& socket : sockets_) socket.deauthenticate(phone);
}

void AccessPoints::spare(Mac phone) {
  for (Hostapd& socket : sockets_) socket.spare(phone);
}

Time AccessPoints::read_until() const {
  Time until = kNever;
  for (const Hostapd& socket : sockets_) until = std::min(until, socket.read_until());
  return until;
}

void AccessPoints::report_neighbours() {
  Radios own;
  for (const Hostapd& socket : sockets_) {
    if (const auto& radio = socket.report().own()) own.push_back(*radio);
  }
  Radios all = next_radios_(own);
  all.insert(all.end(), own.begin(), own.end());
  for (Hostapd& socket : sockets_) socket.report_neighbours(all);
}

// A router with no phones reads nothing.
void AccessPoints::read_airwaves() {
  std::vector<std::string> radios;
  for (const Hostapd& socket : sockets_) {
    if (socket.report().own() && !stations_.empty()) radios.push_back(interface_of(socket.path()));
  }
  airwaves_.read(radios);
}

void AccessPoints::list_again() {
  for (const auto& [phone, station] : stations_) handler_(station.associated, phone, StationEvent::listed);
}

// A radio goes on listing a phone that has changed band, and reports nothing if it comes back. So a station
// has left only when no radio lists it.
void AccessPoints::on_station(const Hostapd& from, Time arrived, Mac phone, StationEvent event) {
  // A deauthentication was meant for the last association. The handler judges this one.
  if (event == StationEvent::connected) spare(phone);
  const auto known = stations_.find(phone);
  if (event != StationEvent::disconnected) {
    if (known != stations_.end() || stations_.size() < kMaxStations) {
      Station& station = stations_[phone];
      station.reported[&from] = event == StationEvent::listed ? now() : arrived;
      station.associated = std::max(station.associated, arrived);
    }
  } else if (known != stations_.end()) {
    auto& reported = known->second.reported;
    std::erase_if(reported, [&](const auto& each) { return each.first == &from || !each.first->attached(); });
    // Of a Wi-Fi 7 access point's links, only one reports the leaving.
    for (Hostapd& socket : sockets_) {
      if (reported.contains(&socket) && access_point_of(socket) == access_point_of(from)) socket.list_soon();
    }
    if (!reported.empty()) return;
    stations_.erase(known);
  }
  handler_(arrived, phone, event);
}

// The event for a station that has left may have been lost, and a hostapd that is killed sends none.
void AccessPoints::on_listed(const Hostapd& from, Time begun) {
  std::vector<Mac> gone;
  for (const auto& [phone, station] : stations_) {
    const auto reported = station.reported.find(&from);
    if (reported != station.reported.end() && reported->second < begun) gone.push_back(phone);
  }
  for (const Mac phone : gone) on_station(from, now(), phone, StationEvent::disconnected);
}

}  // namespace tidemesh::os
