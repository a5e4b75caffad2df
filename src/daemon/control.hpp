#pragma once

#include "commands/json_text.hpp"
#include "daemon/operator_commands.hpp"
#include "upgrade/updater.hpp"

namespace tidemesh::shell {

// The control socket, and metrics and the map over HTTP. journal/control-requests.md has the requests.
class Control {
 public:
  struct Source {
    const Router* router = nullptr;
    OperatorCommands* commands = nullptr;
    std::function<Json()> status;
    Updater* updater = nullptr;
  };

  Control(os::EventLoop& loop, const Config& config, uint32_t hardware);
  ~Control();

  // Must come before the loop next waits.
  void serve(Source source) { source_ = std::move(source); }
  // To the history and to each monitor.
  void publish(const Event& event);
  Time poll(Time now);
  // Adds the names of the interfaces and routers in it.
  Json named(Json view) const;

 private:
  struct Monitor {
    uint32_t kinds = ~0U;  // a bit for each
    uint32_t sample = 1;
    Duration wait{};  // for events about addresses
    // Those are put into words together, which is several times cheaper than one by one.
    std::vector<std::pair<Time, Event>> unwritten;
    std::string lines;
    uint64_t dropped = 0;
  };

  Reply on_request(std::string_view line);
  Reply dispatch(const Json& request);
  Reply on_scrape(std::string_view request);
  Reply find(const Json& request);
  Reply all_leases(uint32_t sample);
  Reply monitor(const Json& request);
  void forget_closed_monitors();
  void write_events(Monitor& monitor) const;
  void send_events();
  std::string metrics() const;
  template <typename View>
  Reply list(std::vector<View> views);

  const Config& config_;
  const JsonText::Names names_;
  Source source_;
  std::vector<std::shared_ptr<Monitor>> monitors_;  // each shared with its client, until that goes
  Time send_at_ = kNever;
  os::StreamServer socket_;
  std::list<os::StreamServer> http_;
};

}  // namespace tidemesh::shell
