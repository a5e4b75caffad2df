#include "admin/admin.hpp"

#include "admin/terms.hpp"
#include "records/admissions.hpp"
#include "records/members.hpp"

namespace tidemesh::admin {

Admin::Admin(Context& context, babel::Speaker& speaker, mesh::Mesh& mesh, mesh::Standings& standings,
             mesh::Borders& known_borders)
    : context_(context),
      speaker_(speaker),
      mesh_(mesh),
      channels_(context, mesh, *this),
      borders(known_borders),
      acquaintances(context, channels_,
                    [this](const Acquaintances::Entry& met) { installation.on_met(met); }),
      survey(context, speaker, mesh, channels_, acquaintances, [this] { return health(); }),
      tracer(context, speaker, mesh, channels_,
             [this](const Tracer::Probe& probe) {
               return probe.leg == Leg::out ? step_out(probe) : step_to_phone(probe.address, probe.v4);
             }),
      records(context),
      replicator(context, mesh, channels_, records),
      second_copy(context, mesh, channels_, records, replicator),
      border(context, speaker, standings, known_borders),
      switchover(
          context, records, [this] { return views.status(); },
          [this] {
            return StatusView{.routers = survey.routed().size(), .known_routers = views.seats().size()}
                .apart();
          }),
      spreader(context, speaker, mesh, channels_, Spreader::Role::latest),
      proven_spreader(context, speaker, mesh, channels_, Spreader::Role::proven),
      membership(context, records, [this, &speaker] {
        speaker.on_borders_listed();
        border.review();
      }) {
  records.routers_in_reach = [this] { return survey.routed(); };
}

void Admin::poll() {
  records.poll();
  switchover.poll();
  membership.poll();
  replicator.poll();
  second_copy.poll();
  proven_spreader.poll(true);
  // Together they would take twice the share of a link.
  spreader.poll(!proven_spreader.fetching());
}

void Admin::on_neighbour_up(NeighbourId neighbour, RouterId id) {
  channels_.open(neighbour, id);
  acquaintances.on_neighbour_up(neighbour);
  replicator.on_neighbour_up(neighbour);
  spreader.on_neighbour_up(neighbour);
  proven_spreader.on_neighbour_up(neighbour);
}

void Admin::on_neighbour_down(NeighbourId neighbour) {
  const RouterId id = channels_.id_of(neighbour);
  channels_.close(neighbour);
  acquaintances.on_neighbour_down(id);
  replicator.on_neighbour_down(neighbour);
  spreader.on_neighbour_down(neighbour);
  proven_spreader.on_neighbour_down(neighbour);
  survey.echo.on_neighbour_down(neighbour);
}

void Admin::on_next_hop_changed(Anchor anchor) { survey.on_next_hop_changed(anchor); }

bool Admin::on_direct(NeighbourId from, Reader in) {
  const auto topic = static_cast<Topic>(in.u8());
  return dispatch(channels_, from, topic, in);
}

void Admin::on_parcel(NeighbourId from, Bytes message) {
  Reader in(message);
  const auto topic = static_cast<Topic>(in.u8());
  // Each spreader ignores what is about the other's bundle.
  Reader same = in;
  dispatch(proven_spreader, from, topic, same);
  const bool taken = dispatch(acquaintances, from, topic, in) || dispatch(survey.echo, from, topic, in) ||
                     dispatch(tracer, from, topic, in) || dispatch(replicator, from, topic, in) ||
                     dispatch(spreader, from, topic, in);
  if (!taken) context_.count("unknown_messages");
}

void Admin::on_idle(NeighbourId neighbour) {
  replicator.on_idle(neighbour);
  survey.echo.on_idle(neighbour);
}

void Admin::rush(const records::Name& name, Ipv4 address) {
  if (const std::optional<Anchor> anchor = views.anchor_of(address))
    replicator.rush(name, {mesh_.id_of(*anchor)});
}

Health Admin::health() const {
  const StatusView status = views.status();
  Health health{.version = installation.version,
                .staged = installation.staged(),
                .ready = status.ready,
                .disk_failing = !status.disk_error.empty() || installation.disk_failing(),
                .uplink = installation.has_uplink ? border.role() : UplinkRole::none,
                .phones = static_cast<uint32_t>(status.phones),
                .exit = borders.best(true),
                .load = load(),
                .update = installation.update(),
                .fault_texts = installation.faults()};
  health.faults = health.fault_texts.size();
  std::ranges::transform(context_.settings.keys, std::back_inserter(health.keys), fingerprint);
  if (context_.settings.operator_key) health.operator_key = fingerprint(*context_.settings.operator_key);
  if (const std::optional<PublicKey> key = installation.public_key(); key && context_.settings.operator_key) {
    const auto member = find_member(records, context_.id.hardware());
    const bool enrolled = member && !member->revoked && member->key == key;
    health.public_key = enrolled ? std::string() : std::string(key->begin(), key->end());
  }
  return health;
}

std::optional<Load> Admin::load() const {
  if (!installation.has_uplink) return std::nullopt;
  const auto [phones, flows] = context_.host.exit_tables().carried();
  Load load{phones, flows};
  std::tie(load.kbps_in, load.kbps_out) = installation.uplink_kbps();
  return load;
}

Tracer::Step Admin::step_to_phone(Ipv4 address, bool v4) const {
  const std::vector<LeaseView> leases = views.leases(address);
  const std::optional<LocationView> location = leases.empty() ? std::nullopt : leases.front().location;
  if (!location) return step_on_credit(address);
  const Place place{location->router, location->version, static_cast<uint32_t>(location->age.count())};
  if (!location->here)
    return {.outcome = Hop::Outcome::no_route,
            .toward = location->router.hardware(),
            .via = location->via,
            .place = place};
  const std::optional<Mac> phone = served_at(address);
  if (!phone) return {.outcome = Hop::Outcome::phone_gone, .place = place};
  Tracer::Step step{.outcome = Hop::Outcome::delivers,
                    .exits = exits_of(address),
                    .reception = installation.reception(*phone),
                    .place = place};
  const ExitPlan* plan = views.plan_of(address);
  if (const auto used = exits_of(address, v4);
      plan != nullptr && !plan->at(v4 ? 1 : 0).alone && !used.empty())
    step.wraps_for = used.front().exit;
  return step;
}

Tracer::Step Admin::step_on_credit(Ipv4 address) const {
  const std::optional<Anchor> anchor = views.anchor_of(address);
  if (!anchor) return {Hop::Outcome::unknown_phone};
  if (anchor == kSelf) {
    const std::optional<Mac> guest = views.guest_at(address);
    return {.outcome = guest ? Hop::Outcome::delivers : Hop::Outcome::phone_gone, .guest = guest};
  }
  const std::optional<NeighbourId> next = mesh_.next_hop(*anchor);
  return {Hop::Outcome::no_route, mesh_.id_of(*anchor).hardware(),
          next ? std::optional(speaker_.next_hop(*next)) : std::nullopt};
}

Tracer::Step Admin::step_out(const Tracer::Probe& probe) const {
  const auto captive = [&](const LeaseView& lease) {
    return lease.holder && admitted_until(records, lease.phone) <= context_.now;
  };
  if (probe.distance == 0 && installation.has_portal() &&
      std::ranges::any_of(views.leases(probe.address), captive))
    return {Hop::Outcome::captive};
  const std::optional<ExitId>& wrapped_for = probe.wrapped_for;
  if (wrapped_for && wrapped_for != context_.id.hardware()) {
    const mesh::Borders::Entry* entry = borders.find(*wrapped_for);
    const auto next = entry != nullptr && entry->anchor ? mesh_.next_hop(*entry->anchor) : std::nullopt;
    return {Hop::Outcome::no_route, *wrapped_for,
            next ? std::optional(speaker_.next_hop(*next)) : std::nullopt};
  }
  const bool down = border.role() == UplinkRole::down || border.upstream().of(probe.v4) == Upstream::down;
  return {.outcome = down                                 ? Hop::Outcome::no_way_out
                     : border.upstream().silent(probe.v4) ? Hop::Outcome::provider_silent
                                                          : Hop::Outcome::leaves,
          .via = wrapped_for ? std::nullopt : speaker_.default_route(probe.v4).via};
}

std::vector<ExitUse> Admin::exits_of(Ipv4 address, std::optional<bool> only_v4) const {
  std::vector<ExitUse> uses;
  const auto use_of = [&](ExitId exit) -> ExitUse& {
    const auto found = std::ranges::find(uses, exit, &ExitUse::exit);
    return found != uses.end() ? *found : uses.emplace_back(ExitUse{exit});
  };
  for (const bool v4 : {true, !context_.settings.pool.ipv6}) {
    if (v4 != only_v4.value_or(v4)) continue;
    const ExitPlan* plan = views.plan_of(address);
    if (const auto next = plan != nullptr ? plan->at(v4 ? 1 : 0).opens : borders.best(v4))
      use_of(*next).takes_new = true;
  }
  for (const Hint& hint : context_.host.exit_tables().hints()) {
    const bool v4 = hint.flow.v4();
    if (hint.owner != address || !hint.exit || hint.ended || (hint.ends && hint.ends->closed()) ||
        v4 != only_v4.value_or(v4))
      continue;
    ExitUse& use = use_of(*hint.exit);
    ++use.flows;
    use.lost |= !borders.serves(use.exit, v4);
  }
  std::ranges::stable_sort(uses, std::greater(), &ExitUse::flows);
  uses.resize(std::min(uses.size(), Hop::kMostExits));
  return uses;
}

// A location stays where a phone was last seen, so it does not show that the phone is still there.
std::optional<Mac> Admin::served_at(Ipv4 address) const {
  for (const LeaseView& lease : views.leases(address)) {
    if (lease.holder && views.hosts(lease.phone, address) && installation.access_up()) return lease.phone;
  }
  return std::nullopt;
}

std::optional<RouterId> Admin::router_at(const NextHop& hop) const {
  const std::optional<NeighbourId> neighbour = neighbour_at(hop);
  return neighbour ? std::optional(channels_.id_of(*neighbour)) : std::nullopt;
}

const mesh::LoadMeter* Admin::meter_at(const NextHop& hop) const {
  const std::optional<NeighbourId> neighbour = neighbour_at(hop);
  return neighbour ? &mesh_.meter(*neighbour) : nullptr;
}

std::optional<NeighbourId> Admin::neighbour_at(const NextHop& hop) const {
  for (const NeighbourId neighbour : channels_.neighbours()) {
    if (speaker_.next_hop(neighbour) == hop) return neighbour;
  }
  return std::nullopt;
}

}  // namespace tidemesh::admin
