#pragma once

#include "admin/admin.hpp"
#include "admin/wave_lead.hpp"
#include "commands/replies.hpp"
#include "linux/io/disk.hpp"
#include "router/router.hpp"
#include "upgrade/slots.hpp"

namespace tidemesh::shell {

// Takes this router through an update: it keeps the bundle, installs it in its wave, and judges its trial.
// With no bundle it has no thread and no file.
class Updater {
 public:
  // `status` is the daemon's. `check_start` is for any thread, and throws if the daemon could not start
  // again. This waits for the disk, and nothing later does.
  Updater(Slots slots, const Settings& settings, Router& router, os::EventLoop& loop, os::Disk& disk,
          std::function<Json()> status, std::function<void()> check_start);

  void poll(Time now);
  // Once the router has been polled too, since it asks for most of them.
  void start_job();
  bool wants_restart() const { return wants_restart_; }
  // For the bundle that this process of tidemeshctl has left.
  Reply take_given(unsigned process);

 private:
  using Step = admin::UpdateState::Step;
  struct SavedWaves {
    admin::Serial serial{};
    admin::Waves waves;
    std::optional<admin::WaveLead> lead;
    bool operator==(const SavedWaves&) const = default;
    auto fields() { return std::tie(serial, waves, lead); }
  };

  struct OnDisk {
    Slots::Contents contents;
    SavedWaves waves;
    bool has_bundle = false;
    bool needs_restart = false;
  };
  using Mount = std::pair<dev_t, ino_t>;  // of the state folder

  // One bundle's file, and the spreader that fills it.
  class Shelf final : public admin::Spreader::Shelf {
   public:
    Shelf(Updater& updater, BundleFile file, admin::Spreader admin::Admin::*spreader)
        : updater_(updater), file_(std::move(file)), spreader_(spreader) {}

    const BundleFile& file() const { return file_; }
    admin::Spreader& spreader() const { return updater_.router_.admin(os::now()).*spreader_; }
    // Reads what the file has, and then lets the spreader go on.
    void load(std::function<bool()> still_stands = [] { return true; });

   private:
    void write(const admin::Manifest& manifest, uint32_t offset, Buffer block,
               std::function<void()> done) override;
    void read(const admin::Manifest& manifest, uint32_t offset, uint32_t size,
              std::function<void(Buffer)> done) override;

    Updater& updater_;
    const BundleFile file_;
    admin::Spreader admin::Admin::*const spreader_;
  };

  admin::Spreader& spreader() { return router_.admin(os::now()).spreader; }
  const admin::Spreader& spreader() const { return std::as_const(router_).admin().spreader; }
  void add_job(os::Worker::Job job, os::Worker::Done done);
  // A job that nothing else is decided during. If it fails, the router is unable for a while.
  void take_step(os::Worker::Job job, std::function<void()> then);
  void on_trouble(const std::string& error);
  void watch_disk(Time now);
  OnDisk read_disk() const;
  void take(const OnDisk& found);
  void load_bundle();
  void follow_waves();
  void lead(Time now);
  void publish_records();
  void keep_proven();
  const Shelf* due() const;
  void install();
  void judge_trial(Time now);
  void go_back(const std::string& why);
  void judge_cold_start(const ColdStart& cold_start, Time now);
  Step step_with(const admin::Spreader& bundle) const;
  Step step() const { return step_with(spreader()); }
  std::optional<admin::UpdateState> state() const;

  const Slots slots_;
  const Settings& settings_;
  Router& router_;
  os::Disk& disk_;
  const std::function<Json()> status_;
  const std::function<void()> check_start_;
  const Time started_ = os::now();
  Shelf latest_{*this, slots_.bundle(), &admin::Admin::spreader};
  Shelf proven_{*this, slots_.proven(), &admin::Admin::proven_spreader};
  bool spreads_proven_ = false;
  admin::Serial kept_as_proven_{};
  admin::Serial published_{};
  admin::Serial lacked_room_for_{};
  Slots::Contents contents_;
  SavedWaves waves_;
  SavedWaves saved_;
  admin::Serial prepared_{};
  bool stepping_ = false;
  std::string obstacle_;  // to a trial
  bool settled_ = false;
  bool wants_restart_ = false;
  std::string trouble_;
  Duration retry_after_;
  Time load_at_ = kNever;
  Mount mount_;
  const std::shared_ptr<Mount> mount_seen_ = std::make_shared<Mount>(mount_);  // the disk's until the receipt
  os::Disk::Receipt mount_checked_ = [] { return true; };
  Time check_mount_at_;
  Time look_at_;
  Time judge_at_;
  Time survey_from_;
  // Two for each neighbour that is served, one for each tidemeshctl that waits, and a few more.
  std::deque<std::pair<os::Worker::Job, os::Worker::Done>> jobs_;
  os::Worker worker_;  // last, since its jobs use the rest
};

}  // namespace tidemesh::shell
