#pragma once

#include "commands/admission_commands.hpp"
#include "commands/history_command.hpp"
#include "commands/past_neighbours.hpp"
#include "commands/port_questions.hpp"
#include "commands/replies.hpp"
#include "commands/report.hpp"
#include "commands/trace_lines.hpp"
#include "daemon/bans.hpp"
#include "daemon/config.hpp"
#include "linux/airwaves.hpp"
#include "router/router.hpp"
#include "upgrade/hold_watch.hpp"

namespace tidemesh::shell {

// The operator's requests that concern the whole district, and what this router keeps on disk for them.
class OperatorCommands {
 public:
  OperatorCommands(const Config& config, const Hold& hold, Router& router, os::EventLoop& loop,
                   os::Disk& disk, std::function<void(Mac phone, bool banned)> enforce_ban);

  // Nothing if the command is not one of these. A bad request throws std::invalid_argument.
  std::optional<Reply> on_request(const std::string& command, const Json& request);
  // Holds a reply back until the routers that it may mention have names.
  Reply with_names(const Reply& reply);
  // Asks each lease's router for its phone's exits, and answers with the leases and those.
  Reply with_exits(const std::vector<LeaseView>& leases, std::function<Answer(std::vector<Json>)> answer);
  void on_event(const Event& event);
  Time poll();
  // Before a stop. It waits for the disk.
  void save_all() {
    record_files_.save_all();
    past_neighbours_.hurry();
    bookkeeper_.save();
  }

  // For an IPv4 address, IPv6 address or MAC address.
  std::vector<LeaseView> find(const std::string& what) const;
  Json name_of(RouterId id);
  bool banned(Mac phone) const { return bans_.all().contains(phone); }
  bool hold_found_late() const { return hold_.last(os::now()).found_late; }
  void add_to_status(Json& status);
  // For Prometheus, over HTTP.
  Reply targets(const Prefix& management, uint16_t port);

  // For other routers' `show`, `set` and `top`.
  std::function<Json(Duration signed_at, size_t count)> fate_of_set;
  std::function<Json()> whole_status;
  const os::Airwaves* airwaves = nullptr;

 private:
  admin::Admin& admin() { return router_.admin(os::now()); }
  std::optional<Ipv4> address_in(const std::string& what) const;
  // Holds the answer back until the lasting records, as they are now, are synced. If that fails, it says so
  // instead.
  Reply once_saved(Answer answer);
  Reply surveyed(bool links, std::function<Answer()> make);
  // Puts the query to the district, and surveys it meanwhile.
  Reply inquire(const std::string& query, admin::Inquiries::Of whom,
                std::function<Answer(const Roster::List&, const Answers&)> make);
  Usage usage() const;
  Buffer answer_to(const std::string& query);
  Reply report(const Json& request);
  Reply show(const std::string& word);
  Answer routers();
  Answer topology();
  Reply trace(const std::string& what);
  TraceLines lines_of(const admin::Trace& trace, Mac phone);
  // Or only drafts it, if the operator must sign.
  Reply give_order(const Json& request, Json answer, const std::function<void()>& give);
  Reply records_once_caught_up(const Json& request);
  Reply take_signed_order(const Json& request);
  Reply set(const Json& request);
  Reply ban(const Json& request);
  Answer list_bans() const;
  Reply history(const Json& request);
  Reply switch_all(const Json& request);

  const Config& config_;
  HoldWatch hold_;
  Router& router_;
  os::Disk& disk_;
  const RouterId id_;
  Roster roster_;
  PastNeighbours past_neighbours_;
  Bookkeeper bookkeeper_;
  RecordFiles record_files_;
  Bans bans_;
  AdmissionCommands admissions_;
  std::optional<History> history_;
  std::optional<PortHistory> ports_;
  std::optional<PortAnswers> port_answers_;
  Time remove_history_at_;
  std::string completed_switch_;  // as last saved
  bool turned_away_ = false;      // as a border, when last logged
};

}  // namespace tidemesh::shell
