#include "procs/load.hpp"

#include <unistd.h>

#include <algorithm>
#include <sstream>

namespace tidemesh::lab::procs {

Reading read_machine(const std::vector<int>& cpus) {
  Reading reading{.at = monotonic_now(), .lab = cpu_time(CLOCK_PROCESS_CPUTIME_ID)};
  const Duration tick = Duration(1s) / sysconf(_SC_CLK_TCK);
  std::istringstream lines(read_file("/proc/stat"));
  std::string line;
  std::getline(lines, line);  // the sum of all cores
  while (std::getline(lines, line) && line.starts_with("cpu")) {
    std::istringstream words(line.substr(3));
    int cpu = 0;
    std::array<int64_t, 8> ticks{};  // user, nice, system, idle, iowait, irq, softirq and steal
    words >> cpu;
    for (int64_t& count : ticks) words >> count;
    if (!std::ranges::binary_search(cpus, cpu)) continue;
    reading.idle += tick * (ticks[3] + ticks[4]);
    reading.stolen += tick * ticks[7];
  }
  return reading;
}

std::vector<Load> loads_of(size_t cores, std::span<const Reading> readings,
                           std::span<const Duration> carrying, std::span<const DaemonLoad> daemons) {
  std::vector<Load> loads;
  for (size_t second = 0; second + 1 < readings.size(); ++second) {
    const Reading& from = readings[second];
    const Reading& to = readings[second + 1];
    const std::chrono::duration<double> span = std::max<Duration>(to.at - from.at, 1us);
    Load& load = loads.emplace_back(
        Load{.stolen = (to.stolen - from.stolen) / span, .idle = (to.idle - from.idle) / span});
    if (second < carrying.size()) load.frames = carrying[second] / 1.0s;
    load.chores = std::max(0.0, (to.lab - from.lab) / span - load.frames);
    std::vector<Duration> waits;
    for (const auto& [router, seconds] : daemons) {
      if (second >= seconds.size() || seconds[second].turns == 0) continue;
      const CpuUse& use = seconds[second];
      load.daemons += use.running / 1.0s;
      load.turns += use.turns;
      waits.push_back(use.waiting);
      if (use.waiting < load.wait_max) continue;
      load.wait_max = use.waiting;
      load.hungriest = router;
      load.hungriest_ran = use.running;
    }
    load.others = std::max(0.0, cores - load.daemons - load.frames - load.chores - load.idle - load.stolen);
    if (waits.empty()) continue;
    std::ranges::sort(waits);
    load.wait_p50 = waits[waits.size() / 2];
    load.wait_p90 = waits[waits.size() * 9 / 10];
  }
  return loads;
}

}  // namespace tidemesh::lab::procs
