#include <fmt/format.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <thread>

#include "commands/json.hpp"
#include "procs/daemon.hpp"
#include "procs/event_line.hpp"

namespace tidemesh::lab::procs {
namespace {

constexpr int kAnswerLimitMs = 30'000;
constexpr Duration kEventsBatched = 100ms;
// A socket holds over ten times as much.
constexpr size_t kQuietBytes = 16384;

Json parse_answer(std::string_view text) {
  Json line = Json::parse(text);
  if (line.contains("error")) throw std::runtime_error("tidemeshd refused a request: " + line.dump());
  return line;
}

// One request on a control socket, and the lines that answer it.
class Conversation {
 public:
  Conversation(const fs::path& socket, const Json& request) : socket_(connect_unix(socket)) {
    const std::string line = request.dump() + "\n";
    if (socket_ && send(socket_.get(), line.data(), line.size(), MSG_NOSIGNAL) < 0) socket_ = {};
  }

  int fd() const { return socket_.get(); }

  // Takes the lines that have come, and gives how many bytes were read: nothing once the connection is over.
  std::optional<size_t> read_lines(const std::function<void(std::string_view)>& take) {
    std::array<char, 65536> block;
    const ssize_t size = read(socket_.get(), block.data(), block.size());
    if (size <= 0) return size < 0 && errno == EAGAIN ? std::optional(0) : std::nullopt;
    unread_.append(block.data(), size);
    size_t start = 0;
    for (size_t end = 0; (end = unread_.find('\n', start)) != std::string::npos; start = end + 1)
      take(std::string_view(unread_).substr(start, end - start));
    unread_.erase(0, start);
    return size;
  }

 private:
  Fd socket_;
  std::string unread_;
};

class Tidemeshd : public Daemon {
 public:
  Tidemeshd(const Site& site, const ProcsOptions& options, uint32_t sample)
      : site_(site),
        program_(find_program("tidemeshd")),
        sample_(sample),
        table_sample_(options.recover.empty() ? sample : 1) {
    // The lab's radios never relay a station's frames. A daemon looks here unasked, so an older one can run
    // too.
    write_file(fs::path(Sandbox::kRoot) / "hostapd-lab.conf", "interface=hostapd\nap_isolate=1\n");
  }

  Command prepare(Board& /*board*/) override {
    monitor_.reset();
    greeted_ = ready_ = false;
    write_file(site_.folder / "key", fmt::format("{:02x}\n", fmt::join(site_.settings.keys.at(0), "")));
    fs::permissions(site_.folder / "key", fs::perms::owner_read);
    write_file(site_.folder / "tidemesh.toml", configuration());
    return {.arguments = {program_, "--config", site_.folder / "tidemesh.toml"}};
  }

  Wait listen(const Process& /*process*/, const Report& report) override {
    if (!monitor_) monitor_.emplace(control(), monitor_request());
    if (const auto size = monitor_->read_lines([&](std::string_view line) { take_event(line, report); }))
      return {.fd = monitor_->fd(), .can_wait = greeted_ && *size < kQuietBytes};
    monitor_.reset();
    return {.limit = 20ms};
  }

  bool loading() const override { return !greeted_; }

  std::optional<TableDump> dump() override {
    TableDump table{.router = site_.router};
    ask({{"command", "status"}}, [&](Json line) {
      line.emplace("roam_histogram", table.roams.counts);  // the baseline's daemon lacks these two
      line.emplace("roam_sum_s", 0);
      const auto status = line.get<StatusView>();
      table.roams = status.roams;
      table.ready = status.ready;
      table.routers = status.routers;
      table.live_leases = status.leases;
      table.counters.assign(status.counters.begin(), status.counters.end());
    });
    ask({{"command", "leases"}, {"sample", table_sample_}}, [&](Json line) {
      line.emplace("renewal_remaining_s",
                   line.at("remaining_s"));  // for the baseline's daemon, which lacks it
      table.leases.push_back(line.get<LeaseView>());
    });
    // The daemon sends the events that are due before it answers again.
    std::this_thread::sleep_for(kEventsBatched);
    ask({{"command", "conflicts"}},
        [&](const Json& line) { table.conflicts.push_back(line.get<ConflictView>()); });
    return table;
  }

