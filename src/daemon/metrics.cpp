#include "daemon/metrics.hpp"

#include <fmt/format.h>

#include "core/roam_meter.hpp"

namespace tidemesh::shell {
namespace {

// Prometheus's increase() misses the first rise of a series, so each must be there from the start.
constexpr auto kCoreCounters = std::to_array<const char*>({
#include "generated/counters.inc"
});

class Exposition {
 public:
  void family(std::string_view name, std::string_view type, std::string_view help) {
    name_ = fmt::format("tidemesh_{}", name);
    text_ += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name_, help, type);
  }

  void sample(const Json& value, std::initializer_list<std::pair<const char*, std::string>> labels = {},
              std::string_view suffix = "") {
    std::string list;
    for (const auto& [label, text] : labels)
      list += fmt::format(R"({}{}="{}")", list.empty() ? '{' : ',', label, escaped(text));
    if (!list.empty()) list += '}';
    text_ += fmt::format("{}{}{} {}\n", name_, suffix, list,
                         value.is_boolean() ? (value ? "1" : "0") : value.dump());
  }

  void gauge(std::string_view name, std::string_view help, const Json& value) {
    family(name, "gauge", help);
    sample(value);
  }

  std::string take() { return std::move(text_); }

 private:
  // The configuration allows no newlines.
  static std::string escaped(const std::string& text) {
    std::string out;
    for (const char c : text) {
      if (c == '"' || c == '\\') out += '\\';
      out += c;
    }
    return out;
  }

  std::string name_;
  std::string text_;
};

void add_traffic(const Json& neighbours, Exposition& out) {
  const auto add = [&](const char* key, int per_unit = 1) {
    for (const Json& each : neighbours) {
      if (each["traffic"].is_null()) continue;
      const Json& value = each["traffic"][key];
      out.sample(per_unit == 1 ? value : Json(value.get<double>() / per_unit),
                 {{"interface", each["at"]["name"]}, {"address", each["at"]["address"]}});
    }
  };
  out.family("link_load_ratio", "gauge", "The share of its pace that phones have lately used.");
  add("load");
  out.family("link_wait_seconds", "gauge", "How long their packets have lately waited for it.");
  add("wait_ms", 1000);
  out.family("link_sent_bytes_total", "counter", "Phones' bytes sent since the link came up.");
  add("sent_bytes");
  out.family("link_dropped_bytes_total", "counter", "Those dropped because it had no room.");
  add("dropped_bytes");
}

void add_service(const Json& status, Exposition& out) {
  out.family("roam_seconds", "histogram", "From a phone's arrival until its old router confirmed.");
  const Json& counts = status["roam_histogram"];
  uint64_t roams = 0;
  for (size_t step = 0; const uint32_t ms : RoamTimes::kStepsMs)
    out.sample(roams += counts[step++].get<uint64_t>(), {{"le", fmt::format("{}", ms / 1000.0)}}, "_bucket");
  out.sample(roams, {{"le", "+Inf"}}, "_bucket");
  out.sample(status["roam_sum_s"], {}, "_sum");
  out.sample(roams, {}, "_count");
  out.family("roams_unconfirmed_total", "counter", "Roams that are not in that histogram.");
  out.sample(counts.back());
  out.family("visitors_total", "counter", "Phones that got a lease here, and had none.");
  out.sample(status["served"]["visitors"]);
  out.family("access_bytes_total", "counter", "Bytes to and from phones here.");
  for (const std::string way : {"down", "up"})
    out.sample(status["served"]["bytes_" + way], {{"direction", way}});
}

}  // namespace

