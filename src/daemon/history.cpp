#include "daemon/history.hpp"

#include "admin/admin.hpp"
#include "linux/io/disk.hpp"
#include "linux/io/text.hpp"

namespace tidemesh::shell {
namespace {

// A question may take the first half. Batches take the rest, so that questions cannot break the record.
constexpr size_t kMostJobs = 64;
// tidemeshctl waits 15 s.
constexpr Duration kAnswerWithin = 14s;

std::string boot_id(const Router& router) {
  const std::string id(os::trim(os::read_text_if_there("/proc/sys/kernel/random/boot_id")));
  return id.empty() ? to_string(router.status().id) : id;
}

std::vector<Recorder::Sight> look(const Router& router, Ipv4 first, uint32_t count) {
  std::map<Ipv4, Recorder::Sight> leased;
  for (const LeaseView& lease : router.leases(first, count)) {
    if (lease.state != LeaseView::State::firm && lease.state != LeaseView::State::tentative) continue;
    Recorder::Sight& sight = leased.try_emplace(lease.address, Recorder::Sight{lease.address}).first->second;
    sight.use.others |= !lease.holder;
    if (!lease.holder) continue;
    sight.use.phone = lease.phone;
    sight.remaining = lease.remaining;
    sight.age = lease.since_renewed;
  }
  std::vector<Recorder::Sight> sights;
  for (Ipv4 address = first; address.value - first.value < count; ++address.value) {
    if (const auto found = leased.find(address); found != leased.end()) {
      sights.push_back(found->second);
    } else if (router.admin().views.located(address)) {
      sights.push_back({address, {.others = true}});
    }
  }
  return sights;
}

// Scripts take `phone` for the truth, so a name that is in doubt goes under another key.
Json to_json(Ipv4 address, WallTime time, const HistoryFiles::Answer& answer) {
  const bool certain = answer.covered && answer.doubt.empty();
  const Json phone = answer.phone ? Json(*answer.phone) : Json();
  return {{"address", address},
          {"time", to_text(time)},
          {"recorded", certain},
          {"phone", certain ? phone : Json()},
          {"doubt", answer.doubt.empty() ? Json() : Json(answer.doubt)},
          {"likely", certain ? Json() : phone},
          {"from", answer.phone ? Json(to_text(answer.from)) : Json()},
          {"until", answer.phone && answer.until ? Json(to_text(*answer.until)) : Json()}};
}

}  // namespace

History::History(os::EventLoop& loop, std::string folder, std::chrono::days retention, const Pool& pool,
                 const Router& router, std::function<std::string()> trouble)
    : retention_(retention),
      pool_(pool),
      files_(std::move(folder), boot_id(router)),
      recorder_(
          pool,
          {[&router](Ipv4 first, uint32_t count) { return look(router, first, count); }, std::move(trouble)},
          [this](HistoryFiles::Batch batch) { write(std::move(batch)); }),
      worker_(loop) {}

History::~History() {
  if (ready_) recorder_.flush(os::now(), wall_now());
  for (start_next(); worker_.busy(); start_next()) worker_.finish();
}

void History::on_event(const Event& event) {
  ready_ |= event.kind == EventKind::ready;
  if (ready_ && pool_.leasable(event.address))
    recorder_.touch(event.address, event.kind == EventKind::location);
}

Time History::poll(Time now) {
  const Time due = ready_ ? recorder_.poll(os::now(), wall_now()) : kNever;
  if (now >= tidy_at_ && jobs_.empty()) {
    tidy_at_ = now + 30min;
    jobs_.push_back({[this] { files_.remove_old(retention_, wall_now()); },
                     [](const std::string& error) {
                       if (!error.empty()) os::log_line(error);
                     }});
  }
  start_next();
  return due;
}

void History::write(HistoryFiles::Batch batch) {
  if (jobs_.size() >= kMostJobs) return recorder_.on_lost();
  const bool opens = batch.opening.has_value();
  jobs_.push_back({[this, batch = std::move(batch)] { files_.write(batch); },
                   [this, opens](const std::string& error) {
                     if (!error.empty()) recorder_.on_lost();
                     // What was queued behind a failure has nothing to add.
                     if (!opens && !error_.empty()) return;
                     if (std::exchange(error_, error) != error && !error.empty())
                       os::log("{}; history is not being kept", error);
                   }});
}

void History::start_next() {
  if (worker_.busy() || jobs_.empty()) return;
  busy_since_ = os::now();
  worker_.start(std::move(jobs_.front().work), std::move(jobs_.front().done));
  jobs_.pop_front();
}

Reply History::ask(Ipv4 address, std::optional<WallTime> asked) {
  const WallTime now = wall_now();
  const WallTime time = asked.value_or(now);
  if (time < now - retention_) return one_object(to_json(address, time, {}));
  const Answer too_slow =
      once(line_of({{"error", "this router's disk is too slow to answer"}, {"failed", true}}));
  if (jobs_.size() >= kMostJobs / 2) return too_slow;
  if (ready_) recorder_.flush(os::now(), now);
  const auto found = std::make_shared<HistoryFiles::Answer>();
  const auto answer = std::make_shared<Answer>();
  jobs_.push_back({[=, this] { *found = files_.search(address, time, now); },
                   [=](const std::string& error) {
                     *answer = error.empty() ? one_object(to_json(address, time, *found))
                                             : once(line_of({{"error", error}, {"failed", true}}));
                   }});
  start_next();
  return Reply::later(
      [=, limit = os::now() + kAnswerWithin] { return *answer || os::now() < limit ? *answer : too_slow; });
}

std::string History::error() const {
  const Duration waited = worker_.busy() ? os::now() - busy_since_ : 0s;
  return waited < os::Disk::kOverdue ? error_ : fmt::format("the disk has taken {} s so far", waited / 1s);
}

}  // namespace tidemesh::shell
