#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <ostream>

#include "scenario/scenario.hpp"
#include "scenario/words.hpp"

namespace tidemesh::lab {
namespace {

using Line = nlohmann::ordered_json;

// Defaults are left out, which keeps a large file small and a shrunken one readable.
template <typename T>
void put_unless(Line& line, const char* key, const T& value, const T& usual) {
  if (value != usual) line[key] = value;
}

Line ends(const Scenario& scenario, const LinkSpec& link) {
  return {scenario.routers[link.ends[0]].id, scenario.routers[link.ends[1]].id};
}

Line router_line(const RouterSpec& router) {
  Line line{{"router", router.id}, {"x", router.x}, {"y", router.y}};
  put_unless(line, "uplink", router.uplink, false);
  put_unless(line, "up", router.up, true);
  put_unless(line, "key", router.key, 0U);
  if (router.provider_kbps) line["provider_kbps"] = *router.provider_kbps;
  if (router.pool) line["pool"] = to_string(*router.pool);
  return line;
}

Line link_line(const Scenario& scenario, const LinkSpec& link) {
  const LinkSpec usual;
  Line line{{"link", ends(scenario, link)}};
  put_unless(line, "kbps", link.kbps, usual.kbps);
  put_unless(line, "delay_ms", to_ms(link.delay), to_ms(usual.delay));
  put_unless(line, "jitter_ms", to_ms(link.jitter), to_ms(usual.jitter));
  put_unless(line, "loss", link.loss, usual.loss);
  put_unless(line, "retries", link.retries, usual.retries);
  put_unless(line, "up", link.up, true);
  return line;
}

void add_phone_keys(Line& line, const Scenario& scenario, const Step& step) {
  const Step usual;
  const PhoneSpec& phone = scenario.phones[step.phone];
  line["phone"] = phone.id;
  if (step.to != kNone) line[step.verb == Verb::join ? "at" : "to"] = scenario.routers[step.to].id;
  if (step.verb == Verb::join && phone.mac_of != kNone) line["mac_of"] = scenario.phones[phone.mac_of].id;
  if (step.verb == Verb::join)
    put_unless(line, "make", kMakeWords[static_cast<size_t>(phone.make)], kMakeWords[0]);
  put_unless(line, "by", kByWords[static_cast<size_t>(step.by)], kByWords[0]);
  if (step.address != Ipv4{}) line["address"] = to_string(step.address);
  if (step.address_of != kNone) line["address_of"] = scenario.phones[step.address_of].id;
  if (step.verb == Verb::roam) put_unless(line, "dark_ms", to_ms(step.dark), to_ms(usual.dark));
  if (step.verb == Verb::leave) put_unless(line, "release", step.release, false);
  if (step.verb == Verb::decline) line["count"] = step.count;
  if ((step.verb == Verb::roam || step.verb == Verb::leave) && !step.silent) {
    line["silent"] = false;
    put_unless(line, "late_s", to_seconds(step.late), 0.0);
  }
  if (step.verb == Verb::flow) {
    line["peer"] = step.peer == kNone ? Line("internet") : Line(scenario.phones[step.peer].id);
    put_unless(line, "pps", step.pps, usual.pps);
    put_unless(line, "bytes", step.bytes, usual.bytes);
  }
}

void add_router_keys(Line& line, const Scenario& scenario, const Step& step) {
  Line& routers = line["routers"] = Line::array();
  for (const RouterIndex router : step.routers) routers.push_back(scenario.routers[router].id);
  const std::string_view disk = kDiskWords[static_cast<size_t>(step.disk)];
  if (step.verb == Verb::provider) line["up"] = step.up;
  if (step.verb == Verb::slow) line["factor"] = step.factor;
  if (step.verb == Verb::kill && !step.clean) put_unless(line, "power", step.power, true);
  if (step.verb == Verb::pause) put_unless(line, "phones_last", step.phones_last, false);
  if (step.verb == Verb::start) put_unless(line, "disk", disk, kDiskWords[0]);
  if (step.verb == Verb::disk) line["state"] = disk;
  if (step.verb == Verb::clock) line["offset_s"] = to_seconds(step.offset);
}

void write_step(std::ostream& out, const Scenario& scenario, const Step& step) {
  if (step.clean && step.verb == Verb::start) return;
  Line line{{"t", to_seconds(step.t)}, {"do", word_for(step)}};
  if (step.verb == Verb::degrade) {
    for (const LinkChange& change : step.links) {
      Line one = line;
      one["links"].push_back(ends(scenario, scenario.links[change.link]));
      if (change.loss) one["loss"] = *change.loss;
      if (change.kbps) one["kbps"] = *change.kbps;
      if (change.delay) one["delay_ms"] = to_ms(*change.delay);
      if (change.jitter) one["jitter_ms"] = to_ms(*change.jitter);
      out << one << '\n';
    }
    return;
  }
  if (step.verb < Verb::cut) {
    add_phone_keys(line, scenario, step);
  } else if (step.verb < Verb::kill) {
    Line& links = line["links"] = Line::array();
    for (const LinkChange& change : step.links) links.push_back(ends(scenario, scenario.links[change.link]));
  } else {
    add_router_keys(line, scenario, step);
  }
  if (lasts(step.verb)) {
    line["seconds"] = to_seconds(step.length);
  }
  out << line << '\n';
}

}  // namespace

void write_scenario(std::ostream& out, const Scenario& scenario) {
  Line header{{"scenario", scenario.name},
              {"seconds", to_seconds(scenario.length)},
              {"seed", scenario.seed},
              {"pool", to_string(scenario.pool)},
              {"lease_s", scenario.lease.count()}};
  if (scenario.ipv6) header["ipv6"] = to_string(*scenario.ipv6);
  put_unless(header, "link_kbps", scenario.link_kbps, Scenario{}.link_kbps);
  if (scenario.channel_kbps) header["channel_kbps"] = *scenario.channel_kbps;
  put_unless(header, "nat", scenario.nat, false);
  put_unless(header, "long_probes", scenario.long_probes, false);
  put_unless(header, "layer2_updates", scenario.layer2_updates, false);
  out << header << '\n';
  for (const Expectation& expectation : scenario.expectations) {
    Line line{{"expect", expectation.figure}};
    if (expectation.at_least) line["at_least"] = *expectation.at_least;
    if (expectation.at_most) line["at_most"] = *expectation.at_most;
    out << line << '\n';
  }
  for (const RouterSpec& router : scenario.routers) out << router_line(router) << '\n';
  for (const LinkSpec& link : scenario.links) out << link_line(scenario, link) << '\n';
  for (const PhoneSpec& phone : scenario.phones) {
    if (phone.at == kNone) continue;
    Line line{{"phone", phone.id}, {"at", scenario.routers[phone.at].id}};
    put_unless(line, "make", kMakeWords[static_cast<size_t>(phone.make)], kMakeWords[0]);
    put_unless(line, "departed", phone.departed, false);
    out << line << '\n';
  }
  for (const Step& step : scenario.steps) write_step(out, scenario, step);
}

}  // namespace tidemesh::lab
