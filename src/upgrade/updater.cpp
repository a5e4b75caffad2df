#include "upgrade/updater.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>

#include "base/chore.hpp"
#include "history/wall_time.hpp"
#include "linux/io/faults.hpp"
#include "linux/io/room.hpp"
#include "upgrade/condition.hpp"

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

// A start that lasts this long, or as long as the update's trial, has not failed.
constexpr Duration kSoundStart = 1min;

bool is_switching(const Json& status) {
  return status.at("held") == true || status.at("switch_on_trial") == true;
}

std::string fault_in(const Slots::Contents& contents, const std::string& copy) {
  if (contents.only_copy)
    return "state_dir lacks the last update, so an earlier program runs with the settings in " + copy;
  if (!contents.stands_in) return {};
  return contents.cold_start
             ? "this router was unwell after its boot, so what ran before the last update runs for a while"
             : "the last update fails to start, so an earlier program runs until the next start or update";
}

std::string obstacle_in(const Json& status) {
  if (is_switching(status)) return "it is held for a switch";
  // It could not tell whether the update cuts it off.
  if (is_cut_off(status)) return "it reaches no other router";
  return {};
}

// A mesh interface with no neighbour may be lost at no cost.
Condition condition_to_keep(const Json& status, Router& router) {
  return Condition::of(status, [&](InterfaceId interface) {
    return std::ranges::any_of(router.neighbours(),
                               [&](const NeighbourView& each) { return each.at.interface == interface; });
  });
}

std::pair<dev_t, ino_t> mount_of(const std::string& folder) {
  struct stat status {};
  stat(folder.c_str(), &status);
  return {status.st_dev, status.st_ino};
}

// No bundle could follow it until that time.
void refuse_if_from_the_future(Serial serial, Serial latest) {
  const WallTime now = wall_now();
  const bool clock_is_set = now > std::chrono::sys_days(std::chrono::year(2026) / 1 / 1);
  if (clock_is_set && serial > std::max<Serial>(now.time_since_epoch(), latest) + 24h)
    throw std::invalid_argument(
        fmt::format("the bundle was signed at {}, but this router's clock says {}; correct the wrong clock",
                    to_text(WallTime(std::chrono::floor<Seconds>(serial))), to_text(now)));
}

void log_if_any(const std::string& error) {
  if (!error.empty()) os::log_line(error);
}

}  // namespace

Updater::Updater(Slots slots, const Settings& settings, Router& router, os::EventLoop& loop, os::Disk& disk,
                 std::function<Json()> status, std::function<void()> check_start)
    : slots_(std::move(slots)),
      settings_(settings),
      router_(router),
      disk_(disk),
      status_(std::move(status)),
      check_start_(std::move(check_start)),
      retry_after_(kFirstRetry),
      mount_(mount_of(os::folder_of(slots_.folder()))),
      worker_(loop) {
  router.admin(started_).installation.update = [this] { return state(); };
  take(read_disk());
  if (load_at_ == kNever) spreader().resume(latest_, {}, 0);
}

Updater::OnDisk Updater::read_disk() const {
  return {slots_.contents(), load_fields<SavedWaves>(slots_.waves_file()),
          access(slots_.bundle().path().c_str(), F_OK) == 0, slots_.outdated() || slots_.owes_another_try()};
}

void Updater::take(const OnDisk& found) {
  contents_ = found.contents;
  saved_ = found.waves;
  if (saved_.serial >= waves_.serial) waves_ = saved_;
  prepared_ = kept_as_proven_ = {};
  if (found.has_bundle || spreader().have() > 0) load_at_ = os::now();
  wants_restart_ |= found.needs_restart;
  if (found.needs_restart) os::log("restarting to run the update that is on the disk");
  os::report_fault("update", fault_in(contents_, slots_.copy()));
}

// A disk may be mounted over the state folder at any time.
void Updater::watch_disk(Time now) {
  if (!mount_checked_()) return;
  if (std::exchange(mount_, *mount_seen_) != *mount_seen_) {
    const auto found = std::make_shared<OnDisk>();
    return take_step([this, found] { *found = read_disk(); }, [this, found] { take(*found); });
  }
  if (!take_chore(now, check_mount_at_, os::WatchedFile::kLookEvery)) return;
  mount_checked_ = disk_.add(slots_.folder(), [seen = mount_seen_, folder = os::folder_of(slots_.folder())] {
    *seen = mount_of(folder);
  });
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
  if (error.find(std::generic_category().message(ENOSPC)) != std::string::npos) {
    lacked_room_for_ = waves_.serial;
    // The neighbours have it.
    if (!waves_.waves.stopped) add_job([this] { fs::remove(slots_.proven().path()); }, log_if_any);
    add_job([this] { os::remove_spare_program(os::folder_of(slots_.folder())); }, log_if_any);
  }
  load_at_ = os::now() + retry_after_;
  retry_after_ = std::min(2 * retry_after_, kLastRetry);
}

