#pragma once

#include "commands/answers.hpp"
#include "daemon/config.hpp"

// A daemon's side of `set`. tidemeshctl asks it once before it signs, and then until the routers have
// answered.
namespace tidemesh::shell {

class SetOrder {
 public:
  static constexpr std::string_view kQuery = "set ";

  // Throws std::invalid_argument if the request is bad.
  SetOrder(const records::RecordSet& records, const Json& request);

  // Counts the routers that will follow it. "idle" says why one of its values would hold nowhere, and "error"
  // why it is not to be signed at all.
  Json check(const Config& config, const Roster::List& routers) const;

  // For a request that says when it was signed.
  std::string query(const Json& request) const;
  static std::pair<Duration, size_t> read_query(std::string_view query);
  // Those counts, and a list for each fate but "taken" that any router in reach has.
  Json fates(const Roster::List& routers, const Answers& answers) const;

 private:
  std::set<uint32_t> followers(const Roster::List& routers, Json& reach) const;

  std::vector<records::SingleSetting> fresh_;
  records::DistrictSettings district_;
};

}  // namespace tidemesh::shell
