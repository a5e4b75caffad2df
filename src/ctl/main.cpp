#include <CLI/CLI.hpp>
#include <thread>

#include "backup/restore.hpp"
#include "commands/client.hpp"
#include "ctl/report.hpp"
#include "ctl/signer.hpp"
#include "ctl/tables.hpp"
#include "ctl/updates.hpp"
#include "daemon/operator_key.hpp"

namespace {

using namespace tidemesh;

struct Options {
  std::string socket = "/run/tidemesh/control";
  bool json = false;
  std::string operator_key;  // the path of the secret
  Json request;
  ctl::BundleOrder bundle;
};

void flush_output() { os::check(std::fflush(stdout), "cannot write the answer"); }

void print_event(const Json& line) {
  if (line.contains("dropped")) fmt::print("({} events were dropped)\n", line["dropped"].dump());
  if (!line.contains("kind")) return;
  fmt::print("{} {}\n", line.at("time").get<std::string>(), describe_event(line));
}

// Returns the exit status.
int print_answer(const Options& options, const std::vector<Json>& lines) {
  const std::string command = options.request["command"];
  const bool single = command == "status" || command == "metrics" || command == "history" ||
                      command == "switch" || command == "admit" || command == "unadmit" ||
                      command == "captive" || command == "report" || command == "set";
  if (command == "topology") {
    fmt::print("{}\n", ctl::network_graph(lines).dump(options.json ? -1 : 2));
  } else if (options.json || command == "captive") {
    fmt::print("{}\n", (single ? lines.at(0) : Json(lines)).dump());
  } else {
    fmt::print("{}", ctl::format_answer(command, lines));
  }
  flush_output();
  if ((command == "find" || command == "trace") && lines.empty())
    throw std::runtime_error("no lease is known for " + options.request["what"].get<std::string>());
  const auto holds = [](const Json& lease) { return lease.at("holder") == true; };
  const auto names_one = [](const Json& lease) {
    return lease.at("when") == "then" && !lease.at("phone").is_null();
  };
  const auto left_out = [](const Json& router) { return router.contains("left_out"); };
  const auto answered = [](const Json& router) { return !router.at("status").is_null(); };
  const bool failed = (command == "enrol" && std::ranges::any_of(lines, left_out)) ||
                      (command == "set" && lines.at(0).contains("refused")) ||
                      (command == "show" && std::ranges::none_of(lines, answered)) ||
                      (command == "find" && std::ranges::none_of(lines, holds)) ||
                      (command == "trace" && lines.back().at("outcome") != "delivers") ||
                      (command == "history" && lines.at(0).value("phone", Json()).is_null() &&
                       std::ranges::none_of(lines.at(0).value("leases", Json()), names_one));
  return failed ? 1 : 0;
}

int update(const Options& options) {
  if (options.request.contains("what")) {
    const Json taken = ctl::give_bundle(options.request["what"], options.socket);
    fmt::print("{}\n", options.json ? taken.dump()
                                    : "The update has begun. `tidemeshctl update` shows its progress.");
    return 0;
  }
  std::vector<Json> routers;
  shell::ask(shell::reach_daemon(options.socket), {{"command", "routers"}}, [&](const Json& line) {
    routers.push_back({{"name", line.at("name")},
                       {"version", line.at("version")},
                       {"update", line.value("update", Json())}});
  });
  const Json progress = ctl::update_progress(routers);
  fmt::print("{}", options.json ? progress.dump() + '\n'
                                : ctl::format_answer("update", std::vector<Json>(1, progress)));
  flush_output();
  return !progress.is_null() && progress.at("stopped") == true ? 1 : 0;
}

std::vector<Json> settings_of(const Options& options) {
  std::vector<Json> lines;
  const Json request{{"command", "show"}, {"what", options.request["what"]}};
  shell::ask(shell::reach_daemon(options.socket), request, [&](const Json& router) {
    if (router.at("status").is_null()) throw std::runtime_error("that router did not answer");
    lines.push_back({{"name", router.at("name")},
                     {"id", router.at("id")},
                     {"settings", router.at("status").at("settings")}});
  });
  return lines;
}

int list_leases(const Options& options) {
  ctl::LeaseTable table;
  bool first = true;
  shell::ask(shell::reach_daemon(options.socket), options.request, [&](const Json& lease) {
    options.json ? fmt::print("{}{}", std::exchange(first, false) ? '[' : ',', lease.dump())
                 : table.add(lease);
  });
  options.json ? fmt::print("{}]\n", first ? "[" : "") : table.print();
  flush_output();
  return 0;
}

int run(Options options) {
  const std::string command = options.request["command"];
  if (command == "update") return update(options);
  if (command == "bundle") {
    if (options.operator_key.empty()) throw std::invalid_argument("a bundle needs --operator-key FILE");
    ctl::write_bundle(options.bundle, shell::read_operator_key(options.operator_key));
    return 0;
  }
  if (command == "restore") {
    using enum backup::IfForeign;
    backup::restore(options.request["what"], options.socket,
                    options.request.contains("take_id") ? all
                    : options.request.contains("force") ? all_but_the_id
                                                        : refuse);
    return 0;
  }
  if (command == "new-operator-key") {
    fmt::print("operator_key = \"{}\"\n", to_hex(shell::make_operator_key(options.request["what"])));
    flush_output();
    return 0;
  }
  if (command == "enrol" || command == "revoke" || command == "set") {
    if (options.operator_key.empty()) throw std::invalid_argument(command + " needs --operator-key FILE");
    const ctl::Signer signer(options.socket, options.operator_key);
    if (command == "set") return print_answer(options, signer.set(options.request));
    const auto routers = options.request.value("routers", std::vector<std::string>());
    return print_answer(options, command == "enrol"
                                     ? signer.enrol(routers)
                                     : signer.revoke(routers, options.request.contains("force")));
  }
  if (!options.operator_key.empty() && (command == "ban" || command == "unban" || command == "switch"))
    return print_answer(options, ctl::Signer(options.socket, options.operator_key).order(options.request));
  if (command == "settings") return print_answer(options, settings_of(options));
  if (command == "find") options.request["exits"] = true;
  // Names may have to be gathered, which a script that reads ids does not need.
  if (!options.json &&
      (command == "routes" || command == "leases" || command == "find" || command == "trace"))
    options.request["names"] = true;
  if (command == "leases") return list_leases(options);
  std::vector<Json> lines;
  shell::ask(shell::reach_daemon(options.socket), options.request, [&](Json line) {
    if (command != "monitor") return lines.push_back(std::move(line));
    options.json ? fmt::print("{}\n", line.dump()) : print_event(line);
    flush_output();
  });
  for (int wait = 0; command == "history" && lines.at(0).value("searching", false) && wait < 60; ++wait) {
    std::this_thread::sleep_for(1s);
    shell::ask(shell::reach_daemon(options.socket), options.request,
               [&](Json line) { lines[0] = std::move(line); });
  }
  if (command == "report") lines.assign(1, ctl::sum_report(lines));
  return print_answer(options, lines);
}

void declare_bundle(CLI::App& app, ctl::BundleOrder& order) {
  CLI::App* bundle = app.add_subcommand("bundle", "Sign packages and settings for an update");
  bundle->add_option("file", order.file, "The file to make, such as 0.5.1.bundle")->required();
  bundle
      ->add_option("packages", order.packages,
                   "For each processor a .deb, .ipk or .tar.gz, or tidemeshd itself")
      ->required()
      ->check(CLI::ExistingFile);
  bundle->add_option("--settings", order.settings, "Keys that override each router's tidemesh.toml");
  bundle->add_option("--trial", order.trial_s, "For how many seconds a router tries the update")
      ->check(CLI::Range(1, 86400))
      ->capture_default_str();
}

void declare_commands(CLI::App& app, Json& request) {
  const auto text = [&](CLI::App* command, const char* key, const char* help) {
    return command->add_option_function<std::string>(
        key, [&request, key](const std::string& value) { request[key] = value; }, help);
  };
  app.add_subcommand("status", "This router's state and counters");
  app.add_subcommand("neighbours", "Routers in range, and the cost of each link")->alias("neighbors");
  app.add_subcommand("routes", "Routes to routers and prefixes");
  app.add_subcommand("leases", "Every lease in the district, and where its phone is");
  app.add_subcommand("conflicts", "Duplicate addresses and cloned MACs");
  app.add_subcommand("metrics", "Metrics in Prometheus's format");
  app.add_subcommand("routers", "Every router that this one has heard of, and whether it still does");
  text(app.add_subcommand("forget", "Take a router that is not heard off this router's list"), "what",
       "Its name or id")
      ->required();
  CLI::App* report =
      app.add_subcommand("report", "The district's visitors, bytes and roams, and what is missing");
  text(report, "what", "A day in UTC: today, yesterday (the default), or a date such as 2027-01-05");
  text(report, "until", "A later day, to sum all from the first to that");
  text(app.add_subcommand("show",
                          "Any router's radios, links and faults, and the likeliest cause of bad service"),
       "what", "Its name or id")
      ->required();
  text(app.add_subcommand("settings", "Any router's settings in force, and where each came from"), "what",
       "Its name or id")
      ->required();
  CLI::App* set = app.add_subcommand("set", "Change settings at every router, with no restart");
  set->add_option_function<std::vector<std::string>>(
         "settings", [&](const auto& words) { request["settings"] = words; },
         "KEY=VALUE as in tidemesh.toml, or KEY= to take one back")
      ->required();
  set->add_option_function<std::string>(
      "--on", [&](const std::string& pattern) { request["on"] = pattern; },
      "Only at routers with such a name, as 'pier-*'");
  app.add_subcommand("top", "The phones and routers that use the most");
  app.add_subcommand("topology", "Routers and links, as a NetJSON NetworkGraph");
  text(app.add_subcommand("find", "Where a phone is, since when, and which borders it leaves by"), "what",
       "An IP or MAC address")
      ->required();
  text(app.add_subcommand("trace", "The path to a phone, on to the internet and back, and where it fails"),
       "what", "An IP or MAC address")
      ->required();
  CLI::App* ban = app.add_subcommand("ban", "Shut a phone out of the whole district");
  text(ban, "what", "A MAC address")->required();
  text(ban, "note", "Why, for the list of bans");
  text(app.add_subcommand("unban", "Lift a ban"), "what", "A MAC address")->required();
  app.add_subcommand("bans", "The phones that are banned");
  CLI::App* admit = app.add_subcommand("admit", "Let a phone past the portal, in the whole district");
  text(admit, "what", "An IP or MAC address")->required();
  text(admit, "length", "For how long from now, such as 90m or 7d; the default is 24h");
  text(app.add_subcommand("unadmit", "End a phone's admission now"), "what", "An IP or MAC address")
      ->required();
  app.add_subcommand("admissions", "The phones that are admitted, and for how long");
  text(app.add_subcommand("captive", "Whether a phone must visit the portal, as the JSON of RFC 8908"),
       "what", "An IP or MAC address")
      ->required();
  CLI::App* history = app.add_subcommand("history", "Who had an address, or a public port, at some time");
  text(history, "what", "An IP or MAC address, or a border's ADDRESS:PORT")->required();
  text(history, "time", "Such as 2027-01-05T14:03:00Z; the default is now");
  text(history, "until", "A later time, to ask about all between the two");
  CLI::App* order = app.add_subcommand("switch", "Have every router switch to the change that it has staged");
  text(order, "what", "The label that was given to tidemeshd --stage")->required();
  order->add_flag_callback(
      "--force", [&] { request["force"] = true; }, "Even if some routers are not ready");
  text(app.add_subcommand("update", "Update every router from a bundle, or show the progress"), "what",
       "A bundle, or - for one on standard input");
  CLI::App* restore = app.add_subcommand("restore", "Merge a backup of state_dir into this router");
  text(restore, "what", "A folder, a tar file, or - for a tar file on standard input")->required();
  restore->add_flag_callback(
      "--force", [&] { request["force"] = true; }, "Even if another router made it; the id is then left out");
  restore->add_flag_callback(
      "--take-id", [&] { request["take_id"] = true; },
      "The same, but take the id too, unless its router is running");
  text(app.add_subcommand("new-operator-key",
                          "Make the operator's secret, and print the line for tidemesh.toml"),
       "what", "The file to make, which belongs on no router")
      ->required();
  const auto routers = [&](CLI::App* command, const char* help) {
    return command->add_option_function<std::vector<std::string>>(
        "routers", [&request](const auto& words) { request["routers"] = words; }, help);
  };
  routers(app.add_subcommand("enrol", "Sign routers' keys, and list those with an uplink as borders"),
          "Their ids; the default is all that are new");
  CLI::App* revoke = app.add_subcommand("revoke", "Shut routers out, by sending all others a new key");
  routers(revoke, "Their ids or names")->required();
  revoke->add_flag_callback(
      "--force", [&] { request["force"] = true; }, "Even if some others are not enrolled");
  CLI::App* monitor = app.add_subcommand("monitor", "Print events as they happen");
  monitor
      ->add_option_function<std::vector<std::string>>(
          "--kinds", [&](const auto& kinds) { request["kinds"] = kinds; },
          "Only these, such as lease,conflict")
      ->delimiter(',');
  monitor->add_option_function<uint32_t>(
      "--sample", [&](uint32_t sample) { request["sample"] = sample; }, "Follow one address in N");
}

// CLI11 names a missing argument by its key in the request, and takes an unknown command for a missing one.
std::string explain(const CLI::App* app, const CLI::Error& error) {
  const std::vector<CLI::App*> commands = app->get_subcommands();
  if (commands.empty() && !app->remaining().empty())
    return fmt::format("tidemeshctl: {} is no command or option; --help lists them\n",
                       app->remaining().front());
  if (!commands.empty() && error.get_name() == "RequiredError") {
    for (const CLI::Option* option : commands.front()->get_options()) {
      if (option->get_required() && option->empty())
        return fmt::format("tidemeshctl: {} needs an argument: {}\n", commands.front()->get_name(),
                           option->get_description());
    }
  }
  return CLI::FailureMessage::simple(app, error);
}

}  // namespace

int main(int argc, char** argv) try {
  Options options;
  CLI::App app("Asks a tidemesh router what it knows.", "tidemeshctl");
  app.require_subcommand(1)->fallthrough();
  app.failure_message(explain);
  app.set_version_flag("--version", "tidemeshctl " TIDEMESH_VERSION);
  app.add_option("-s,--socket", options.socket, "The daemon's control socket")->capture_default_str();
  app.add_flag("--json", options.json, "Print JSON");
  app.add_option("--operator-key", options.operator_key,
                 "The operator's secret file, for commands that sign");
  declare_commands(app, options.request);
  declare_bundle(app, options.bundle);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }
  options.request["command"] = app.get_subcommands().front()->get_name();
  return run(options);
} catch (const std::invalid_argument& error) {
  os::log("tidemeshctl: {}", error.what());
  return 2;
} catch (const std::exception& error) {
  os::log("tidemeshctl: {}", error.what());
  return 1;
}
