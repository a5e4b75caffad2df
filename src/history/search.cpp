#include "history/search.hpp"

#include <charconv>
#include <map>
#include <set>

#include "linux/io/text.hpp"

namespace tidemesh::shell {
namespace {

using std::chrono::milliseconds;
using Kind = Stay::Kind;
using When = Stay::When;

// One file follows another within this time, unless the daemon stopped.
constexpr auto kSeam = 1s;

bool overlap(WallTime from, WallTime until, const Question& question) {
  return from <= question.until && until >= question.from;
}

// Of a line's last word: `-`, or `MAC?MAC,MAC` with any part missing, and perhaps a mark.
std::vector<std::pair<std::optional<Mac>, Kind>> users_in(std::string_view word) {
  const std::vector<std::string_view> parts = os::split(word.substr(0, word.find('^')), '?');
  std::vector<std::pair<std::optional<Mac>, Kind>> users;
  if (const std::optional<Mac> phone = parse_mac(parts[0]))
    users.emplace_back(phone, word.ends_with(Use::kSavedOnly) ? Kind::saved_lease : Kind::lease);
  if (parts.size() == 1) return users;
  for (const std::string_view loser : os::split(parts[1], ',')) {
    const bool saved = !loser.empty() && word.find('^' + std::string(loser)) != std::string_view::npos;
    const Kind lost = saved ? Kind::saved_lost_lease : Kind::lost_lease;
    users.emplace_back(parse_mac(loser), users.empty() && loser.empty() ? Kind::route_only : lost);
  }
  return users;
}

std::optional<Reach> reach_in(std::string_view remark) {
  const std::vector<std::string_view> words = os::split(remark, ' ');
  if (words.size() < 4 || words[0] != "reached") return std::nullopt;
  Reach reach;
  std::from_chars(words[1].begin(), words[1].end(), reach.reached);
  std::from_chars(words[3].begin(), words[3].end(), reach.known);
  return reach;
}

// All that one file has on an address or a phone.
class Reading {
 public:
  Reading(const HistoryFile& file, const std::variant<Ipv4, Mac>& about) : file_(file) {
    if (const Mac* phone = std::get_if<Mac>(&about)) phone_ = to_string(*phone);
    if (const Ipv4* address = std::get_if<Ipv4>(&about)) addresses_.insert(to_string(*address));
    file.read([this](std::string_view time, std::string_view rest) { on_line(time, rest); },
              [this](WallTime until, bool sound) { on_seal(until, sound); });
    break_off();
    if (damaged_) remarks.push_back({*damaged_, std::max(*damaged_, end), "the file is damaged"});
  }

  std::vector<Stay> stays;
  std::vector<Gap> remarks;
  WallTime end = WallTime::min();  // all is recorded until then

 private:
  void on_line(std::string_view time, std::string_view rest) {
    const bool remark = rest[0] == '!' || rest[0] == '^' || rest[0] == '%';
    const std::string_view address = rest.substr(0, rest.find(' '));
    // A lease's age comes in the line before the one that names its phone.
    const std::string age = std::exchange(skipped_age_, {});
    if (!phone_.empty() && rest.find(phone_, address.size()) != std::string_view::npos &&
        addresses_.emplace(address).second && !age.empty())
      on_line(time, age);
    if (!remark && !addresses_.contains(address)) {
      if (rest.substr(address.size()).starts_with(" ~")) skipped_age_ = rest;
      return;
    }
    const std::optional<WallTime> when = parse_wall_time(time);
    if (when) unsealed_.emplace_back(*when, rest);
    if (when && !file_.sealed) on_seal(*when - 1ms, true);
  }

  void on_seal(WallTime until, bool sound) {
    const auto lines = std::exchange(unsealed_, {});
    if (!sound) {
      damaged_ = damaged_.value_or(std::max(end, file_.begun));
      return break_off();
    }
    end = std::max(end, until);
    for (const auto& [time, rest] : lines) {
      const size_t space = rest.find(' ');
      if (const std::optional<Ipv4> address = parse_ipv4(rest.substr(0, space))) {
        on_address(time, *address, std::string_view(rest).substr(space + 1));
      } else {
        on_remark(time, rest);
      }
    }
  }

  // A remark lasts until the next with the same first character.
  void on_remark(WallTime time, const std::string& text) {
    if (const auto last = open_remarks_.extract(text[0])) remarks[last.mapped()].until = time - 1ms;
    if (text.size() == 1) return;
    open_remarks_[text[0]] = remarks.size();
    if (text.substr(1) == Gap::kPaused) last_pause_ = remarks.size();
    remarks.push_back({time, time, text.substr(1)});
  }

