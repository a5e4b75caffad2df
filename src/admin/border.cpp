#include "admin/border.hpp"

#include <fmt/format.h>

#include <utility>

namespace tidemesh::admin {
namespace {

constexpr std::string_view kKeyStart = "B";
// Routes change by the hundred.
constexpr Duration kDecideAfter = 100ms;
constexpr Duration kCountEvery = 4s;
constexpr Duration kPulse = 1s;
// Too short for a standby to have taken over, and long enough for the neighbours to have given up.
constexpr Duration kStalled = 3s;

}  // namespace

// One with a preference may turn out to be a standby, whose NAT would break the connections that cross it.
Border::Border(Context& context, babel::Speaker& speaker, const mesh::Mesh& mesh, Notices& notices,
               mesh::Standings& standings, mesh::Borders& borders)
    : context_(context),
      speaker_(speaker),
      mesh_(mesh),
      notices_(notices),
      standings_(standings),
      borders_(borders) {
  if (!context_.settings.uplink_preference) context_.host.forwarding().open_uplink(true);
}

void Border::on_upstream(Upstreams states) {
  own_.upstream = states;
  standings_.publish(states, context_.settings.uplink_preference.value_or(100));
  if (!context_.settings.uplink_preference) own_.active = true;
  announce();
  if (context_.settings.uplink_preference) decide();
}

void Border::announce() {
  for (const bool v4 : {true, false}) {
    if (!v4 && !context_.settings.pool.ipv6) continue;
    if (own_.active && own_.upstream.of(v4) != Upstream::down) {
      speaker_.announce({.v4 = v4}, own_.upstream.of(v4) == Upstream::doubtful);
    } else {
      speaker_.retract({.v4 = v4});
    }
  }
}

void Border::on_news() {
  if (context_.settings.uplink_preference && deciding_.due() == kNever)
    context_.after(deciding_, kDecideAfter, [this] { decide(); });
}

std::string Border::encode(const Standing& standing) {
  Writer out;
  wire::put(out, standing);
  wire::put(out, standing.contested);
  wire::put(out, standing.upstream.v6);
  wire::put(out, standing.upstream.v4_takes_packets);
  wire::put(out, standing.upstream.v6_takes_packets);
  return {out.bytes().begin(), out.bytes().end()};
}

std::optional<Border::Standing> Border::decode(const std::string& value) {
  const Buffer bytes(value.begin(), value.end());
  Reader in(bytes);
  Standing standing;
  wire::get(in, standing);
  standing.upstream.v6 = standing.upstream.v4;
  if (!in.empty()) {
    wire::get(in, standing.contested);
    wire::get(in, standing.upstream.v6);
    wire::get(in, standing.upstream.v4_takes_packets);
    wire::get(in, standing.upstream.v6_takes_packets);
  }
  return in.ok() ? std::optional(standing) : std::nullopt;
}

std::vector<Border::Standing> Border::standings() const {
  std::vector<Standing> all;
  for (const Notices::Record& record : notices_.starting_with(kKeyStart)) {
    const std::optional<Standing> other = decode(record.value);
    if (other && other->id != context_.id) all.push_back(*other);
  }
  return all;
}

// One that is in reach is no earlier run of this router, even if it shares the lasting part of its id.
bool Border::lives(RouterId id) const {
  const std::optional<Anchor> anchor = mesh_.find(id);
  return !context_.id.continues(id) && anchor && mesh_.next_hop(*anchor);
}

void Border::decide(bool waited) {
  own_.id = context_.id;
  own_.preference = *context_.settings.uplink_preference;
  bool best = true;
  bool relieved = false;
  bool challenged = false;
  own_.contested = false;
  uint32_t served_by_rivals = 0;
  bool only = true;
  for (const Standing& other : standings()) {
    const bool earlier_run = other.id.hardware() == context_.id.hardware();
    only &= earlier_run;
    if (!lives(other.id)) {
      if (earlier_run) resuming_ = other.active ? std::optional(other.served) : std::nullopt;
      continue;
    }
    has_news_ |= other.active && !earlier_run;
    if (other.active) served_by_rivals += other.served;
    own_.contested |= other.active;
    challenged |= other.active && other.contested;
    relieved |= other.insists;
    best &= other.rank() < own_.rank();
  }
  if (resuming_ && (changed_role_ || (own_.contested && !had_larger_side(*resuming_, served_by_rivals))))
    resuming_.reset();
  own_.insists &= own_.contested;
  // The kernel still has the NAT state of a border whose daemon has only restarted.
  if (resuming_ && own_.upstream.best() != Upstream::down)
    return set_active(true, own_.contested ? resuming_ : std::nullopt);
  // A border gives way only to one that is already serving, so that there is never none, and that knows of
  // it, since any other standing may be from before a split.
  const bool wanted = own_.active ? best || !challenged : best && own_.upstream.best() != Upstream::down;
  if (wanted == own_.active) {
    changing_.cancel();
  } else if (waited || (!wanted && relieved)) {
    return set_active(wanted);
  } else if (changing_.due() == kNever) {
    context_.after(changing_, wanted ? kTakeOverAfter : kYieldAfter, [this] { decide(true); });
  }
  const bool has_uplink = own_.upstream.best() != Upstream::down;
  // The only border is no standby, and may have been forwarding up to a restart.
  context_.host.forwarding().open_uplink(own_.active || (only && has_uplink));
  has_news_ |= has_uplink;
  if (has_news_) publish();
}

bool Border::take_over() {
  const auto better = [&](const Standing& other) {
    return lives(other.id) && other.upstream > own_.upstream;
  };
  if (!context_.settings.uplink_preference || own_.upstream.best() != Upstream::working ||
      std::ranges::any_of(standings(), better))
    return false;
  set_active(true);
  return true;
}

// A rival that relieved this border counts the same routers again. One that it meets after a split counts
// others, so that the two counts, which may each be an eighth out, fit in the fragment.
bool Border::had_larger_side(uint32_t served, uint32_t by_rivals) const {
  return by_rivals != 0 && by_rivals < served && 7 * (uint64_t{served} + by_rivals) <= 8 * mesh_.reachable();
}

void Border::set_active(bool active, std::optional<uint32_t> side) {
  changing_.cancel();
  changed_role_ = true;
  own_.active = active;
  own_.insists = active && !side;
  own_.served = last_count_ = side.value_or(mesh_.reachable());
  announce();
  active ? watch_for_stall() : pulse_.cancel();
  active ? count_served() : counting_.cancel();
  decide();
}

// After a split, the border with the larger side stays, which breaks the fewest connections. The lesser of
// two counts is one from before the merge.
void Border::count_served() {
  const size_t count = std::min(std::exchange(last_count_, mesh_.reachable()), mesh_.reachable());
  if (!own_.contested && (8 * count < 7 * own_.served || 7 * count > 8 * own_.served)) {
    own_.served = count;
    on_news();
  }
  context_.after(counting_, kCountEvery, [this] { count_served(); });
}

// A border that has stalled has served nobody meanwhile, whatever its routes still say when it wakes.
void Border::watch_for_stall() {
  context_.after(pulse_, kPulse, [this, since = context_.now] {
    if (context_.now - since > kStalled) {
      own_.insists = false;
      own_.served = last_count_ = 0;
      on_news();
    }
    watch_for_stall();
  });
}

// A standing takes the place of an earlier run's. A living border with the same id keeps its own.
void Border::publish() {
  std::string key = fmt::format("{}{:06x}", kKeyStart, context_.id.hardware());
  const std::string value = encode(own_);
  bool posted = false;
  for (const Notices::Record& record : notices_.starting_with(key)) {
    const std::optional<Standing> there = decode(record.value);
    if (there && there->id != context_.id && lives(there->id)) {
      if (record.key == key) key += '+';
    } else if (record.key == key) {
      posted = record.value == value;
    } else {
      notices_.post(record.key, "");
    }
  }
  if (!posted) notices_.post(key, value);
}

UplinkRole Border::role() const {
  if (own_.upstream.best() == Upstream::down) return UplinkRole::down;
  // The provider routes the IPv6 prefix to one border, so a standby's checks may well be answered elsewhere.
  if ((own_.active ? own_.upstream.worst() : own_.upstream.v4) != Upstream::working)
    return UplinkRole::doubtful;
  return own_.active ? UplinkRole::working : UplinkRole::standby;
}

Upstreams Border::ways_out() const {
  const std::vector<RouteView> routes = speaker_.routes();
  const auto way = [&](bool v4) {
    const auto route = std::ranges::find(routes, Prefix{.v4 = v4}, &RouteView::prefix);
    if (route == routes.end() || route->metric == babel::kInfinity) return Upstream::down;
    return route->metric >= babel::kLastResort ? Upstream::doubtful : Upstream::working;
  };
  return {way(true), way(!context_.settings.pool.ipv6)};
}

}  // namespace tidemesh::admin
