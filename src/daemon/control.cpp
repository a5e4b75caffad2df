#include "daemon/control.hpp"

#include "commands/link_load_line.hpp"
#include "daemon/http.hpp"
#include "daemon/live_map.hpp"
#include "daemon/metrics.hpp"

namespace tidemesh::shell {
namespace {

constexpr uint32_t kPageAddresses = 4096;
constexpr size_t kMaxUnsent = 256 << 10;
constexpr size_t kMaxUnwritten = 64;
// Events are sent after this long if the daemon is awake anyway, and at the latest after the slack too.
constexpr Duration kEventsWait = 50ms;
constexpr Duration kEventsSlack = 40ms;
constexpr Duration kLongestEventsWait = 10s;

double seconds(Time time) { return std::chrono::duration<double>(time.time_since_epoch()).count(); }

uint32_t sample_in(const Json& request) {
  const Json sample = request.value("sample", Json(1U));
  if (!sample.is_number_unsigned() || sample == 0 || sample > UINT32_MAX) {
    throw std::invalid_argument("sample must be a positive whole number");
  }
  return sample;
}

Duration wait_in(const Json& request) {
  const Json wait = request.value("wait_ms", Json(static_cast<unsigned>(kEventsWait / 1ms)));
  if (!wait.is_number_unsigned() || wait > kLongestEventsWait / 1ms)
    throw std::invalid_argument("wait_ms must be a whole number, and at most 10000");
  return wait.get<uint32_t>() * 1ms;
}

uint32_t bit_of(EventKind kind) { return 1U << static_cast<int>(kind); }

}  // namespace

Control::Control(os::EventLoop& loop, const Config& config, uint32_t hardware)
    : config_(config),
      names_{[this](RouterId id) {
               return source_.commands != nullptr ? source_.commands->name_of(id) : Json();
             },
             [this](InterfaceId id) -> std::string_view { return config_.interfaces.mesh.at(id); }},
      socket_(loop, os::listen_at_path(config.control_socket), "\n",
              [this](std::string_view line) { return on_request(line); }) {
  const auto serve_http = [&](const Endpoint& at, os::StreamServer::Handler handler) {
    const Prefix address =
        at.address ? *at.address
                   : Prefix::of(admin::management_address(*config.settings.management, hardware), 128);
    http_.emplace_back(loop, os::listen_at_port(address, at.port), "\r\n\r\n", std::move(handler));
  };
  if (config.metrics_listen)
    serve_http(*config.metrics_listen, [this](std::string_view request) { return on_scrape(request); });
  if (config.map_listen) {
    serve_http(*config.map_listen, [this](std::string_view request) {
      return serve_map(request, [this](const Json& asked) { return on_request(line_of(asked)); });
    });
  }
}

Control::~Control() { unlink(config_.control_socket.c_str()); }

Reply Control::on_request(std::string_view line) {
  // What an answer shows must not be news to a monitor.
  if (send_at_ != kNever) send_at_ = Time{};
  try {
    // The depth is limited because copying a value recurses.
    const Json request = Json::parse(
        line, [](int depth, Json::parse_event_t, Json&) { return depth < 4; }, false);
    if (!request.is_object())
      throw std::invalid_argument(R"(a request is one line such as {"command":"status"})");
    if (request.value("names", false)) return source_.commands->with_names(dispatch(request));
    return dispatch(request);
  } catch (const std::invalid_argument& error) {
    return {once(line_of({{"error", error.what()}}))};
  } catch (const Json::exception& error) {
    return {once(line_of({{"error", error.what()}}))};
  }
}

Reply Control::dispatch(const Json& request) {
  const std::string command = request.value("command", "");
  const Router& router = *source_.router;
  if (command == "status") return {one_object(source_.status())};
  if (command == "neighbours") return list(router.neighbours());
  if (command == "routes") return list(router.routes());
  if (command == "leases") return all_leases(sample_in(request));
  if (command == "find") return find(request);
  if (command == "conflicts") return list(router.conflicts());
  if (command == "metrics") return {one_object({{"text", metrics()}})};
  if (command == "monitor") return monitor(request);
  if (command == "update") return source_.updater->take_given(request.at("given"));
  if (std::optional<Reply> reply = source_.commands->on_request(command, request)) return *std::move(reply);
  throw std::invalid_argument(fmt::format(R"(unknown command "{}")", command));
}

Reply Control::on_scrape(std::string_view request) {
  const std::string_view path = parse_get(request).path;
  if (const std::optional<Prefix>& management = config_.settings.management; path == "/targets" && management)
    return source_.commands->targets(*management, config_.metrics_listen.value().port);
  if (path != "/metrics")
    return {not_found("There is only GET /metrics, and /targets if `management` is set.")};
  return {http_answer("text/plain; version=0.0.4", metrics())};
}

// The core knows interfaces and routers only by number.
Json Control::named(Json view) const {
  if (view.contains("location")) view["location"] = named(std::move(view["location"]));
  if (view.contains("at")) {
    const std::optional<RouterId> id = source_.router->admin().router_at(view["at"]);
    view["router"] = id ? Json(*id) : Json();
    const mesh::LoadMeter* meter = source_.router->admin().meter_at(view["at"]);
    view["traffic"] = meter != nullptr ? link_load_line(*meter) : Json();
  }
  if (view.contains("router") && source_.commands != nullptr)
    view["router_name"] = view["router"].is_null() ? Json() : source_.commands->name_of(view["router"]);
  for (const char* key : {"at", "via"}) {
    const auto hop = view.find(key);
    if (hop != view.end() && hop->is_object())
      (*hop)["name"] = config_.interfaces.mesh.at(hop->at("interface"));
  }
  return view;
}

template <typename View>
Reply Control::list(std::vector<View> views) {
  const size_t count = views.size();
  return {
      paged(count, [this, views = std::move(views)](size_t index) { return line_of(named(views[index])); })};
}

Reply Control::find(const Json& request) {
  std::vector<LeaseView> leases = source_.commands->find(request.value("what", ""));
  if (!request.value("exits", false)) return list(std::move(leases));
  return source_.commands->with_exits(
      leases, [this](std::vector<Json> lines) { return list(std::move(lines)).answer; });
}

Reply Control::all_leases(uint32_t sample) {
  const Pool& pool = config_.settings.pool;
  const uint64_t first = (sample - pool.at(0).value % sample) % sample;
  return {[this, &pool, sample, next = first](std::string& out) mutable {
    size_t lines = 0;
    for (uint32_t tried = 0; tried < kPageAddresses && lines < kPageLines && next < pool.size();
         ++tried, next += sample) {
      for (const LeaseView& lease : source_.router->leases(pool.at(next), 1)) {
        JsonText line(out, names_);
        line.add_fields(lease);
        line.end_line();
        ++lines;
      }
    }
    if (next >= pool.size()) out += kEnd;
    return next < pool.size();
  }};
}

std::string Control::metrics() const {
  Json neighbours = Json::array();
  for (const NeighbourView& neighbour : source_.router->neighbours()) neighbours.push_back(named(neighbour));
  return format_metrics(source_.status(), neighbours);
}

Reply Control::monitor(const Json& request) {
  const auto monitor =
      std::make_shared<Monitor>(Monitor{.sample = sample_in(request), .wait = wait_in(request)});
  if (request.contains("kinds")) {
    monitor->kinds = 0;
    for (const Json& name : request["kinds"]) {
      const auto kind = name.get<EventKind>();
      if (Json(kind) != name) throw std::invalid_argument("unknown kind of event " + name.dump());
      monitor->kinds |= bit_of(kind);
    }
  }
  const StatusView status = source_.router->status();
  monitor->lines =
      line_of({{"monitoring", true}, {"t", seconds(os::now())}, {"id", status.id}, {"ready", status.ready}});
  forget_closed_monitors();
  monitors_.push_back(monitor);
  return {[monitor](std::string& out) {
            out = std::exchange(monitor->lines, {});
            if (monitor->dropped != 0) out += line_of({{"dropped", std::exchange(monitor->dropped, 0)}});
            return true;
          },
          true};
}

void Control::forget_closed_monitors() {
  std::erase_if(monitors_, [](const std::shared_ptr<Monitor>& monitor) { return monitor.use_count() == 1; });
}

void Control::publish(const Event& event) {
  // A router reports some things while it is being made, before it takes commands.
  if (source_.commands != nullptr) source_.commands->on_event(event);
  const bool sampled = event.kind >= EventKind::lease && event.kind <= EventKind::location;
  bool crowded = false;
  for (const std::shared_ptr<Monitor>& monitor : monitors_) {
    if ((monitor->kinds & bit_of(event.kind)) == 0) continue;
    if (sampled && event.address.value % monitor->sample != 0) continue;
    const Time now = os::now();
    send_at_ = std::min(send_at_, now + (sampled ? monitor->wait : std::min(monitor->wait, kEventsWait)));
    monitor->unwritten.emplace_back(now, event);
    // Only the others have a detail, which does not last.
    if (sampled && monitor->unwritten.size() < kMaxUnwritten) continue;
    write_events(*monitor);
    crowded |= monitor->lines.size() > kMaxUnsent / 16;
  }
  // Catching up can make thousands of events before the next poll.
  if (crowded) socket_.wake();
}

void Control::write_events(Monitor& monitor) const {
  for (const auto& [at, event] : monitor.unwritten) {
    if (monitor.lines.size() >= kMaxUnsent) {
      ++monitor.dropped;
      continue;
    }
    JsonText line(monitor.lines, names_);
    line.add_fields(event);
    line("t", at.time_since_epoch());
    line("time", to_text(wall_time_of(at)));
    line.end_line();
  }
  monitor.unwritten.clear();
}

void Control::send_events() {
  send_at_ = kNever;
  forget_closed_monitors();
  for (const std::shared_ptr<Monitor>& monitor : monitors_) write_events(*monitor);
  socket_.wake();
}

Time Control::poll(Time now) {
  if (now >= send_at_) send_events();
  Time due = std::min(send_at_ == kNever ? kNever : send_at_ + kEventsSlack, socket_.poll(now));
  for (os::StreamServer& server : http_) due = std::min(due, server.poll(now));
  return due;
}

}  // namespace tidemesh::shell
