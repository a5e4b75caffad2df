#pragma once

#include "roaming/station.hpp"

namespace tidemesh::roaming {

// Asks phones whether they are here, and so which address they use.
class Probes {
 public:
  Probes(Context& context, access::Server& server) : context_(context), server_(server) {}

  // At once, and then at growing gaps for that long.
  void begin(Station& station, Duration how_long);
  static void end(Station& station);
  void once(const Station& station, Ipv4 address) { server_.ask(station.phone, address); }

 private:
  void repeat(Station& station, Duration interval);

  Context& context_;
  access::Server& server_;
};

}  // namespace tidemesh::roaming
