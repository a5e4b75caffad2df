#pragma once

#include "commands/replies.hpp"
#include "commands/roster.hpp"

// Joins the answers to an inquiry with the list of routers, so that those that gave none are seen too.
namespace tidemesh::shell {

using Answers = std::map<RouterId, Buffer>;

// A router's answer for `top`.
struct Usage {
  static constexpr size_t kMostPhones = 5;
  struct Phone {
    uint32_t kbps = 0;
    Mac mac;
    std::optional<Ipv4> address;
    auto fields() { return std::tie(kbps, mac, address); }
  };

  std::optional<uint32_t> kbps;  // none if it has phones, and no reading of them
  std::vector<Phone> busiest;
  auto fields() { return std::tie(kbps, busiest); }
};

// An answer is empty if there is none. The list may be some seconds old, and lack a router that has answered.
std::vector<std::pair<Roster::Entry, Buffer>> joined(const Roster::List& routers, const Answers& answers);
// Each has the router's name, id and state, and the figures that `read` takes from its answer.
Answer lines_by_router(const Roster::List& routers, const Answers& answers,
                       std::function<Json(Reader&)> read);
Answer top_lines(const Roster::List& routers, const Answers& answers);
// A line for each router with that name or id: its line of `routers`, its links, and diagnosed().
Answer show_lines(const std::string& word, const std::optional<Prefix>& management,
                  const Roster::List& routers, const Answers& statuses);

}  // namespace tidemesh::shell
