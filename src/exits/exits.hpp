#pragma once

#include "exits/clients.hpp"
#include "exits/waits.hpp"

namespace tidemesh::exits {

// The daemon's part in keeping each flow to its border (docs/exits.md).
struct Exits {
  // The router's own flows come from `outbound`.
  Exits(Context& context, table::Table& table, mesh::Mesh& mesh, mesh::Borders& borders, Ipv4 outbound)
      : outlook(context, borders),
        balancer(context, mesh, borders),
        lists(context, table, mesh, outlook, balancer, outbound),
        clients(context, table, mesh, borders, lists),
        waits(context, table, mesh, outlook, lists) {}

  // Needs no wake-up of its own.
  void poll() {
    outlook.poll();
    balancer.poll();
    lists.poll();
    clients.poll();
    waits.poll();
  }

  Outlook outlook;
  Balancer balancer;
  Lists lists;
  Clients clients;
  Waits waits;
};

}  // namespace tidemesh::exits
