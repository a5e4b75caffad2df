#include "commands/diagnosis.hpp"

#include <fmt/format.h>

namespace tidemesh::shell {
namespace {

// These are common rules of thumb, and have not been tuned on real radios.
constexpr int kWeakDbm = -75;
constexpr double kManyRetries = 0.5;
constexpr double kManyLost = 0.05;
constexpr double kBusyChannel = 0.75;
constexpr double kLossyCost = 2;

constexpr int kDeepest = 6;

bool is_weak(const Json& reception) {
  return reception.at("signal_dbm").is_number() && reception.at("signal_dbm") <= kWeakDbm;
}

bool at_least(const Json& figure, double limit) { return figure.is_number() && figure >= limit; }

std::string text(const Json& value) { return value.get<std::string>(); }

std::optional<Json> cause(const char* part, const std::string& detail) {
  return std::optional<Json>(std::in_place, Json{{"part", part}, {"detail", detail}});
}

std::optional<Json> link_in_state(const Json& links, const char* state) {
  for (const Json& link : links) {
    for (const char* way : {"from", "to"}) {
      if (const Json& traffic = link.at(way); !traffic.is_null() && traffic.at("state") == state)
        return cause("mesh", fmt::format("the link {} {} is {}", way, text(link.at("name")), state));
    }
  }
  return std::nullopt;
}

std::optional<Json> on_the_air(const Json& status) {
  for (const Json& socket : status.at("hostapd")) {
    const Json& air = socket.at("air");
    if (air.is_null()) continue;
    const std::string radio = text(air.at("interface"));
    if (at_least(air.at("busy"), kBusyChannel))
      return cause("radio", "the channel of " + radio + " is crowded");
    if (is_weak(air)) return cause("radio", "most phones on " + radio + " have a weak signal");
    if (is_poor(air))
      return cause("radio", radio + " must repeat or loses many frames, which suggests interference");
  }
  return std::nullopt;
}

// What stops service comes before what slows it.
std::optional<Json> cause_in(const Json& status, const Json& links) {
  for (const Json& fault : status.at("faults")) {
    if (!text(fault).starts_with(kAnyBorder)) return cause("router", text(fault));
  }
  if (!text(status.at("disk_error")).empty())
    return cause("router", "its disk fails, so new phones get no lease");
  if (status.at("ready") != true) return cause("router", "it is catching up");
  if (status.at("way_out") == "none") return cause("way_out", "it has no route to the internet");
  if (status.at("way_out") != "working") return cause("way_out", "no border's provider answers");
  if (auto found = link_in_state(links, "overloaded")) return found;
  if (auto found = on_the_air(status)) return found;
  const auto lossy = [](const Json& link) { return link.at("cost") >= kLossyCost; };
  if (!links.empty() && status.at("uplink") != true && std::ranges::all_of(links, lossy))
    return cause("mesh", "all its links lose many frames");
  return link_in_state(links, "full");
}

}  // namespace

bool is_poor(const Json& reception) {
  return is_weak(reception) || at_least(reception.at("retries"), kManyRetries) ||
         at_least(reception.at("lost"), kManyLost);
}

// The depth is limited because copying a value recurses.
Json json_from_router(Bytes bytes) {
  const auto is_shallow = [](int depth, Json::parse_event_t, Json&) { return depth < kDeepest; };
  return Json::parse(std::string(bytes.begin(), bytes.end()), is_shallow, false);
}

Json diagnosed(Json line, Bytes status) {
  try {
    line["status"] = json_from_router(status);
    line["cause"] = cause_in(line["status"], line["links"]).value_or(Json());
  } catch (const Json::exception&) {
    line["status"] = nullptr;
    line["cause"] = line["state"] == "up" ? cause("router", "its daemon did not answer").value()
                                          : cause("router", "it is off, or cut off from this one").value();
  }
  return line;
}

}  // namespace tidemesh::shell
