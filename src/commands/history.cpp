#include "commands/history.hpp"

#include "admin/admin.hpp"
#include "linux/io/disk.hpp"
#include "linux/io/text.hpp"
#include "table/clock.hpp"

namespace tidemesh::shell {
namespace {

// A question may take the first half. Batches take the rest, so that questions cannot break the record.
constexpr size_t kMostJobs = 64;
// tidemeshctl waits 15 s.
constexpr Duration kAnswerWithin = 14s;
// Half of the inquiries are left for questions.
constexpr size_t kMostStrangers = admin::Inquiry::kMaxOpen / 2;
// A phone's lease mostly follows its route within this time.
constexpr Duration kLeaseFollows = 1s;

std::string boot_id(const Router& router) {
  const std::string id(os::trim(os::read_text_if_there("/proc/sys/kernel/random/boot_id")));
  return id.empty() ? to_string(router.status().id) : id;
}

// A generation is a reading of the clock, unless it is 0.
Duration since_granted(const LeaseView& lease) {
  const bool known = lease.granted != 0 && lease.granted < lease.renewed;
  return lease.since_renewed + table::Ticks(known ? lease.renewed - lease.granted : 0);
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
    sight.held = since_granted(lease);
    const admin::Admin::Stewardship stewardship = router.admin().views.stewardship(lease.address);
    sight.owner = stewardship.owner;
    sight.use.exposed = stewardship.former_owner;
    if (lease.location) sight.host = lease.location->router.hardware();
  }
  std::vector<Recorder::Sight> sights;
  for (Ipv4 address = first; address.value - first.value < count; ++address.value) {
    if (const auto found = leased.find(address); found != leased.end()) {
      sights.push_back(found->second);
    } else if (router.admin().views.host(address)) {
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
          {"likely", certain          ? Json()
                     : answer.station ? Json(*answer.station)
                                      : phone},
          {"from", answer.phone ? Json(to_text(answer.from)) : Json()},
          {"until", answer.phone && answer.until ? Json(to_text(*answer.until)) : Json()}};
}

Answer failure(const std::string& error) { return once(line_of({{"error", error}, {"failed", true}})); }

Answer too_slow() { return failure("this router's disk is too slow to answer"); }

}  // namespace

struct History::Question {
  Ipv4 address;
  WallTime time;
  Time limit;
  std::shared_ptr<const admin::Inquiry::Result> steward;  // null if it need not be asked
  bool searching = false;
  HistoryFiles::Answer found;  // the thread's
  Answer answer;

  void add_doubts() {
    if (found.covered && found.doubt.empty() && steward && !steward->facts)
      found.doubt = "news of a lease may still be on its way";
  }
};

History::History(os::EventLoop& loop, std::string folder, std::chrono::days retention, const Pool& pool,
                 Router& router, std::function<Recorder::Reach()> reach)
    : retention_(retention),
      pool_(pool),
      router_(router),
      files_(std::move(folder), boot_id(router)),
      recorder_(pool,
                {[&router](Ipv4 first, uint32_t count) { return look(router, first, count); },
                 std::move(reach), std::as_const(router).admin().views.clock, wall_time_synchronised},
                [this](HistoryFiles::Batch batch) { write(std::move(batch)); }),
      worker_(loop) {}

History::~History() {
  if (ready_) recorder_.flush(os::now(), wall_now());
  for (start_next(); worker_.busy(); start_next()) worker_.finish();
}

void History::on_event(const Event& event) {
  ready_ |= event.kind == EventKind::ready;
  if (!ready_ || !pool_.leasable(event.address)) return;
  const bool moved = event.kind == EventKind::location;
  recorder_.touch(event.address, moved);
  if (event.kind == EventKind::declined || event.kind == EventKind::revoked) {
    for (const LeaseView& lease : router_.leases(event.address, 1)) {
      if (lease.phone == event.phone) recorder_.on_ended(event.address, lease.phone, since_granted(lease));
    }
  }
  if (event.kind == EventKind::lease) strangers_.erase(event.address);
  if (moved && !recorder_.leased(event.address) && strangers_.size() < kMostStrangers)
    strangers_.try_emplace(event.address, Stranger{os::now() + kLeaseFollows});
}

// A location carries no MAC address, so the station's router is asked.
void History::name_strangers(Time now) {
  for (auto next = strangers_.begin(); next != strangers_.end();) {
    auto& [address, stranger] = *next;
    const bool leased = recorder_.leased(address);
    if (!leased && !stranger.asked && now >= stranger.ask_at)
      stranger.asked = router_.admin(os::now()).ask_host(address);
    const bool told = stranger.asked && stranger.asked->finished;
    if (told && stranger.asked->facts && stranger.asked->facts->station)
      recorder_.on_station(address, *stranger.asked->facts->station);
    next = leased || told ? strangers_.erase(next) : std::next(next);
  }
}

Time History::poll(Time now) {
  const Time due = ready_ ? recorder_.poll(os::now(), wall_now()) : kNever;
  name_strangers(now);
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
  // A lease that has just run out would otherwise end in the record only after the time in question.
  if (ready_ && !asked && jobs_.size() < kMostJobs / 2) recorder_.flush(os::now(), now);
  const auto question = std::make_shared<Question>(Question{address, time, os::now() + kAnswerWithin});
  if (ready_ && time >= now - HistoryFiles::kLatestNews)
    question->steward = router_.admin(os::now()).agree_with_steward(address);
  return Reply::later([this, question] { return answer(question); });
}

Answer History::answer(const std::shared_ptr<Question>& question) {
  if (!question->searching && (!question->steward || question->steward->finished)) {
    if (jobs_.size() >= kMostJobs / 2) return too_slow();
    search(question);
  }
  if (!question->answer && os::now() >= question->limit) return too_slow();
  return question->answer;
}

void History::search(const std::shared_ptr<Question>& question) {
  question->searching = true;
  const WallTime now = wall_now();
  if (ready_) recorder_.flush(os::now(), now);
  jobs_.push_back({[=, this] { question->found = files_.search(question->address, question->time, now); },
                   [question](const std::string& error) {
                     question->add_doubts();
                     question->answer =
                         error.empty()
                             ? one_object(to_json(question->address, question->time, question->found))
                             : failure(error);
                   }});
  start_next();
}

std::string History::error() const {
  const Duration waited = worker_.busy() ? os::now() - busy_since_ : 0s;
  return waited < os::Disk::kOverdue ? error_ : fmt::format("the disk has taken {} s so far", waited / 1s);
}

}  // namespace tidemesh::shell
