#include "procs/caretaker.hpp"

#include <poll.h>
#include <sys/eventfd.h>

#include <csignal>

namespace tidemesh::lab::procs {
namespace {

constexpr Duration kSyncTime = 5ms;  // the mean of the simulator's
constexpr Duration kRestartLook = 2ms;
// Caretakers take turns to look at their daemons, so as not to hold a core together.
constexpr Duration kLook = 500ms;
constexpr Duration kLookSpacing = 1ms;
constexpr uint32_t kLookTurns = 53;
constexpr size_t kLogTail = 2000;

}  // namespace

Caretaker::Caretaker(const Site& site, const Sandbox& sandbox, Usher* usher, std::unique_ptr<Daemon> daemon,
                     Listener listener)
    : site_(site),
      sandbox_(sandbox),
      usher_(usher),
      daemon_(std::move(daemon)),
      listener_(std::move(listener)),
      flash_(site.state, site.real_syncs),
      clock_(site.odd_clocks ? std::optional<Clocks>(site.folder) : std::nullopt),
      doorbell_(must(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "make an eventfd")),
      thread_(&Caretaker::run, this) {}

Caretaker::~Caretaker() {
  stop();
  thread_.join();
}

void Caretaker::apply(const Step& step) {
  if (step.verb == Verb::kill && step.power) flash_.cut_power();
  // No deadline counts from the warm-up's start.
  const bool timed = step.verb == Verb::start && step.t > 0s;
  post([this, timed, due = monotonic_now(),
        step = Step{.verb = step.verb,
                    .clean = step.clean,
                    .power = step.power,
                    .disk = step.disk,
                    .factor = step.factor,
                    .offset = step.offset}] {
    carry_out(step);
    if (timed) usage_.late_start = std::max(usage_.late_start, monotonic_now() - due);
  });
}

void Caretaker::set_radio(bool up) {
  post([this, up] { radio_up_ = up; });
  on_board([up](Board& board) { board.network.set_up(board.tap(Port::radio).index, up); });
}

void Caretaker::on_board(std::function<void(Board&)> job) {
  post([this, job = std::move(job)] {
    if (board_) job(*board_);
  });
}

void Caretaker::begin(Time origin) {
  post([this, origin] {
    flash_.remember();
    count_usage();
    usage_ = {};
    pages_before_ = flash_.pages_synced();
    began_ = origin;
    waited_before_ = span_before_ = {};
  });
}

void Caretaker::finish(bool dump) {
  post([this, dump] {
    count_usage();
    note_peak();
    hear_all();
    finished_ = true;
    const uint64_t kernel =
        (board_ ? board_->network.table_bytes() : 0) + (process_ ? process_->bpf_bytes() : 0);
    usage_.resources = {.memory_mb = static_cast<double>(peak_resident_ + kernel) / 1e6,
                        .cpu_share = 1.0 * usage_.cpu.running / (monotonic_now() - began_),
                        .synced_pages = flash_.pages_synced() - pages_before_};
    const double seconds = (monotonic_now() - began_) / 1.0s;
    if (usage_.instructions) usage_.resources.instructions_per_s = *usage_.instructions / seconds;
    if (const auto busy = clock_ ? clock_->busy() : std::nullopt)
      usage_.resources.busy_share = *busy / 1.0s / seconds;
    try {
      if (auto table = dump && process_ ? daemon_->dump() : std::nullopt) {
        // A dump comes up to seconds after the end, and phones go on renewing. All that it shows must be on
        // record.
        hear_all();
        listener_.dumped(std::move(*table));
      }
    } catch (const std::runtime_error& error) {
      report_crash(error.what());
    }
    listener_.finished();
  });
}

// The dumps load the machine, so what a daemon says of its neighbours after the end is not of the scenario's
// making.
Daemon::Wait Caretaker::listen() {
  std::vector<Heard> heard;
  const Daemon::Wait wait = daemon_->listen(*process_, [&](Time when, const Event& event) {
    if (!finished_ || event.address != Ipv4{}) heard.push_back({when, event, std::string(event.detail)});
  });
  if (!heard.empty()) listener_.heard(std::move(heard));
  return wait;
}

void Caretaker::hear_all() {
  if (!process_) return;
  pollfd unread{.events = POLLIN};
  do {
    unread.fd = listen().fd;
  } while (poll(&unread, 1, 0) > 0);
}

void Caretaker::stop() {
  post([this] { stopped_ = true; });
}

void Caretaker::post(Mailbox::Job job) {
  chores_.post(std::move(job));
  eventfd_write(doorbell_.get(), 1);
}

void Caretaker::run() {
  try {
    // It shares locks with the carriers, if only the heap's, so it must not queue behind the daemons.
    if (usher_ != nullptr) run_before_daemons("caretaker", Urgency::chores);
    while (!stopped_) wait_for_work();
  } catch (...) {
    listener_.failed(std::current_exception());
  }
  reap();
  // After a failure, frames may still be passing through the board.
  if (stopped_) board_.reset();
  dead_board_.reset();
}

void Caretaker::wait_for_work() {
  const Daemon::Wait wait = process_ && !finished_ ? listen() : Daemon::Wait{};
  if (usher_ != nullptr && process_ && !daemon_->loading() && !std::exchange(loaded_, true)) {
    turn_to_start_ = {};
    process_->favour_helpers();
  }
  const int16_t serves = flash_.hung() ? 0 : POLLIN;
  // Events carry their own times, and from time 0 they are only recorded. So on a full machine they wake
  // nobody.
  const int16_t hears = usher_ != nullptr && began_ != Time{} && wait.can_wait ? 0 : POLLIN;
  std::array<pollfd, 3> fds{{{doorbell_.get(), POLLIN}, {syncs_.get(), serves}, {wait.fd, hears}}};
  const Time look = next_look();
  const Duration limit = std::clamp<Duration>(look - monotonic_now(), 0s,
                                              restarting_ || start_at_ != kNever ? kRestartLook : wait.limit);
  poll(fds.data(), fds.size(), static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(limit).count()));

