#include "admin/admin.hpp"

#include "admin/terms.hpp"

namespace tidemesh::admin {

Admin::Admin(Context& context, babel::Speaker& speaker, mesh::Mesh& mesh, mesh::Standings& standings,
             mesh::Borders& borders)
    : context_(context),
      speaker_(speaker),
      channels_(context, mesh, *this),
      management_(context, speaker, mesh),
      acquaintances(context, channels_,
                    [this](const Acquaintances::Entry& met) { installation.on_met(met); }),
      survey(context, speaker, mesh, channels_, acquaintances, [this] { return health(); }),
      tracer(
          context, speaker, mesh, channels_, [this](Ipv4 address) { return locate(address); },
          [this](Ipv4 address) { return delivers(address); }),
      notices(context, channels_, [this] { switchover.on_notices(); }),
      border(context, speaker, standings, borders),
      switchover(context, notices, [this] { return views.status(); }) {}

void Admin::on_neighbour_up(NeighbourId neighbour, RouterId id) {
  channels_.open(neighbour, id);
  acquaintances.on_neighbour_up(neighbour);
  notices.on_neighbour_up(neighbour);
}

void Admin::on_neighbour_down(NeighbourId neighbour) {
  const RouterId id = channels_.id_of(neighbour);
  channels_.close(neighbour);
  acquaintances.on_neighbour_down(id);
  notices.on_neighbour_down(neighbour);
  survey.echo.on_neighbour_down(neighbour);
}

void Admin::on_next_hop_changed(Anchor anchor) {
  management_.on_next_hop_changed(anchor);
  survey.on_next_hop_changed(anchor);
}

bool Admin::on_direct(NeighbourId from, Reader in) {
  const auto topic = static_cast<Topic>(in.u8());
  return dispatch(channels_, from, topic, in);
}

void Admin::on_parcel(NeighbourId from, Bytes message) {
  Reader in(message);
  const auto topic = static_cast<Topic>(in.u8());
  const bool taken = dispatch(acquaintances, from, topic, in) || dispatch(survey.echo, from, topic, in) ||
                     dispatch(tracer, from, topic, in) || dispatch(notices, from, topic, in);
  if (!taken) context_.count("unknown_messages");
}

void Admin::on_idle(NeighbourId neighbour) {
  notices.on_idle(neighbour);
  survey.echo.on_idle(neighbour);
}

Health Admin::health() const {
  const StatusView status = views.status();
  Health health{.version = installation.version,
                .staged = installation.staged(),
                .ready = status.ready,
                .disk_failing = !status.disk_error.empty() || installation.disk_failing(),
                .uplink = installation.has_uplink ? border.role() : UplinkRole::none,
                .phones = static_cast<uint32_t>(status.phones)};
  std::ranges::transform(context_.settings.keys, std::back_inserter(health.keys), fingerprint);
  return health;
}

std::optional<LocationView> Admin::locate(Ipv4 address) const {
  const std::vector<LeaseView> leases = views.leases(address);
  return leases.empty() ? std::nullopt : leases.front().location;
}

// A location stays where a phone was last seen, so it does not show that the phone is still there.
bool Admin::delivers(Ipv4 address) const {
  const auto hosted = [&](const LeaseView& lease) {
    return lease.holder && views.hosts(lease.phone, address);
  };
  return installation.access_up() && std::ranges::any_of(views.leases(address), hosted);
}

std::optional<RouterId> Admin::router_at(const NextHop& hop) const {
  for (const NeighbourId neighbour : channels_.neighbours()) {
    if (speaker_.next_hop(neighbour) == hop) return channels_.id_of(neighbour);
  }
  return std::nullopt;
}

}  // namespace tidemesh::admin