  void on_address(WallTime time, Ipv4 address, std::string_view word) {
    Stay fresh{address, {}, Kind::lost_lease, time,       time, time > file_.begun,
               true,    {}, file_.clock,      file_.moved};
    std::vector<size_t>& open = open_stays_[address];
    if (word.starts_with('@')) {
      for (const size_t index : open) {
        if (stays[index].kind == Kind::route_only) stays[index].phone = parse_mac(word.substr(1));
      }
      return;
    }
    // It has no name unless the next line gives one.
    if (word.starts_with('~')) {
      uint32_t late = 0;
      std::from_chars(word.begin() + 1, word.end(), late);
      fresh.granted = time - milliseconds(late);
      return stays.push_back(fresh);
    }
    auto users = users_in(word);
    std::erase_if(open, [&](size_t index) {
      Stay& stay = stays[index];
      stay.until = std::max(stay.from, time - 1ms);
      if (std::erase(users,
                     std::pair(stay.kind == Kind::route_only ? std::nullopt : stay.phone, stay.kind)) != 0)
        return false;
      // An end that is noticed just after a pause may have come at any time in it.
      if (last_pause_ && stay.from < time && (pause_is_open() || remarks[*last_pause_].until >= stay.until))
        std::tie(stay.until, stay.ended) = std::pair(std::max(stay.from, remarks[*last_pause_].from), false);
      return true;
    });
    if (!users.empty() && !stays.empty() && stays.back().granted && !stays.back().phone &&
        std::tie(stays.back().address, stays.back().from) == std::tie(address, time)) {
      fresh.granted = stays.back().granted;
      std::erase(open, stays.size() - 1);
      stays.pop_back();
    }
    for (const auto& user : users) {
      std::tie(fresh.phone, fresh.kind) = user;
      open.push_back(stays.size());
      stays.push_back(fresh);
    }
  }

  bool pause_is_open() const { return open_remarks_.contains('!') && open_remarks_.at('!') == last_pause_; }

  void break_off() {
    for (const auto& [address, open] : std::exchange(open_stays_, {})) {
      for (const size_t index : open) {
        stays[index].until = std::max(stays[index].from, end);
        stays[index].ended = false;
      }
    }
    for (const auto& [mark, index] : std::exchange(open_remarks_, {})) remarks[index].until = end;
  }

