#include "world/prober.hpp"
#include "linux/bpf/wrapped.hpp"

#include <utility>

#include "scenario/words.hpp"
#include "world/shard.hpp"

namespace tidemesh::lab {
namespace {

using Kind = Series::Kind;
using End = Series::End;

// Probes must be arriving by the time the phone leaves, or their own journey would count as a gap.
constexpr Duration kLeadFromAfar = 450ms;
constexpr Duration kLeadFromUplink = 50ms;
// Shared air cannot spare the probes of a longer lead than their journey needs.
constexpr Duration kLeadPerHop = 5ms;
constexpr Duration kLongestLead = 600ms;  // before the association
constexpr Duration kCloseWatch = 100ms;   // after it
constexpr Duration kSilence = 200ms;
// After one loss, the next probe must still come within kSilence. On shared air a long pause follows a probe
// that is known to have arrived, and a short one follows that unless the next arrives too.
constexpr Duration kLightInterval = 50ms;
constexpr Duration kAirInterval = 80ms;
constexpr Duration kLongPause = 140ms;
constexpr Duration kShortPause = 35ms;
constexpr Duration kSteady = 1050ms;
constexpr Duration kArrivalDelay = 300ms;
constexpr Duration kPromise = 2s;
constexpr Duration kTraceInterval = 500ms;
constexpr Duration kShortTraceInterval = 200ms;
constexpr Duration kConnectAgain = 200ms;
constexpr Duration kImpatience = 1s;
// Linux's NAT forgets a datagram that has had no reply after 30 s.
constexpr Duration kNatMemory = 25s;
constexpr Duration kLastProbe = 1s;  // before the end, so that none is still on its way

}  // namespace

Time Prober::now() const { return phone_.site().shard().now(); }

RouterIndex Prober::here() const { return phone_.site().index(); }

Prober::Task& Prober::add(Kind kind, End end, bool upstream, uint32_t step, Time first) {
  const bool ipv6 = plan_.scenario.ipv6 && kind != Kind::flow && phone_.random().chance(0.5);
  return tasks_.emplace_back(Task{.series = {phone_.index(), kind, end, upstream, ipv6, step},
                                  .next = first,
                                  .since = kind == Kind::handover ? kNever : first,
                                  .until = phone_.site().shard().when(plan_.end() - kLastProbe)});
}

void Prober::on_begin() {
  const Time origin = phone_.site().shard().when(0s);
  if (phone_.associated() && phone_.stack().dhcp().configured()) plan_stay(origin);
  for (const Plan::Vigil& vigil : plan_.scripts[phone_.index()].vigils) start_vigil(vigil);
  if (!plan_.scripts[phone_.index()].background) return;
  const Time first = origin + phone_.random().between(0ms, 50ms);
  const bool by_uplink =
      phone_.site().shard().truth().nearest_uplink(here()) != kNone && phone_.random().chance(0.5);
  add(Kind::background, by_uplink ? End::internet : End::place, false, kNone, first);
  if (by_uplink) add(Kind::background, End::internet, true, kNone, first);
}

void Prober::start_vigil(const Plan::Vigil& vigil) {
  const Time origin = phone_.site().shard().when(0s);
  const End end = vigil.place == kNone ? End::internet : End::place;
  for (const bool upstream : {false, true}) {
    if (upstream && end == End::place) continue;
    Task& task = add(vigil.kind, end, upstream, kNone, origin + vigil.from);
    task.place = vigil.place;
    if (vigil.kind == Kind::restart) {
      task.until = std::min(task.until, origin + vigil.until);
    } else {
      task.since = origin + vigil.until;
      task.next += phone_.random().between(0ms, kCloseInterval);
    }
  }
}

void Prober::start_flow(uint32_t step) {
  const Step& flow = plan_.scenario.steps[step];
  const auto start = [&](End end, bool upstream) -> Series& {
    Task& task = add(Kind::flow, end, upstream, step, now());
    task.until = std::min(task.until, now() + flow.length);
    return task.series;
  };
  if (flow.peer == kNone) {
    start(End::internet, true);
    start(End::internet, false);
  } else {
    start(End::phone, true).peer = flow.peer == phone_.index() ? flow.phone : flow.peer;
  }
}

Time Prober::next_handover() const {
  const auto& roams = plan_.scripts[phone_.index()].handovers;
  if (handovers_begun_ == roams.size()) return kNever;
  const Plan::Handover& next = roams[handovers_begun_];
  return phone_.site().shard().when(plan_.scenario.steps[next.step].t - kLeadFromAfar - next.on_trunks);
}

void Prober::start_handover(const Plan::Handover& handover) {
  const uint32_t step = handover.step;
  const bool by_uplink = handover.place == kNone &&
                         phone_.site().shard().truth().nearest_uplink(plan_.scenario.steps[step].to) != kNone;
  // The ticks must not keep step with the association, or gaps would all be rounded alike.
  const Time roam = phone_.site().shard().when(plan_.scenario.steps[step].t);
  Task& task = add(Kind::handover, by_uplink ? End::internet : End::place, false, step, now());
  Duration lead = by_uplink ? kLeadFromUplink : kLeadFromAfar;
  if (spares_air(step)) lead = std::min(lead, kCloseInterval + kLeadPerHop * handover.hops);
  if (plan_.scenario.channel_kbps) lead = std::min(lead, kLeadFromUplink + kLeadPerHop * handover.hops);
  task.series.sparse = spares_air(step);
  task.place = handover.place;
  task.on_trunks = handover.on_trunks;
  task.next = std::max(now(), roam - lead - task.on_trunks) + phone_.random().between(0ms, kCloseInterval);
  if (through_nat(task)) open_connection();
}

void Prober::start_arrival() {
  Shard& shard = phone_.site().shard();
  if (!shard.origin() || !phone_.associated() || !phone_.stack().dhcp().configured()) return;
  const Time first = now() + kArrivalDelay;
  Random& random = phone_.random();
  if (random.chance(std::min(0.5, plan_.far_share(shard.elapsed())))) {
    add(Kind::arrival, End::place, false, step_, first);
  } else if (shard.truth().nearest_uplink(here()) != kNone && (previous_ == kNone || random.chance(0.5))) {
    add(Kind::arrival, End::internet, false, step_, first);
  } else {
    add(Kind::arrival, End::place, false, step_, first).place = previous_;
  }
  add(Kind::arrival, End::internet, true, step_, first);
  plan_stay(now() + kPromise);
}

void Prober::plan_stay(Time earliest) {
  stay_at_ = earliest + phone_.random().between(0us, 2 * plan_.stay_interval);
}

void Prober::start_stay() {
  plan_stay(now());
  const bool upstream = phone_.random().chance(0.25);
  const auto unanswered = [&](const Task& task) {
    return task.series.kind == Kind::stay && task.series.upstream == upstream;
  };
  if (std::ranges::any_of(tasks_, unanswered)) return;
  add(Kind::stay, upstream ? End::internet : End::place, upstream, step_, now());
}

void Prober::on_associated(uint32_t step) {
  // A phone associates anew, without leaving, when its router's daemon restarts.
  std::erase_if(tasks_, [](const Task& task) { return !task.series.stream() && task.since != kNever; });
  step_ = step;
  for (Task& task : tasks_) {
    if (task.series.kind == Kind::handover && task.series.step == step) task.since = now();
  }
  start_arrival();
}

void Prober::on_left(uint32_t step) {
  previous_ = here();
  stay_at_ = kNever;
  std::erase_if(tasks_, [&](const Task& task) {
    return !task.series.stream() && (task.since != kNever || (step != kNone && task.series.step < step));
  });
}

void Prober::on_address_changed() {
  stay_at_ = kNever;
  newest_ = {};
  for (Task& task : tasks_) task.connect_again();
  std::erase_if(tasks_, [](const Task& task) {
    return !task.series.stream() && (task.series.kind != Kind::handover || task.sent > 0);
  });
  start_arrival();
}

void Prober::on_arrived(ProbeId probe, RouterIndex uplink) {
  if (uplink != kNone) uplink_ = uplink;
  const auto task = std::ranges::find(tasks_, probe.series, &Task::number);
  if (task == tasks_.end()) return;
  if (task->since == kNever) return;
  if (task->series.stream() && (task->series.kind != Kind::reroute || now() < task->since)) return;
  if (task->series.kind == Kind::handover) {
    on_handover_probe(*task, probe.number);
    if (now() - task->steady_since < kSteady) return;
  }
  tasks_.erase(task);
}

void Prober::on_handover_probe(Task& task, uint32_t number) {
  if (task.last_arrival == kNever || now() - task.last_arrival > kSilence) task.steady_since = now();
  task.last_arrival = now();
  if (!spares_air(task.series.step)) {
    task.next = std::min(task.next, now() + kLightInterval);
  } else if (number + 1 == task.sent) {
    task.next = std::max(now(), task.sent_at + kLongPause);
  }
}

// The first try that gets through is the connection. After a reset the program connects again at once.
void Prober::on_connection_used(ProbeId probe, uint16_t port, const Outside& from) {
  const auto task = std::ranges::find(tasks_, probe.series, &Task::number);
  if (task == tasks_.end() || probe.number < task->first_try) return;
  Connection& connection = task->connection;
  if (!connection.open()) connection.port = port;
  if (connection.port != port) return;
  // Any series but a stream ends with this packet, so there is nothing to keep.
  if (task->series.stream() &&
      !connection.on_datagram(phone_.site().shard().log(), now(), phone_.index(), from))
    return task->connect_again();
  if (!task->series.stream() || from == connection.outside) newest_ = {port, kConnectionPort, from, now()};
}

void Prober::on_refused(uint16_t port) {
  for (Task& task : tasks_) {
    if (!task.series.upstream || task.connection.port != port || !task.connection.open()) continue;
    task.connection.note(phone_.site().shard().log(), now(), phone_.index(), here(),
                         ConnectionEvent::Kind::ended);
    task.connect_again();
  }
}

// Each try has a port of its own. A phone whose connection hangs sees whether a new one works.
void Prober::send_on_connection(Task& task) {
  Connection& connection = task.connection;
  if (!connection.open()) {
    if (connection.port == 0 || now() - connection.heard >= kConnectAgain)
      connection = {ephemeral_port(connections_++), kConnectionPort, {}, now()};
  } else if (phone_.associated() && now() - std::max(connection.heard, task.waited_at) >= kImpatience) {
    connection.note(phone_.site().shard().log(), now(), phone_.index(), here(),
                    ConnectionEvent::Kind::waited);
    task.waited_at = now();
    wants_connection_ = true;
  }
}

// Its NAT still knows it, and has a provider.
bool Prober::can_answer(const Connection& connection) const {
  Shard& shard = phone_.site().shard();
  const Duration silence = now() - connection.heard;
  const RouterIndex uplink = connection.outside.uplink;
  return connection.open() && silence < kNatMemory && shard.truth().has_provider(uplink) &&
         shard.truth().power_lost_at(uplink) < shard.elapsed() - silence - plan_.lookahead;
}

bool Prober::through_nat(const Task& task) const {
  return plan_.scenario.nat && task.series.end == End::internet && !task.series.ipv6;
}

RouterIndex Prober::uplink_of(const Task& task) const {
  return through_nat(task) ? task.connection.outside.uplink : uplink_;
}

void Prober::open_connection() {
  const auto opening = [&](const Task& task) {
    return task.series.upstream && !task.series.stream() && through_nat(task);
  };
  if (phone_.associated() && std::ranges::none_of(tasks_, opening))
    add(Kind::stay, End::internet, true, step_, now()).series.ipv6 = false;
}

// A call's two directions share a connection. Any other series keeps to the one that was newest as it began,
// for as long as that is in reach.
RouterIndex Prober::exit_for(Task& task, RouterIndex router) {
  const auto in_reach = [&](const Connection& connection) {
    return can_answer(connection) &&
           phone_.site().shard().truth().together(connection.outside.uplink, router);
  };
  if (task.series.kind == Kind::flow) {
    const auto twin = std::ranges::find_if(tasks_, [&](const Task& each) {
      return each.series.upstream && each.series.step == task.series.step && each.series.kind == Kind::flow;
    });
    task.connection = twin != tasks_.end() ? twin->connection : Connection{};
  } else if (!in_reach(task.connection)) {
    task.connection = newest_;
    wants_connection_ = wants_connection_ || !in_reach(newest_);
  }
  if (!in_reach(task.connection)) task.connection = {};
  return task.connection.outside.uplink;
}

Time Prober::next_due() const {
  Time due = std::min(stay_at_, next_handover());
  for (const Task& task : tasks_) due = std::min(due, task.next);
  return due;
}

void Prober::run() {
  while (next_handover() <= now())
    start_handover(plan_.scripts[phone_.index()].handovers[handovers_begun_++]);
  if (stay_at_ <= now()) start_stay();
  for (Task& task : tasks_) {
    if (task.next > now()) continue;
    if (task.next < task.until && phone_.present() && phone_.stack().dhcp().configured()) {
      task.series.upstream ? send_upstream(task) : send_downstream(task);
    }
    task.next = std::max(task.next + interval(task), now() + 1us);
    task.sent_at = now();
  }
  std::erase_if(tasks_, [](const Task& task) { return task.next >= task.until; });
  if (std::exchange(wants_connection_, false)) open_connection();
}

bool Prober::light(uint32_t roam) const { return std::ranges::binary_search(plan_.lightly_probed, roam); }

bool Prober::spares_air(uint32_t roam) const { return plan_.scenario.channel_kbps && light(roam); }

Duration Prober::interval(const Task& task) const {
  const Series& series = task.series;
  if (series.kind == Kind::flow) return from_seconds(1 / plan_.scenario.steps[series.step].pps);
  if (series.kind == Kind::background) return 50ms;
  if (series.kind == Kind::restart) return kCloseInterval;
  Duration waited = now() - task.since;
  if (series.kind == Kind::reroute && waited < kPromise) return kCloseInterval;
  if (series.kind == Kind::handover) {
    // On shared air, probing a slow roam closely would make the roams around it slow too.
    if (spares_air(series.step) && task.since != kNever) {
      if (task.last_arrival != kNever && now() - task.last_arrival < kSilence)
        return now() - task.sent_at >= kLongPause ? kShortPause : kAirInterval;
      if (waited > kCloseWatch && waited < kPromise) return kAirInterval;
    }
    // Two lost in a row may be the start of a silence, whose end must be timed closely.
    if (task.last_arrival != kNever && now() - task.last_arrival < 120ms)
      return light(series.step) ? kLightInterval : kCloseInterval;
    const Step& roam = plan_.scenario.steps[series.step];
    if (task.since == kNever) waited = phone_.site().shard().elapsed() - roam.t - roam.dark;
    // Probes for a phone that stays off the air would only fill the links.
    if (waited < kPromise) return std::max(kCloseInterval, -waited - kLongestLead - task.on_trunks);
  }
  if (waited < 3s) return 200ms;
  return waited < 15s ? 500ms : 2s;
}

RouterIndex Prober::uplink_for(RouterIndex router) {
  const Truth& truth = phone_.site().shard().truth();
  if (uplink_ != kNone && truth.leads_out(uplink_, router)) return uplink_;
  const RouterIndex nearest = truth.nearest_uplink(truth.together(here(), router) ? here() : router);
  if (nearest != kNone) uplink_ = nearest;
  return nearest;
}

RouterIndex Prober::source_for(Task& task) {
  const Truth& truth = phone_.site().shard().truth();
  Series& series = task.series;
  const RouterIndex target = series.kind == Kind::handover ? plan_.scenario.steps[series.step].to : here();
  if (!can_answer(task.connection)) task.connection = {};
  if (series.kind == Kind::restart && task.sent > 0) {
    // The source stays, though its own daemon may be the one that restarts.
    const RouterIndex source = series.end == End::internet ? uplink_of(task) : task.place;
    if (source != kNone && truth.state(source) != RouterState::off) return source;
  }
  if (!truth.running(target)) {
    // The kernel of a paused or crashed router may still carry a flow.
    const RouterIndex uplink = uplink_of(task);
    return series.kind == Kind::flow && uplink != kNone && truth.running(uplink) ? uplink : kNone;
  }
  if (series.end == End::internet) {
    const RouterIndex uplink = through_nat(task) ? exit_for(task, target) : uplink_for(target);
    if (uplink != kNone || (series.stream() && series.kind != Kind::restart)) return uplink;
    // The fragment has lost its uplinks, or the phone has no connection, and it must still be probed.
    if (task.sent == 0) series.end = End::place;
    if (task.place == kNone) task.place = truth.nearest_uplink(target);
  }
  if (task.place == kNone || !truth.together(task.place, target)) {
    const auto members = truth.members(target);
    task.place = members[phone_.random().below(members.size())];
  }
  return truth.radio_up(task.place) ? task.place : kNone;
}

void Prober::send_downstream(Task& task) {
  const RouterIndex source = source_for(task);
  if (source == kNone) return;
  const bool by_wire = task.series.end == End::internet && source == uplink_of(task) &&
                       phone_.site().shard().truth().has_provider(source);
  const Ipv4 address = phone_.stack().address();
  Packet header{.to = by_wire ? wire_mac(source) : radio_mac(source),
                .from = kInternetMac,
                .v6 = task.series.ipv6,
                .source = kInternetIpv4,
                .destination = by_wire && through_nat(task) ? task.connection.outside.address : address,
                .source6 = kInternetIpv6,
                .ttl = static_cast<uint8_t>(by_wire ? 64 : 255)};
  // A phone that has formed no address is probed at the one that it should have.
  if (header.v6) {
    const Ipv6 leased = address_in(plan_.pool.subnet_of(address), phone_.mac());
    header.destination6 = phone_.stack().has(leased) ? leased : phone_.stack().address6().value_or(leased);
  }
  task.notice = std::max(task.notice, plan_.notice(here(), source));
  const Time when = now() + task.notice;
  const Datagram datagram = record(task, when, source, phone_.index());
  Buffer frame = datagram_frame(header, datagram, bytes_of(task));
  phone_.site().post(source, when,
                     letters::Frame{by_wire ? Port::wire : Port::radio, kNone, std::move(frame)});
}

void Prober::send_upstream(Task& task) {
  Shard& shard = phone_.site().shard();
  Series& series = task.series;
  const bool steady =
      series.kind == Kind::flow || (series.kind == Kind::background && plan_.options.steady_calls);
  const bool aimed = steady || (series.kind == Kind::restart && task.sent > 0);
  if (phone_.asleep() || (!aimed && (!shard.truth().running(here()) || !aim_upstream(task)))) return;
  const PhoneIndex peer = series.peer;
  const Ipv4 to = peer == kNone ? kInternetIpv4 : shard.address_of(peer);
  if (to == Ipv4{}) return;
  if (through_nat(task)) send_on_connection(task);
  const Datagram datagram = record(task, now(), here(), peer);
  if (series.ipv6) return phone_.stack().send(kInternetIpv6, datagram, bytes_of(task));
  phone_.stack().send(to, datagram, bytes_of(task));
}

// At the internet host, or with no uplink at another phone. Returns false if there is nothing to aim at.
bool Prober::aim_upstream(Task& task) {
  Series& series = task.series;
  const bool uplink = phone_.site().shard().truth().nearest_uplink(here()) != kNone;
  if (series.stream()) return uplink;
  if (series.peer == kNone ? uplink : good_peer(series.peer)) return true;
  // A series has one end, so it starts afresh.
  const PhoneIndex peer = uplink ? kNone : any_peer();
  if (!uplink && peer == kNone) return false;
  series = {series.phone, series.kind, uplink ? End::internet : End::phone, true, false, series.step, peer};
  task.number = kNone;
  task.sent = 0;
  task.connect_again();
  return true;
}

// One that has stood in this fragment for a while.
bool Prober::good_peer(PhoneIndex peer) const {
  Shard& shard = phone_.site().shard();
  const Duration t = shard.elapsed();
  const Ipv4 address = shard.address_of(peer);
  if (address == Ipv4{} || address == phone_.stack().address() || !plan_.present(peer, t)) return false;
  const RouterIndex router = plan_.keeper(peer, t);
  return router == plan_.keeper(peer, t - kPromise) && shard.truth().together(here(), router);
}

PhoneIndex Prober::any_peer() {
  for (int tries = 0; tries < 16; ++tries) {
    const PhoneIndex peer = phone_.random().below(plan_.scripts.size());
    if (good_peer(peer)) return peer;
  }
  return kNone;
}

Datagram Prober::record(Task& task, Time when, RouterIndex from, PhoneIndex receiver) {
  Log& log = phone_.site().shard().log();
  if (task.number == kNone) {
    task.number = series_++;
    log.opened.push_back({task.number, task.series});
  }
  const bool traced = (task.series.stream() || plan_.faults) && task.trace_at <= when;
  const bool lasting = task.series.stream() && task.series.kind != Kind::reroute;
  if (traced) task.trace_at = when + (lasting ? kTraceInterval : kShortTraceInterval);
  const ProbeId id{phone_.index(), task.number, task.sent++};
  const Ipv4 address = phone_.stack().address();
  const bool off_prefix =
      task.series.upstream && task.series.ipv6 &&
      phone_.stack().address6() != address_in(plan_.pool.subnet_of(address), phone_.mac());
  const RouterIndex exit = task.series.upstream ? task.connection.left_by : task.connection.outside.uplink;
  log.sent.push_back({id, from, address, when - Time{}, off_prefix, exit});
  // These are far apart, so one that faded would leave it open whether the phone was reached in time.
  constexpr uint32_t kFirstOverdue = 5;
  const bool sparse = task.series.kind == Kind::arrival || task.series.kind == Kind::stay;
  return {id,
          task.series.upstream,
          traced,
          receiver,
          0,
          task.connection.port,
          task.connection.outside.port,
          sparse && id.number >= kFirstOverdue};
}

size_t Prober::bytes_of(const Task& task) const {
  if (task.series.kind == Kind::flow) return plan_.scenario.steps[task.series.step].bytes;
  if (!plan_.scenario.long_probes || task.series.upstream) return 0;
  // A series keeps to one length, or others would hide its loss. Longer IPv4 would come in fragments, which
  // the lab's phones do not join.
  const size_t longest = task.series.ipv6 ? 1500 - 48 : 1500 - 28 - bpf::kWrappingBytes;
  return longest - (phone_.index() + task.number) % (bpf::kWrappingBytes + 2);
}

}  // namespace tidemesh::lab
