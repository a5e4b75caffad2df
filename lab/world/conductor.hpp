#pragma once

#include "world/letter.hpp"

namespace tidemesh::lab {

struct Plan;
class Site;

// Leads the warm-up from one router's site: it waits for the routers, admits the residents, waits until the
// district is quiet, and then sets time 0. It also shows the run's progress.
class Conductor {
 public:
  explicit Conductor(Site& site);

  static Duration admission_span(const Plan& plan);

  // No stage of the warm-up ran into its limit.
  bool warmed_up() const { return ready_ >= routers_ && served_ >= residents_; }

  void on(letters::Progress progress);
  void on(letters::Beat beat);

 private:
  enum class Stage : uint8_t { starting, converging, admitting, calming, running };

  void enter(Stage stage);
  bool stage_done() const;
  void show_progress();

  Site& site_;
  Stage stage_ = Stage::starting;
  Time entered_;
  Time last_ready_;
  Time last_served_;
  Time last_busy_;
  uint32_t routers_;
  uint32_t residents_;
  uint32_t ready_ = 0;
  uint32_t served_ = 0;
  std::chrono::steady_clock::time_point shown_ = std::chrono::steady_clock::now();
};

}  // namespace tidemesh::lab
