#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <span>

#include "checks/timeline.hpp"
#include "world/record.hpp"

namespace tidemesh::lab {

// What the routers said, arranged by address and by router.
class Testimony {
 public:
  using Events = std::span<const TableEvent* const>;

  Testimony(const Scenario& scenario, const Record& record);

  // Other routing daemons say nothing.
  bool given() const { return given_; }
  bool covers(Ipv4 address) const { return given_ && record_.sampled(address); }

  // Those that any event is about, and the phones that its events name, in order.
  std::vector<Ipv4> addresses() const;
  std::span<const PhoneIndex> phones(Ipv4 address) const;

  // By router, and then by time.
  Events about(Ipv4 address) const;
  Events about(Ipv4 address, RouterIndex router) const;
  // The earliest, at any router, or null.
  template <typename Test>
  const TableEvent* first(Ipv4 address, Test test) const {
    const TableEvent* found = nullptr;
    for (const TableEvent* event : about(address)) {
      if (test(*event) && (found == nullptr || event->t < found->t)) found = event;
    }
    return found;
  }

  std::span<const Notice* const> notices(RouterIndex router) const { return notices_[router]; }
  // The router's first `ready` in that spell, or kLost. That of a daemon which is still exiting is none.
  Duration ready(RouterIndex router, const Spell& spell) const;

  // Null if the router was not running at the end.
  const TableDump* table(RouterIndex router) const { return tables_[router]; }
  std::span<const LeaseView> leases(RouterIndex router, Ipv4 address) const;

 private:
  const Record& record_;
  bool given_;
  boost::unordered_flat_map<uint32_t, std::vector<const TableEvent*>> events_;
  boost::unordered_flat_map<uint32_t, std::vector<PhoneIndex>> phones_;
  std::vector<std::vector<const Notice*>> notices_;
  std::vector<const TableDump*> tables_;
};

inline bool live(const LeaseView& lease) {
  return lease.state == LeaseView::State::firm || lease.state == LeaseView::State::tentative;
}

}  // namespace tidemesh::lab