void Updater::Shelf::write(const Manifest& manifest, uint32_t offset, Buffer block,
                           std::function<void()> done) {
  updater_.add_job(
      [this, manifest, offset, block = std::move(block)] {
        try {
          file_.write(manifest, offset, block);
        } catch (const std::system_error&) {
          unlink(file_.path().c_str());  // leases need the room
          throw;
        }
      },
      [this, done = std::move(done)](const std::string& error) {
        if (error.empty()) return done();
        spreader().relay();
        updater_.on_trouble(error);
      });
}

void Updater::Shelf::read(const Manifest& manifest, uint32_t offset, uint32_t size,
                          std::function<void(Buffer)> done) {
  const auto bytes = std::make_shared<Buffer>();
  updater_.add_job([=, this] { *bytes = file_.read(manifest, offset, size); },
                   [this, bytes, done = std::move(done)](const std::string& error) {
                     if (!error.empty()) {
                       spreader().relay();
                       // A failed write removes the file, and is the cause.
                       if (updater_.trouble_.empty()) updater_.on_trouble(error);
                     }
                     done(std::move(*bytes));
                   });
}

void Updater::Shelf::load(std::function<bool()> still_stands) {
  spreader().pause();
  const auto found = std::make_shared<std::pair<Manifest, uint32_t>>();
  updater_.take_step(
      [this, found, key = updater_.settings_.operator_key] {
        try {
          found->first = file_.manifest(key);
          found->second = file_.scan(found->first);
        } catch (const std::exception&) {
          unlink(file_.path().c_str());  // the neighbours have it
        }
      },
      [this, found, still_stands = std::move(still_stands)] {
        if (still_stands()) spreader().resume(*this, found->first, found->second);
      });
}

void Updater::load_bundle() {
  load_at_ = kNever;
  proven_.spreader().pause();
  spreads_proven_ = false;
  latest_.load([this] {
    trouble_.clear();
    if (!jobs_.empty()) load_at_ = os::now();  // another has been given meanwhile
    return jobs_.empty();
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
        refuse_if_from_the_future(manifest->serial, latest);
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
        // The next command must find it, though the file has yet to be loaded.
        spreader().resume(latest_, *manifest, 0);
        spreader().pause();
        retry_after_ = kFirstRetry;
      });
  return Reply::later([answer] { return *answer; });
}