  const HistoryFile& file_;
  std::string phone_;
  std::string skipped_age_;
  std::optional<size_t> last_pause_;              // among the remarks
  std::set<std::string, std::less<>> addresses_;  // whose lines matter
  std::vector<std::pair<WallTime, std::string>> unsealed_;
  std::map<Ipv4, std::vector<size_t>> open_stays_;
  std::map<char, size_t> open_remarks_;
  std::optional<WallTime> damaged_;
};

// Joins each to its beginning in an earlier file, and to its copy in a backup's.
std::vector<Stay> joined(std::vector<Stay> pieces) {
  const auto key = [](const Stay& each) {
    return std::tie(each.address, each.phone, each.kind, each.clock_moved);
  };
  std::ranges::sort(pieces, {}, [&](const Stay& each) { return std::pair(key(each), each.from); });
  std::vector<Stay> stays;
  for (const Stay& piece : pieces) {
    Stay* last = stays.empty() || key(stays.back()) != key(piece) ? nullptr : &stays.back();
    if (last == nullptr || piece.from > last->until + (last->ended || piece.began ? 0s : kSeam)) {
      stays.push_back(piece);
      continue;
    }
    last->clock = std::min(last->clock, piece.clock);
    if (piece.until >= last->until) std::tie(last->until, last->ended) = std::tie(piece.until, piece.ended);
  }
  return stays;
}

When place(const Stay& stay, const Question& question) {
  const auto overlaps = [&](WallTime from, milliseconds shift) {
    return overlap(from + shift, stay.until + shift, question);
  };
  const bool saved = stay.kind == Kind::saved_lease || stay.kind == Kind::saved_lost_lease;
  if (!saved && overlaps(stay.from, 0ms) && overlaps(stay.from, stay.clock_moved)) return When::then;
  const WallTime earliest = stay.granted.value_or(stay.from);
  if (overlaps(earliest, 0ms) || overlaps(earliest, stay.clock_moved)) return When::perhaps;
  return stay.until < question.from ? When::before : When::after;
}

std::vector<Stay> relevant(std::vector<Stay> stays, const Question& question) {
  std::ranges::stable_sort(stays, {}, [](const Stay& stay) { return std::pair(stay.from, stay.kind); });
  std::set<std::pair<Ipv4, std::optional<Mac>>> heard_then;
  std::map<std::pair<Ipv4, std::optional<Mac>>, WallTime> heard_until;
  for (Stay& stay : stays) {
    stay.when = place(stay, question);
    // Stamps stand still in a blackout, so they do not date a lease that was heard of before.
    WallTime& heard = heard_until[{stay.address, stay.phone}];
    if (stay.granted <= heard) stay.granted.reset();
    heard = std::max(heard, stay.until);
    if (stay.when == When::then) heard_then.emplace(stay.address, stay.phone);
  }
  std::vector<Stay> kept;
  std::optional<Stay> before;
  std::optional<Stay> after;
  for (const Stay& stay : stays) {
    // Each start hears of every lease anew.
    if (stay.when != When::then && heard_then.contains({stay.address, stay.phone})) continue;
    if (stay.when == When::then || stay.when == When::perhaps) kept.push_back(stay);
    if (stay.phone && stay.when == When::before && (!before || stay.until >= before->until)) before = stay;
    if (stay.phone && stay.when == When::after && !after) after = stay;
  }
  if (before) kept.insert(kept.begin(), *before);
  if (after) kept.push_back(*after);
  return kept;
}

void add_remark(Findings& findings, const Gap& remark) {
  const std::optional<Reach> reach = reach_in(remark.reason);
  if (!reach) return findings.gaps.push_back(remark);
  const Reach worst = findings.routers.value_or(*reach);
  const auto rank = [](const Reach& each) { return std::pair(each.known - each.reached, each.known); };
  findings.routers = rank(*reach) > rank(worst) ? *reach : worst;
}

}  // namespace

Findings search(const std::vector<HistoryFile>& files, const Question& question, std::chrono::days retention,
                const std::function<bool()>& hurried) {
  const WallTime oldest = question.now - retention;
  const Question near{question.about, question.from - Question::kMargin,
                      std::max(question.until, std::min(question.until + Question::kMargin, question.now))};
  const Question read{question.about, std::max(question.from - Question::kLookBack, oldest),
                      question.until + Question::kLookAhead};
  if (question.until < oldest)
    return {.gaps = {{question.from, question.until, "it is older than history_days"}},
            .searched_until = question.until};
  Findings findings{.searched_until = std::min(read.until, question.now)};
  WallTime covered = std::min(read.from, question.from);
  const auto cover = [&](WallTime from, WallTime until) {
    if (from > covered + 1ms && overlap(covered + 1ms, from - 1ms, near))
      findings.gaps.push_back({covered, std::min(from, read.until), "nothing was recorded"});
    covered = std::max(covered, until);
  };
  for (const HistoryFile& file : files) {
    const auto wanted = [&](WallTime begun) {
      return overlap(begun, begun + HistoryFile::kLength + 1min, read);
    };
    if (!wanted(file.begun) && !wanted(file.begun + file.moved)) continue;
    if (file.begun > near.until && hurried()) {
      findings.searched_until = std::min(findings.searched_until, file.begun);
      cover(file.begun, file.begun);
      break;
    }
    const Reading reading(file, question.about);
    const WallTime first = oldest - std::max(file.moved, 0ms);
    const Mac* phone = std::get_if<Mac>(&question.about);
    for (Stay stay : reading.stays) {
      if (stay.until < first || (phone != nullptr && stay.phone != *phone)) continue;
      if (stay.from < first)
        std::tie(stay.from, stay.began, stay.granted) = std::tuple(first, false, std::nullopt);
      findings.stays.push_back(stay);
    }
    for (const Gap& remark : reading.remarks) {
      if (remark.until >= remark.from && overlap(remark.from, remark.until, near))
        add_remark(findings, remark);
    }
    if (reading.end < std::max(file.begun, oldest)) continue;
    cover(std::max(file.begun, oldest), reading.end);
    if (overlap(file.begun, reading.end, question))
      findings.clock = std::min(findings.clock.value_or(file.clock), file.clock);
  }
  if (covered < near.until) findings.gaps.push_back({covered, near.until, "nothing was recorded"});
  findings.stays = relevant(joined(std::move(findings.stays)), question);
  std::ranges::stable_sort(findings.gaps, {}, &Gap::from);
  if (findings.stays.size() + findings.gaps.size() > Question::kMostListed)
    throw std::length_error(
        fmt::format("that is over {} leases and gaps; ask about a shorter time", Question::kMostListed));
  return findings;
}

}  // namespace tidemesh::shell
