#pragma once

#include "roaming/station.hpp"

namespace tidemesh::roaming {

// Asks phones whether they are here, and so which address they use.
class Probes {
 public:
  Probes(Context& context, access::Server& server) : context_(context), server_(server) {}

  // After `delay`, and then at growing gaps for that long.
  void begin(Station& station, Duration how_long, Duration delay = 0s);
  // For one of a crowd, whose answers would overflow the socket if they came at once.
  void begin_in_turn(Station& station);
  // Begins, or lets those that are under way go on.
  void keep_up(Station& station, Time until);
  // The router has stood still for so long, and a full socket may have dropped the answer.
  void make_up_for(Station& station, Duration stall);
  // When a phone that has until `deadline` may be said to have ignored them. That is later if this router has
  // been late, or if the phone is waiting for a lease, since it answers no probe until it has asked again.
  Time unanswered_at(const Station& station, Time deadline) const;
  static void end(Station& station);
  void once(const Station& station, Ipv4 address) { server_.ask(station.phone, address); }

 private:
  void repeat_after(Station& station, Duration delay, Duration interval);
  void repeat(Station& station, Duration interval);
  void send(const Station& station);

  Context& context_;
  access::Server& server_;
  Time next_turn_;
};

}  // namespace tidemesh::roaming
