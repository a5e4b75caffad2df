#include "router/router.hpp"

#include <utility>

#include "router/parts.hpp"
#include "table/lease_views.hpp"

namespace tidemesh {

Router::Router(Settings settings, Host& host, const Boot& boot, Time now)
    : parts_(std::make_unique<Parts>(std::move(settings), host, boot, now)) {
  parts_->admin.views = {
      .status = [this] { return status(); },
      .leases = [this](Ipv4 address) { return leases(address, 1); },
      .settled = [this] { return parts_->readiness.settled() && !parts_->readiness.arrivals().awaited(); },
      .seats =
          [this] {
            return std::set<uint32_t>(parts_->store.routers().begin(), parts_->store.routers().end());
          },
      .hosts = [this](Mac phone, Ipv4 address) { return parts_->presence.hosts(phone, address); },
      .routed = [this](Ipv4 address) { return parts_->table.location(address).known(); },
      .plan_of = [this](Ipv4 address) { return parts_->exits.lists.plan_of(address); },
      .anchor_of =
          [this](Ipv4 address) {
            const table::Location location = parts_->table.location(address);
            return location.known() ? std::optional(location.anchor) : std::nullopt;
          },
      .guest_at = [this](Ipv4 address) { return parts_->exits.lists.phone_at(address); }};
}

Router::~Router() = default;

void Router::on_interface(Time now, InterfaceId interface, const std::optional<Ipv6>& address) {
  parts_->at(now).speaker.on_interface(interface, address);
  if (address) parts_->admin.survey.on_interface(interface, *address);
}

void Router::on_mesh_packet(Time now, Time arrived, InterfaceId interface, const Ipv6& from, const Ipv6& to,
                            Bytes packet) {
  parts_->at(now).speaker.on_packet(arrived, interface, from, to, packet);
}

void Router::on_unanswered(Time now, const NextHop& to, bool stopped) {
  parts_->at(now).speaker.on_unanswered(to, stopped);
}

void Router::on_access_frame(Time now, Time arrived, Bytes frame) {
  parts_->at(now).server.on_frame(arrived, frame);
}

void Router::on_station(Time now, Time arrived, Mac phone, StationEvent event) {
  parts_->at(now).on_station(phone, event, arrived);
}

void Router::on_radios(Time now, std::vector<roaming::Radio> radios) {
  parts_->at(now).next_radios.set_own(std::move(radios));
}

void Router::on_saved(Time now, std::string_view error) { parts_->at(now).store.on_saved(error); }

// Its leases enter the table as at a start, so not before the router has caught up.
void Router::on_disk_found(Time now, Bytes file) {
  Parts& parts = parts_->at(now);
  parts.store.absorb(file);
  if (file.empty()) return;
  parts.readiness.expect(std::min(parts.store.routers().size(), leasing::Quorum::kRouters));
  parts.leases.read_copy_again();
  if (parts.readiness.caught_up()) parts.leases.on_caught_up();
}

void Router::on_uplink(Time now, Upstreams states) { parts_->at(now).on_uplink(states); }

void Router::reconfigure(Time now, const Settings& settings) {
  Parts& parts = parts_->at(now);
  const Settings old = std::exchange(parts.context.settings, settings);
  parts.context.settings.pool = old.pool;
  parts.context.settings.routes = old.routes;
  parts.speaker.on_settings_changed();
  parts.store.review_told();
  parts.woken_admin().border.review();
  if (settings.position != old.position) parts.admin.acquaintances.on_moved();
}

void Router::drain(Time now) {
  Parts& parts = parts_->at(now);
  parts.readiness.drain();
  parts.mesh.drain();
  parts.speaker.drain();
}

bool Router::save_all(Time now) {
  Parts& parts = parts_->at(now);
  // Until then the table lacks the clocks that the file has.
  if (parts.readiness.caught_up()) parts.store.note_time();
  return parts.store.hurry();
}

Time Router::poll(Time now, Time unread_since) {
  parts_->context.unread_since = unread_since;
  return parts_->at(now).poll();
}

void Router::on_sent(Time left) { parts_->mesh.on_sent(left); }

Duration Router::routine_wait() const { return parts_->speaker.routine_wait(); }

admin::Admin& Router::admin(Time now) { return parts_->at(now).woken_admin(); }

const admin::Admin& Router::admin() const { return parts_->admin; }

uint32_t Router::admin_revision() const {
  return parts_->admin_messages + static_cast<uint32_t>(parts_->admin.records.lasting_revision());
}

StatusView Router::status() const {
  const Parts& parts = *parts_;
  const Context& context = parts.context;
  std::vector<bool> leased(context.settings.pool.size());
  size_t leases = 0;
  parts.table.claims().for_each([&](const table::Claim& record) {
    auto counted = leased[context.settings.pool.index(record.address)];
    if (!record.live(context.now) || counted) return;
    counted = true;
    ++leases;
  });
  return {.id = context.id,
          .uptime = context.now - context.started,
          .ready = parts.readiness.ready(),
          .routers = parts.admin.survey.routed().size(),
          .known_routers = parts.store.routers().size(),
          .neighbours = static_cast<size_t>(std::ranges::count(neighbours(), true, &NeighbourView::up)),
          .leases = leases,
          .phones = parts.presence.hosted(),
          .conflicts = static_cast<size_t>(std::ranges::count(conflicts(), false, &ConflictView::settled)),
          .behind = parts.catch_up.behind(),
          .disk_error = parts.store.error(),
          .counters = context.counters,
          .roams = context.roams.times(context.now)};
}

std::vector<NeighbourView> Router::neighbours() const { return parts_->speaker.neighbours(); }

const std::vector<roaming::Radio>& Router::next_radios() const { return parts_->next_radios.list(); }

const std::vector<Prefix>& Router::former_resolvers() const {
  return parts_->store.told().former_resolvers();
}

std::vector<RouteView> Router::routes() const {
  std::vector<RouteView> views = parts_->speaker.routes();
  std::ranges::copy(parts_->mesh.routes(), std::back_inserter(views));
  return views;
}

std::vector<ConflictView> Router::conflicts() const {
  std::vector<ConflictView> views = parts_->conflicts.view();
  std::ranges::copy(parts_->presence.clones().views(), std::back_inserter(views));
  return views;
}

std::vector<LeaseView> Router::leases(Ipv4 first, uint32_t count) const {
  const Parts& parts = *parts_;
  const Pool& pool = parts.context.settings.pool;
  const uint64_t begin = std::max(first, pool.at(0)).value;
  const uint64_t end = std::min(uint64_t{first.value} + count, uint64_t{pool.at(0).value} + pool.size());
  std::vector<Ipv4> addresses;
  // The walk passes over the whole pool, so it never pays for one address, even in an empty table.
  if (begin + 1 + parts.table.claims().size() < end) {
    parts.table.claims().for_each([&](const table::Claim& record) {
      if (record.address.value >= begin && record.address.value < end) addresses.push_back(record.address);
    });
    std::ranges::sort(addresses);
    addresses.erase(std::unique(addresses.begin(), addresses.end()), addresses.end());
  } else {
    for (uint64_t value = begin; value < end; ++value) addresses.push_back({static_cast<uint32_t>(value)});
  }
  std::vector<LeaseView> views;
  for (const Ipv4 address : addresses) {
    add_lease_views(parts.context, parts.table, parts.mesh, parts.speaker, address, views);
  }
  return views;
}

std::vector<LeaseView> Router::leases(Mac phone) const {
  std::vector<LeaseView> views;
  for (const table::Claim& record : parts_->table.claims().of(phone)) {
    if (std::ranges::count(views, record.address, &LeaseView::address) > 0) continue;
    std::ranges::copy_if(leases(record.address, 1), std::back_inserter(views),
                         [&](const LeaseView& view) { return view.phone == phone; });
  }
  std::ranges::sort(views, {}, &LeaseView::address);
  return views;
}

std::optional<Holder> Router::holder(Ipv4 address) const {
  if (const auto claim = table::winner(parts_->table.claims().at(address), parts_->context.now))
    return Holder{table::tag_of(claim->phone), claim->phone};
  const table::Location location = parts_->table.location(address);
  if (!location.known() || location.retired || location.phone == table::kFirmHolder) return std::nullopt;
  return Holder{location.phone};
}

}  // namespace tidemesh
