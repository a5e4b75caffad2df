#include "html/frames.hpp"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>
#include <set>

#include "scenario/truth.hpp"

namespace tidemesh::lab {
namespace {

constexpr int64_t kMostFrames = 240;
constexpr char kDown = '#';
constexpr char kFirstLevel = '(';
constexpr int kLevels = 50;

char level(long value) { return static_cast<char>(kFirstLevel + std::min<long>(value, kLevels)); }

Seconds whole_run(const Scenario& scenario, const Record& record) {
  return std::max(std::chrono::floor<Seconds>(scenario.length + record.tail), 1s);
}

// Walks through a run, one frame at a time.
class Camera {
 public:
  Camera(const Scenario& scenario, const Record& record, const Verdict& verdict)
      : scenario_(scenario),
        record_(record),
        truth_(scenario),
        conflicts_(verdict.duplicates),
        places_(scenario.phones.size(), kNone),
        present_(scenario.phones.size()) {}

  // Loads are over the whole frame, and states are as at its middle.
  nlohmann::json frame(Seconds from, Seconds to) {
    advance((Duration(from) + to) / 2);
    nlohmann::json frame;
    add_links(frame, from, to);
    add_fragments(frame);
    add_crowds(frame);
    add_conflicts(frame, from, to);
    return frame;
  }

 private:
  void advance(Duration t) {
    truth_.advance(t);
    for (; seen_ < record_.sights.size() && record_.sights[seen_].t <= t; ++seen_) {
      const Sight& sight = record_.sights[seen_];
      places_[sight.phone] = sight.router;
      if (sight.saw == Saw::associated) present_[sight.phone] = true;
      if (sight.saw == Saw::left || sight.saw == Saw::deauth) present_[sight.phone] = false;
    }
  }

  double share(LinkIndex link, std::vector<uint32_t> LinkUse::*kind, Seconds from, Seconds to) const {
    double most = 0;
    for (const LinkUse& direction : record_.links[link]) {
      const std::vector<uint32_t>& bytes = direction.*kind;
      const auto at = [&](Seconds t) {
        return bytes.begin() + std::min<int64_t>(t.count(), std::ssize(bytes));
      };
      most = std::max(most, std::accumulate(at(from), at(to), 0.0));
    }
    return most * 8 / (truth_.link(link).kbps * 1000.0 * static_cast<double>((to - from).count()));
  }

  void add_links(nlohmann::json& frame, Seconds from, Seconds to) const {
    std::string control(scenario_.links.size(), kDown);
    std::string traffic = control;
    double busiest = 0;
    double sum = 0;
    int working = 0;
    for (LinkIndex link = 0; link < scenario_.links.size(); ++link) {
      if (!truth_.usable(link)) continue;
      const double control_share = share(link, &LinkUse::control_bytes, from, to);
      control[link] = level(std::lround(kLevels * std::sqrt(control_share)));
      traffic[link] = level(std::lround(kLevels * std::sqrt(share(link, &LinkUse::phone_bytes, from, to))));
      busiest = std::max(busiest, control_share);
      sum += control_share;
      ++working;
    }
    frame.update({{"control", control},
                  {"traffic", traffic},
                  {"busiest", busiest},
                  {"mean", sum / std::max(working, 1)}});
  }

  void add_fragments(nlohmann::json& frame) const {
    std::vector<RouterIndex> fragments;
    for (RouterIndex router = 0; router < scenario_.routers.size(); ++router) {
      if (truth_.fragment(router) == router) fragments.push_back(router);
    }
    std::ranges::stable_sort(fragments, std::greater{},
                             [&](RouterIndex name) { return truth_.members(name).size(); });
    std::string routers(scenario_.routers.size(), kDown);
    long rank = 0;
    for (const RouterIndex name : fragments) {
      for (const RouterIndex member : truth_.members(name)) routers[member] = level(rank);
      ++rank;
    }
    frame.update({{"routers", routers}, {"fragments", fragments.size()}});
  }

  void add_crowds(nlohmann::json& frame) const {
    std::vector<uint32_t> crowds(scenario_.routers.size());
    for (PhoneIndex phone = 0; phone < places_.size(); ++phone) {
      if (present_[phone]) ++crowds[places_[phone]];
    }
    frame["crowds"] = crowds;
  }

  // A conflict is drawn where its phones stand.
  void add_conflicts(nlohmann::json& frame, Seconds from, Seconds to) const {
    std::set<RouterIndex> routers;
    size_t count = 0;
    for (const Duplicate& conflict : conflicts_) {
      if (conflict.until < from || conflict.from >= to) continue;
      ++count;
      for (const PhoneIndex phone : conflict.phones) {
        if (places_[phone] != kNone) routers.insert(places_[phone]);
      }
    }
    frame.update({{"conflicts", routers}, {"open_conflicts", count}});
  }

  const Scenario& scenario_;
  const Record& record_;
  Truth truth_;
  const std::vector<Duplicate>& conflicts_;
  size_t seen_ = 0;                  // of the record's sights
  std::vector<RouterIndex> places_;  // where each phone stands, or last stood
  std::vector<bool> present_;
};

}  // namespace

Seconds frame_length(const Scenario& scenario, const Record& record) {
  return (whole_run(scenario, record) + Seconds(kMostFrames - 1)) / kMostFrames;
}

nlohmann::json district_frames(const Scenario& scenario, const Record& record, const Verdict& verdict) {
  const Seconds end = whole_run(scenario, record);
  const Seconds length = frame_length(scenario, record);
  Camera camera(scenario, record, verdict);
  nlohmann::json frames;
  for (Seconds t = 0s; t < end; t += length) frames.push_back(camera.frame(t, std::min(t + length, end)));
  return frames;
}

}  // namespace tidemesh::lab