  if (monotonic_now() >= look) count_usage();
  if (restarting_) note_peak();
  if ((fds[1].revents & POLLIN) != 0) flash_.serve_sync(syncs_.get(), site_.real_syncs ? 0ms : kSyncTime);
  if ((fds[1].revents & POLLHUP) != 0) syncs_ = {};
  if (const auto ending = process_ && (wait.fd < 0 || !syncs_) ? process_->ending() : std::nullopt)
    on_ended(*ending);
  if (start_at_ <= monotonic_now() && !paused_) start(Disk::kept);
  if (eventfd_t rings = 0; fds[0].revents != 0 && eventfd_read(doorbell_.get(), &rings) == 0)
    chores_.run_jobs();
}

Time Caretaker::next_look() const {
  if (!process_ || finished_ || began_ == Time{}) return kNever;
  const Time first = began_ + kLookSpacing * (site_.router % kLookTurns);
  return first + kLook * (std::max<Duration>(counted_at_ - first, 0s) / kLook + 1);
}

void Caretaker::carry_out(const Step& step) {
  switch (step.verb) {
    case Verb::start:
      return start(step.disk);
    case Verb::kill:
      if (const auto ending = process_ ? process_->ending() : std::nullopt) on_ended(*ending);
      if (step.clean) return ask_to_stop();
      kill();
      if (!step.power) return;
      // A start that was still queued when the power went has switched the flash on again.
      flash_.cut_power();
      if (board_) dead_board_ = std::move(board_);
      return;
    case Verb::pause:
    case Verb::resume:
      paused_ = step.verb == Verb::pause;
      if (process_) process_->signal(step.verb == Verb::pause ? SIGSTOP : SIGCONT);
      return;
    case Verb::disk:
      return flash_.set_condition(step.disk);
    case Verb::clock:
      return clock_.value().set_offset(step.offset);
    case Verb::slow:
      return clock_.value().set_slowness(step.factor);
    default:
      return;
  }
}

