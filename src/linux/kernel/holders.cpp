#include "linux/kernel/holders.hpp"

namespace tidemesh::os {
namespace {

constexpr int kReviewedAtOnce = 512;

uint32_t tags_of(const Holder& holder) { return sender_tag_of(holder) << 16 | holder.tag; }

}  // namespace

// Its lease may have run out while no daemon ran.
void Holders::recall(Ipv4 address, const Holder& holder) {
  publish(holding(address).tags, tags_of(holder));
  in_doubt_.try_emplace(address);
}

void Holders::set_holder(Ipv4 address, const Holder& holder) {
  notes_.note(address, holder);
  publish(holding(address).tags, tags_of(holder));
}

void Holders::on_event(const Event& event) {
  ready_ |= event.kind == EventKind::ready;
  if (event.kind >= EventKind::lease && event.kind <= EventKind::conflict && pool_.leasable(event.address))
    in_doubt_[event.address] |= event.kind == EventKind::location;
}

bool Holders::review(Time now, const Router& router, Duration lease) {
  const uint32_t second = second_of(now);
  if (maps_.tables().holders_reviewed != second) find_lapses(second);
  for (int count = 0; count < kReviewedAtOnce && ready_ && !in_doubt_.empty(); ++count) {
    const auto next = in_doubt_.extract(in_doubt_.begin());
    review(now, router, lease, next.key(), next.mapped());
  }
  publish(maps_.tables().holders_reviewed, second);
  return ready_ && !in_doubt_.empty();
}

// The table tells of them only when it frees their claims.
void Holders::find_lapses(uint32_t second) {
  const std::span<const bpf::Holding> holdings = maps_.holdings();
  for (uint32_t index = 0; index < holdings.size(); ++index) {
    const uint32_t end = holdings[index].sure_until;
    if (end != 0 && end <= second) in_doubt_.try_emplace(pool_.at(index));
  }
}

// A lease that runs out ends nothing, since it may have been renewed beyond a split. Until another holder's
// sweep is over, it is answered only in flows that name it, which the sweep spares.
void Holders::review(Time now, const Router& router, Duration lease, Ipv4 address, bool seen) {
  const std::vector<LeaseView> leases = router.leases(address, 1);
  const auto held = std::ranges::find(leases, true, &LeaseView::holder);
  const bool leased = held != leases.end();
  const Holder noted = notes_.noted(address);
  successions_.erase(address);
  // A location outlasts its phone's visit, and would fill again a note that has been cleared.
  if (const auto shown = leased || seen || noted.tag != 0 ? router.holder(address) : std::nullopt) {
    const Succession step{noted, *shown};
    if (noted.tag == 0) {
      set_holder(address, *shown);
    } else if (step.changes_note()) {
      successions_.emplace(address, step);
    }
  }
  const bool sure = leased && !successions_.contains(address);
  publish(holding(address).sure_until, sure ? second_of(now + held->remaining) : 0);
  if (leased) {
    unleased_.erase(address);
  } else {
    unleased_[address] = std::max(unleased_[address], seen ? now + lease : now);
  }
}

// The table may have changed again meanwhile, so the border is not sure until it has looked.
void Holders::on_swept(const Successions& swept) {
  for (const auto& [address, step] : swept) {
    publish(holding(address).sure_until, 0);
    set_holder(address, step.shown);
    successions_.erase(address);
    in_doubt_.try_emplace(address);
  }
}

std::set<Ipv4> Holders::abandoned(Time now) const {
  std::set<Ipv4> addresses;
  for (const auto& [address, from] : unleased_) {
    if (now >= from) addresses.insert(addresses.end(), address);
  }
  return addresses;
}

void Holders::on_cleared(const std::set<Ipv4>& addresses) {
  for (const Ipv4 address : addresses) {
    if (!bindings_.idle(address) && unleased_.erase(address) != 0) set_holder(address, {});
  }
}

}  // namespace tidemesh::os
