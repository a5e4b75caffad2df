#include "model/steps.hpp"

// The invariants that are about states. Turn and start() check those that are about steps: 1, 2, 5, 7, 10
// and 14.
namespace tidemesh::model {
namespace {

table::ClaimList records_at(const Router& router, Ipv4 address) {
  table::ClaimList found;
  std::ranges::copy_if(router.table, std::back_inserter(found),
                       [&](const Claim& c) { return c.address == address; });
  return found;
}

std::optional<Mac> winner_at(const Router& router, Ipv4 address, Time now) {
  const auto winner = table::winner(records_at(router, address), now);
  return winner ? std::optional(winner->phone) : std::nullopt;
}

std::optional<Mac> winner_after_a_blackout(const World& world, Ipv4 address) {
  table::ClaimList saved;
  for (const auto& router : world.routers) {
    for (const Claim& record : router->disk) {
      if (record.address == address && record.state != Claim::State::lent) saved.push_back(recalled(record));
    }
  }
  Router first_up({});
  std::ranges::copy_if(saved, std::back_inserter(first_up.table), [&](const Claim& record) {
    return std::ranges::none_of(saved, [&](const Claim& other) { return supersedes(other, record); });
  });
  return winner_at(first_up, address, world.now);
}

const char* fault_in_table(const World& world, const Router& router, Ipv4 address) {
  table::ClaimList records = records_at(router, address);
  const auto winner = table::winner(records, world.now);
  size_t served = 0;
  for (Index phone = 0; phone < kPhones; ++phone)
    served += table::Standing(records, mac_of(phone), world.now).wins() ? 1 : 0;
  if (served > 1) return "8: two phones are served at one address";
  const auto firm = [&](const Claim& record) { return record.firm() && record.live(world.now); };
  if (std::ranges::any_of(records, firm) && !winner->firm()) return "4: a tentative claim beats a firm one";
  std::ranges::reverse(records);
  return table::winner(records, world.now) == winner ? nullptr
                                                     : "3: the winner depends on the order of the records";
}

const char* fault_in_lease(const World& world, Index index, bool agreed) {
  const History& history = world.history;
  const Phone::Lease& lease = *world.phones[index].lease;
  const bool one_fragment = !history.split && !history.stand_in_lent && !history.forgetful_lent;
  for (Index other = 0; other < index && one_fragment; ++other) {
    const auto& theirs = world.phones[other].lease;
    if (theirs && theirs->address == lease.address) return "6: one fragment has granted an address twice";
  }
  const auto& first = world.phones[0].lease;
  if (index > 0 && history.one_disk && first && first->resident && first->address == lease.address)
    return "6: an address is granted whose lease was renewed on a disk that is lost";
  if (index > 0 && lease.drawn && first && first->resident && first->address == lease.address &&
      !history.aged_apart && !history.disk_lost)
    return "13: an address is drawn whose lease was renewed unheard";
  // Only a grant that was made in ignorance of it may take a firm lease. One that no owner has backed may
  // also lose to the owner's, which takes a split or a stand-in.
  const bool safe = !history.aged_apart && !history.disk_lost;
  const bool owner_unasked = history.split || history.stand_in_lent;
  for (const auto& router : world.routers) {
    const table::Standing standing(records_at(*router, lease.address), mac_of(index), world.now);
    if (safe && lease.firm && standing.own && standing.own->firm() && standing.barred() &&
        (standing.own->generation != 0 || !owner_unasked))
      return "4: a running firm lease is beaten";
    const bool lost = !one_fragment && standing.rival;
    if (agreed && (lease.witnessed || !history.disk_lost) && !lost && standing.lapses < lease.until)
      return "2: an acknowledged lease is gone";
  }
  return nullptr;
}

// With no message lost or overtaken, no loan waits for a recall.
bool leaks(const World& world) {
  const auto disturbed = [](const auto& router) {
    const auto busy = [&](Index phone) { return router->ownership.granter.busy(mac_of(phone)); };
    return router->restarted || std::ranges::any_of(std::array<Index, kPhones>{0, 1, 2}, busy);
  };
  const auto lends = [](const auto& router) {
    return std::ranges::count(router->disk, Claim::State::lent, &Claim::state) > 0;
  };
  return world.pending.empty() && !world.history.split && !world.history.overtaken &&
         std::ranges::none_of(world.routers, disturbed) && std::ranges::any_of(world.routers, lends);
}

}  // namespace

bool is_news(const World& world, Index from, Index to, const Claim& record) {
  return from != to && world.joined(from, to) && !covers(world.routers[to]->table, record);
}

bool tables_agree(const World& world) {
  for (Index from = 0; from < kRouters; ++from) {
    for (Index to = 0; to < kRouters; ++to) {
      for (const Claim& record : world.routers[from]->table) {
        if (is_news(world, from, to, record)) return false;
      }
    }
  }
  return true;
}

const char* fault_in(const World& world) {
  if (world.fault != nullptr) return world.fault;
  const bool agreed = world.joined(0, 1) && world.joined(1, 2) && tables_agree(world);
  if (agreed && leaks(world)) return "9: a loan was neither used nor given back";
  for (uint32_t number = 0; number < kAddresses; ++number) {
    const Ipv4 address = address_at(number);
    for (const auto& router : world.routers) {
      if (const char* fault = fault_in_table(world, *router, address)) return fault;
      if (agreed &&
          winner_at(*router, address, world.now) != winner_at(*world.routers[0], address, world.now))
        return "3: routers that have heard everything name different winners";
    }
    const auto winner = winner_at(*world.routers[0], address, world.now);
    if (agreed && winner && !world.history.disk_lost && winner != winner_after_a_blackout(world, address))
      return "11: a blackout would change the winner";
  }
  for (Index phone = 0; phone < kPhones; ++phone) {
    if (const char* fault = world.phones[phone].lease ? fault_in_lease(world, phone, agreed) : nullptr)
      return fault;
  }
  return nullptr;
}

}  // namespace tidemesh::model