void Caretaker::start(Disk disk) {
  kill();
  // From time 0, the scenario alone says when a daemon starts.
  if (usher_ != nullptr && began_ == Time{}) turn_to_start_ = usher_->wait_for_turn(*site_.cpu);
  if (!board_) {
    board_ = std::make_unique<Board>(site_);
    if (!radio_up_) board_->network.set_up(board_->tap(Port::radio).index, false);
    listener_.powered(*board_, ++boots_);
  }
  flash_.prepare(disk, uint64_t{site_.router} << 32 | boots_);
  Command command = daemon_->prepare(*board_);
  command.log = site_.log();
  counted_at_ = monotonic_now();
  if (clock_) clock_->impose_on(command);
  in_new_thread([&] {
    board_->network.enter();
    syncs_ = intercept_syncs();
    process_.emplace(sandbox_.spawn(command));
  });
  instructions_.emplace(process_->pid(), PERF_TYPE_HARDWARE, PERF_COUNT_HW_INSTRUCTIONS);
  if (usher_ != nullptr) usher_->admit(*process_);
}

// As a service manager does it, so that a paused daemon hears of it too.
void Caretaker::ask_to_stop() {
  paused_ = false;
  if (!process_) return;
  restarting_ = true;
  note_peak();
  process_->signal(SIGTERM);
  process_->signal(SIGCONT);
}

void Caretaker::on_ended(const std::string& ending) {
  const bool asked = restarting_;
  // A daemon that has only just started may not have taken over its signals yet.
  if (!asked || (ending != "exit status 0" && ending != "signal " + std::to_string(SIGTERM)))
    report_crash("ended with " + ending);
  kill();
  if (asked) start_at_ = monotonic_now() + kRestartGap;
}

void Caretaker::kill() {
  paused_ = restarting_ = false;
  start_at_ = kNever;
  if (!process_) return;
  count_usage();
  note_peak();
  process_->signal(SIGKILL);
  hear_all();
  reap();
  syncs_ = {};
  counted_ = {};
  waited_before_ = span_before_ = {};
  counted_instructions_ = 0;
}

void Caretaker::reap() {
  if (process_ && usher_ != nullptr) usher_->leave(*process_);
  process_.reset();
  loaded_ = false;
  turn_to_start_ = {};
}

void Caretaker::count_usage() {
  if (!process_ || finished_) return;
  const CpuUse now = process_->cpu_use();
  const CpuUse added = now - counted_;
  const Time at = monotonic_now();
  const Duration span = at - counted_at_;
  usage_.cpu += added;
  if (began_ != Time{}) {
    const size_t second = std::max<Duration>(at - span / 2 - began_, 0s) / 1s;
    usage_.seconds.resize(std::max(usage_.seconds.size(), second + 1));
    usage_.seconds[second] += added;
  }
  if (const auto count = instructions_.value().count())
    usage_.instructions =
        usage_.instructions.value_or(0) + *count - std::exchange(counted_instructions_, *count);
  counted_at_ = at;
  counted_ = now;
  // Two looks make a second.
  const Duration both = std::max<Duration>(1s, span + std::exchange(span_before_, span));
  const Duration waited =
      (added.waiting + std::exchange(waited_before_, added.waiting)) * Duration(1s).count() / both.count();
  if (waited <= usage_.starvation) return;
  usage_.starvation = waited;
  usage_.starved_at = at - began_;
}

// The kernel keeps a process's peak, but not after its end.
void Caretaker::note_peak() {
  if (process_ && !finished_) peak_resident_ = std::max(peak_resident_, process_->peak_resident_bytes());
}

void Caretaker::report_crash(const std::string& how) {
  const std::string log = read_file(site_.log());
  listener_.crashed(how + "; its log ends:\n" + log.substr(log.size() - std::min(log.size(), kLogTail)));
}

}  // namespace tidemesh::lab::procs
