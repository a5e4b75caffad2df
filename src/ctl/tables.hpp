#pragma once

#include "commands/json.hpp"

// The daemon's answers, for people.
namespace tidemesh::ctl {

// Keeps only what is shown, since a district's leases as Json would not fit in a router's memory.
class LeaseTable {
 public:
  LeaseTable();
  void add(const Json& lease);
  void print() const;

 private:
  void add_row(const std::vector<std::string>& row);

  std::vector<size_t> widths_;
  std::vector<std::string> rows_;
};

std::string format_answer(const std::string& command, const std::vector<Json>& lines);
// Joins the lines of `topology` into one NetJSON object.
Json network_graph(const std::vector<Json>& lines);

}  // namespace tidemesh::ctl
