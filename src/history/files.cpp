#include "history/files.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <zlib.h>

#include <charconv>
#include <functional>
#include <set>

#include "linux/io/text.hpp"

// docs/admin.md describes the lines. A file of 0.3.0 has no kEnding to its name, no first line and no
// checksums.
namespace tidemesh::shell {
namespace {

using std::chrono::milliseconds;
using Answer = HistoryFiles::Answer;

constexpr std::string_view kEnding = ".2";
constexpr auto kHeardWithin = HistoryFiles::kHeardWithin;
// A router that has been out of reach for longer is taken to be dead.
constexpr auto kLongestAbsence = 24h;
// A merge is looked for no later than this, since each day is another file to read.
constexpr auto kLongestCut = 7 * 24h;
// A router repeats the location of a station with no lease more often than this.
constexpr auto kStationSeenWithin = 90s;
// A cut is noticed by then.
constexpr auto kNoticedWithin = 15s;
constexpr size_t kLongestLine = 256;
constexpr const char* kMerged = "a router that was out of reach may have had other news of the address";
// Ends a file's first line, since the files that showed the contrary do not last.
constexpr std::string_view kUndated = "undated";
// Ends it if the kernel said so of the clock.
constexpr std::string_view kSynchronised = "synchronised";

uint32_t checksum(uint32_t sum, std::string_view text) {
  return crc32(sum, os::bytes_of(text).data(), text.size());
}

std::string seal(uint32_t sum, std::string_view time) {
  return fmt::format("{} ={:08x}\n", time, checksum(sum, time));
}

// Calls `each` with every whole line and its newline, until it says false.
void read_lines(const std::string& path, const std::function<bool(std::string_view)>& each) {
  const std::string doing = "cannot read " + path;
  const os::Fd file(os::check(open(path.c_str(), O_RDONLY | O_CLOEXEC), doing));
  std::string unread;
  std::array<char, 16384> block;
  while (const size_t count = os::check(read(file.get(), block.data(), block.size()), doing)) {
    unread.append(block.data(), count);
    std::string_view rest = unread;
    for (size_t end = 0; (end = rest.find('\n')) != std::string_view::npos; rest.remove_prefix(end + 1)) {
      if (!each(rest.substr(0, end + 1))) return;
    }
    // A power cut can leave a long run of zeros.
    unread = std::string(rest.substr(0, kLongestLine));
  }
}

// A line that bears on one address.
struct Change {
  WallTime time;
  std::optional<Use> use;  // none if it is the doubt that changes
  std::string doubt;
  bool absence = false;  // that doubt is only of free and exposed addresses
};

struct Story {
  std::vector<Change> changes;
  WallTime end = WallTime::min();  // all is recorded until then
  std::optional<WallTime> damaged;
  std::vector<std::pair<WallTime, WallTime>> unheard;  // from a lease's grant to the late news of it
  std::vector<std::pair<WallTime, Mac>> stations;
  std::vector<std::pair<WallTime, bool>> given_up;  // whether, from then on, any router is taken for dead
};

Use use_in(std::string_view word) {
  const std::string_view marks = word.substr(std::min(word.find_first_of("?^"), word.size()));
  return {parse_mac(word.substr(0, word.size() - marks.size())), marks.starts_with('?'),
          marks.ends_with('^')};
}

// Reads on past `enough` only to find how long a phone stayed.
Story story_of(const std::string& path, WallTime begun, Ipv4 address, WallTime enough) {
  const bool sealed = path.ends_with(kEnding);
  const std::string ours = to_string(address) + ' ';
  Story story;
  uint32_t sum = 0;
  bool held = false;
  size_t sound = 0;  // of the changes
  read_lines(path, [&](std::string_view line) {
    const std::string_view when = line.substr(0, line.find_first_of(" \n"));
    const std::string_view rest = os::trim(line.substr(when.size()));
    const bool ends_batch = sealed ? rest.starts_with('=') : rest.empty();
    const bool doubts = rest.starts_with('!') || rest.starts_with('^');
    const bool matters = ends_batch || rest.starts_with(ours) || doubts || rest.starts_with('%');
    const std::optional<WallTime> time = matters ? parse_wall_time(when) : std::nullopt;
    if (!time || !ends_batch) sum = checksum(sum, line);
    if (!time) return true;
    if (doubts) {
      story.changes.push_back({*time, std::nullopt, std::string(rest.substr(1)), rest.starts_with('^')});
    } else if (rest.starts_with('%')) {
      story.given_up.emplace_back(*time, rest.size() > 1);
    } else if (!ends_batch && rest.substr(ours.size()).starts_with('@')) {
      if (const auto station = parse_mac(rest.substr(ours.size() + 1)))
        story.stations.emplace_back(*time, *station);
    } else if (!ends_batch && rest.substr(ours.size()).starts_with('~')) {
      uint32_t late = 0;
      std::from_chars(rest.begin() + ours.size() + 1, rest.end(), late);
      story.unheard.emplace_back(*time - milliseconds(late), *time);
    } else if (!ends_batch) {
      const Use use = use_in(rest.substr(ours.size()));
      story.changes.push_back({*time, use});
      held = *time <= enough && use.phone;
      if (!sealed) story.end = std::max(story.end, *time - 1ms);
    } else if (!sealed || line == seal(std::exchange(sum, 0), when)) {
      story.end = *time;
      if (!story.damaged) sound = story.changes.size();
    } else if (!story.damaged) {
      story.damaged = std::max(story.end, begun);
    }
    return story.end < enough || held;
  });
  if (sealed) story.changes.resize(sound);
  return story;
}

std::optional<Mac> station_near(const Story& story, WallTime time) {
  const auto distance = [&](const auto& seen) { return abs(seen.first - time); };
  const auto nearest = std::ranges::min_element(story.stations, {}, distance);
  if (nearest == story.stations.end() || distance(*nearest) > kStationSeenWithin) return std::nullopt;
  return nearest->second;
}

// News takes time. An address rests for longer than that between two phones, so a name is safe unless another
// follows it at once.
bool news_on_its_way(const Story& story, std::optional<Mac> phone, WallTime time, WallTime now) {
  bool leased = phone.has_value();
  for (const Change& change : story.changes) {
    if (change.time <= time) continue;
    if (!change.use) {
      if (!phone && change.time <= time + kNoticedWithin) return true;
      continue;
    }
    // A route that is left when the lease runs out says nothing against the time before.
    const Use& use = *change.use;
    const bool other = use.phone ? use.others || use.phone != phone : use.others && !leased;
    if (other && change.time <= time + kHeardWithin) return true;
    leased = use.phone.has_value();
  }
  return !phone && story.end < std::min(time + kHeardWithin, now);
}

// Whether another phone's lease is heard of after `time` and up to `last`, beside a first one or late.
bool shows_rival(const Story& story, WallTime time, WallTime last) {
  const auto after = [&](WallTime heard) { return heard > time && heard <= last; };
  const auto rival = [&](const Change& change) {
    return after(change.time) && change.use && change.use->phone && change.use->others;
  };
  return std::ranges::any_of(story.changes, rival) ||
         std::ranges::any_of(story.unheard, [&](const auto& late) { return after(late.second); });
}

// `slack` is how far the file's times may be out.
Answer answer_from(const Story& story, WallTime begun, WallTime time, milliseconds slack, WallTime now) {
  Answer answer{.covered = time >= begun && time <= story.end};
  Use use;
  std::string absence;
  std::set<Mac> gone;  // during this absence, so they may be renewing beyond the cut
  bool steady = time - slack >= begun && time + slack <= story.end;
  for (const Change& change : story.changes) {
    steady &= change.time <= time - slack || change.time > time + slack;
    if (change.time > time) {
      if (change.use && change.use->phone != answer.phone && !answer.until) answer.until = change.time;
    } else if (change.use) {
      if (use.phone && use.phone != change.use->phone && !absence.empty()) gone.insert(*use.phone);
      use = *change.use;
      if (std::exchange(answer.phone, use.phone) != answer.phone) answer.from = change.time;
    } else {
      (change.absence ? absence : answer.doubt) = change.doubt;
      if (absence.empty()) gone.clear();
    }
  }
  if (answer.phone) gone.erase(*answer.phone);
  answer.apart = !absence.empty();
  for (const auto& [since, any] : story.given_up) {
    if (since <= time) answer.given_up = any;
  }
  if (story.damaged && *story.damaged <= time + (answer.phone ? 0s : kNoticedWithin)) {
    answer = {.covered = answer.covered, .doubt = "the file is damaged"};
  } else if (!steady) {
    answer.doubt = fmt::format("this router's clock may have been out by {} s", slack / 1s);
  } else if (use.others) {
    answer.doubt = answer.phone ? "two phones had leases" : "a station with no lease may have used it";
    if (!answer.phone) answer.station = station_near(story, time);
  } else if (answer.doubt.empty() && answer.apart && (use.exposed || !answer.phone || !gone.empty())) {
    answer.doubt = absence;
  } else if (answer.doubt.empty() && news_on_its_way(story, answer.phone, time, now)) {
    answer.doubt = "news of a lease may have been on its way";
  }
  return answer;
}

using Skews = std::map<std::string, milliseconds>;  // by boot

// One agreement settles it. Otherwise the worst counts.
void note_skew(Skews& skews, const std::string& boot, milliseconds skew) {
  milliseconds& noted = skews.try_emplace(boot, skew).first->second;
  if (skew == 0ms || (noted != 0ms && abs(skew) > abs(noted))) noted = skew;
}

}  // namespace

struct HistoryFiles::File {
  std::string path;
  WallTime begun;
  std::string boot;  // empty if it is not known
  milliseconds uptime{};
  // How far the clock was set on between this file and the last of its boot.
  milliseconds shift{};
  DistrictTime district;
  // How far its boot's clock was ahead of one that was set or synchronised. With no such clock to go by, it
  // is how far it was ahead of another boot's, unless it is the one to believe. Either may then be the wrong
  // one.
  milliseconds skew{};
  bool set = false;  // during its boot, which is taken to have put it right
  bool synchronised = false;
  // Something ties its boot's clock to the true time. Nothing does by itself after the whole district was
  // off.
  bool dated = true;

