#pragma once

#include <atomic>

#include "procs/daemon.hpp"

// Stock Babel daemons, to compare with. They only route, so the lab does the rest for them, perfectly.
namespace tidemesh::lab::procs {

// Gives each phone a fixed address, and knows at once where it is. Any thread may call.
class Registrar {
 public:
  // Throws BadInput if the scenario needs more than this can do.
  Registrar(const Scenario& scenario, Settings settings);

  // The answer, if the frame is a DHCP request.
  std::optional<Buffer> answer(Bytes frame) const;
  // The phone is at that router, or with kNone on another machine. Gives the router that had it until now, or
  // kNone.
  RouterIndex move(PhoneIndex phone, RouterIndex to) { return places_.at(phone).exchange(to); }
  // Makes the router's kernel agree with where the phone is by now, or with where all phones are.
  void update(Board& board, RouterIndex router, PhoneIndex phone) const;
  void restore(Board& board, RouterIndex router) const;

 private:
  Ipv4 address_of(PhoneIndex phone) const { return settings_.pool.at(phone + 2); }

  const Scenario& scenario_;
  Settings settings_;
  std::vector<std::atomic<RouterIndex>> places_;
};

// The roams and joins whose phone was last at that router.
std::vector<const Step*> moves_from(const Plan& plan, RouterIndex router);

std::unique_ptr<Daemon> make_peer(const Site& site, const ProcsOptions& options, const Registrar& registrar);

}  // namespace tidemesh::lab::procs
