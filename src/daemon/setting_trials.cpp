#include "daemon/setting_trials.hpp"

#include <fmt/format.h>

namespace tidemesh::shell {
namespace {

// A fault elsewhere may have come during a trial. This doubles with each failure.
constexpr Duration kFirstRetry = 1min;
constexpr int kMostFailures = 4;

// Why no harm of those values could show, or nothing.
std::string blind_spot(const records::SingleSettings& values, const Json& status) {
  for (const auto& [subject, single] : values) {
    if (single.key == "link_kbps") {
      if (is_cut_off(status)) return "it reaches no other router";
    } else if (is_blind_to(single.key, status)) {
      return "its uplink does not work";
    }
  }
  return {};
}

std::string text_of(const records::SingleSettings& values) {
  std::string text;
  for (const auto& [subject, each] : values) text += fmt::format(" {}={}", each.key, each.value);
  return text;
}

}  // namespace

void SettingTrials::add(const records::SingleSetting& single, Time now) {
  remove(single.subject(), now);
  Order& order = orders_[single.signed_at];
  order.values[single.subject()] = single;
  order = {std::move(order.values), now};
  if (trial_ && trial_->order == single.signed_at) trial_->ends = now + kLength;
}

// The rest of its order may be sound.
void SettingTrials::remove(uint64_t subject, Time now) {
  const auto found =
      std::ranges::find_if(orders_, [&](const auto& each) { return each.second.values.contains(subject); });
  if (found == orders_.end()) return;
  auto& [signed_at, order] = *found;
  if (trial_ && trial_->order == signed_at) end_trial(now);
  order.values.erase(subject);
  order = {std::move(order.values), now};
  if (order.values.empty()) orders_.erase(found);
}

Time SettingTrials::due() const {
  if (trial_) return trial_->ends;
  Time first = kNever;
  for (const auto& [signed_at, order] : orders_) first = std::min(first, order.due);
  return std::max(first, steady_at_);
}

records::SingleSettings SettingTrials::step(Time now, const Json& status) {
  if (!trial_) {
    // The latest goes first, since it may make an earlier one harmless.
    const auto next = std::find_if(orders_.rbegin(), orders_.rend(),
                                   [&](const auto& each) { return each.second.due <= now; });
    steady_at_ = now + 1s;
    if (next != orders_.rend() && status.at("ready") == true)
      trial_ = {next->first, Condition::of(status), blind_spot(next->second.values, status).empty(),
                now + kLength};
    return {};
  }
  Order& order = orders_.at(trial_->order);
  const Condition after = Condition::of(status);
  const std::string unseen = blind_spot(order.values, status);
  if (const std::vector<std::string> losses = after.losses_since(trial_->before); !losses.empty()) {
    order.setback =
        fmt::format("this router has undone{}, since with that {}", text_of(order.values), losses.front());
    order.due = ++order.failures < kMostFailures ? now + kFirstRetry * (1 << (order.failures - 1)) : kNever;
  } else if (!unseen.empty()) {
    order.setback = fmt::format("this router cannot try{} while {}", text_of(order.values), unseen);
    order.due = now + kFirstRetry;
  } else if (!trial_->could_tell) {
    // The values may be what has mended it.
    trial_ = {trial_->order, after, true, now + kLength};
    return {};
  } else {
    return std::move(orders_.extract(std::exchange(trial_, std::nullopt).value().order).mapped().values);
  }
  end_trial(now);
  return {};
}

void SettingTrials::end_trial(Time now) {
  trial_.reset();
  steady_at_ = now + kLength;
}

const records::SingleSetting* SettingTrials::find(uint64_t subject) const {
  for (const auto& [signed_at, order] : orders_) {
    if (const auto found = order.values.find(subject); found != order.values.end()) return &found->second;
  }
  return nullptr;
}

records::SingleSettings SettingTrials::on_trial() const {
  return trial_ ? orders_.at(trial_->order).values : records::SingleSettings();
}

std::string SettingTrials::fault() const {
  std::string all;
  for (const auto& [signed_at, order] : orders_) {
    if (!order.setback.empty()) all += (all.empty() ? "" : "; ") + order.setback;
  }
  return all;
}

}  // namespace tidemesh::shell
