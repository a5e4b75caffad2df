#pragma once

#include "ctl/json.hpp"
#include "daemon/config.hpp"
#include "linux/io/stream_server.hpp"
#include "router/router.hpp"

namespace tidemesh::shell {

// The control socket, and metrics over HTTP. docs/control.md has the requests.
class Control {
 public:
  struct Source {
    const Router* router = nullptr;
    std::function<Json()> status;
  };

  Control(os::EventLoop& loop, const Config& config);
  ~Control();

  // Must come before the loop next waits.
  void serve(Source source) { source_ = std::move(source); }
  void publish(const Event& event);
  Time poll(Time now);

 private:
  using Reply = os::StreamServer::Reply;
  struct Monitor {
    uint32_t kinds = ~0U;  // a bit for each
    uint32_t sample = 1;
    std::string lines;
    uint64_t dropped = 0;
  };

  Reply on_request(std::string_view line);
  Reply dispatch(const Json& request);
  Reply on_http(std::string_view request);
  Reply all_leases(uint32_t sample);
  Reply monitor(const Json& request);
  std::vector<LeaseView> find(const std::string& what) const;
  std::string metrics() const;
  template <typename View>
  Reply list(std::vector<View> views);
  Json named(Json view) const;

  const Config& config_;
  Source source_;
  std::vector<std::weak_ptr<Monitor>> monitors_;
  Time oldest_unsent_ = kNever;
  os::StreamServer socket_;
  std::optional<os::StreamServer> http_;
};

}  // namespace tidemesh::shell
