#include "daemon/control.hpp"

#include "daemon/metrics.hpp"

namespace tidemesh::shell {
namespace {

// A page takes about a millisecond to make, which a handover may have to wait.
constexpr size_t kPageLines = 128;
constexpr uint32_t kPageAddresses = 4096;
constexpr size_t kMaxUnsent = 256 << 10;
// Events are sent when the daemon is awake anyway, or else at the later of these.
constexpr Duration kEventsWait = 50ms;
constexpr Duration kEventsLimit = 90ms;
constexpr std::string_view kEnd = "{\"end\":true}\n";

std::string line_of(const Json& object) {
  return object.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
}

double seconds(Time time) { return std::chrono::duration<double>(time.time_since_epoch()).count(); }

os::StreamServer::Reply once(std::string text) {
  return {[text = std::move(text)](std::string& out) {
    out += text;
    return false;
  }};
}

os::StreamServer::Reply one_object(const Json& object) { return once(line_of(object).append(kEnd)); }

uint32_t sample_in(const Json& request) {
  const Json sample = request.value("sample", Json(1U));
  if (!sample.is_number_unsigned() || sample == 0 || sample > UINT32_MAX) {
    throw std::invalid_argument("sample must be a positive whole number");
  }
  return sample;
}

uint32_t bit_of(EventKind kind) { return 1U << static_cast<int>(kind); }

}  // namespace

Control::Control(os::EventLoop& loop, const Config& config)
    : config_(config),
      socket_(loop, os::listen_at_path(config.control_socket), "\n",
              [this](std::string_view line) { return on_request(line); }) {
  if (!config.metrics_listen) return;
  http_.emplace(loop, os::listen_at_port(config.metrics_listen->address, config.metrics_listen->port),
                "\r\n\r\n", [this](std::string_view request) { return on_http(request); });
}

Control::~Control() { unlink(config_.control_socket.c_str()); }

Control::Reply Control::on_request(std::string_view line) {
  try {
    // The depth is limited because copying a value recurses.
    const Json request = Json::parse(
        line, [](int depth, Json::parse_event_t, Json&) { return depth < 4; }, false);
    if (!request.is_object())
      throw std::invalid_argument(R"(a request is one line such as {"command":"status"})");
    return dispatch(request);
  } catch (const std::invalid_argument& error) {
    return once(line_of({{"error", error.what()}}));
  } catch (const Json::exception& error) {
    return once(line_of({{"error", error.what()}}));
  }
}

Control::Reply Control::dispatch(const Json& request) {
  const std::string command = request.value("command", "");
  const Router& router = *source_.router;
  if (command == "status") return one_object(source_.status());
  if (command == "neighbours") return list(router.neighbours());
  if (command == "routes") return list(router.routes());
  if (command == "leases") return all_leases(sample_in(request));
  if (command == "find") return list(find(request.value("what", "")));
  if (command == "conflicts") return list(router.conflicts());
  if (command == "metrics") return one_object({{"text", metrics()}});
  if (command == "monitor") return monitor(request);
  throw std::invalid_argument(fmt::format(R"(unknown command "{}")", command));
}

Control::Reply Control::on_http(std::string_view request) {
  const bool found = request.starts_with("GET /metrics ") || request.starts_with("GET /metrics?");
  const std::string body = found ? metrics() : "There is only GET /metrics.\n";
  return once(
      fmt::format("HTTP/1.1 {}\r\nContent-Type: text/plain; version=0.0.4; charset=utf-8\r\nContent-Length: "
                  "{}\r\nConnection: close\r\n\r\n{}",
                  found ? "200 OK" : "404 Not Found", body.size(), body));
}

// The core knows interfaces only by number.
Json Control::named(Json view) const {
  if (view.contains("location")) view["location"] = named(std::move(view["location"]));
  for (const char* key : {"at", "via"}) {
    const auto hop = view.find(key);
    if (hop != view.end() && hop->is_object())
      (*hop)["name"] = config_.interfaces.mesh.at(hop->at("interface"));
  }
  return view;
}

template <typename View>
Control::Reply Control::list(std::vector<View> views) {
  return {[this, views = std::move(views), next = size_t{0}](std::string& out) mutable {
    for (const size_t end = std::min(next + kPageLines, views.size()); next < end; ++next)
      out += line_of(named(views[next]));
    if (next == views.size()) out += kEnd;
    return next < views.size();
  }};
}

Control::Reply Control::all_leases(uint32_t sample) {
  const Pool& pool = config_.settings.pool;
  const uint64_t first = (sample - pool.at(0).value % sample) % sample;
  return {[this, &pool, sample, next = first](std::string& out) mutable {
    size_t lines = 0;
    for (uint32_t tried = 0; tried < kPageAddresses && lines < kPageLines && next < pool.size();
         ++tried, next += sample) {
      for (const LeaseView& lease : source_.router->leases(pool.at(next), 1)) {
        out += line_of(named(lease));
        ++lines;
      }
    }
    if (next >= pool.size()) out += kEnd;
    return next < pool.size();
  }};
}

std::vector<LeaseView> Control::find(const std::string& what) const {
  if (const std::optional<Mac> phone = parse_mac(what)) return source_.router->leases(*phone);
  const Pool& pool = config_.settings.pool;
  std::optional<Ipv4> address = parse_ipv4(what);
  if (!address) {
    const std::optional<Ipv6> ipv6 = parse_ipv6(what);
    if (!ipv6) throw std::invalid_argument(fmt::format(R"("{}" is not an IP or MAC address)", what));
    if (pool.ipv6) address = pool.address_of(*ipv6);
  }
  if (!address || !pool.leasable(*address)) return {};
  return source_.router->leases(*address, 1);
}

std::string Control::metrics() const {
  Json neighbours = Json::array();
  for (const NeighbourView& neighbour : source_.router->neighbours()) neighbours.push_back(named(neighbour));
  return format_metrics(source_.status(), neighbours);
}

Control::Reply Control::monitor(const Json& request) {
  const auto monitor = std::make_shared<Monitor>(Monitor{.sample = sample_in(request)});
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
  std::erase_if(monitors_, [](const std::weak_ptr<Monitor>& old) { return old.expired(); });
  monitors_.push_back(monitor);
  return {.answer =
              [monitor](std::string& out) {
                out = std::exchange(monitor->lines, {});
                if (monitor->dropped != 0) out += line_of({{"dropped", std::exchange(monitor->dropped, 0)}});
                return true;
              },
          .endless = true};
}

void Control::publish(const Event& event) {
  const bool sampled = event.kind >= EventKind::lease && event.kind <= EventKind::location;
  bool crowded = false;
  for (const std::weak_ptr<Monitor>& each : monitors_) {
    const std::shared_ptr<Monitor> monitor = each.lock();
    if (!monitor || (monitor->kinds & bit_of(event.kind)) == 0) continue;
    if (sampled && event.address.value % monitor->sample != 0) continue;
    const Time now = os::now();
    oldest_unsent_ = std::min(oldest_unsent_, now);
    if (monitor->lines.size() >= kMaxUnsent) {
      ++monitor->dropped;
      continue;
    }
    Json line = event;
    line["t"] = seconds(now);
    monitor->lines += line_of(line);
    crowded |= monitor->lines.size() > kMaxUnsent / 16;
  }
  // Catching up can make thousands of events before the next poll.
  if (crowded) socket_.wake();
}

Time Control::poll(Time now) {
  if (oldest_unsent_ != kNever && now - oldest_unsent_ >= kEventsWait) {
    oldest_unsent_ = kNever;
    socket_.wake();
  }
  return std::min({oldest_unsent_ == kNever ? kNever : oldest_unsent_ + kEventsLimit, socket_.poll(now),
                   http_ ? http_->poll(now) : kNever});
}

}  // namespace tidemesh::shell
