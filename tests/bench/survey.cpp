// Measures `tidemeshctl routers`, `topology`, `report` and `show` on the links of a generated district, in
// virtual time. Over 2,000 routers make a city. Usage: bench_survey ROUTERS [SEED [MOST_DAYS_UP]]

#include <fmt/format.h>

#include "scenario/generate.hpp"
#include "support/admin_node.hpp"

namespace tidemesh::test {
namespace {

using LinkBytes = std::map<std::pair<size_t, size_t>, int64_t>;

// Whole frames, not counting the radio's own retries. A survey sends only unicasts.
LinkBytes unicast_bytes_during(AdminNet& net, const std::function<void()>& work) {
  LinkBytes bytes;
  net.tap = [&](const Packet& packet) {
    if (packet.to != babel::kAllRouters)
      bytes[{packet.sender, router_at(packet.to)}] += 62 + packet.bytes.size();
  };
  work();
  net.tap = nullptr;
  return bytes;
}

// As large and as varied as a day's totals, and as a `status`.
Buffer made_up_answer(const std::string& query, size_t router) {
  Random random(router);
  Writer out;
  if (query == "report") {
    out.u32(1'800'000'000).varint(86'400'000).varint(random.below(200));
    out.long_varint(random.below(4'000'000'000)).long_varint(random.below(400'000'000));
    for (size_t step = 0; step < RoamTimes().counts.size(); ++step)
      out.varint(random.below(1 + (8000 >> step)));
  }
  while (query == "show" && router == 0 && out.size() < 2000) out.u8(random.next());
  return out.take();
}

// Gives the number of rows or answers.
size_t ask(AdminNet& net, size_t asker, const std::string& command) {
  using Of = admin::Inquiries::Of;
  const bool inquires = command == "report" || command == "show";
  const auto result =
      inquires ? net[asker].admin.survey.inquiries.ask(command, command == "show" ? Of::one_router : Of::all)
               : nullptr;
  const size_t rows = survey_from(net, asker, command == "topology" || command == "show").rows.size();
  while (result && !result->finished) net.run(10ms);
  return result ? result->answers.size() : rows;
}

void measure(AdminNet& net, size_t asker, const std::string& command) {
  if (command == "report" || command == "show") net.run(25s);  // so that no survey is reused
  const Time start = net.now();
  size_t rows = 0;
  LinkBytes bytes = unicast_bytes_during(net, [&] { rows = ask(net, asker, command); });
  const Duration took = net.now() - start;
  for (const auto& [link, idle] : unicast_bytes_during(net, [&] { net.run(took); })) bytes[link] -= idle;
  std::vector<int64_t> sorted;
  for (const auto& [link, count] : bytes) sorted.push_back(count);
  std::ranges::sort(sorted);
  fmt::print(
      "{:<8} from {:<5} {} rows in {:.2f} s; bytes on the median link {}, on the busiest {} ({:.2f}% of 5 "
      "s)\n",
      command, asker, rows, took / 1.0s, sorted[sorted.size() / 2], sorted.back(),
      sorted.back() * 100.0 / (5 * 250'000));
}

void run(uint32_t routers, uint64_t seed, uint32_t days) {
  const lab::Scenario scenario =
      lab::generate({.workload = "day",
                     .routers = routers,
                     .phones = 1,
                     .seed = seed,
                     .shape = routers > 2000 ? lab::Shape::city : lab::Shape::strip});
  AdminNet net(routers, seed);
  Random random(seed);
  for (size_t i = 0; i < routers; ++i) {
    Settings settings = named_settings(i);
    settings.position =
        Position::at(53.5 + scenario.routers[i].y / 111'000, 9.9 + scenario.routers[i].x / 66'000);
    // Rows compress less when each router has been up for a different time.
    const Seconds uptime(random.below(days * 86400 + 1));
    net.start(i, settings, random.below(1 << 24), uptime);
    net[i].admin.survey.inquiries.answer = [i](const std::string& query) { return made_up_answer(query, i); };
    net[i].phones = random.below(100);
  }
  for (const lab::LinkSpec& link : scenario.links) {
    net.link(link.ends[0], link.ends[1], {.delay = link.delay, .jitter = link.jitter});
    for (const int end : {0, 1}) net.wire(link.ends[end], link.ends[1 - end]).loss = link.loss[end];
  }
  net.lazy = true;
  net.run(30s);
  const auto westmost = std::ranges::min_element(scenario.routers, {}, &lab::RouterSpec::x);
  for (const size_t asker : {size_t{westmost->id}, size_t{random.below(routers)}}) {
    for (const char* command : {"routers", "topology", "report", "show"}) measure(net, asker, command);
  }
}

}  // namespace
}  // namespace tidemesh::test

int main(int argc, char** argv) try {
  if (argc < 2) return std::fputs("Usage: bench_survey ROUTERS [SEED [MOST_DAYS_UP]]\n", stderr), 2;
  tidemesh::test::run(std::stoi(argv[1]), argc > 2 ? std::stoi(argv[2]) : 1,
                      argc > 3 ? std::stoi(argv[3]) : 30);
} catch (const std::exception& error) {
  std::fprintf(stderr, "bench_survey: %s\n", error.what());
  return 1;
}
