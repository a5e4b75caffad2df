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

// 0 if the text starts with none.
Duration time_in(std::string_view text) {
  int64_t milliseconds = 0;
  std::from_chars(text.data(), text.data() + text.size(), milliseconds);
  return milliseconds > 0 && milliseconds <= records::DistrictSettings::kLatest / 1ms ? milliseconds * 1ms
                                                                                      : 0ms;
}

}  // namespace

HeardSettings::HeardSettings(os::Disk& disk, const std::string& copies)
    : disk_(disk), copies_(copies), latest_(saved_district_settings(copies)), saved_(latest_.singles) {}

bool HeardSettings::poll(const records::RecordSet& records) {
  const Time now = records.context().now;
  const std::pair seen(records.lasting_revision(), records.context().settings.operator_key);
  if (looked_at_ == seen && now < step_at_) return false;
  const Duration signed_at = latest_.signed_at;
  const records::SingleSettings saved = saved_;
  if (std::exchange(looked_at_, seen) != seen) read(records);
  if (now >= trials_.due()) {
    for (const auto& [subject, single] : trials_.step(now, status())) saved_[subject] = single;
  }
  step_at_ = trials_.due();
  os::report_fault("set", trials_.fault());
  if (saved != saved_) {
    std::string text;
    for (const auto& [subject, each] : saved_)
      text += fmt::format("{} {}\n", each.signed_at / 1ms, each.text());
    save_copy(disk_, copies_ + kSinglesFile, text);
  }
  records::SingleSettings in_force = trials_.on_trial();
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
    const auto saved = saved_.find(single.subject());
    const SingleSetting* old = trials_.find(single.subject());
    if (old == nullptr && saved != saved_.end()) old = &saved->second;
    return matches(single.pattern, context.settings.name) &&
           (old == nullptr ||
            std::tie(old->signed_at, old->value) < std::tie(single.signed_at, single.value));
  };
  for (const auto& [subject, single] :
       singles_in(records.all_of(records::Kind::settings), context.settings.operator_key, is_news)) {
    os::log("the operator has set {}={} on {}", single.key, single.value, single.pattern);
    // As when a value that has failed is taken back.
    const bool changes_nothing =
        single.value.empty() && (!saved_.contains(subject) || saved_[subject].value.empty());
    if (may_cut_off(single.key) && !changes_nothing) {
      trials_.add(single, context.now);
    } else {
      trials_.remove(subject, context.now);
      saved_[subject] = single;
    }
  }
}

Json HeardSettings::fate_of(Duration signed_at, size_t count, const Config& config) const {
  size_t found = 0;
  for (const auto& [subject, single] : saved_) {
    if (single.signed_at != signed_at) continue;
    ++found;
    if (misfit_concerns(config, single.key)) return {{"fate", "refused"}, {"why", config.misfit}};
  }
  const auto order = trials_.orders().find(signed_at);
  if (order == trials_.orders().end()) return {{"fate", found < count ? "unconfirmed" : "taken"}};
  if (order->second.failures > 0) return {{"fate", "refused"}, {"why", order->second.setback}};
  return {{"fate", found + order->second.values.size() < count ? "unconfirmed" : "on_trial"}};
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
