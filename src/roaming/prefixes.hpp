#pragma once

#include "roaming/station.hpp"
#include "table/readiness.hpp"

namespace tidemesh::roaming {

// Decides when a phone is told its IPv6 prefix, and when one with no DHCP is asked for the prefix that it
// has.
class Prefixes {
 public:
  Prefixes(Context& context, const table::Readiness& readiness, access::Server& server)
      : context_(context), readiness_(readiness), server_(server) {}

  // Gives the time at which to do so again, as the other two do.
  Time review(Station& station);

 private:
  Time ask_unleased(Station& station);
  Time welcome(Station& station);

  Context& context_;
  const table::Readiness& readiness_;
  access::Server& server_;
};

}  // namespace tidemesh::roaming
