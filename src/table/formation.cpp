#include "table/formation.hpp"

namespace tidemesh::table {
namespace {

constexpr Duration kQuiet = 2500ms;
constexpr Duration kTellingGap = 500ms;
// Nothing shows that more routers will come, and a phone must have an address within 10 s.
constexpr Duration kLongestGrowth = 8s;
// Two routers that hear each other for this long, and open no link, never will.
constexpr Duration kLongestOpening = 3min;

}  // namespace

Time Formation::growth_ends() const { return context_.started + context_.stalled + kLongestGrowth; }

void Formation::poll() {
  if (!watching()) return;
  const Time now = context_.now;
  const bool grew = mesh_.reachable() > most_reached_;
  if (mesh_.meeting() || grew) grew_ = now;
  most_reached_ = std::max(most_reached_, mesh_.reachable());
  const bool opening = first_start_ && mesh_.meeting() && now < growth_ends();
  joining_since_ = opening || mesh_.joining() ? std::min(joining_since_, now) : kNever;
  // Once a link has been late, the routes over it may be too, and so may those over each link beyond.
  const bool late = link_awaited_ != Time::min();
  if (joining_since_ < now - kTellingGap || (first_start_ && (mesh_.awaits_link() || (late && grew))))
    link_awaited_ = now;
  if (link_awaited_ < told_ + kTellingGap) return;
  told_ = link_awaited_;
  for (const NeighbourId neighbour : flood_.neighbours())
    mesh_.send_bulk(neighbour, encode(Forming{now - link_awaited_}));
}

// A whole round trip is counted for the journey, so that routers cannot keep up each other's belief.
void Formation::on_message(NeighbourId neighbour, const Forming& forming) {
  const Time sent = context_.arrived - mesh_.round_trip(neighbour).smoothed();
  link_awaited_ = std::max(link_awaited_, sent - forming.age);
}

Time Formation::over_at() const {
  if (!watching()) return Time::min();
  Duration slowest{};
  for (const NeighbourId neighbour : flood_.neighbours())
    slowest = std::max(slowest, mesh_.round_trip(neighbour).smoothed());
  if (!first_start_) return std::min(link_awaited_ + 2 * (kTellingGap + slowest), growth_ends());
  return std::max(std::min(grew_ + kQuiet, growth_ends()),
                  std::min(link_awaited_ + kQuiet + 2 * slowest, context_.started + kLongestOpening));
}

}  // namespace tidemesh::table
