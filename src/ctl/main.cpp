#include <CLI/CLI.hpp>
#include <ctime>

#include "ctl/tables.hpp"
#include "linux/io/system.hpp"

namespace {

using namespace tidemesh;

struct Options {
  std::string socket = "/run/tidemesh/control";
  bool json = false;
  Json request;
};

// Calls `each` with every line before the end. Throws std::invalid_argument if the request is refused.
void ask(const Options& options, const std::function<void(Json)>& each) {
  const os::Fd socket(os::check(::socket(AF_UNIX, SOCK_STREAM, 0), "cannot open a socket"));
  const timeval patience{.tv_sec = 10};
  os::set_option(socket, SOL_SOCKET, SO_SNDTIMEO, patience);
  if (options.request["command"] != "monitor") os::set_option(socket, SOL_SOCKET, SO_RCVTIMEO, patience);
  os::check(os::connect_to(socket, os::unix_address(options.socket)),
            "cannot reach tidemeshd at " + options.socket);
  os::write_all(socket,
                os::bytes_of(options.request.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n'),
                "cannot ask tidemeshd");

  std::string unread;
  std::array<char, 16384> block;
  while (const size_t count =
             os::check(read(socket.get(), block.data(), block.size()), "tidemeshd does not answer")) {
    unread.append(block.data(), count);
    for (size_t end = 0; (end = unread.find('\n')) != std::string::npos; unread.erase(0, end + 1)) {
      Json line = Json::parse(unread.substr(0, end));
      if (line.contains("error")) throw std::invalid_argument(line["error"]);
      if (line.contains("end")) return;
      each(std::move(line));
    }
  }
  throw std::runtime_error("tidemeshd closed the connection");
}

void print_event(const Json& line) {
  if (line.contains("dropped")) fmt::print("({} events were dropped)\n", line["dropped"].dump());
  if (!line.contains("kind")) return;
  const std::chrono::duration<double> age =
      os::now().time_since_epoch() - std::chrono::duration<double>(line["t"].get<double>());
  const auto wall = std::chrono::floor<std::chrono::milliseconds>(
      std::chrono::system_clock::now().time_since_epoch() - age);
  const std::time_t second = wall / 1s;
  const std::tm& local = *std::localtime(&second);
  fmt::print("{:02}:{:02}:{:02}.{:03} {}\n", local.tm_hour, local.tm_min, local.tm_sec, wall.count() % 1000,
             describe_event(line));
}

int run(const Options& options) {
  const std::string command = options.request["command"];
  std::vector<Json> lines;
  ask(options, [&](Json line) {
    if (command != "monitor") return lines.push_back(std::move(line));
    options.json ? fmt::print("{}\n", line.dump()) : print_event(line);
    std::fflush(stdout);
  });
  if (options.json) {
    fmt::print("{}\n", (command == "status" || command == "metrics" ? lines.at(0) : Json(lines)).dump());
  } else if (command == "status") {
    fmt::print("{}", ctl::format_status(lines.at(0)));
  } else if (command == "metrics") {
    fmt::print("{}", lines.at(0).at("text").get<std::string>());
  } else if (command == "find") {
    for (const Json& lease : lines)
      fmt::print("{}{}", &lease == lines.data() ? "" : "\n", ctl::format_found(lease));
  } else {
    fmt::print("{}", ctl::format_list(command, lines));
  }
  if (command == "find" && lines.empty())
    throw std::runtime_error("no lease is known for " + options.request["what"].get<std::string>());
  return 0;
}

}  // namespace

int main(int argc, char** argv) try {
  Options options;
  CLI::App app("Asks a tidemesh router what it knows.", "tidemeshctl");
  app.require_subcommand(1)->fallthrough();
  app.set_version_flag("--version", "tidemeshctl " TIDEMESH_VERSION);
  app.add_option("-s,--socket", options.socket, "The daemon's control socket")->capture_default_str();
  app.add_flag("--json", options.json, "Print JSON");
  app.add_subcommand("status", "This router's state and counters");
  app.add_subcommand("neighbours", "Routers in range, and the cost of each link")->alias("neighbors");
  app.add_subcommand("routes", "Routes to routers and prefixes");
  app.add_subcommand("leases", "Every lease in the district, and where its phone is");
  app.add_subcommand("conflicts", "Duplicate addresses and cloned MACs");
  app.add_subcommand("metrics", "Metrics in Prometheus's format");
  app.add_subcommand("find", "Where a phone is, since when, and by which next hop")
      ->add_option_function<std::string>(
          "what", [&](const std::string& what) { options.request["what"] = what; }, "An IP or MAC address")
      ->required();
  CLI::App* monitor = app.add_subcommand("monitor", "Print events as they happen");
  monitor
      ->add_option_function<std::vector<std::string>>(
          "--kinds", [&](const auto& kinds) { options.request["kinds"] = kinds; },
          "Only these, such as lease,conflict")
      ->delimiter(',');
  monitor->add_option_function<uint32_t>(
      "--sample", [&](uint32_t sample) { options.request["sample"] = sample; }, "Follow one address in N");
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
