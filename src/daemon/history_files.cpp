#include "daemon/history_files.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <zlib.h>

#include <charconv>
#include <functional>

#include "linux/io/text.hpp"

// docs/admin.md describes the lines. A file of 0.3.0 has no kEnding to its name, no first line and no
// checksums.
namespace tidemesh::shell {
namespace {

using std::chrono::milliseconds;
using Answer = HistoryFiles::Answer;

constexpr std::string_view kEnding = ".2";
constexpr auto kHeardWithin = HistoryFiles::kHeardWithin;
// No link that keeps its routes is further behind.
constexpr auto kLatestNews = 1h;
// A cut is noticed by then.
constexpr auto kNoticedWithin = 15s;
constexpr size_t kLongestLine = 256;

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
};

struct Story {
  std::vector<Change> changes;
  WallTime end = WallTime::min();  // all is recorded until then
  std::optional<WallTime> damaged;
  std::vector<std::pair<WallTime, WallTime>> unheard;  // from a lease's grant to the late news of it
};

Use use_in(std::string_view word) {
  const bool others = word.ends_with('?');
  return {parse_mac(word.substr(0, word.size() - (others ? 1 : 0))), others};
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
    const bool matters = ends_batch || rest.starts_with(ours) || rest.starts_with('!');
    const std::optional<WallTime> time = matters ? parse_wall_time(when) : std::nullopt;
    if (!time || !ends_batch) sum = checksum(sum, line);
    if (!time) return true;
    if (rest.starts_with('!')) {
      story.changes.push_back({*time, std::nullopt, std::string(rest.substr(1))});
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

// `slack` is how far the file's times may be out.
Answer answer_from(const Story& story, WallTime begun, WallTime time, milliseconds slack, WallTime now) {
  Answer answer{.covered = time >= begun && time <= story.end};
  bool others = false;
  bool steady = time - slack >= begun && time + slack <= story.end;
  std::optional<Change> next;
  for (const Change& change : story.changes) {
    steady &= change.time <= time - slack || change.time > time + slack;
    if (change.time > time) {
      if (!next) next = change;
      if (change.use && change.use->phone != answer.phone && !answer.until) answer.until = change.time;
    } else if (change.use) {
      if (std::exchange(answer.phone, change.use->phone) != answer.phone) answer.from = change.time;
      others = change.use->others;
    } else {
      answer.doubt = change.doubt;
    }
  }
  // News takes time. An address rests for longer than that between two phones, so a name is safe unless
  // another follows it at once.
  const bool newcomer = next && next->use && next->time <= time + kHeardWithin &&
                        (next->use->others || (next->use->phone && next->use->phone != answer.phone));
  const bool unheard = !answer.phone && (next ? !next->use && next->time <= time + kNoticedWithin
                                              : story.end < std::min(time + kHeardWithin, now));
  if (story.damaged && *story.damaged <= time + (answer.phone ? 0s : kNoticedWithin)) {
    answer = {.covered = answer.covered, .doubt = "the file is damaged"};
  } else if (!steady) {
    answer.doubt = fmt::format("this router's clock was later changed by {} s", slack / 1s);
  } else if (others) {
    answer.doubt = answer.phone ? "two phones had leases" : "a station with no lease may have used it";
  } else if (answer.doubt.empty() && (newcomer || unheard)) {
    answer.doubt = "news of a lease may have been on its way";
  }
  return answer;
}

}  // namespace

struct HistoryFiles::File {
  std::string path;
  WallTime begun;
  std::string boot;  // empty if it is not known
  milliseconds uptime{};
  // How far the clock was set on between this file and the last of its boot.
  milliseconds shift{};

  void read_first_line();
};

void HistoryFiles::File::read_first_line() try {
  std::string first;
  read_lines(path, [&](std::string_view line) {
    if (first.empty()) return !(first = line).empty();
    const std::vector<std::string_view> words = os::split(os::trim(first), ' ');
    if (words.size() != 3 || line != seal(checksum(0, first), to_text(begun - 1ms))) return false;
    int64_t count = 0;
    std::from_chars(words[2].begin(), words[2].end(), count);
    boot = words[1];
    uptime = milliseconds(count);
    return false;
  });
} catch (const std::system_error&) {
  boot.clear();  // a search that needs the file reports it
}

std::string HistoryFiles::line(WallTime time, Ipv4 address, const Use& use) {
  const std::string phone = use.phone ? to_string(*use.phone) : use.others ? "" : "-";
  return fmt::format("{} {} {}{}\n", to_text(time), to_string(address), phone, use.others ? "?" : "");
}

std::string HistoryFiles::line(WallTime time, Ipv4 address, Duration late) {
  return fmt::format("{} {} ~{}\n", to_text(time), to_string(address),
                     std::min<Duration>(late, kLatestNews) / 1ms);
}

std::string HistoryFiles::line(WallTime time, std::string_view doubt) {
  return fmt::format("{} !{}\n", to_text(time), doubt);
}

std::vector<HistoryFiles::File> HistoryFiles::files() const {
  std::vector<File> found;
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
  return found;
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
  file_ =
      os::Fd(os::check(open(path_.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_EXCL | O_CLOEXEC, 0600), doing));
  size_ = 0;
  try {
    append(fmt::format("boot {} {}\n", boot_, opening.uptime.time_since_epoch() / 1ms), opening.begun - 1ms);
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
  for (const File& file : files()) {
    if (time + kLatestNews < file.begun || time > file.begun + kLength + 1h) continue;
    const milliseconds slack = abs(file.shift);
    const Story story = story_of(file.path, file.begun, address, time + slack + kLatestNews);
    for (const auto& [granted, heard] : story.unheard) late |= time >= granted && time < heard;
    const Answer answer = answer_from(story, file.begun, time, slack, now);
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
  return agreed;
}

// The clock is believed only once the files show that it has run for a day, or a wrong one would erase them
// all.
void HistoryFiles::remove_old(std::chrono::days retention, WallTime now) const {
  const std::vector<File> all = files();
  const bool believed = std::ranges::any_of(all, [&](const File& file) {
    return abs(file.shift) < 1h && file.begun <= now - kLength && file.begun >= now - 2 * kLength - 1h;
  });
  for (const File& file : all) {
    const WallTime begun = file.begun + std::max(file.shift, file.begun > now ? file.shift : 0ms);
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
