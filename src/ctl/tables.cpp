#include "ctl/tables.hpp"

#include <fmt/format.h>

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

std::string cell(const Json& value) {
  if (value.is_null()) return "-";
  if (value.is_boolean()) return value ? "yes" : "no";
  if (value.is_object()) return cell(value.at("address")) + "%" + cell(value.at("name"));  // a next hop
  return value.is_string() ? value.get<std::string>() : value.dump();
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

Row neighbour_row(const Json& line) {
  return {cell(line.at("at")),       cell(line.at("up")),     line.at("tidemesh") ? "tidemesh" : "babel",
          cell(line.at("cost")),     cell(line.at("rxcost")), cell(line.at("txcost")),
          span(line.at("silent_s")), cell(line.at("note"))};
}

Row route_row(const Json& line) {
  return {cell(line.at("prefix")), cell(line.at("router")), cell(line.at("seqno")), cell(line.at("metric")),
          cell(line.at("via"))};
}

Row lease_row(const Json& line) {
  Row row{cell(line.at("address")), cell(line.at("phone")), state_of(line), span(line.at("remaining_s"))};
  const Json& location = line.at("location");
  if (location.is_null() || !line.at("holder")) return row;
  row.insert(row.end(), {cell(location.at("router")), span(location.at("age_s")),
                         location.at("here") ? "here" : cell(location.at("via"))});
  return row;
}

Row conflict_row(const Json& line) {
  return {cell(line.at("kind")),  cell(line.at("address")), cell(line.at("winner")),
          cell(line.at("loser")), cell(line.at("settled")), span(line.at("age_s"))};
}

}  // namespace

std::string format_status(const Json& status) {
  std::vector<Row> rows{{"router", cell(status.at("id"))}, {"uptime", span(status.at("uptime_s"))}};
  for (const char* key : {"version", "pool", "routes", "forwarding", "ready", "routers", "neighbours",
                          "leases", "phones", "conflicts", "behind"}) {
    rows.push_back({key, cell(status.at(key))});
  }
  const std::string disk_error = status.at("disk_error");
  rows.push_back({"disk", disk_error.empty() ? "ok" : disk_error});
  if (!status.at("uplink").is_null())
    rows.push_back({"upstream", status.at("uplink") ? "working" : "failed"});
  for (const Json& each : status.at("interfaces")) {
    rows.push_back({cell(each.at("role")), cell(each.at("name")) + (each.at("up") ? " (up)" : " (down)")});
  }
  for (const Json& each : status.at("hostapd")) {
    const std::string problem = each.at("problem");
    const std::string state = !problem.empty() ? problem : each.at("attached") ? "attached" : "attaching";
    rows.push_back({"hostapd", cell(each.at("path")) + " (" + state + ")"});
  }
  std::vector<Row> counters{{"COUNTER", "VALUE"}};
  for (const auto& counter : status.at("counters").items()) {
    if (counter.value() != 0) counters.push_back({counter.key(), cell(counter.value())});
  }
  return aligned(rows) + (counters.size() > 1 ? "\n" + aligned(counters) : "");
}

std::string format_list(const std::string& command, const std::vector<Json>& lines) {
  struct Table {
    Row heading;
    Row (*row)(const Json&);
  };
  const std::map<std::string, Table> tables{
      {"neighbours", {{"NEIGHBOUR", "UP", "SPEAKS", "COST", "RX", "TX", "SILENT", "NOTE"}, neighbour_row}},
      {"routes", {{"PREFIX", "ROUTER", "SEQNO", "METRIC", "VIA"}, route_row}},
      {"leases", {{"ADDRESS", "PHONE", "STATE", "LEFT", "ROUTER", "SINCE", "VIA"}, lease_row}},
      {"conflicts", {{"KIND", "ADDRESS", "WINNER", "LOSER", "SETTLED", "AGE"}, conflict_row}}};
  const Table& table = tables.at(command);
  std::vector<Row> rows{table.heading};
  std::ranges::transform(lines, std::back_inserter(rows), table.row);
  return aligned(rows);
}

std::string format_found(const Json& lease) {
  std::vector<Row> rows{
      {"address", cell(lease.at("address"))},
      {"phone", cell(lease.at("phone"))},
      {"lease", fmt::format("{}, {} left", state_of(lease), span(lease.at("remaining_s")))}};
  if (!lease.at("holder")) return aligned(rows);
  const Json& location = lease.at("location");
  if (location.is_null()) {
    rows.push_back({"router", "unknown"});
    return aligned(rows);
  }
  rows.push_back({"router", cell(location.at("router")) + (location.at("here") ? " (this one)" : "")});
  rows.push_back({"since", fmt::format("{} ago, at version {}", span(location.at("age_s")),
                                       cell(location.at("version")))});
  if (!location.at("here"))
    rows.push_back({"next hop", location.at("via").is_null() ? "none: that router cannot be reached"
                                                             : cell(location.at("via"))});
  return aligned(rows);
}

}  // namespace tidemesh::ctl
