#include "daemon/history.hpp"

#include <dirent.h>
#include <fcntl.h>

#include "linux/io/text.hpp"

// A line is "TIME ADDRESS MAC", with "-" for a MAC address when nobody holds it. "TIME" alone says that all
// is recorded up to then.
namespace tidemesh::shell {
namespace {

constexpr auto kFileLength = 24h;
// A crash loses this much, which is then reported as not recorded.
constexpr auto kWriteEvery = 10s;
constexpr uint32_t kAddressesAtOnce = 4096;
constexpr size_t kMostUnwritten = 64 << 10;

}  // namespace

History::History(std::string folder, std::chrono::days retention, const Pool& pool, Holders holders)
    : folder_(std::move(folder)), retention_(retention), pool_(pool), holders_(std::move(holders)) {}

std::map<WallTime, std::string> History::files() const {
  std::map<WallTime, std::string> found;
  const std::unique_ptr<DIR, int (*)(DIR*)> folder(opendir(folder_.c_str()), closedir);
  while (const dirent* entry = folder ? readdir(folder.get()) : nullptr) {
    if (const auto begun = parse_wall_time(entry->d_name)) found[*begun] = folder_ + "/" + entry->d_name;
  }
  return found;
}

void History::begin_file(WallTime now) {
  for (const auto& [begun, path] : files()) {
    if (begun + kFileLength + retention_ <= now) unlink(path.c_str());
  }
  begun_ = written_ = now;
  known_.clear();
  unwritten_.clear();
  listed_ = 0;
  os::make_folders(folder_, 0700);
  const std::string path = folder_ + "/" + to_text(now);
  file_ = os::Fd(os::check(open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600),
                           "cannot write in " + folder_));
}

void History::poll(WallTime now) try {
  // The clock may be set at any time, and a file must not seem to cover a leap.
  const WallTime last = std::exchange(polled_, now);
  const bool leapt = now < last || now > last + 1min;
  if (file_ && (leapt || now >= begun_ + kFileLength)) {
    write(leapt ? last : now);
    file_ = {};
  }
  if (!file_ && !leapt && !error_.empty() && now < begun_ + kWriteEvery) return touched_.clear();
  if (!file_) begin_file(now);
  if (listed_) {
    const uint32_t count = std::min(kAddressesAtOnce, pool_.size() - *listed_);
    update(pool_.at(*listed_), count, begun_);
    if ((*listed_ += count) == pool_.size()) listed_.reset();
  } else {
    for (const Ipv4 address : std::exchange(touched_, {})) update(address, 1, now);
  }
  if (now >= written_ + kWriteEvery || unwritten_.size() > kMostUnwritten) write(now);
} catch (const std::system_error& error) {
  // A file with a hole in it would give wrong answers, so a new one is begun.
  if (std::exchange(error_, error.what()) != error.what()) os::log("{}; history is not being kept", error_);
  file_ = {};
  begun_ = now;
}

void History::update(Ipv4 first, uint32_t count, WallTime now) {
  const std::string time = to_text(now);
  const std::vector<std::pair<Ipv4, Mac>> holders = holders_(first, count);
  for (const auto& [address, phone] : holders) {
    const auto [place, added] = known_.try_emplace(address.value, phone);
    if (added || std::exchange(place->second, phone) != phone)
      unwritten_ += fmt::format("{} {} {}\n", time, to_string(address), to_string(phone));
  }
  if (count == 1 && holders.empty() && known_.erase(first.value) != 0)
    unwritten_ += fmt::format("{} {} -\n", time, to_string(first));
}

void History::write(WallTime now) {
  if (!listed_) unwritten_ += to_text(now) + '\n';
  written_ = now;
  os::write_all(file_, os::bytes_of(std::exchange(unwritten_, {})), "cannot write in " + folder_);
  error_.clear();
}

void History::flush(WallTime now) {
  if (!file_) return;
  do {
    written_ = {};
    poll(now);
  } while (file_ && (listed_ || !touched_.empty()));
}

History::Search History::search(Ipv4 address, WallTime time, WallTime now) {
  flush(now);
  Search search;
  search.address_ = to_string(address);
  search.wanted_ = time;
  const std::map<WallTime, std::string> all = files();
  const auto after = all.upper_bound(time);
  if (after == all.begin() || time < now - retention_) return search;
  search.file_ = os::Fd(open(std::prev(after)->second.c_str(), O_RDONLY | O_CLOEXEC));
  return search;
}

bool History::Search::step() {
  const size_t kept = unread_.size();
  unread_.resize(kept + (64 << 10));
  const ssize_t count = file_ ? read(file_.get(), &unread_[kept], unread_.size() - kept) : 0;
  if (count <= 0) return false;
  unread_.resize(kept + count);
  const std::vector<std::string_view> lines = os::split(unread_, '\n');
  if (!std::all_of(lines.begin(), lines.end() - 1, [this](std::string_view line) { return read_line(line); }))
    return false;
  // A power cut can leave a long run of zeros.
  unread_ = std::string(lines.back().substr(0, 128));
  return true;
}

bool History::Search::read_line(std::string_view line) {
  const size_t space = std::min(line.find(' '), line.size());
  const std::string_view rest = line.substr(std::min(space + 1, line.size()));
  const bool ours = rest.starts_with(address_) && rest.substr(address_.size()).starts_with(' ');
  const std::optional<WallTime> time =
      ours || rest.empty() ? parse_wall_time(line.substr(0, space)) : std::nullopt;
  if (!time) return true;
  recorded |= *time > wanted_ || (!ours && *time == wanted_);
  if (!ours) return true;
  if (*time > wanted_) {
    until = time;
    return false;
  }
  phone = parse_mac(rest.substr(address_.size() + 1));
  from = *time;
  return true;
}

}  // namespace tidemesh::shell
