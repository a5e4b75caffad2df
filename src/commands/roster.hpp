#pragma once

#include "admin/admin.hpp"
#include "commands/json.hpp"
#include "commands/router_file.hpp"

namespace tidemesh::shell {

// The lasting part of a router's id, as people see it.
std::string short_id(uint32_t hardware);

// Every router that this one has heard of: the latest survey, and on disk those of earlier ones, so that a
// router stays on the list when it dies. It does nothing until it is first asked.
class Roster {
 public:
  struct Entry {
    admin::Row row;  // without `health` if it is down, or did not answer
    bool up = false;
    std::optional<WallTime> since;
    std::optional<WallTime> last_seen;
    bool shares_id = false;
  };
  // In order of name.
  struct List {
    WallTime asked;
    std::vector<Entry> entries;
    std::set<uint32_t> ids;
    std::set<uint32_t> up;
  };

  Roster(os::Disk& disk, std::string path, const admin::Admin& admin);

  // Takes in the file of a late disk or a backup.
  void poll();
  std::shared_ptr<const List> list();
  // Null if it is not known.
  Json name_of(uint32_t hardware);
  bool names_all_in_reach(uint32_t self);
  // The routers that may be running where this one cannot hear them.
  struct Missing {
    std::set<uint32_t> routers;
    bool most = false;      // at least as many as are in reach
    bool given_up = false;  // others are taken to be dead
    bool alone = false;     // no other is known at all
  };
  Missing out_of_reach() const;

 private:
  void absorb(const admin::DistrictView& view);
  void note_losses(const admin::DistrictView& view, const std::set<uint32_t>& up);

  RouterFile file_;
  const admin::Admin& admin_;
  RouterFile::Entries memory_;
  Time absorbed_ = Time::min();
};

// Null for a router with no uplink.
Json uplink_word(admin::UplinkRole role);
// The lines of `routers`, and those of `topology` for one router: its node and then its links.
Json router_line(const Roster::Entry& entry, const std::optional<Prefix>& management);
std::vector<Json> topology_lines(const Roster::Entry& entry, const Roster::List& list,
                                 const std::optional<Prefix>& management);

}  // namespace tidemesh::shell