  void read_first_line();
  std::optional<milliseconds> ahead_of(const File& other) const;
};

void HistoryFiles::File::read_first_line() try {
  std::string first;
  read_lines(path, [&](std::string_view line) {
    if (first.empty()) return !(first = line).empty();
    const std::vector<std::string_view> words = os::split(os::trim(first), ' ');
    if (words.size() < 5 || line != seal(checksum(0, first), to_text(begun - 1ms))) return false;
    const auto number = [&](size_t index) {
      int64_t value = 0;
      std::from_chars(words[index].begin(), words[index].end(), value);
      return value;
    };
    boot = words[1];
    uptime = milliseconds(number(2));
    district = {static_cast<uint32_t>(number(3)), milliseconds(number(4))};
    dated = words.back() != kUndated;
    synchronised = words.back() == kSynchronised;
    return false;
  });
} catch (const std::system_error&) {
  boot.clear();  // a search that needs the file reports it
}

// The district's clock ran on between two boots of one era, and so shows whether their times of day fit
// together. Zero if they do.
std::optional<milliseconds> HistoryFiles::File::ahead_of(const File& other) const {
  if (district.era == 0 || district.era != other.district.era || boot == other.boot) return std::nullopt;
  const auto between = std::chrono::floor<milliseconds>(district.time - other.district.time);
  const milliseconds ahead = begun + shift - (other.begun + other.shift) - between;
  // The district's clock follows its fastest crystal.
  return abs(ahead) <= 2s + abs(between) / 5000 ? 0ms : ahead;
}

std::string HistoryFiles::line(WallTime time, Ipv4 address, const Use& use) {
  const std::string phone = use.phone ? to_string(*use.phone) : use.others ? "" : "-";
  return fmt::format("{} {} {}{}{}\n", to_text(time), to_string(address), phone, use.others ? "?" : "",
                     use.exposed ? "^" : "");
}

std::string HistoryFiles::line(WallTime time, Ipv4 address, Duration late) {
  return fmt::format("{} {} ~{}\n", to_text(time), to_string(address),
                     std::min<Duration>(late, kLatestNews) / 1ms);
}

std::string HistoryFiles::line(WallTime time, Ipv4 address, Mac station) {
  return fmt::format("{} {} @{}\n", to_text(time), to_string(address), to_string(station));
}

std::string HistoryFiles::absence_line(WallTime time, std::string_view routers) {
  return fmt::format("{} ^{}\n", to_text(time), routers);
}

std::string HistoryFiles::given_up_line(WallTime time, bool any) {
  return fmt::format("{} %{}\n", to_text(time), any ? "a router is taken for dead" : "");
}

std::string HistoryFiles::line(WallTime time, std::string_view doubt) {
  return fmt::format("{} !{}\n", to_text(time), doubt);
}

std::vector<HistoryFiles::File> HistoryFiles::files() const { return files({}); }

std::vector<HistoryFiles::File> HistoryFiles::files(std::vector<File> unwritten) const {
  std::vector<File> found = std::move(unwritten);
  const std::unique_ptr<DIR, int (*)(DIR*)> folder(opendir(folder_.c_str()), closedir);
  while (const dirent* entry = folder ? readdir(folder.get()) : nullptr) {
    const std::string_view name = entry->d_name;
    const bool sealed = name.ends_with(kEnding);
    const std::optional<WallTime> begun =
        parse_wall_time(name.substr(0, name.size() - (sealed ? kEnding.size() : 0)));
    if (!begun) continue;
    found.push_back({folder_ + "/" + entry->d_name, *begun});
    if (sealed) found.back().read_first_line();
  }
  std::ranges::sort(found, std::greater(), &File::uptime);
  std::map<std::string, WallTime> booted;
  for (File& file : found) {
    if (file.boot.empty()) continue;
    const WallTime own = file.begun - file.uptime;
    const milliseconds shift = booted.try_emplace(file.boot, own).first->second - own;
    if (abs(shift) >= 1s) file.shift = shift;
  }
  compare_boots(found);
  spread_dating(found);
  return found;
}

void HistoryFiles::compare_boots(std::vector<File>& files) {
  std::ranges::sort(files, {},
                    [](const File& file) { return std::pair(file.district.era, file.district.time); });
  std::vector<const File*> edges;
  for (size_t i = 1; i < files.size(); ++i) {
    if (files[i - 1].boot != files[i].boot) edges.insert(edges.end(), {&files[i - 1], &files[i]});
  }
  std::set<std::string> set;
  Skews vouched;
  for (const File& file : files) {
    if (file.shift != 0ms) set.insert(file.boot);
    if (file.shift != 0ms || file.synchronised) vouched[file.boot] = 0ms;
  }
  // A wrong clock stays wrong through a reboot, so boots that agree prove nothing by their number. Only a
  // clock that an era began with, and has come back to, is believed over another.
  Skews skews;
  for (const File* one : edges) {
    const auto in_era = [&](const File* each) { return each->district.era == one->district.era; };
    const auto agrees = [&](const File* each) { return one->ahead_of(*each).value_or(0ms) == 0ms; };
    const bool believed =
        vouched.contains(one->boot) || (agrees(*std::ranges::find_if(edges, in_era)) &&
                                        agrees(*std::find_if(edges.rbegin(), edges.rend(), in_era)));
    for (const File* other : edges) {
      if (const auto ahead = one->ahead_of(*other); ahead && (*ahead != 0ms || believed))
        note_skew(skews, one->boot, *ahead);
    }
  }
  // Boots with one wrong clock agree with each other, so each is measured from the nearest that is vouched
  // for.
  Skews measured = vouched;
  for (Skews last = vouched; !last.empty(); measured.insert(last.begin(), last.end())) {
    const Skews known = std::exchange(last, {});
    for (const File* other : edges) {
      if (!known.contains(other->boot)) continue;
      for (const File* one : edges) {
        if (const auto ahead = one->ahead_of(*other); ahead && !measured.contains(one->boot))
          note_skew(last, one->boot, *ahead + known.at(other->boot));
      }
    }
  }
  for (File& file : files) {
    file.skew = (measured.contains(file.boot) && !vouched.contains(file.boot) ? measured : skews)[file.boot];
    file.set = set.contains(file.boot);
  }
}

// One clock runs through a boot, and another through an era of the district's.
void HistoryFiles::spread_dating(std::vector<File>& files) {
  std::set<std::string> boots;
  std::set<uint32_t> eras;
  for (bool more = true; std::exchange(more, false);) {
    for (File& file : files) {
      file.dated |= file.set || boots.contains(file.boot) || eras.contains(file.district.era);
      if (!file.dated || file.boot.empty()) continue;
      more |= boots.insert(file.boot).second;
      more |= eras.insert(file.district.era).second;
    }
  }
}

// The clock with which a history begins is taken to be right, since the operator has just set the router up.
bool HistoryFiles::dated(const Opening& opening) const {
  const std::vector<File> all =
      files({{.begun = opening.begun,
              .boot = boot_,
              .uptime = std::chrono::floor<milliseconds>(opening.uptime.time_since_epoch()),
              .district = opening.district,
              .dated = false}});
  return std::ranges::find(all, boot_, &File::boot)->dated ||
         std::ranges::count_if(all, [](const File& file) { return !file.boot.empty(); }) == 1;
}

// Why routers that were out of reach at that time may have given the address to a phone, or nothing. Such a
// lease may leave no trace, and only a day's silence tells a dead router from one beyond a cut.
std::string HistoryFiles::dispute(const std::vector<File>& files, Ipv4 address, WallTime time) {
  const WallTime last = time + kLongestAbsence;
  const auto came_back = [&](const Change& change) {
    return change.time > time && change.time <= last && change.doubt == kCameBack;
  };
  std::map<WallTime, WallTime> recorded;
  for (const File& file : files) {
    if (last < file.begun || time > file.begun + kLength + 1h) continue;
    const Story story = story_of(file.path, file.begun, address, last);
    if (std::ranges::any_of(story.changes, came_back) || shows_rival(story, time, last)) return kMerged;
    recorded[file.begun] = story.end;
  }
  WallTime reached = time;
  for (const auto& [begun, end] : recorded) {
    if (begun > reached + 1s) return kMerged;
    reached = std::max(reached, end);
  }
  return reached < last ? "a router was out of reach, and is not yet known to be dead" : "";
}

// A router that was taken for dead may come back from beyond a cut, with a lease of any age. That shows only
// while this side's phone still has the address.
bool HistoryFiles::rival_follows(std::vector<File> files, Ipv4 address, Mac phone, WallTime time) {
  const WallTime last = time + kLongestCut;
  const auto ends = [&](const Change& change) {
    return change.time > time && change.use && change.use->phone != phone;
  };
  std::ranges::sort(files, {}, &File::begun);
  for (const File& file : files) {
    if (last < file.begun || time > file.begun + kLength + 1h) continue;
    const Story story = story_of(file.path, file.begun, address, last);
    const auto end = std::ranges::find_if(story.changes, ends);
    if (end != story.changes.end()) return shows_rival(story, time, end->time + kNoticedWithin);
    if (shows_rival(story, time, last)) return true;
    const bool listed =
        std::ranges::any_of(story.changes, [](const Change& each) { return each.use.has_value(); });
    if (!listed && file.begun > time && story.end >= file.begun) break;
  }
  return false;
}

void HistoryFiles::write(const Batch& batch) try {
  if (batch.opening) begin(*batch.opening);
  // A disk that was mounted since may hide it, or a backup have taken its place or been copied over it.
  struct stat named {};
  struct stat own {};
  if (stat(path_.c_str(), &named) < 0 || fstat(file_.get(), &own) < 0 || named.st_ino != own.st_ino ||
      named.st_dev != own.st_dev || own.st_size != size_)
    os::fail(ESTALE, "cannot go on with " + path_);
  append(batch.lines, batch.until);
} catch (const std::system_error&) {
  file_ = {};  // a file with a hole in it would give wrong answers
  throw;
}

// Only the first line is synced, since it may be all that shows that earlier files had a wrong clock. What
// else a power cut takes is reported as not recorded.
void HistoryFiles::begin(const Opening& opening) {
  const std::string doing = "cannot write in " + folder_;
  path_ = fmt::format("{}/{}{}", folder_, to_text(opening.begun), kEnding);
  os::make_folders(folder_, 0700);
  std::string mark;
  if (opening.synchronised || !dated(opening))
    mark = fmt::format(" {}", opening.synchronised ? kSynchronised : kUndated);
  file_ =
      os::Fd(os::check(open(path_.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_EXCL | O_CLOEXEC, 0600), doing));
  size_ = 0;
  try {
    append(fmt::format("boot {} {} {} {}{}\n", boot_, opening.uptime.time_since_epoch() / 1ms,
                       opening.district.era, opening.district.time / 1ms, mark),
           opening.begun - 1ms);
    os::check(fsync(file_.get()), doing);
    os::sync_folder(folder_);
    std::string lines;
    for (const auto& [address, use] : opening.uses) {
      lines += line(opening.begun, address, use);
      if (lines.size() > (64 << 10)) append(std::exchange(lines, {}), opening.begun - 1ms);
    }
    append(lines, opening.begun - 1ms);
  } catch (const std::system_error&) {
    unlink(path_.c_str());  // on a full disk, the lease file needs the room
    throw;
  }
}

void HistoryFiles::append(const std::string& lines, WallTime until) {
  const std::string sealed = lines + seal(checksum(0, lines), to_text(until));
  os::write_all(file_, os::bytes_of(sealed), "cannot write in " + folder_);
  size_ += std::ssize(sealed);
}

Answer HistoryFiles::search(Ipv4 address, WallTime time, WallTime now) const {
  std::vector<std::pair<File, Answer>> found;
  bool late = false;
  const std::vector<File> all = files();
  for (const File& file : all) {
    if (time + kLatestNews < file.begun || time > file.begun + kLength + 1h) continue;
    const milliseconds slack = abs(file.shift) + (file.set ? 0ms : abs(file.skew));
    const Story story = story_of(file.path, file.begun, address, time + slack + kLatestNews);
    for (const auto& [granted, heard] : story.unheard) late |= time >= granted && time < heard;
    Answer answer = answer_from(story, file.begun, time, slack, now);
    if (!file.dated) answer.doubt = "nothing has shown this router's clock to be right since it booted";
    if (answer.covered) found.emplace_back(file, answer);
  }
  // Files overlap only if a clock was wrong. One whose clock was put right gives way to one that had been
  // right.
  const auto gives_way = [&](const File& file) {
    return file.shift != 0ms && std::ranges::any_of(found, [&](const auto& each) {
             const File& other = each.first;
             return other.shift == 0ms &&
                    (other.boot == file.boot ? other.uptime < file.uptime : other.begun < file.begun);
           });
  };
  Answer agreed;
  for (const auto& [file, answer] : found) {
    if (gives_way(file)) continue;
    if (agreed.covered && agreed.phone != answer.phone)
      return {.covered = true, .doubt = "two records disagree, so this router's clock was wrong"};
    if (agreed.doubt.empty()) agreed = answer;
  }
  if (late && agreed.covered && agreed.doubt.empty()) agreed.doubt = "news of a lease was on its way";
  if (agreed.apart && agreed.doubt.empty()) agreed.doubt = dispute(all, address, time);
  if ((agreed.apart || agreed.given_up) && agreed.doubt.empty() && agreed.phone &&
      rival_follows(all, address, *agreed.phone, time))
    agreed.doubt = kMerged;
  return agreed;
}

// The clock is believed only once the files show that it has run for a day, or a wrong one would erase them
// all. Nor is it believed over that of an earlier boot, if the district's clock shows that they differ,
// or if nothing dates it. The router is then taken to have been off for no time.
void HistoryFiles::remove_old(std::chrono::days retention, WallTime now) const {
  const std::vector<File> all = files();
  const bool believed = std::ranges::any_of(all, [&](const File& file) {
    return abs(file.shift) < 1h && file.begun <= now - kLength && file.begun >= now - 2 * kLength - 1h;
  });
  const auto own = std::ranges::find(all, boot_, &File::boot);
  const milliseconds skew = own == all.end() ? 0ms : own->skew;
  milliseconds unknown = 0ms;
  if (own != all.end() && !own->dated) {
    WallTime last_dated = WallTime::min();
    for (const File& file : all) {
      if (file.dated) last_dated = std::max(last_dated, file.begun + file.shift + kLength);
    }
    if (last_dated != WallTime::min()) unknown = std::max(unknown, own->begun - own->uptime - last_dated);
  }
  for (const File& file : all) {
    const milliseconds ahead = std::max(unknown, skew - std::max(file.skew, 0ms));
    const WallTime begun = file.begun + std::max(file.shift, file.begun > now ? file.shift : 0ms) +
                           (file.boot == boot_ ? 0ms : ahead);
    if (begun + retention + 2 * kLength - 1h > now) continue;
    if (believed || story_of(file.path, file.begun, {}, file.begun).end < file.begun)
      unlink(file.path.c_str());
  }
}

void HistoryFiles::remove_all() const {
  for (const File& file : files()) os::check(unlink(file.path.c_str()), "cannot remove " + file.path);
  rmdir(folder_.c_str());
}

}  // namespace tidemesh::shell
