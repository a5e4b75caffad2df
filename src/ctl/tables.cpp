#include "ctl/tables.hpp"

#include <fmt/ranges.h>

#include <bit>

#include "admin/update_state.hpp"
#include "linux/io/text.hpp"

namespace tidemesh::ctl {
namespace {

using Row = std::vector<std::string>;

std::string aligned(const std::vector<Row>& rows) {
  std::vector<size_t> widths(rows.front().size());
  for (const Row& row : rows) {
    for (size_t i = 0; i < row.size(); ++i) widths[i] = std::max(widths[i], row[i].size());
  }
  std::string text;
  for (const Row& row : rows) {
    for (size_t i = 0; i < row.size(); ++i) text += fmt::format("{:{}}  ", row[i], widths[i]);
    text.erase(text.find_last_not_of(' ') + 1);
    text += '\n';
  }
  return text;
}

// Names and notes come from other routers, and must not drive the terminal or turn its text round.
std::string harmless(const std::string& text) {
  // Of the UTF-8 of each run of characters that do.
  constexpr std::array<std::pair<std::string_view, std::string_view>, 5> kFirstAndLast{
      {{{"\0", 1}, "\x1f"},
       {"\x7f", "\xc2\x9f"},
       {"\xe2\x80\x8e", "\xe2\x80\x8f"},
       {"\xe2\x80\xa8", "\xe2\x80\xae"},
       {"\xe2\x81\xa6", "\xe2\x81\xa9"}}};
  std::string shown;
  for (size_t at = 0, size = 0; at < text.size(); at += size) {
    size = std::max(std::countl_one(static_cast<unsigned char>(text[at])), 1);
    const std::string_view letter = std::string_view(text).substr(at, size);
    const auto holds = [&](const auto& run) { return run.first <= letter && letter <= run.second; };
    shown += std::ranges::any_of(kFirstAndLast, holds) ? "?" : letter;
  }
  return shown;
}

std::string cell(const Json& value) {
  if (value.is_null()) return "-";
  if (value.is_boolean()) return value ? "yes" : "no";
  if (value.is_object()) return cell(value.at("address")) + "%" + cell(value.at("name"));  // a next hop
  if (!value.is_string()) return value.dump();
  return harmless(value);
}

// The name under the first key, or failing that the id under the second.
std::string name_or_id(const Json& line, const char* name, const char* id) {
  return cell(line.at(line.at(name).is_null() ? id : name));
}

std::string span(double seconds) {
  const auto whole = static_cast<int64_t>(seconds);
  if (whole < 60) return fmt::format("{:.3g}s", seconds);
  if (whole < 3600) return fmt::format("{}m{:02}s", whole / 60, whole % 60);
  return fmt::format("{}h{:02}m", whole / 3600, whole / 60 % 60);
}

std::string state_of(const Json& lease) {
  const std::string state = lease.at("state");
  const bool beaten = (state == "firm" || state == "tentative") && !lease.at("holder");
  return state + (beaten ? ", lost" : "");
}

std::string percent(const Json& share) { return fmt::format("{:.4g}%", 100 * share.get<double>()); }

// Load, wait and drops.
std::array<std::string, 3> traffic_cells(const Json& line, const char* key = "traffic") {
  const Json traffic = line.value(key, Json());
  if (traffic.is_null()) return {"-", "-", "-"};
  return {percent(traffic.at("load")), cell(traffic.at("wait_ms")) + "ms", percent(traffic.at("dropped"))};
}

// Adds those of a phone's or a radio's figures that are known.
std::string describe_air(const Json& air, Row parts) {
  if (!air.at("signal_dbm").is_null()) parts.push_back(cell(air.at("signal_dbm")) + " dBm");
  for (const char* key : {"retries", "lost"}) {
    if (!air.at(key).is_null()) parts.push_back(percent(air.at(key)) + ' ' + key);
  }
  return fmt::format("{}", fmt::join(parts, ", "));
}

Row neighbour_row(const Json& line) {
  const auto [load, wait, drops] = traffic_cells(line);
  return {cell(line.at("at")),
          cell(line.at("router_name")),
          cell(line.at("up")),
          line.at("tidemesh") ? "tidemesh" : "babel",
          cell(line.at("cost")),
          cell(line.at("rxcost")),
          cell(line.at("txcost")),
          span(line.at("silent_s")),
          load,
          wait,
          drops,
          cell(line.at("note"))};
}

Row route_row(const Json& line) {
  return {cell(line.at("prefix")), cell(line.at("router")), cell(line.at("router_name")),
          cell(line.at("seqno")),  cell(line.at("metric")), cell(line.at("via"))};
}

Row lease_row(const Json& line) {
  Row row{cell(line.at("address")), cell(line.at("phone")), state_of(line), span(line.at("remaining_s"))};
  const Json& location = line.at("location");
  if (location.is_null() || !line.at("holder")) return row;
  row.insert(row.end(), {name_or_id(location, "router_name", "router"), span(location.at("age_s")),
                         location.at("here") ? "here" : cell(location.at("via"))});
  return row;
}

Row conflict_row(const Json& line) {
  return {cell(line.at("kind")),  cell(line.at("address")), cell(line.at("winner")),
          cell(line.at("loser")), cell(line.at("settled")), span(line.at("age_s"))};
}

std::string counted(const Json& count, std::string_view thing) {
  return fmt::format("{} {}{}", cell(count), thing, count == 1 ? "" : "s");
}

std::string describe_load(const Json& load) {
  return fmt::format("{} of {}, {} kbit/s in, {} out", counted(load.at("connections"), "connection"),
                     counted(load.at("phones"), "phone"), cell(load.at("kbps_in")),
                     cell(load.at("kbps_out")));
}

// What only the phone's own router knows.
void add_last_hop(const Json& line, std::vector<Row>& rows) {
  if (const Json radio = line.value("radio", Json()); !radio.is_null()) {
    rows.push_back({"radio", fmt::format("{}{}; heard {} ago", radio.at("poor") ? "POOR: " : "",
                                         describe_air(radio, {}), span(radio.at("quiet_s")))});
  }
  for (const Json& exit : line.value("exits", Json())) {
    rows.push_back({"exit", fmt::format("{}: {}{}{}", name_or_id(exit, "name", "id"),
                                        counted(exit.at("connections"), "connection"),
                                        exit.at("takes_new") ? ", and new ones" : "",
                                        exit.at("lost") ? "; LOST, so they wait for it" : "")});
  }
}

Row outcome_row(const Json& line) {
  return {cell(line.at("name")), cell(line.at("id")), cell(line.at("result"))};
}

Row router_row(const Json& line) {
  std::string keys;
  for (const Json& key : line.at("keys")) keys += (keys.empty() ? "" : ",") + cell(key);
  std::string note = line.at("shares_id") ? "another router has this id" : "";
  if (line.at("state") == "up" && line.at("ready") != true)
    note = line.at("ready").is_null() ? "did not answer" : "catching up";
  if (note.empty() && !line.value("public_key", Json()).is_null()) note = "not enrolled";
  if (line.value("faults", Json()) > 0) note += (note.empty() ? "" : "; ") + std::string("FAULT");
  for (const Json& fault : line.value("fault_texts", Json())) note += ": " + cell(fault);
  const bool up = line.at("state") == "up";
  if (!up && line.at("since").is_null() && !line.at("last_seen").is_null())
    note = "was in reach at " + cell(line.at("last_seen"));
  if (const Json load = line.value("carries", Json()); note.empty() && !load.is_null())
    note = "carries " + describe_load(load);
  return {cell(line.at("name")),
          cell(line.at("id")),
          up                           ? "up"
          : line.at("since").is_null() ? "not heard"
                                       : "not heard since",
          cell(line.at("since")),
          cell(line.at("version")),
          keys.empty() ? "-" : keys,
          cell(line.at("phones")),
          cell(line.at("disk")),
          cell(line.at("uplink")),
          cell(line.at("staged")),
          cell(line.at("address")),
          line.contains("exit") ? name_or_id(line, "exit_name", "exit") : "-",
          note};
}

Row hop_row(const Json& line) {
  const std::map<std::string, std::string> outcomes{
      {"forwards", "forwards to {next}"},
      {"delivers", "delivers to {address} ({phone})"},
      {"banned", "FAILS: {phone} is here, but banned"},
      {"phone_gone", "FAILS: {phone} was last here, but is no longer served here"},
      {"no_route", "FAILS: no route to {next}"},
      {"leaves", "lets it out to the internet"},
      {"no_way_out", "FAILS: has no way out to the internet"},
      {"captive", "FAILS: {phone} is not admitted, so it reaches only the portal"},
      {"provider_silent", "FAILS: lets it out, but the provider does not answer"},
      {"unknown_phone", "FAILS: does not know where {address} is"},
      {"loop", "FAILS: a loop, on to {next} again"},
      {"no_answer", "UNKNOWN: its daemon did not answer, though packets may still pass"},
      {"stock_neighbour", "forwards to a stock Babel router, which cannot be asked"}};
  const auto outcome = outcomes.find(line.at("outcome"));
  const auto [load, wait, drops] = traffic_cells(line);
  Row row{
      cell(line.at("hop")),
      name_or_id(line, "name", "id"),
      cell(line.at("cost")),
      load,
      wait,
      drops,
      fmt::format(fmt::runtime(outcome != outcomes.end() ? outcome->second : "?"),
                  fmt::arg("next", name_or_id(line, "next_name", "next")),
                  fmt::arg("address", cell(line.at("address"))), fmt::arg("phone", cell(line.at("phone"))))};
  if (line.value("holds_back", false))
    row.back() += "; HELD BACK: that link is " + cell(line.at("traffic").at("state"));
  return row;
}

Row ban_row(const Json& line) { return {cell(line.at("phone")), cell(line.at("note"))}; }

Row admission_row(const Json& line) { return {cell(line.at("phone")), span(line.at("remaining_s"))}; }

std::string clock_of(const Json& line) {
  const std::map<std::string, std::string> words{
      {"synchronised", "synchronised with a time service"},
      {"set", "set, but not synchronised"},
      {"unchecked", "neither set nor synchronised since the router booted"},
      {"changed_later", "changed later"}};
  return words.at(line.at("clock"));
}

Row stay_row(const Json& line) {
  std::vector<std::string> notes;
  if (line.at("kind") == "lost_lease") notes.emplace_back("lost to another lease");
  if (line.at("kind") == "saved_lease") notes.emplace_back("known only from a disk");
  if (line.at("kind") == "route_only") notes.emplace_back("a route, with no lease");
  if (!line.at("granted").is_null()) notes.push_back("granted at about " + cell(line.at("granted")));
  if (line.at("clock_moved_s") != 0)
    notes.push_back(
        fmt::format("the clock was later changed by {:+} s", line.at("clock_moved_s").get<int64_t>()));
  return {cell(line.at("when")),
          cell(line.at("address")),
          cell(line.at("phone")),
          cell(line.at("from")) + (line.at("began") ? "" : " or earlier"),
          cell(line.at("until")) + (line.at("ended") ? "" : " or later"),
          fmt::format("{}", fmt::join(notes, "; "))};
}

std::string format_history(const Json& answer, const std::string& whose = "this router") {
  if (!answer.contains("leases"))
    throw std::runtime_error("this daemon's history is of another release; add --json");
  const Json& time = answer.at("time");
  std::string text = fmt::format("What {} heard of {} {}:\n\n", whose, cell(answer.at("what")),
                                 time == answer.at("until")
                                     ? "at " + cell(time)
                                     : fmt::format("from {} to {}", cell(time), cell(answer.at("until"))));
  std::vector<Row> stays{{"WHEN", "ADDRESS", "PHONE", "FROM", "UNTIL", "NOTE"}};
  std::ranges::transform(answer.at("leases"), std::back_inserter(stays), stay_row);
  text += stays.size() > 1 ? aligned(stays) : "It heard of no lease.\n";
  const Json& routers = answer.at("routers");
  std::vector<Row> rows{
      {"routers", routers.is_null() ? "not recorded"
                                    : fmt::format("it reached {} of the {} that it knew",
                                                  cell(routers.at("reached")), cell(routers.at("known")))},
      {"clock", answer.at("clock").is_null() ? "not recorded" : clock_of(answer)},
      {"searched", "what it heard up to " + cell(answer.at("searched_until"))}};
  for (const Json& gap : answer.at("gaps"))
    rows.push_back({"gap", fmt::format("{} to {}: {}", cell(gap.at("from")), cell(gap.at("until")),
                                       cell(gap.at("reason")))});
  return text + '\n' + aligned(rows);
}

std::string format_set(const Json& answer) {
  size_t taken = answer.at("in_reach");
  std::vector<Row> rows{{"ROUTER", "NOTE"}};
  for (const auto& [fate, note] : {std::pair("refused", "REFUSED: "),
                                   {"unconfirmed", "has not confirmed it; ask it with `settings`"},
                                   {"on_trial", "is trying it, and lists a fault if that fails"}}) {
    for (const Json& router : answer.value(fate, Json::array())) {
      --taken;
      rows.push_back({name_or_id(router, "name", "id"),
                      note + (router.at("why").is_null() ? "" : cell(router.at("why")))});
    }
  }
  return fmt::format("Signed and saved. Taken by {} of {} in reach, and {} will follow on returning.\n{}",
                     taken, counted(answer.at("in_reach"), "router"), cell(answer.at("unheard")),
                     rows.size() == 1 ? "" : '\n' + aligned(rows));
}

std::string note_on(const Json& user, const Json& border) {
  if (!user.value("had_block", false)) return "PERHAPS: it used that port with no block, as others may have";
  return border.value("had_address", false) ? "had the block with that port"
                                            : "PERHAPS: its blocks may not have been on that address then";
}

std::string format_port(const Json& answer) {
  const std::map<Json, std::string> states{{"recorded", "recorded no use of it"},
                                           {"gap", "has no record of that time"},
                                           {"no_record", "has no port_blocks, or did not answer"},

                                           {"disk_fails", "cannot read its record"},
                                           {"searching", "is still searching; ask again"}};
  std::vector<Row> rows{{"BORDER", "ADDRESS", "FROM", "UNTIL", "NOTE"}};
  std::string leases;
  for (const Json& border : answer.at("borders")) {
    const std::string name = name_or_id(border, "name", "id");
    const Json users = border.value("users", Json());
    const std::string& state = states.at(border.at("state"));
    if (users.empty()) rows.push_back({name, "-", "-", "-", state});
    for (const Json& user : users) {
      rows.push_back({name, cell(user.at("address")), cell(user.at("from")), cell(user.at("until")),
                      border.at("state") != "recorded" ? "PERHAPS: it " + state : note_on(user, border)});
    }
    if (border.contains("history")) leases += '\n' + format_history(border.at("history"), name);
  }
  if (answer.at("unheard") != 0)
    leases.insert(0, "\nMISSING  " + counted(answer.at("unheard"), "router") +
                         " out of reach, which may include borders\n");
  const Json& phone = answer.at("phone");
  return fmt::format("{} at {}: {}.\n\n{}{}", cell(answer.at("what")), cell(answer.at("time")),
                     phone.is_null() ? "no one phone can be named" : "phone " + cell(phone), aligned(rows),
                     leases);
}

std::string format_status(const Json& status) {
  std::vector<Row> rows{{"name", cell(status.at("name"))},
                        {"router", cell(status.at("id"))},
                        {"uptime", span(status.at("uptime_s"))}};
  for (const char* key : {"version", "pool", "routes", "forwarding", "ready", "routers", "neighbours",
                          "leases", "phones", "conflicts", "behind"}) {
    rows.push_back({key, cell(status.at(key))});
  }
  if (status.contains("known_routers")) rows.push_back({"known routers", cell(status.at("known_routers"))});
  const std::string disk_error = status.at("disk_error");
  rows.push_back({"disk", disk_error.empty() ? "ok" : harmless(disk_error)});
  const std::map<Json, std::string> ways_out{{"working", "yes"},
                                             {"doubtful", "DOUBTFUL: no uplink's provider answers"},
                                             {"none", "NONE: phones here cannot reach the internet"}};
  const Json by_ipv4 = status.value("way_out_ipv4", status.at("way_out"));
  const Json by_ipv6 = status.value("way_out_ipv6", Json());
  if (by_ipv6.is_null() || by_ipv6 == by_ipv4) {
    rows.push_back({"way out", ways_out.at(by_ipv4)});
  } else {
    rows.push_back({"way out, IPv4", ways_out.at(by_ipv4)});
    rows.push_back({"way out, IPv6", ways_out.at(by_ipv6)});
  }
  if (!status.at("uplink_state").is_null()) rows.push_back({"upstream", cell(status.at("uplink_state"))});
  for (const auto& [key, heading] : {std::pair("exit_ipv4", "exit"), {"exit_ipv6", "exit, IPv6"}}) {
    if (const Json exit = status.value(key, Json()); !exit.is_null())
      rows.push_back({heading, name_or_id(exit, "name", "id")});
  }
  if (status.value("known_borders", 0) != 0)
    rows.push_back({"working borders", fmt::format("{} of {}", cell(status.at("working_borders")),
                                                   cell(status.at("known_borders")))});
  if (const Json load = status.value("carries", Json()); !load.is_null())
    rows.push_back({"carries", describe_load(load)});
  for (const Json& fault : status.value("faults", Json::array())) rows.push_back({"FAULT", cell(fault)});
  if (status.at("held"))
    rows.push_back({"held", status.at("staged").is_null() ? "yes, with nothing staged"
                                                          : "yes, ready for " + cell(status.at("staged"))});
  if (!status.at("address").is_null()) rows.push_back({"management", cell(status.at("address"))});
  if (const Json& error = status.at("history_error"); !error.is_null())
    rows.push_back({"history", error.get<std::string>().empty() ? "ok" : cell(error)});
  for (const Json& each : status.at("interfaces")) {
    rows.push_back({cell(each.at("role")), cell(each.at("name")) + (each.at("up") ? " (up)" : " (down)")});
  }
  for (const Json& each : status.at("hostapd")) {
    const std::string problem = harmless(each.at("problem"));
    const std::string state = !problem.empty() ? problem : each.at("attached") ? "attached" : "attaching";
    rows.push_back({"hostapd", cell(each.at("path")) + " (" + state + ")"});
    if (const Json given = each.value("neighbours", Json()); !given.is_null())
      rows.back().back() += ", reports " + counted(given, "neighbour");
    if (const Json air = each.value("air", Json()); !air.is_null()) {
      const std::string busy = air.at("busy").is_null() ? "" : " (" + percent(air.at("busy")) + " busy)";
      rows.push_back(
          {"radio", describe_air(air, {cell(air.at("interface")), "channel " + cell(air.at("channel")) + busy,
                                       counted(air.at("phones"), "active phone")})});
    }
  }
  std::vector<Row> counters{{"COUNTER", "VALUE"}};
  const Json counts = status.value("counters", Json::object());
  for (const auto& counter : counts.items()) {
    if (counter.value() != 0) counters.push_back({counter.key(), cell(counter.value())});
  }
  return aligned(rows) + (counters.size() > 1 ? "\n" + aligned(counters) : "");
}

std::string format_shown(const Json& router) {
  const Json& cause = router.at("cause");
  std::string text =
      router.at("status").is_null()
          ? aligned({{"name", cell(router.at("name"))},
                     {"router", cell(router.at("id"))},
                     {router.at("state") == "up" ? "up since" : "not heard since", cell(router.at("since"))}})
          : format_status(router.at("status"));
  std::vector<Row> links{{"LINK", "ATTEMPTS", "LOAD IN", "WAIT", "DROPS", "LOAD OUT", "WAIT", "DROPS"}};
  for (const Json& link : router.at("links")) {
    links.push_back({cell(link.at("name")), link.at("cost") >= 4096 ? "DOWN" : cell(link.at("cost"))});
    for (const char* way : {"from", "to"})
      std::ranges::copy(traffic_cells(link, way), std::back_inserter(links.back()));
  }
  if (links.size() > 1) text += '\n' + aligned(links);
  if (cause.is_null()) return text + "\nNothing is amiss here. `trace` a phone for the rest of its path.\n";
  std::string part = cause.at("part");
  std::ranges::replace(part, '_', ' ');
  return text + fmt::format("\nThe likeliest cause is the {}: {}\n", part, cell(cause.at("detail")));
}

std::string format_settings(const Json& router) {
  std::vector<Row> rows{{"KEY", "VALUE", "FROM"}};
  for (const auto& each : router.at("settings").items())
    rows.push_back(
        {harmless(each.key()), harmless(each.value().at("value").dump()), cell(each.value().at("from"))});
  return aligned(rows);
}

std::string format_list(const std::string& command, const std::vector<Json>& lines) {
  struct Table {
    Row heading;
    Row (*row)(const Json&);
  };
  const std::map<std::string, Table> tables{
      {"neighbours",
       {{"NEIGHBOUR", "NAME", "UP", "SPEAKS", "COST", "RX", "TX", "SILENT", "LOAD", "WAIT", "DROPS", "NOTE"},
        neighbour_row}},
      {"routes", {{"PREFIX", "ROUTER", "NAME", "SEQNO", "METRIC", "VIA"}, route_row}},
      {"routers",
       {{"NAME", "ID", "STATE", "SINCE", "VERSION", "KEYS", "PHONES", "DISK", "UPLINK", "STAGED", "ADDRESS",
         "EXIT", "NOTE"},
        router_row}},
      {"trace", {{"HOP", "ROUTER", "COST", "LOAD", "WAIT", "DROPS", "WHAT IT DOES"}, hop_row}},
      {"enrol", {{"NAME", "ID", "RESULT"}, outcome_row}},
      {"revoke", {{"NAME", "ID", "RESULT"}, outcome_row}},
      {"bans", {{"PHONE", "NOTE"}, ban_row}},
      {"admissions", {{"PHONE", "ENDS IN"}, admission_row}},
      {"conflicts", {{"KIND", "ADDRESS", "WINNER", "LOSER", "SETTLED", "AGE"}, conflict_row}}};
  if (!tables.contains(command)) return {};
  const Table& table = tables.at(command);
  std::vector<Row> rows{table.heading};
  std::ranges::transform(lines, std::back_inserter(rows), table.row);
  return aligned(rows);
}

std::string format_trace(const std::vector<Json>& lines) {
  std::string text = format_list("trace", lines);
  if (lines.empty()) return text;
  std::vector<Row> exits;
  add_last_hop(lines.back(), exits);
  if (!exits.empty()) text += '\n' + aligned(exits);
  for (const auto& [key, heading] :
       {std::pair("way_out", "From the phone to the internet"), {"way_back", "And back"}}) {
    if (const auto hops = lines.back().value(key, std::vector<Json>()); !hops.empty())
      text += fmt::format("\n{}:\n{}", heading, format_list("trace", hops));
  }
  return text;
}

std::string format_found(const Json& lease) {
  std::vector<Row> rows{
      {"address", cell(lease.at("address"))},
      {"phone", cell(lease.at("phone"))},
      {"lease", fmt::format("{}, {} left", state_of(lease), span(lease.at("remaining_s")))}};
  if (!lease.at("holder")) return aligned(rows);
  const Json& location = lease.at("location");
  if (location.is_null()) {
    rows.push_back({"last seen at", "unknown"});
    return aligned(rows);
  }
  rows.push_back({"last seen at", name_or_id(location, "router_name", "router") +
                                      (location.at("here") ? " (this one)" : "")});
  rows.push_back({"id", cell(location.at("router"))});
  rows.push_back({"since", fmt::format("{} ago, at version {}", span(location.at("age_s")),
                                       cell(location.at("version")))});
  if (!location.at("here"))
    rows.push_back({"next hop", location.at("via").is_null() ? "none: this router has no route to that one"
                                                             : cell(location.at("via"))});
  add_last_hop(lease, rows);
  return aligned(rows);
}

std::string bytes_text(double bytes) {
  size_t unit = 0;
  for (; bytes >= 999.5 && unit < 5; ++unit) bytes /= 1000;
  return fmt::format("{:.3g} {}", bytes, std::array{"B", "kB", "MB", "GB", "TB", "PB"}[unit]);
}

std::string format_report(const Json& report) {
  constexpr size_t kListed = 10;
  const auto roams_of = [](const Json& roams) -> std::string {
    const auto time = [&](const char* key) {
      return roams[key].is_null() ? "unknown" : cell(roams[key]) + " ms";
    };
    if (roams["count"] == 0) return "0";
    return fmt::format("{}; p50 {}, p99 {}; {} over {} ms, {} over 2 s, {} unconfirmed", cell(roams["count"]),
                       time("p50_ms"), time("p99_ms"), cell(roams["over_target"]), RoamTimes::kTargetMs,
                       cell(roams["over_2s"]), cell(roams["unconfirmed"]));
  };
  const std::string first = report["first"];
  std::vector<Row> rows{
      {"day", first + (report["last"] == first ? "" : " to " + cell(report["last"])) + ", in UTC"},
      {"routers", cell(report["routers"].size()) + " answered"},
      {"visitors", cell(report["visitors"])},
      {"bytes", bytes_text(report["bytes_down"]) + " down, " + bytes_text(report["bytes_up"]) + " up"},
      {"roams", roams_of(report["roams"])}};
  for (size_t listed = 0; const Json& router : report["routers"]) {
    if (router["roams"]["excess_ms"] != 0 && listed++ < kListed)
      rows.push_back({"worst", name_or_id(router, "name", "id") + ": " + roams_of(router["roams"])});
  }
  for (const auto& [why, words] : {std::pair("unheard", "not heard"),
                                   {"silent", "did not answer"},
                                   {"clock", "clock differs from this router's"},
                                   {"unrecorded", "recorded only a part"}}) {
    std::vector<Json> missing;
    std::ranges::copy_if(report["missing"], std::back_inserter(missing),
                         [why = why](const Json& each) { return each["why"] == why; });
    std::ranges::stable_sort(missing, std::greater(), [](const Json& each) { return each["seconds"]; });
    Row names;
    for (const Json& each : std::span(missing).first(std::min(missing.size(), kListed))) {
      names.push_back(name_or_id(each, "name", "id"));
      if (const Json& seconds = each["seconds"]; !seconds.is_null())
        names.back() += fmt::format(" ({} out)", span(std::abs(seconds.get<double>())));
    }
    if (missing.size() > kListed) names.push_back(fmt::format("and {} more", missing.size() - kListed));
    if (!names.empty()) rows.push_back({"MISSING", fmt::format("{}: {}", words, fmt::join(names, ", "))});
  }
  return aligned(rows);
}

std::string format_top(const std::vector<Json>& routers) {
  constexpr size_t kListed = 10;
  std::multimap<Json, Row, std::greater<>> phones;
  std::multimap<Json, Row, std::greater<>> read;
  for (const Json& router : routers) {
    const std::string name = name_or_id(router, "name", "id");
    if (const Json kbps = router.value("kbps", Json()); !kbps.is_null())
      read.emplace(kbps, Row{name, cell(kbps)});
    for (const Json& phone : router.value("busiest", Json()))
      phones.emplace(phone.at("kbps"),
                     Row{cell(phone.at("address")), cell(phone.at("phone")), name, cell(phone.at("kbps"))});
  }
  const auto table = [](const auto& ranked, const Row& heading) {
    std::vector<Row> rows{heading};
    for (const auto& [kbps, row] : ranked) rows.push_back(row);
    rows.resize(std::min(rows.size(), kListed + 1));
    return aligned(rows);
  };
  const size_t unread = routers.size() - read.size();
  return table(phones, {"ADDRESS", "PHONE", "ROUTER", "KBIT/S"}) + '\n' + table(read, {"ROUTER", "KBIT/S"}) +
         (unread == 0 ? "" : "\nMISSING  no reading from " + counted(unread, "router") + '\n');
}

std::string format_update(const Json& progress) {
  if (progress.is_null()) return "No router in reach has heard of an update.\n";
  const int wave = progress.at("wave");
  std::vector<Row> rows{{"update", cell(progress.at("label"))},
                        {"wave", fmt::format("{} of {}{}", wave, admin::Waves::kLast,
                                             progress.at("stopped") ? ", stopped" : "")}};
  if (wave < admin::Waves::kLast && !progress.at("stopped")) {
    const Json& lead = progress.at("lead");
    rows.push_back(
        {"led by", lead.is_null() ? "no router in reach; give one the bundle to go on" : cell(lead)});
  }
  const auto spaced = [](std::string step) {
    std::ranges::replace(step, '_', ' ');
    return step;
  };
  for (const auto& step : progress.at("routers").items()) {
    rows.push_back({spaced(step.key()), cell(step.value())});
    if (step.key() == "fetching")
      rows.back().back() += fmt::format(", of which the last has {}%", cell(progress.at("least_percent")));
  }
  std::string text = aligned(rows);
  for (const Json& each : progress.at("troubles"))
    text +=
        fmt::format("{}: {}: {}\n", cell(each.at("name")), spaced(each.at("step")), cell(each.at("reason")));
  return text;
}

}  // namespace

LeaseTable::LeaseTable() { add_row({"ADDRESS", "PHONE", "STATE", "LEFT", "ROUTER", "SINCE", "VIA"}); }

void LeaseTable::add(const Json& lease) { add_row(lease_row(lease)); }

// No cell has a control character.
void LeaseTable::add_row(const Row& row) {
  widths_.resize(std::max(widths_.size(), row.size()));
  for (size_t i = 0; i < row.size(); ++i) widths_[i] = std::max(widths_[i], row[i].size());
  rows_.push_back(fmt::format("{}", fmt::join(row, "\t")));
}

void LeaseTable::print() const {
  for (const std::string& row : rows_) {
    std::string text;
    size_t column = 0;
    for (const std::string_view each : os::split(row, '\t'))
      text += fmt::format("{:{}}  ", each, widths_[column++]);
    fmt::print("{}\n", text.erase(text.find_last_not_of(' ') + 1));
  }
}

std::string format_answer(const std::string& command, const std::vector<Json>& lines) {
  if (command == "status") return format_status(lines.at(0));
  if (command == "metrics") return lines.at(0).at("text");
  if (command == "ban" && !lines.empty())
    return "That phone was banned already, and is now banned anew, with this note.\n";
  if (command == "history")
    return lines.at(0).contains("borders") ? format_port(lines[0]) : format_history(lines[0]);
  if (command == "switch") {
    return fmt::format(
        "Switching now: {}. Left behind: {}. Not heard, and following on their return if they have staged "
        "it: "
        "{}.\n",
        cell(lines.at(0).at("switching")), cell(lines.at(0).at("left_behind")), cell(lines.at(0).at("down")));
  }
  if (command == "update") return format_update(lines.at(0));
  if (command == "top") return format_top(lines);
  if (command == "report") return format_report(lines.at(0));
  if (command == "trace") return format_trace(lines);
  if (command == "set") return format_set(lines.at(0));
  const std::map<std::string, std::string (*)(const Json&)> blocks{
      {"find", format_found}, {"show", format_shown}, {"settings", format_settings}};
  if (!blocks.contains(command)) return format_list(command, lines);
  std::string text;
  for (const Json& each : lines) text += (text.empty() ? "" : "\n") + blocks.at(command)(each);
  return text;
}

Json network_graph(const std::vector<Json>& lines) {
  Json graph = lines.at(0).at("graph");
  graph["nodes"] = graph["links"] = Json::array();
  for (const Json& line : lines) {
    if (line.contains("node")) graph["nodes"].push_back(line["node"]);
    if (line.contains("link")) graph["links"].push_back(line["link"]);
  }
  return graph;
}

}  // namespace tidemesh::ctl
