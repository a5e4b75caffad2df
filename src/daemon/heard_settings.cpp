#include "daemon/heard_settings.hpp"

#include <charconv>

#include "daemon/config.hpp"
#include "linux/io/faults.hpp"
#include "linux/io/text.hpp"
#include "upgrade/slots.hpp"

namespace tidemesh::shell {
namespace {

using records::SingleSetting;

// The file starts with kSignedAt and the milliseconds since 1970.
constexpr const char* kBundlesFile = "/district.toml";
constexpr std::string_view kSignedAt = "# signed at ";
// Each line has those milliseconds, a space and a setting's text.
constexpr const char* kSinglesFile = "/set.txt";

constexpr Duration kTrial = 10s;
// A fault elsewhere may have come during a trial. This doubles each time.
constexpr Duration kFirstRetry = 1min;
constexpr int kMostTrials = 4;

// 0 if the text starts with none.
Duration time_in(std::string_view text) {
  int64_t milliseconds = 0;
  std::from_chars(text.data(), text.data() + text.size(), milliseconds);
  return milliseconds > 0 && milliseconds <= records::DistrictSettings::kLatest / 1ms ? milliseconds * 1ms
                                                                                      : 0ms;
}

}  // namespace

HeardSettings::HeardSettings(os::Disk& disk, const std::string& copies)
    : disk_(disk),
      copies_(copies),
      latest_(saved_district_settings(copies)),
      saved_(latest_.singles),
      steady_at_(os::now() + kTrial) {}

bool HeardSettings::poll(const records::RecordSet& records) {
  const Time now = records.context().now;
  const std::pair seen(records.lasting_revision(), records.context().settings.operator_key);
  if (looked_at_ == seen && now < step_at_) return false;
  const Duration signed_at = latest_.signed_at;
  const records::SingleSettings saved = saved_;
  if (std::exchange(looked_at_, seen) != seen) read(records);
  if (now >= step_at_) before_ ? end_trial(now) : begin_trial(now);
  if (saved != saved_) {
    std::string text;
    for (const auto& [subject, each] : saved_)
      text += fmt::format("{} {}\n", each.signed_at / 1ms, each.text());
    save_copy(disk_, copies_ + kSinglesFile, text);
  }
  records::SingleSettings in_force = before_ ? untried_ : records::SingleSettings();
  in_force.insert(saved_.begin(), saved_.end());
  return std::exchange(latest_.singles, in_force) != in_force || signed_at != latest_.signed_at;
}

void HeardSettings::read(const records::RecordSet& records) {
  if (const auto later = settings_signed_after(records, latest_.signed_at)) {
    latest_.signed_at = later->signed_at;
    latest_.text = later->text;
    save_copy(disk_, copies_ + kBundlesFile,
              fmt::format("{}{}\n{}", kSignedAt, latest_.signed_at / 1ms, latest_.text));
    os::log("the operator has sent new settings for the district");
  }
  const Context& context = records.context();
  const auto is_news = [&](const SingleSetting& single) {
    const auto follows = [&](const records::SingleSettings& known) {
      const auto old = known.find(single.subject());
      return old == known.end() ||
             std::tie(old->second.signed_at, old->second.value) < std::tie(single.signed_at, single.value);
    };
    return matches(single.pattern, context.settings.name) && follows(saved_) && follows(untried_);
  };
  for (const auto& [subject, single] :
       singles_in(records.all_of(records::Kind::settings), context.settings.operator_key, is_news)) {
    os::log("the operator has set {}={} on {}", single.key, single.value, single.pattern);
    const bool risky = may_cut_off(single.key);
    (risky ? untried_ : saved_)[subject] = single;
    if (!risky) continue;
    failed_trials_ = 0;
    step_at_ = before_ ? context.now + kTrial : steady_at_;
  }
}

void HeardSettings::begin_trial(Time now) {
  const Json state = status();
  if (state.at("ready") == true) before_ = Condition::of(state);
  step_at_ = now + kTrial;
}

void HeardSettings::end_trial(Time now) {
  const std::vector<std::string> losses = Condition::of(status()).losses_since(before_.value());
  before_.reset();
  step_at_ = kNever;
  std::string fault;
  if (losses.empty()) {
    untried_.merge(saved_);
    saved_ = std::exchange(untried_, {});
  } else {
    fault = "this router has undone";
    for (const auto& [subject, each] : untried_) fault += fmt::format(" {}={}", each.key, each.value);
    fault += ", since with that " + losses.front();
    steady_at_ = now + kTrial;
    if (++failed_trials_ < kMostTrials) step_at_ = now + kFirstRetry * (1 << (failed_trials_ - 1));
  }
  os::report_fault("set", fault);
}

records::DistrictSettings saved_district_settings(const std::string& copies) {
  records::DistrictSettings settings;
  if (const std::string text = os::read_text_if_there(copies + kBundlesFile); text.starts_with(kSignedAt))
    settings = {time_in(text.substr(kSignedAt.size())), text.substr(text.find('\n') + 1)};
  const std::string singles = os::read_text_if_there(copies + kSinglesFile);
  for (const std::string_view line : os::split(singles, '\n')) {
    if (const auto single =
            SingleSetting::of_text(time_in(line), std::string(line.substr(line.find(' ') + 1))))
      settings.singles[single->subject()] = *single;
  }
  return settings;
}

}  // namespace tidemesh::shell
