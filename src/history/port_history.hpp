#pragma once

#include "history/port_search.hpp"
#include "linux/io/worker.hpp"

namespace tidemesh::shell {

// Records which inner addresses use which of a border's public ports, and never where they connect to.
class PortHistory {
 public:
  static constexpr Duration kLookEvery = 2s;

  PortHistory(os::EventLoop& loop, const std::string& folder, std::chrono::days retention, const Pool& pool,
              std::function<bool()> may_erase);

  Time poll(Time now);
  // For any thread.
  PortFindings search(Ipv4 address, uint16_t port, WallTime time) const;

 private:
  void look();

  const std::chrono::days retention_;
  const Pool pool_;
  const std::function<bool()> may_erase_;
  const Time started_ = os::now();
  Time look_at_;
  // The rest is the thread's.
  HistoryFiles files_;
  std::optional<HistoryFiles::Opening> opening_;  // of the file that is being written
  std::vector<os::PortUse> uses_;                 // as it has them; connection tracking bounds them
  Time looked_;
  Time tidy_at_;
  os::Worker worker_;  // last, since its jobs use the rest
};

}  // namespace tidemesh::shell
