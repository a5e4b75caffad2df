#pragma once

#include <nlohmann/json.hpp>
#include <stdexcept>

#include "core/views.hpp"

// The control socket's objects, in both directions. A string_view that is read from JSON points into it.
namespace tidemesh {

using Json = nlohmann::json;

NLOHMANN_JSON_SERIALIZE_ENUM(EventKind, {{EventKind::problem, "problem"},
                                         {EventKind::ready, "ready"},
                                         {EventKind::lease, "lease"},
                                         {EventKind::declined, "declined"},
                                         {EventKind::revoked, "revoked"},
                                         {EventKind::expired, "expired"},
                                         {EventKind::location, "location"},
                                         {EventKind::conflict, "conflict"},
                                         {EventKind::clone, "clone"},
                                         {EventKind::neighbour_up, "neighbour_up"},
                                         {EventKind::neighbour_down, "neighbour_down"}})
NLOHMANN_JSON_SERIALIZE_ENUM(LeaseView::State, {{LeaseView::State::firm, "firm"},
                                                {LeaseView::State::tentative, "tentative"},
                                                {LeaseView::State::revoked, "revoked"},
                                                {LeaseView::State::declined, "declined"}})
NLOHMANN_JSON_SERIALIZE_ENUM(ConflictView::Kind,
                             {{ConflictView::Kind::address, "address"}, {ConflictView::Kind::clone, "clone"}})

// Each object's fields are listed once, for both directions.
namespace json_fields {

void list(NextHop& hop, auto&& field) {
  field("interface", hop.interface);
  field("address", hop.address);
}

void list(StatusView& status, auto&& field) {
  field("id", status.id);
  field("uptime_s", status.uptime);
  field("ready", status.ready);
  field("routers", status.routers);
  field("neighbours", status.neighbours);
  field("leases", status.leases);
  field("phones", status.phones);
  field("conflicts", status.conflicts);
  field("behind", status.behind);
  field("disk_error", status.disk_error);
  field("counters", status.counters);
  field("roam_histogram", status.roams.counts);
  field("roam_sum_s", status.roams.sum);
}

void list(NeighbourView& neighbour, auto&& field) {
  field("at", neighbour.at);
  field("up", neighbour.up);
  field("tidemesh", neighbour.tidemesh);
  field("rxcost", neighbour.rxcost);
  field("txcost", neighbour.txcost);
  field("cost", neighbour.cost);
  field("silent_s", neighbour.silent);
  field("note", neighbour.note);
}

void list(RouteView& route, auto&& field) {
  field("prefix", route.prefix);
  field("router", route.router);
  field("seqno", route.seqno);
  field("metric", route.metric);
  field("via", route.via);
}

void list(LocationView& location, auto&& field) {
  field("router", location.router);
  field("version", location.version);
  field("age_s", location.age);
  field("here", location.here);
  field("via", location.via);
}

void list(LeaseView& lease, auto&& field) {
  field("address", lease.address);
  field("phone", lease.phone);
  field("state", lease.state);
  field("holder", lease.holder);
  field("granted", lease.granted);
  field("renewed", lease.renewed);
  field("remaining_s", lease.remaining);
  field("renewal_remaining_s", lease.shown_for);
  field("location", lease.location);
}

void list(ConflictView& conflict, auto&& field) {
  field("kind", conflict.kind);
  field("address", conflict.address);
  field("winner", conflict.winner);
  field("loser", conflict.loser);
  field("settled", conflict.settled);
  field("age_s", conflict.age);
}

void list(Event& event, auto&& field) {
  using enum EventKind;
  field("kind", event.kind);
  const EventKind kind = event.kind;
  if (kind == ready) return;
  if (kind == neighbour_up || kind == neighbour_down) field("router", event.router);
  if (kind == neighbour_up || kind == neighbour_down || kind == problem) return field("detail", event.detail);
  field("address", event.address);
  if (kind != location) field("phone", event.phone);
  if (kind == location || kind == clone) field("router", event.router);
  if (kind == location || kind == lease) field("version", event.version);
  if (kind == lease) field("firm", event.firm);
  if (kind == lease) field("recalled", event.recalled);
  if (kind == conflict) field("other", event.other);
}

struct Writing {
  Json& object;

