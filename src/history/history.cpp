#include "history/history.hpp"

#include "admin/admin.hpp"
#include "linux/io/disk.hpp"
#include "table/clock.hpp"

namespace tidemesh::shell {
namespace {

constexpr Duration kTidyEvery = 30min;
// A slow disk then still gives an answer in time, from fewer days.
constexpr Duration kHurryAfter = 7s;

Recorder::Lease lease_of(const LeaseView& view) {
  // A generation is a reading of the clock, unless it is 0.
  const bool dated = view.granted != 0 && view.granted < view.renewed;
  return {view.address,
          view.phone,
          view.holder,
          view.ends,
          view.since_renewed + table::Ticks(dated ? view.renewed - view.granted : 0),
          view.recalled ? view.located : kNever,
          view.granted == 0};
}

std::vector<Recorder::Lease> running_leases(const Router& router, Ipv4 first, uint32_t count) {
  std::vector<Recorder::Lease> leases;
  for (const LeaseView& view : router.leases(first, count)) {
    if (view.state == LeaseView::State::firm || view.state == LeaseView::State::tentative)
      leases.push_back(lease_of(view));
  }
  return leases;
}

}  // namespace

History::History(os::EventLoop& loop, std::string folder, std::chrono::days retention, const Pool& pool,
                 const Router& router, std::function<Reach()> reach, std::function<bool()> may_erase)
    : retention_(retention),
      may_erase_(std::move(may_erase)),
      pool_(pool),
      router_(router),
      files_(std::move(folder), kernel_boot_id().empty() ? to_string(router.status().id) : kernel_boot_id()),
      recorder_(pool,
                {[&router](Ipv4 first, uint32_t count) { return running_leases(router, first, count); },
                 router.admin().views.routed, std::move(reach), router.admin().views.settled,
                 wall_time_synchronised},
                os::now()),
      worker_(loop) {}

History::~History() {
  worker_.finish();
  flush();
  if (start_writing(os::now())) worker_.finish();
}

void History::on_event(const Event& event) {
  ready_ |= event.kind == EventKind::ready;
  if (!ready_ || !pool_.leasable(event.address)) return;
  if (event.kind == EventKind::location) return recorder_.on_location(event.address);
  if (event.kind != EventKind::expired) recorder_.on_lease(event.address);
  if (event.kind != EventKind::revoked) return;
  for (const LeaseView& view : router_.leases(event.address, 1)) {
    if (view.phone == event.phone && view.state == LeaseView::State::revoked)
      recorder_.on_revoked(lease_of(view));
  }
}

Time History::poll(Time now) {
  const Time due = ready_ ? recorder_.poll(os::now(), wall_now()) : kNever;
  // Writing goes first, so a search finds all that was heard before it was asked for.
  if (worker_.busy() || start_writing(os::now())) return due;
  while (!waiting_.empty() && !worker_.busy()) start_search();
  if (!worker_.busy() && now >= tidy_at_) {
    tidy_at_ = now + kTidyEvery;
    start(
        [this] {
          if (may_erase_()) files_.remove_old(retention_, wall_now());
        },
        [](const std::string& error) {
          if (!error.empty()) os::log_line(error);
        });
  }
  return due;
}

bool History::start_writing(Time now) {
  std::vector<HistoryFiles::Batch> batches = recorder_.take(now);
  if (batches.empty()) return false;
  start(
      [this, batches = std::move(batches)] {
        for (const HistoryFiles::Batch& batch : batches) files_.write(batch);
      },
      [this](const std::string& error) {
        if (!error.empty()) recorder_.on_lost();
        if (std::exchange(error_, error) != error && !error.empty())
          os::log("{}; history is not being kept", error);
      });
  return true;
}

WallTime History::flush() {
  const WallTime now = wall_now();
  if (ready_) recorder_.flush(os::now(), now);
  return now;
}

std::shared_ptr<const History::Search> History::ask(const Question& question) {
  const auto asked = std::make_shared<Search>(Search{question, os::now() + kHurryAfter});
  std::erase_if(waiting_, [](const auto& each) { return each.expired(); });
  waiting_.push_back(asked);
  return asked;
}

void History::start_search() {
  const std::shared_ptr<Search> asked = waiting_.front().lock();
  waiting_.pop_front();
  if (!asked) return;
  start(
      [this, asked] {
        asked->findings =
            search(files_.list(), asked->question, retention_, [&] { return os::now() >= asked->hurry_at; });
      },
      [asked](const std::string& error) {
        asked->error = error;
        asked->finished = true;
      });
}

void History::start(os::Worker::Job job, os::Worker::Done done) {
  busy_since_ = os::now();
  worker_.start(std::move(job), std::move(done));
}

std::string History::error() const {
  const Duration waited = worker_.busy() ? os::now() - busy_since_ : 0s;
  return waited < os::Disk::kOverdue ? error_ : fmt::format("the disk has taken {} s so far", waited / 1s);
}

}  // namespace tidemesh::shell
