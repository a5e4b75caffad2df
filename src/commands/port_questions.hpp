#pragma once

#include "commands/answers.hpp"
#include "history/history.hpp"
#include "history/port_history.hpp"

// `history ADDRESS:PORT TIME`. An inquiry waits for no disk, so borders first say that they are searching,
// and tidemeshctl asks again.
namespace tidemesh::shell {

struct PortQuestion {
  static constexpr std::string_view kQuery = "port ";

  // Nothing unless `what` is ADDRESS:PORT. Throws std::invalid_argument if the rest is bad.
  static std::optional<PortQuestion> of(const Json& request);
  std::string query() const;

  Ipv4 address;
  uint16_t port = 0;
  WallTime time;
};

Answer port_lines(const PortQuestion& question, const Roster::List& routers, const Answers& answers);

// A border's side.
class PortAnswers {
 public:
  PortAnswers(os::EventLoop& loop, const PortHistory& ports, History& leases)
      : ports_(ports), leases_(leases), worker_(loop) {}

  Buffer answer(const std::string& query);

 private:
  static constexpr size_t kMostKept = 16;
  struct Search {
    Time done = kNever;
    PortFindings found;  // the thread's until then
    std::string error;
    std::shared_ptr<const History::Search> leases;
  };

  static Json outcome_of(const PortQuestion& question, const Search& search);

  const PortHistory& ports_;
  History& leases_;
  std::map<std::string, Search> searches_;  // by query
  os::Worker worker_;                       // last, since its jobs use the rest
};

}  // namespace tidemesh::shell
