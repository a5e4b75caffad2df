#include "admin/border.hpp"

namespace tidemesh::admin {

using Entry = mesh::Borders::Entry;

Border::Border(Context& context, babel::Speaker& speaker, mesh::Standings& standings, mesh::Borders& borders)
    : context_(context), speaker_(speaker), standings_(standings), borders_(borders) {
  borders.watch([this] {
    review();
    if (on_network_exits) on_network_exits(network_exits(borders_));
  });
}

void Border::on_upstream(Upstreams states) {
  checked_ = states;
  review();
}

void Border::set_networks(const std::set<Prefix>& networks) {
  constexpr size_t kMost = mesh::Standing::kMostNetworks;
  std::vector kept(networks.begin(), std::next(networks.begin(), std::min(networks.size(), kMost)));
  if (std::exchange(networks_, kept) == kept) return;
  if (networks.size() > kMost)
    context_.problem(
        "border_networks_full",
        "over 32 networks lie behind this border, so phones that use another cannot reach the rest");
  review();
}

void Border::review() {
  if (!checked_) return;
  admitted_ = checked_->best() != Upstream::down && (admitted_ || has_room());
  if (context_.settings.pool.ipv6) look_for_the_prefix();
  // An unlisted border's route would be ignored, so it passes on a listed one's instead.
  const bool offers = admitted_ && context_.may_be_border(context_.id.hardware());
  Entry own{.upstream = offers ? *checked_ : Upstreams(), .preference = context_.settings.uplink_preference};
  // A provider that was silent is so until it works, or each sign of life would draw its flows back.
  if (const Entry* last = borders_.find(context_.id.hardware())) {
    own.upstream.v4_silent |= last->upstream.v4_silent && own.upstream.v4 != Upstream::working;
    own.upstream.v6_silent |= last->upstream.v6_silent && own.upstream.v6 != Upstream::working;
  }
  if (prefix_elsewhere_) own.upstream.v6 = Upstream::down;
  standings_.publish(own.upstream, own.preference, networks_);
  announce(true, own);
  if (context_.settings.pool.ipv6) announce(false, own);
}

bool Border::has_room() const {
  const auto in_use = [](const Entry& entry) {
    return entry.anchor.value_or(kSelf) != kSelf && entry.upstream.best() != Upstream::down;
  };
  return std::cmp_less(std::ranges::count_if(borders_.all(), in_use), mesh::kMaxBorders);
}

// Unanswered checks alone may only mean a gateway that ignores pings. Once another border is seen to get the
// prefix's answers, only an answer here undoes that.
void Border::look_for_the_prefix() {
  const Upstreams own = upstream();
  ipv6_has_worked_ |= own.v6 == Upstream::working;
  if (own.v6 == Upstream::working) {
    prefix_elsewhere_ = false;
  } else if (own.v6 == Upstream::down || own.v6_silent || !ipv6_has_worked_) {
    prefix_elsewhere_ |= std::ranges::any_of(borders_.all(), [&](const Entry& entry) {
      return entry.exit != context_.id.hardware() && entry.upstream.v6 == Upstream::working;
    });
  }
}

// A border that another outranks counts as one step worse, so that the default route leads where a new
// connection would go.
void Border::announce(bool v4, const Entry& own) {
  const bool outranked = std::ranges::any_of(borders_.all(), [&](const Entry& entry) {
    return entry.anchor.value_or(kSelf) != kSelf && entry.rank(v4) > own.rank(v4);
  });
  const Upstream state = own.upstream.of(v4);
  if (state == Upstream::down || (state == Upstream::doubtful && outranked)) {
    speaker_.retract({.v4 = v4});
  } else {
    speaker_.announce({.v4 = v4}, state == Upstream::doubtful || outranked);
  }
}

UplinkRole Border::role() const {
  if (!admitted_) return UplinkRole::down;
  if (upstream().v4 != Upstream::working) return UplinkRole::doubtful;
  // If it has never been here, a border that has failed may be the one with the prefix.
  const auto has_failed = [&](const Entry& entry) {
    return entry.exit != context_.id.hardware() &&
           (!entry.anchor || entry.upstream.v4 != Upstream::working || entry.upstream.v6_silent);
  };
  const bool never_here = context_.settings.pool.ipv6 && !ipv6_has_worked_ && !upstream().v6_silent;
  if (prefix_elsewhere_ || (never_here && std::ranges::any_of(borders_.all(), has_failed)))
    return UplinkRole::ipv4_only;
  return upstream().v6 == Upstream::working ? UplinkRole::working : UplinkRole::doubtful;
}

Upstreams Border::ways_out() const {
  const auto way = [&](bool v4) {
    const uint16_t metric = speaker_.default_route(v4).metric;
    if (metric != babel::kInfinity)
      return metric >= babel::kLastResort ? Upstream::doubtful : Upstream::working;
    // The route lapses while one border hands it to another. Among several, phones' packets do not need it.
    const std::optional<ExitId> best = borders_.all().size() > 1 ? borders_.best(v4) : std::nullopt;
    return best ? borders_.find(*best)->upstream.of(v4) : Upstream::down;
  };
  return {way(true), way(!context_.settings.pool.ipv6)};
}

}  // namespace tidemesh::admin
