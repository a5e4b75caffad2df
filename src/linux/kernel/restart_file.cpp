#include "linux/kernel/restart_file.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/random.h>

#include <cstdio>

#include "linux/io/faults.hpp"
#include "linux/kernel/routes.hpp"

namespace tidemesh::os {
namespace {

// Of the file's layout, and of what one daemon's programs expect of the last one's. Every version
// begins with the same header and deliveries.
constexpr uint32_t kVersion = 4;
constexpr std::string_view kIdMark = "tidemesh router ";
constexpr std::string_view kFormerMark = " after ";

std::string unfinished(const std::string& path) { return path + ".new"; }

template <typename T>
std::vector<T> read_up_to(const Fd& file, size_t count) {
  std::vector<T> values(count);
  values.resize(std::max<ssize_t>(read(file.get(), values.data(), count * sizeof(T)), 0) / sizeof(T));
  return values;
}

}  // namespace

RestartFile::RestartFile(std::string path, Netlink& netlink, const Pool& pool) : path_(std::move(path)) {
  const std::vector<Link> links = read_links(netlink);
  const auto hub = std::ranges::find(links, kHubName, &Link::name);
  const std::string alias = hub != links.end() ? hub->alias : "";
  const size_t former_at = alias.find(kFormerMark);
  if (!path_.empty()) read_last(alias.substr(0, former_at));
  if (alias.starts_with(kIdMark)) hardware_ = std::strtoul(alias.c_str() + kIdMark.size(), nullptr, 16);
  if (former_at != std::string::npos)
    former_ = std::strtoul(alias.c_str() + former_at + kFormerMark.size(), nullptr, 16);
  // A new mark voids any file that is left.
  if (!found_) check(getrandom(&header_.mark, sizeof header_.mark, 0), "cannot get random bytes");
  header_ = {.version = kVersion, .mark = header_.mark, .alive = now()};
  if (path_.empty()) return;
  const std::string name = unfinished(path_);
  file_ = Fd(check(open(name.c_str(), O_RDWR | O_CREAT | O_TRUNC | O_CLOEXEC, 0600), "cannot write " + name));
  write(file_, 0, header_);
  if (!file_) return;
  ways_ = KeptWays(file_, kWaysAt, pool);
  if (void* start = mmap(nullptr, kWaysAt, PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), 0);
      start != MAP_FAILED)
    mapped_ = {static_cast<uint8_t*>(start), [](uint8_t* each) { munmap(each, kWaysAt); }};
}

void RestartFile::remove(const std::string& path) {
  unlink(path.c_str());
  unlink(unfinished(path).c_str());
}

std::string RestartFile::mark() const {
  const std::string own = path_.empty() ? fmt::format("{}{:06x}", kIdMark, hardware_.load())
                                        : fmt::format("tidemesh {:016x}", header_.mark);
  const uint32_t former = former_;
  return former == kNoId ? own : fmt::format("{}{}{:06x}", own, kFormerMark, former);
}

std::optional<uint32_t> RestartFile::take_id(uint32_t hardware) {
  if (hardware_ != hardware && hardware_ != kNoId) former_ = hardware_.load();
  hardware_ = hardware;
  former_until_ = now() + Preserved::kLifetime;
  return former_ == kNoId ? std::nullopt : std::optional(former_.load());
}

void RestartFile::read_last(const std::string& hub_alias) {
  Fd file(open(path_.c_str(), O_RDWR | O_CLOEXEC));
  if (!file || read(file.get(), &header_, sizeof header_) != sizeof header_) return;
  if (mark() != hub_alias) return;
  const std::vector<Delivery> deliveries = read_up_to<Delivery>(file, bpf::kPhones);
  if (header_.version != kVersion) {
    for (const Delivery& each : deliveries) {
      if (each.address != Ipv4{}) served_[each.address] = each.phone;
    }
    return;
  }
  if (Preserved::Source own;
      pread(file.get(), &own, sizeof own, kSourcesAt) == sizeof own && own.id.value != 0)
    hardware_ = own.id.hardware();
  if (header_.alive < now() - Preserved::kLifetime) return;
  Preserved last{.defaults = header_.defaults, .restarts = ++header_.restarts};
  for (const Delivery& each : deliveries) {
    if (each.address != Ipv4{}) last.delivered[each.address] = each.phone;
    if (each.in_use != 0) last.in_use.insert(each.address);
  }
  last.paces = read_up_to<Preserved::Pace>(file, bpf::kHops);
  for (const Preserved::Source& source : read_up_to<Preserved::Source>(file, kMaxAnchors))
    last.routers.push_back(source.id.value != 0 ? source : Preserved::Source{});
  while (!last.routers.empty() && last.routers.back().id == RouterId{}) last.routers.pop_back();
  if (last.routers.empty() || last.routers.front().distance.retraction()) return;
  // The count makes this daemon's id, which no later one may have.
  if (pwrite(file.get(), &header_, sizeof header_, 0) != sizeof header_) return;
  addresses_ = KeptWays::read(file, kWaysAt, last);
  found_ = std::move(last);
  last_file_ = std::move(file);
}

// A file with a distance missing could let routes loop, so it is better to have none.
template <typename T>
void RestartFile::write(const Fd& file, size_t offset, const T& value) {
  if (!file || pwrite(file.get(), &value, sizeof value, static_cast<off_t>(offset)) == sizeof value) return;
  report_fault("restart", fmt::format("cannot write {}: {}; the next restart will interrupt phones", path_,
                                      std::strerror(errno)));
  remove(path_);
  file_ = {};
  ways_ = {};
  mapped_.reset();
  last_file_ = {};
}

// A cut changes hundreds of distances. One alone is a single store, which a kill cannot tear.
void RestartFile::preserve(Anchor anchor, const Preserved::Source& source) {
  const size_t offset = kSourcesAt + anchor * sizeof source;
  if (mapped_ && written_sources_[anchor]) {
    const auto* kept = reinterpret_cast<Preserved::Source*>(mapped_.get() + offset);
    if (kept->id == source.id && kept->idle_since == source.idle_since) {
      auto* word =
          reinterpret_cast<uint32_t*>(mapped_.get() + offset + offsetof(Preserved::Source, distance));
      std::atomic_ref<uint32_t>(*word).store(std::bit_cast<uint32_t>(source.distance));
      return;
    }
  }
  write(file_, offset, source);
  written_sources_[anchor] = true;
}

void RestartFile::preserve_default(bool v4, babel::Distance distance) {
  if (std::exchange(header_.defaults.at(v4 ? 1 : 0), distance) != distance) write(file_, 0, header_);
}

void RestartFile::preserve_pace(uint8_t neighbour, const Preserved::Pace& pace) {
  write(file_, kPacesAt + neighbour * sizeof pace, pace);
}

void RestartFile::preserve_delivery(uint32_t place, Ipv4 address, Mac phone) {
  write(file_, sizeof header_ + place * sizeof(Delivery), Delivery{address, phone});
}

void RestartFile::preserve_use(uint32_t place, bool in_use) {
  write(file_, sizeof header_ + place * sizeof(Delivery) + offsetof(Delivery, in_use), uint16_t{in_use});
}

void RestartFile::take_over() {
  found_.reset();
  last_file_ = {};
  if (file_ && std::rename(unfinished(path_).c_str(), path_.c_str()) != 0) remove(path_);
}

void RestartFile::poll(Time now) {
  if (now >= former_until_) former_ = kNoId;
  if (now < header_.alive + 1s) return;
  header_.alive = now;
  for (const Fd* file : {&file_, &last_file_}) write(*file, offsetof(Header, alive), now);
}

}  // namespace tidemesh::os
