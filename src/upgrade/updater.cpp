#include "upgrade/updater.hpp"

#include <fcntl.h>

#include <filesystem>

namespace tidemesh::shell {
namespace {

namespace fs = std::filesystem;
using admin::Manifest;
using admin::Serial;
using admin::Waves;

constexpr Duration kLookEvery = 250ms;
constexpr Duration kSurveyEvery = 2s;
// Each try may write the whole program to flash.
constexpr Duration kFirstRetry = 10s;
constexpr Duration kLastRetry = 6h;

// What an update must not bring on.
std::vector<std::string> ailments_in(const Json& status) {
  auto ailments = status.at("faults").get<std::vector<std::string>>();
  if (status.at("ready") != true) ailments.emplace_back("it has not caught up");
  if (status.at("routers") == 1) ailments.emplace_back("it reaches no other router");
  if (status.at("way_out") == "none") ailments.emplace_back("it has no way out");
  if (status.at("uplink") == false) ailments.emplace_back("its uplink does not work");
  for (const Json& interface : status.at("interfaces")) {
    if (interface.at("up") != true)
      ailments.push_back(interface.at("name").get<std::string>() + " is not up");
  }
  for (const Json& hostapd : status.at("hostapd")) {
    if (hostapd.at("attached") != true)
      ailments.push_back("no hostapd answers at " + hostapd.at("path").get<std::string>());
  }
  return ailments;
}

}  // namespace

Updater::Updater(const std::string& state_dir, const Settings& settings, Router& router, os::EventLoop& loop,
                 std::function<Json()> status)
    : slots_(state_dir),
      settings_(settings),
      router_(router),
      status_(std::move(status)),
      contents_(slots_.contents()),
      waves_(load_fields<SavedWaves>(slots_.waves_file())),
      saved_(waves_),
      retry_after_(kFirstRetry),
      load_at_(access(slots_.bundle().path().c_str(), F_OK) == 0 ? started_ : kNever),
      worker_(loop) {
  router.admin(started_).installation.update = [this] { return state(); };
  if (load_at_ == kNever) spreader().resume(*this, {}, 0);
}

void Updater::add_job(os::Worker::Job job, os::Worker::Done done) {
  jobs_.emplace_back(std::move(job), std::move(done));
}

void Updater::start_job() {
  if (jobs_.empty() || worker_.busy()) return;
  worker_.start(std::move(jobs_.front().first), std::move(jobs_.front().second));
  jobs_.pop_front();
}

void Updater::take_step(os::Worker::Job job, std::function<void()> then) {
  stepping_ = true;
  add_job(std::move(job), [this, then = std::move(then)](const std::string& error) {
    stepping_ = false;
    error.empty() ? then() : on_trouble(error);
  });
}

void Updater::on_trouble(const std::string& error) {
  if (std::exchange(trouble_, error) != error) os::log("cannot update: {}", error);
  prepared_ = {};
  spreader().want_turn(false);
  if (load_at_ != kNever) return;
  load_at_ = os::now() + retry_after_;
  retry_after_ = std::min(2 * retry_after_, kLastRetry);
}

void Updater::write(const Manifest& manifest, uint32_t offset, Buffer block, std::function<void()> done) {
  add_job(
      [file = slots_.bundle(), manifest, offset, block = std::move(block)] {
        try {
          file.write(manifest, offset, block);
        } catch (const std::system_error&) {
          unlink(file.path().c_str());  // leases need the room
          throw;
        }
      },
      [this, done = std::move(done)](const std::string& error) {
        if (error.empty()) return done();
        spreader().pause();
        on_trouble(error);
      });
}

void Updater::read(const Manifest& manifest, uint32_t offset, uint32_t size,
                   std::function<void(Buffer)> done) {
  const auto bytes = std::make_shared<Buffer>();
  add_job([=, this] { *bytes = slots_.bundle().read(manifest, offset, size); },
          [this, bytes, done = std::move(done)](const std::string& error) {
            if (!error.empty()) {
              spreader().pause();
              if (trouble_.empty()) on_trouble(error);  // a failed write removes the file, and is the cause
            }
            done(std::move(*bytes));
          });
}

void Updater::load_bundle() {
  load_at_ = kNever;
  spreader().pause();
  const auto found = std::make_shared<std::pair<Manifest, uint32_t>>();
  take_step(
      [found, file = slots_.bundle(), key = settings_.operator_key] {
        try {
          found->first = file.manifest(key);
          found->second = file.scan(found->first);
        } catch (const std::exception&) {
          unlink(file.path().c_str());  // the neighbours have it
        }
      },
      [this, found] {
        trouble_.clear();
        if (jobs_.empty()) return spreader().resume(*this, found->first, found->second);
        load_at_ = os::now();  // another has been given meanwhile
      });
}

Reply Updater::take_given(unsigned process) {
  const BundleFile given = slots_.given(process);
  const auto manifest = std::make_shared<Manifest>();
  const auto answer = std::make_shared<Answer>();
  const Serial latest = std::max({spreader().manifest().serial, waves_.serial, contents_.current.serial});
  // No block of a neighbour's may be written over it.
  spreader().pause();
  add_job(
      [=, this, key = settings_.operator_key, before = waves_] {
        *manifest = given.manifest(key);
        if (manifest->serial < latest)
          throw std::invalid_argument(
              "the district has a later bundle; to go back, sign the old package anew");
        if (given.scan(*manifest) != manifest->size)
          throw std::invalid_argument("the bundle is damaged or cut short");
        const Waves waves = before.serial == manifest->serial ? before.waves : Waves();
        if (waves.stopped)
          throw std::invalid_argument("that update has stopped; mend the cause, and sign it anew");
        os::check(fsync(os::Fd(open(given.path().c_str(), O_RDONLY | O_CLOEXEC)).get()),
                  "cannot sync the bundle");
        fs::rename(given.path(), slots_.bundle().path());
        save_fields(slots_.waves_file(), SavedWaves{manifest->serial, waves, admin::WaveLead()});
      },
      [=, this](const std::string& error) {
        load_at_ = os::now();
        *answer =
            error.empty() ? one_object({{"label", manifest->label}}) : once(line_of({{"error", error}}));
        if (!error.empty()) return;
        if (waves_.serial != manifest->serial) waves_ = {manifest->serial};
        waves_.lead.emplace();
        retry_after_ = kFirstRetry;
      });
  return Reply::later([answer] { return *answer; });
}

void Updater::poll(Time now) {
  const auto free = [this] { return !stepping_ && !wants_restart_; };
  // A bundle that is being given must be in its place first.
  if (now >= load_at_ && free() && jobs_.empty() && !worker_.busy()) load_bundle();
  const bool on_trial = contents_.trial.serial != Serial{};
  const Serial serial = std::as_const(*this).spreader().manifest().serial;
  if ((on_trial || serial != Serial{}) && now >= look_at_ && free()) {
    look_at_ = now + kLookEvery;
    if (serial >= waves_.serial && serial != Serial{}) {
      follow_waves();
      lead(now);
      if (!on_trial) install();
    }
    if (on_trial) judge_trial(now);
  }
}

void Updater::follow_waves() {
  if (const Manifest& manifest = spreader().manifest(); waves_.serial != manifest.serial) {
    os::log("fetching the update {}", manifest.label);
    waves_ = {manifest.serial};
    retry_after_ = kFirstRetry;
    if (!trouble_.empty()) load_at_ = os::now();
  }
  spreader().raise(waves_.waves);
  // By the last wave the update has proved itself, and the fault is more likely this router's.
  if (step() == Step::went_back && spreader().waves().open < Waves::kLast)
    spreader().raise({.stopped = true});
  waves_.waves = spreader().waves();
  if (waves_ == saved_ || spreader().have() == 0) return;
  saved_ = waves_;
  add_job([this, waves = waves_] { save_fields(slots_.waves_file(), waves); },
          [](const std::string& error) {
            if (!error.empty()) os::log_line(error);
          });
}

void Updater::lead(Time now) {
  const Waves waves = waves_.waves;
  if (!waves_.lead || step() != Step::installed || waves.stopped || waves.open == Waves::kLast) {
    survey_from_ = now;
    return;
  }
  admin::Survey& survey = router_.admin(now).survey;
  // A few routers that are cut off prove nothing for the rest.
  if (now < survey_from_ || router_.status().apart() || !survey.refresh(survey_from_, false)) return;
  survey_from_ = now + kSurveyEvery;
  spreader().raise({waves_.lead->review(survey.view(), waves_.serial, waves.open)});
}

void Updater::install() {
  const Manifest& manifest = spreader().manifest();
  const auto in_wave = [&] {
    return waves_.lead ||
           admin::wave_of(router_.status().id.hardware(), manifest.serial) <= waves_.waves.open;
  };
  held_ = false;
  const bool due = step() == Step::waiting && !waves_.waves.stopped && in_wave();
  const Json status = due ? status_() : Json();
  held_ = due && (status.at("held") == true || status.at("switch_on_trial") == true);
  const bool able = due && !held_ && status.at("ready") == true;
  spreader().want_turn(able && prepared_ == manifest.serial);
  if (!able) return;
  if (prepared_ != manifest.serial) {
    take_step([this, manifest] { slots_.prepare(manifest); },
              [this, serial = manifest.serial] { prepared_ = serial; });
  } else if (spreader().has_turn()) {
    if (!admin::open_manifest(manifest.as_signed, settings_.operator_key))
      return on_trouble("operator_key has changed");
    os::log("restarting to try the update {}", manifest.label);
    const Slots::Note note{manifest.serial, manifest.trial, ailments_in(status)};
    take_step([this, note] { slots_.begin_trial(note); }, [this] { wants_restart_ = true; });
  }
}

void Updater::judge_trial(Time now) {
  const Slots::Note& note = contents_.trial;
  if (now < started_ + note.trial || !trouble_.empty()) return;
  std::vector<std::string> ailments = ailments_in(status_());
  for (const std::string& old : note.ailments) std::erase(ailments, old);
  if (ailments.empty()) {
    take_step([this] { slots_.pass_trial(); },
              [this] {
                contents_.current = std::exchange(contents_.trial, {});
                os::log("the update has passed its trial");
              });
  } else if (now >= started_ + note.trial * (1 + Slots::kPatience)) {
    take_step([this, why = ailments.front()] { slots_.go_back(why); }, [this] { wants_restart_ = true; });
  }
}

Updater::Step Updater::step() const {
  const Serial serial = spreader().manifest().serial;
  if (contents_.current.serial >= serial) return Step::installed;
  if (contents_.failed.serial >= serial) return Step::went_back;
  if (contents_.trial.serial >= serial) return Step::on_trial;
  if (!trouble_.empty() || held_) return Step::unable;
  return spreader().complete() ? Step::waiting : Step::fetching;
}

std::optional<admin::UpdateState> Updater::state() const {
  const Manifest& manifest = spreader().manifest();
  if (manifest.serial == Serial{}) return std::nullopt;
  std::string reason;
  if (step() == Step::went_back) reason = contents_.why_failed;
  if (step() == Step::unable) reason = held_ ? "it is held for a switch" : trouble_;
  // A long path would leave no room for the cause.
  const std::string folder = slots_.folder() + '/';
  for (size_t at = reason.find(folder); at != std::string::npos; at = reason.find(folder))
    reason.erase(at, folder.size());
  reason.resize(std::min(reason.size(), admin::UpdateState::kLongestReason));
  return admin::UpdateState{
      .serial = manifest.serial,
      .label = manifest.label,
      .waves = spreader().waves(),
      .leads = waves_.serial == manifest.serial && waves_.lead.has_value(),
      .step = step(),
      .percent = static_cast<uint8_t>(uint64_t{100} * spreader().have() / manifest.size),
      .reason = reason};
}

}  // namespace tidemesh::shell