std::string format_metrics(const Json& status, const Json& neighbours) {
  Exposition out;
  out.family("info", "gauge", "The router's identity.");
  out.sample(1, {{"id", status["id"]},
                 {"name", status["name"]},
                 {"version", status["version"]},
                 {"routes", status["routes"]},
                 {"forwarding", status["forwarding"]}});
  out.gauge("uptime_seconds", "Time since the daemon started.", status["uptime_s"]);
  out.gauge("ready", "1 once the router has caught up.", status["ready"]);
  out.gauge("routers", "Routers with a route, this one included.", status["routers"]);
  out.gauge("known_routers", "Those, and the routers that are not heard and not forgotten.",
            status["known_routers"]);
  out.gauge("neighbours", "Neighbours that are up.", status["neighbours"]);
  out.gauge("leases", "Addresses with a live lease.", status["leases"]);
  out.gauge("pool_addresses", "Addresses that phones can be given.", status["pool_size"]);
  const auto by_family = [&](const char* name, const char* help,
                             const std::function<bool(const Json&)>& test) {
    out.family(name, "gauge", help);
    for (const std::string family : {"ipv4", "ipv6"}) {
      if (const Json& way = status["way_out_" + family]; !way.is_null())
        out.sample(test(way), {{"family", family}});
    }
  };
  by_family("default_route", "1 while phones here have a route to the internet.",
            [](const Json& way) { return way != "none"; });
  by_family("default_route_doubtful", "1 while that route ends at an uplink that does not answer.",
            [](const Json& way) { return way == "doubtful"; });
  out.gauge("known_borders", "Borders in reach, or lost in the last ten minutes.", status["known_borders"]);
  out.gauge("working_borders", "Those that are in reach, and whose provider answers.",
            status["working_borders"]);
  out.family("exit", "gauge", "The border that a new connection from here takes.");
  for (const std::string family : {"ipv4", "ipv6"}) {
    if (const Json& exit = status["exit_" + family]; !exit.is_null())
      out.sample(1, {{"family", family}, {"border", exit["id"]}});
  }
  out.gauge("bans", "MAC addresses that are banned.", status["bans"]);
  out.gauge("admissions", "Records of admissions, with ended ones that are still kept.",
            status["admissions"]);
  out.gauge("phones", "Phones hosted here.", status["phones"]);
  out.gauge("conflicts", "Conflicts not yet settled.", status["conflicts"]);
  out.gauge("logs_behind", "Logs that a neighbour has more of.", status["behind"]);
  out.gauge("disk_failing", "1 while leases cannot be saved.",
            !status["disk_error"].get<std::string>().empty());
  out.gauge("faults", "Things on this router that its operator must mend.", status["faults"].size());
  if (!status["uplink"].is_null()) {
    out.gauge("uplink_working", "1 while the upstream passes its check.", status["uplink"]);
    out.gauge("uplink_phones", "Phones with connections that leave here.", status["carries"]["phones"]);
    out.gauge("uplink_connections", "Those connections.", status["carries"]["connections"]);
  }
  if (!status["history_error"].is_null())
    out.gauge("history_failing", "1 while history cannot be written.",
              !status["history_error"].get<std::string>().empty());

  out.family("interface_up", "gauge", "1 while the interface has a carrier.");
  for (const Json& each : status["interfaces"])
    out.sample(each["up"], {{"name", each["name"]}, {"role", each["role"]}});
  out.family("hostapd_attached", "gauge", "1 while hostapd answers.");
  for (const Json& each : status["hostapd"]) out.sample(each["attached"], {{"path", each["path"]}});
  out.family("neighbour_cost", "gauge", "The link's cost; 65535 is unusable.");
  for (const Json& each : neighbours)
    out.sample(each["cost"], {{"interface", each["at"]["name"]}, {"address", each["at"]["address"]}});
  add_traffic(neighbours, out);
  add_service(status, out);
  out.family("events_total", "counter", "What has happened since the daemon started.");
  Json counters = status["counters"];
  for (const char* name : kCoreCounters) counters.emplace(name, 0);
  for (const auto& counter : counters.items()) out.sample(counter.value(), {{"name", counter.key()}});
  return out.take();
}

}  // namespace tidemesh::shell