  void operator()(const char* name, const auto& value) { object[name] = value; }
  void operator()(const char* name, Seconds value) { object[name] = value.count(); }
  void operator()(const char* name, Duration value) {
    object[name] = std::chrono::duration<double>(value).count();
  }
  void operator()(const char* name, const Counters& counters) {
    Json& all = object[name] = Json::object();
    for (const auto& [counter, value] : counters) all[std::string(counter)] = value;
  }
  template <typename T>
  void operator()(const char* name, const std::optional<T>& value) {
    object[name] = value ? Json(*value) : Json();
  }
};

struct Reading {
  const Json& object;

  void operator()(const char* name, auto& value) { object.at(name).get_to(value); }
  void operator()(const char* name, Seconds& value) { value = Seconds(object.at(name).get<int64_t>()); }
  void operator()(const char* name, Duration& value) {
    value = std::chrono::round<Duration>(std::chrono::duration<double>(object.at(name).get<double>()));
  }
  void operator()(const char* name, std::string_view& value) {
    value = object.at(name).get_ref<const std::string&>();
  }
  void operator()(const char* name, Counters& counters) {
    for (const auto& [counter, value] : object.at(name).get_ref<const Json::object_t&>()) {
      counters[counter] = value.get<uint64_t>();
    }
  }
  template <typename T>
  void operator()(const char* name, std::optional<T>& value) {
    value = object.at(name).is_null() ? std::nullopt : std::optional(object.at(name).get<T>());
  }
};

template <typename T>
concept Listed = requires(T value, Reading reading) {
  json_fields::list(value, reading);
};

template <typename T>
T parsed(const Json& text, std::optional<T> (*parse)(std::string_view)) {
  const std::optional<T> value = parse(text.get_ref<const std::string&>());
  if (!value) throw std::invalid_argument("not an address: " + text.dump());
  return *value;
}

}  // namespace json_fields

inline void to_json(Json& json, Mac mac) { json = to_string(mac); }
inline void to_json(Json& json, Ipv4 address) { json = to_string(address); }
inline void to_json(Json& json, const Ipv6& address) { json = to_string(address); }
inline void to_json(Json& json, const Prefix& prefix) { json = to_string(prefix); }
inline void to_json(Json& json, RouterId id) { json = to_string(id); }

inline void from_json(const Json& json, Mac& mac) { mac = json_fields::parsed(json, parse_mac); }
inline void from_json(const Json& json, Ipv4& address) { address = json_fields::parsed(json, parse_ipv4); }
inline void from_json(const Json& json, Ipv6& address) { address = json_fields::parsed(json, parse_ipv6); }
inline void from_json(const Json& json, Prefix& prefix) { prefix = json_fields::parsed(json, parse_prefix); }
inline void from_json(const Json& json, RouterId& id) {
  std::string digits = json;
  std::erase_if(digits, [](unsigned char c) { return std::isxdigit(c) == 0; });
  id.value = std::stoull(digits, nullptr, 16);
}

template <json_fields::Listed T>
void to_json(Json& json, T value) {
  json_fields::list(value, json_fields::Writing{json});
}

template <json_fields::Listed T>
void from_json(const Json& json, T& value) {
  json_fields::list(value, json_fields::Reading{json});
}

// One line for people, such as "lease address=100.64.0.9 firm=true".
inline std::string describe_event(const Json& event) {
  std::string line = event.at("kind");
  for (const auto& field : event.items()) {
    const std::string& key = field.key();
    if (key == "kind" || key == "t" || key == "time" || key == "router_name") continue;
    const bool named = key == "router" && !event.value("router_name", Json()).is_null();
    const Json& value = named ? event.at("router_name") : field.value();
    line += key == "detail" ? ": " : " " + key + "=";
    line += value.is_string() ? value.get<std::string>() : value.dump();
  }
  return line;
}

}  // namespace tidemesh
