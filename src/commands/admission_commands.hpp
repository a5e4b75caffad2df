#pragma once

#include "commands/record_files.hpp"
#include "commands/replies.hpp"
#include "router/router.hpp"

namespace tidemesh::shell {

// What a portal asks of its router. docs/portal.md describes the commands.
class AdmissionCommands {
 public:
  // `find` gives the leases of an IP or MAC address.
  AdmissionCommands(Router& router, RecordFiles& files, const std::string& portal_page,
                    std::function<std::vector<LeaseView>(const std::string&)> find)
      : router_(router), files_(files), portal_page_(portal_page), find_(std::move(find)) {}

  // Nothing if the command is not one of these. A bad request throws std::invalid_argument.
  std::optional<Reply> on_request(const std::string& command, const Json& request);

 private:
  struct Visitor {
    Mac phone;
    std::optional<RouterId> router;
  };

  std::optional<Visitor> visitor_at(const std::string& what) const;
  // Runs `act` once this router knows who that is. If it `needs_admission`, one that may yet come is awaited.
  Reply once_known(const std::string& what, bool needs_admission, std::function<Reply(const Visitor&)> act);
  Reply admit(const Visitor& visitor, Seconds length);
  Answer captive(Mac phone) const;
  Answer list() const;

  Router& router_;
  RecordFiles& files_;
  const std::string& portal_page_;
  const std::function<std::vector<LeaseView>(const std::string&)> find_;
};

}  // namespace tidemesh::shell
