#pragma once

#include <map>

#include "roaming/host_routes.hpp"

namespace tidemesh::roaming {

// Locations do not cross a stock Babel router, and it passes on a phone's new route only if that is better
// than the old. So where there are such routers, quiet phones are asked whether they are here. The route of
// one that does not answer becomes a last resort, which costs a sleeper nothing.
class RollCall {
 public:
  struct Phones {
    std::function<Time(Mac phone)> heard;
    std::function<Time(Mac phone)> arrived;
    std::function<void(Mac phone, Ipv4 address)> ask;
    // It does not answer, and another router announces its address.
    std::function<void(Ipv4 address)> on_gone;
  };

  RollCall(Context& context, HostRoutes& routes, Phones phones);

  // For as long as the address is delivered here.
  void add(Ipv4 address, Mac phone);
  void remove(Ipv4 address) { guests_.erase(address); }

 private:
  struct Guest {
    Mac phone;
    Time came;
    Time asked = Time::min();
    int unanswered = 0;
    bool doubted = false;
  };

  void call();
  void call(Ipv4 address, Guest& guest);

  Context& context_;
  HostRoutes& routes_;
  Phones phones_;
  std::map<Ipv4, Guest> guests_;
  bool needed_ = false;
  Time next_look_ = Time::min();
  Timer round_;
};

}  // namespace tidemesh::roaming