void Updater::poll(Time now) {
  const auto free = [this] { return !stepping_ && !wants_restart_; };
  if (free()) watch_disk(now);
  // A bundle that is being given must be in its place first.
  if (now >= load_at_ && free() && jobs_.empty() && !worker_.busy()) load_bundle();
  const bool on_trial = contents_.trial.serial != Serial{};
  if (!settled_ && !on_trial && now >= started_ + std::min(contents_.last_passed.trial, kSoundStart)) {
    settled_ = true;
    slots_.note_sound_start();
  }
  if (contents_.cold_start && free() && take_chore(now, judge_at_, 1s))
    judge_cold_start(*contents_.cold_start, now);
  const Serial serial = std::as_const(*this).spreader().manifest().serial;
  if ((on_trial || serial != Serial{}) && now >= look_at_ && free()) {
    look_at_ = now + kLookEvery;
    if (serial >= waves_.serial && serial != Serial{}) {
      follow_waves();
      lead(now);
      publish_records();
      keep_proven();
      if (!on_trial && free()) install();
    }
    if (on_trial && free()) judge_trial(now);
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
  add_job([this, waves = waves_] { save_fields(slots_.waves_file(), waves); }, log_if_any);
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

// Every router that has the bundle does this, so none depends on the lead.
void Updater::publish_records() {
  const Serial serial = spreader().manifest().serial;
  if (published_ == serial || !spreader().complete()) return;
  // A district's first router opens no wave until it has company, which needs the settings at once.
  const auto is_whole_district = [&] {
    const StatusView status = router_.status();
    return status.routers == 1 && status.known_routers <= 1;
  };
  if (spreader().waves().open < Waves::kLast &&
      !(waves_.lead && step() == Step::installed && is_whole_district()))
    return;
  published_ = serial;
  const auto packed = std::make_shared<Buffer>();
  add_job(
      [this, packed, manifest = spreader().manifest()] {
        *packed = latest_.file().small_part(manifest, Manifest::Part::kRecords);
      },
      [this, packed](const std::string& error) {
        log_if_any(error);
        router_.admin(os::now()).records.merge(*packed);
      });
}

void Updater::keep_proven() {
  const Waves waves = spreader().waves();
  const Serial serial = spreader().manifest().serial;
  if (waves == Waves{Waves::kLast} && spreader().complete() &&
      std::exchange(kept_as_proven_, serial) != serial)
    add_job([this] { slots_.keep_as_proven(); }, log_if_any);
  // The waves may wait for days, and a new router needs the district's program meanwhile.
  const bool wanted = waves.stopped || (waves.open < Waves::kLast && lacked_room_for_ != serial);
  if (std::exchange(spreads_proven_, wanted) != wanted) wanted ? proven_.load() : proven_.spreader().pause();
}

const Updater::Shelf* Updater::due() const {
  const Serial latest = spreader().manifest().serial;
  const admin::Spreader& proven = proven_.spreader();
  if (proven.manifest().serial < latest && step_with(proven) == Step::waiting) return &proven_;
  if (waves_.waves.stopped || step() != Step::waiting) return nullptr;
  const bool in_wave =
      waves_.lead || admin::wave_of(router_.status().id.hardware(), latest) <= waves_.waves.open;
  return in_wave ? &latest_ : nullptr;
}

void Updater::install() {
  obstacle_.clear();
  const Shelf* const shelf = due();
  const Json status = shelf != nullptr ? status_() : Json();
  if (shelf != nullptr) obstacle_ = obstacle_in(status);
  const bool able = shelf != nullptr && obstacle_.empty() && status.at("ready") == true;
  if (!able) return spreader().want_turn(false);
  const Manifest& manifest = shelf->spreader().manifest();
  spreader().want_turn(prepared_ == manifest.serial);
  if (prepared_ != manifest.serial) {
    take_step(
        [this, shelf, manifest] {
          check_start_();
          slots_.prepare(shelf->file(), manifest);
        },
        [this, serial = manifest.serial] { prepared_ = serial; });
  } else if (spreader().has_turn()) {
    if (!admin::open_manifest(manifest.as_signed, settings_.operator_key))
      return on_trouble("operator_key has changed");
    os::log("restarting to try the update {}", manifest.label);
    const Condition before = condition_to_keep(status, router_);
    const Slots::Note note{manifest.serial, manifest.trial, before.ailments, before.services};
    take_step(
        [this, note] {
          check_start_();
          slots_.begin_trial(note);
        },
        [this] { wants_restart_ = true; });
  }
}

void Updater::judge_trial(Time now) {
  const Slots::Note& note = contents_.trial;
  std::map<std::string, std::string> faults = os::faults_by_subject();
  // No wait would mend that, and phones get nothing meanwhile.
  if (faults.contains(kMisfit) && std::ranges::count(note.ailments, kCannotObey) == 0)
    return go_back(faults[kMisfit]);
  if (now < started_ + note.trial) return;
  const Json status = status_();
  const std::vector<std::string> losses = Condition::of(status).losses_since({note.ailments, note.services});
  if (losses.empty()) {
    if (!trouble_.empty()) return;
    Condition kept = condition_to_keep(status, router_);
    std::ranges::copy(idle_ports(status, kept), std::back_inserter(kept.services));
    take_step(
        [this, services = kept.services] {
          slots_.pass_trial();
          slots_.note_services(services);
        },
        [this] {
          contents_.current = std::exchange(contents_.trial, {});
          contents_.lacks_program = false;
          os::log("the update has passed its trial");
        });
  } else if (now >= started_ + note.longest()) {
    const std::string& errors = faults["interfaces"];
    go_back(losses.front() + (errors.empty() ? "" : "; " + errors));
  }
}

// If the disk cannot record this, the next start passes the trial over.
void Updater::go_back(const std::string& why) {
  stepping_ = true;
  add_job([this, why] { slots_.go_back(why); },
          [this](const std::string& error) {
            log_if_any(error);
            wants_restart_ = true;
          });
}

void Updater::judge_cold_start(const ColdStart& cold_start, Time now) {
  const Json status = status_();
  if (is_switching(status)) return;
  const Slots::Note& note = contents_.last_passed;
  const ColdStart::Losses losses = losses_after_boot(status, {note.ailments, note.services});
  const std::optional<ColdStart::Turn> turn = cold_start.next(losses, now - started_, note.trial);
  if (!turn) return;
  const bool passed = turn == ColdStart::Turn::passed;
  judge_at_ = now + kSoundStart;  // should the job fail
  add_job(
      [this, passed, next = ColdStart{*turn, losses.all}] {
        if (!passed) check_start_();
        slots_.note_cold_start(next);
      },
      [this, passed](const std::string& error) {
        if (!error.empty()) return os::log_line(error);
        contents_.cold_start.reset();
        if (!passed) os::log("restarting to compare the last update with what ran before it");
        wants_restart_ |= !passed;
      });
}

Updater::Step Updater::step_with(const admin::Spreader& bundle) const {
  const Serial serial = bundle.manifest().serial;
  const bool whole = contents_.current.serial == serial && !contents_.lacks_program;
  if (whole || contents_.current.serial > serial) return Step::installed;
  if (contents_.failed.serial == serial) return Step::went_back;
  if (contents_.trial.serial >= serial && trouble_.empty()) return Step::on_trial;
  if (!trouble_.empty() || !obstacle_.empty()) return Step::unable;
  return bundle.complete() ? Step::waiting : Step::fetching;
}

std::optional<admin::UpdateState> Updater::state() const {
  const Manifest& manifest = spreader().manifest();
  if (manifest.serial == Serial{}) return std::nullopt;
  std::string reason;
  if (step() == Step::went_back) reason = contents_.why_failed;
  if (step() == Step::unable) reason = obstacle_.empty() ? trouble_ : obstacle_;
  if (step() == Step::installed && contents_.settings_only)
    reason = "only its settings, since it is older than the installed package; to go back, sign it anew";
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