 private:
  fs::path control() const { return site_.folder / "control"; }

  // On a full machine, events wait in the daemon too, unless a fault would take them with it.
  Json monitor_request() const {
    Json request{{"command", "monitor"}, {"sample", sample_}};
    if (site_.cpu && !site_.interrupted) request["wait_ms"] = 500;
    return request;
  }

  std::string configuration() const {
    const Settings& settings = site_.settings;
    Json keys{{"pool", settings.pool.ipv4},
              {"key_file", "key"},
              {"unsigned_orders", true},
              {"mesh", Json::array({kRadioName})},
              {"access", kAccessName},
              {"dns", Json::array()},
              {"isolate_phones", false},  // probes go from one phone to another
              {"routes", settings.routes == RouteMode::plain ? "plain" : "anchored"},
              {"lease_s", settings.lease.count()},
              {"link_kbps", settings.link_kbps},
              {"hostapd", Json::array({site_.hostapd()})},
              {"state_dir", site_.state},
              {"control_socket", control()}};
    if (settings.pool.ipv6) keys["ipv6"] = *settings.pool.ipv6;
    if (site_.uplink) keys["uplink"] = kWireName;
    if (site_.uplink && !site_.nat) keys["nat"] = false;
    // Wherever there is no NAT, the internet host probes phones unasked.
    if (site_.uplink && (!site_.nat || settings.pool.ipv6)) keys["inbound_from"] = Json::array({kWireName});
    // These values are written alike in JSON and TOML.
    std::string text;
    for (const auto& [key, value] : keys.items()) text += fmt::format("{} = {}\n", key, value.dump());
    return text;
  }

  void take_event(std::string_view text, const Report& report) {
    if (const auto scanned = scan_event(text)) return report(scanned->first, scanned->second);
    Json line = parse_answer(text);
    if (line.contains("dropped")) throw std::runtime_error("the lab was too slow to read a daemon's events");
    const Time when{std::chrono::round<Duration>(std::chrono::duration<double>(line.at("t").get<double>()))};
    // The daemon may have become ready before the lab connected.
    const bool greeting = line.contains("monitoring");
    greeted_ |= greeting;
    if (greeting && (ready_ || line.at("ready") != true)) return;
    line.emplace("recalled", false);  // for 0.4.0's daemon, which lacks it
    const Event event = greeting ? Event{.kind = EventKind::ready} : line.get<Event>();
    ready_ |= event.kind == EventKind::ready;
    report(when, event);
  }

  void ask(const Json& request, const std::function<void(const Json&)>& take) const {
    Conversation conversation(control(), request);
    pollfd readable{.fd = conversation.fd(), .events = POLLIN};
    bool ended = false;
    const auto take_or_end = [&](std::string_view text) {
      const Json line = parse_answer(text);
      ended = line.contains("end");
      if (!ended) take(line);
    };
    while (conversation.read_lines(take_or_end) && !ended && poll(&readable, 1, kAnswerLimitMs) != 0)
      continue;
    if (!ended) throw std::runtime_error("did not answer " + request.dump());
  }

  const Site& site_;
  fs::path program_;
  uint32_t sample_;
  uint32_t table_sample_;
  std::optional<Conversation> monitor_;
  bool greeted_ = false;
  bool ready_ = false;
};

}  // namespace

std::unique_ptr<Daemon> make_tidemeshd(const Site& site, const ProcsOptions& options, uint32_t sample) {
  return std::make_unique<Tidemeshd>(site, options, sample);
}

fs::path find_program(const std::string& name) {
  const fs::path own = fs::read_symlink("/proc/self/exe").parent_path();
  std::vector<fs::path> folders{own, own.parent_path() / "sbin"};
  if (!name.starts_with("tidemeshd")) folders = {"/usr/local/sbin", "/usr/sbin"};
  for (const fs::path& folder : folders) {
    if (fs::exists(folder / name)) return folder / name;
  }
  throw BadInput(fmt::format("{} is in neither {} nor {}", name, folders[0].native(), folders[1].native()));
}

}  // namespace tidemesh::lab::procs
