#pragma once

#include "commands/answers.hpp"
#include "history/daily_totals.hpp"

namespace tidemesh::shell {

// Keeps this router's daily totals, and gives its part of a `report`.
class Bookkeeper {
 public:
  Bookkeeper(os::Disk& disk, const std::string& state_dir, const Context& context, std::string access);

  void poll(Time now);
  void save();
  // Since this was made.
  Totals reading();
  Buffer answer(const std::string& query);

 private:
  void count(Time now);
  void merge(Bytes file);

  os::Disk& disk_;
  const std::string path_;
  const Context& context_;
  const std::string access_;
  const Time began_ = os::now();
  DailyTotals days_;
  Totals bytes_;
  Totals on_interface_;
  Day today_ = std::chrono::floor<std::chrono::days>(wall_now());
  Time due_;
  Time save_at_;
};

// The days that a `report` is about.
struct Period {
  static constexpr std::string_view kQuery = "report ";

  // A bad request throws std::invalid_argument.
  static Period of(const Json& request, Day today);
  std::string query() const;

  Day first;
  Day last;
};

// The period, and then a line for each router.
Answer report_lines(Period period, WallTime asked, const Roster::List& routers, const Answers& answers);

}  // namespace tidemesh::shell
