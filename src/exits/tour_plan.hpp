#pragma once

#include "core/exit_tables.hpp"

namespace tidemesh::exits {

// The borders that concern one phone in one family. They are all that its plan depends on.
struct Prospect {
  std::optional<ExitId> home;   // for a new datagram flow
  std::optional<ExitId> opens;  // for a new connection, if there is a home
  bool opens_has_no_datagrams = false;
  std::vector<ExitId> attended;    // listed and live
  std::vector<ExitId> unattended;  // likewise, but only their kernels are at work
  // The routes of those may be out of date, and probes have tried only the way from this border and back.
  std::optional<ExitId> relay;
  std::vector<ExitId> unlisted;  // they may have a flow all the same, the likeliest first
  std::vector<ExitId> starting;  // a tour to one is lost, so a flow that no other has waits
  std::vector<ExitId> awaited;
  bool lists_every_border = false;
  std::optional<ExitId> lowest;  // by id, of all that keep flows
  bool alone = false;            // the district has one border
};

// The tour begins at home, and leaves out no listed border that is live. It has no revision yet.
Stops plan_tour(const Prospect& prospect);

}  // namespace tidemesh::exits
