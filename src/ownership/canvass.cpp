#include "ownership/canvass.hpp"

namespace tidemesh::ownership {
namespace {

bool can_ask(const Environment& env, Ipv4 address, Mac phone) {
  if (env.ring().reached() > Canvass::kMostRouters || env.ring().shared_with_the_absent(address))
    return false;
  const auto lapse = env.lapses().at(env, address);
  // With leases as long as the rest, few addresses are resting at a time, except after a start.
  return !lapse || lapse->phone == phone || lapse->recalled || env.settings().lease < kLongestTransit;
}

}  // namespace

bool Canvass::can_clear(const Environment& env, Ipv4 address, Mac phone) {
  if (env.lapses().bars(env, address, phone) && (!env.ring().all_merged(env.now()) || env.awaits_leases()))
    return false;
  return can_ask(env, address, phone);
}

bool Canvass::is_early(const Environment& env, Ipv4 address, Mac phone) {
  const Ring& ring = env.ring();
  return !can_clear(env, address, phone) && can_ask(env, address, phone) &&
         ring.reached() == ring.members().size();
}

// The table keeps a record for kRest after its lease, so it can vouch for no longer.
Duration Canvass::quiet_for(const Environment& env, const AskQuiet& question) {
  Duration quiet = env.saving(question.address) ? 0s : table::kRest;
  for (const Claim& record : env.claims_at(question.address)) {
    if (record.phone != question.phone && !record.ended())
      quiet = std::clamp<Duration>(env.now() - record.lapses(), 0s, quiet);
  }
  return quiet;
}

Canvass::Canvass(Environment& env, const AskQuiet& question)
    : question_(question), began_(env.now()), unheard_(env.nearest_first()) {
  unheard_.push_back(env.self());
  ask_again(env);
}

void Canvass::ask_again(Environment& env) const {
  for (const RouterId router : unheard_) env.send(router, question_);
}

// Routers answer at different times, and a lease may pass from one that has yet to answer to one that has. So
// each answer must reach back to one moment, the canvass's start.
bool Canvass::take(const Environment& env, RouterId from, const Quiet& answer) {
  return std::erase(unheard_, from) == 0 || answer.lasted > env.now() - began_;
}

bool Canvass::hopeless(const Environment& env, Duration patience) const {
  return env.now() >= began_ + patience ||
         std::ranges::any_of(unheard_, [&](RouterId router) { return !env.ring().in_reach(router); });
}

}  // namespace tidemesh::ownership
