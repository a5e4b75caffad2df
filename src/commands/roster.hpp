#pragma once

#include "admin/admin.hpp"
#include "commands/json.hpp"
#include "commands/router_file.hpp"

namespace tidemesh::shell {

// The lasting part of a router's id, as people see it.
std::string short_id(uint32_t hardware);
bool is_id(const std::string& word, uint32_t hardware);

// Every router that this one has heard of: the latest survey, and on disk those of earlier ones, so that a
// router stays on the list when it dies. It does nothing until it is first asked.
class Roster {
 public:
  struct Entry {
    admin::Row row;                 // without `health` if it did not answer
    bool up = false;                // there is a route to it
    std::optional<WallTime> since;  // it started, or was last heard
    std::optional<WallTime> last_seen;
    bool shares_id = false;
    bool other_operator = false;  // it has another operator_key than this router
  };
  // In order of name.
  struct List {
    WallTime asked;
    std::map<uint32_t, std::string> border_names;
    std::vector<Entry> entries;
    std::set<uint32_t> ids;
    std::set<uint32_t> up;
    std::map<uint32_t, size_t> answered;  // their places in `entries`
  };

  Roster(os::Disk& disk, const std::string& state_dir, const admin::Admin& admin);

  void poll(Time now);
  std::shared_ptr<const List> list();
  // Null if it is not known.
  Json name_of(uint32_t hardware);
  bool names_all_in_reach(uint32_t self);
  // Those in reach and those not heard, without asking anyone.
  std::set<uint32_t> known() const;
  // Takes a router that is not heard off the list, until there is a route to it again. A bad name or id
  // throws std::invalid_argument.
  os::Disk::Receipt forget(const std::string& word, const std::string& own_name);

 private:
  void note_returns();
  void review_forgotten();
  void absorb(const admin::DistrictView& view);
  void note_losses(const admin::DistrictView& view, const std::set<uint32_t>& up);

  RouterFile file_;
  RouterFile forgotten_file_;
  const admin::Admin& admin_;
  RouterFile::Entries memory_;
  // Their neighbours go on reporting them, so each is kept for as long as that may last.
  RouterFile::Entries forgotten_;
  Time review_at_;
  Time absorbed_ = Time::min();
};

// Null for a router with no uplink.
Json uplink_word(admin::UplinkRole role);
// For Prometheus's HTTP discovery.
Json targets_of(const Roster::List& list, const Prefix& management, uint16_t port);
// The lines of `routers`, and those of `topology` for one router: its node and then its links.
Json load_line(const std::optional<admin::Load>& load);
Json router_line(const Roster::Entry& entry, const Roster::List& list,
                 const std::optional<Prefix>& management);
std::vector<Json> topology_lines(const Roster::Entry& entry, const Roster::List& list,
                                 const std::optional<Prefix>& management);

}  // namespace tidemesh::shell
