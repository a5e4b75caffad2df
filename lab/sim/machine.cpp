#include "sim/machine.hpp"

#include <utility>

#include "sim/egress.hpp"
#include "world/datagram.hpp"
#include "world/plan.hpp"

namespace tidemesh::lab {
namespace {

constexpr InterfaceId kRadio = 0;
constexpr uint16_t kBabelPort = 6696;
constexpr uint16_t kDhcpServerPort = 67;
constexpr Mac kBabelMac{{0x33, 0x33, 0, 1, 0, 6}};
constexpr size_t kSocketQueue = 256;
constexpr size_t kSnapLength = 64;
constexpr uint8_t kLeastRaisedTtl = 32;
// No daemon is woken more finely than this.
constexpr Duration kLeastSleep = 100us;
// The longest that os::UplinkVerdict takes to doubt a dead provider, to call it silent, and to trust it
// again.
constexpr Duration kProviderMissed = 750ms;
constexpr Duration kProviderSilent = 1950ms;
constexpr Duration kProviderProven = 1200ms;

bool for_daemon(const Packet& packet) {
  const auto udp = parse_udp(packet);
  return packet.link_scoped() || packet.protocol == Protocol::icmp6 ||
         (udp && udp->destination_port == kDhcpServerPort);
}

bool reports_hole(const Packet& packet) {
  return packet.protocol == Protocol::tcp &&
         bpf::only_reports_hole(packet.payload.size(), [&](size_t offset) { return packet.payload[offset]; });
}

}  // namespace

Machine::Machine(const Scenario& scenario, const RunOptions& options, World& world, TableWatch& watch,
                 RouterIndex index)
    : world_(world),
      index_(index),
      settings_(settings_of(scenario, options, index)),
      nat_(scenario.nat),
      random_(mix(scenario.seed) ^ mix(index)),
      kernel_(index, settings_.pool, scenario.routers[index].uplink, watch, world.tracer(index), now_),
      disk_(random_.next()) {}

template <class Inputs>
void Machine::run(const Inputs& inputs) {
  try {
    processor_.spend(now_, cost::kTurn);
    for (const auto& [arrived, frame] : routine_) hear(arrived, Port::radio, frame);
    routine_.clear();
    last_run_ = now_;
    inputs();
    const Time due = daemon_->poll(daemon_clock());
    daemon_->on_sent(daemon_clock());
    poll_at_ = due == kNever ? kNever : std::max(due - clock_offset_, now_ + kLeastSleep);
    arm();
  } catch (const std::exception& error) {
    crash_ = error.what();
    stop();
  }
}

void Machine::arm() {
  const Time due = std::max(backlog_.empty() ? poll_at_ : now_, processor_.free_at());
  if (due >= armed_) return;
  armed_ = due;
  world_.wake_at(armed_, index_, 0);
}

void Machine::wake(Time now) {
  now_ = now;
  if (dequeue_at_ <= now) dequeue();
  if (disk_.write_due(now)) {
    const std::string_view error = disk_.finish_write();
    if (now <= scenario_end_) pages_at_end_ = synced_pages();
    tell([this, error] { daemon_->on_saved(daemon_clock(), error); });
  }
  for (; !outbox_.empty() && std::get<Time>(outbox_.front()) <= now; outbox_.pop_front())
    world_.transmit(now, index_, std::get<Port>(outbox_.front()), std::get<Buffer>(outbox_.front()));
  if (upstream_known_at_ <= now) {
    upstream_known_at_ = kNever;
    tell([this, found = upstream_] { daemon_->on_uplink(daemon_clock(), found); });
    if (upstream_ == Upstream::doubtful) {
      upstream_.v4_silent = upstream_.v6_silent = true;
      world_.wake_at(upstream_known_at_ = now + kProviderSilent - kProviderMissed, index_, 0);
    }
  }
  if (exit_at_ <= now && !paused_) {
    stop();
    world_.wake_at(start_at_ = now + kRestartGap, index_, 0);
  }
  if (start_at_ <= now && !paused_) start(Disk::kept);
  if (armed_ > now) return;
  armed_ = kNever;
  if (!daemon_ || paused_) return;
  if (held() || (poll_at_ > now && backlog_.empty())) return arm();
  catch_up();
}

void Machine::catch_up() {
  queued_ = {};
  run([this] {
    for (const Input& input : std::exchange(backlog_, {})) input();
  });
}

// What SIGTERM does. A second one ends the wait.
void Machine::drain() {
  tell([this] {
    daemon_->drain(daemon_clock());
    exit_at_ = exit_at_ == kNever ? daemon_clock() - clock_offset_ + kUsualDrain : now_;
    world_.wake_at(exit_at_, index_, 0);
  });
}

void Machine::apply(Time now, const Step& step) {
  now_ = now;
  switch (step.verb) {
    case Verb::start:
      return start(step.disk);
    case Verb::kill:
      if (step.clean) {
        apply(now, {.verb = Verb::resume});
        return drain();
      }
      stop();
      powered_ = !step.power;
      if (step.power) kernel_.lose_power();
      return;
    case Verb::pause:
      paused_ = true;
      phones_last_ = step.phones_last;
      return;
    case Verb::resume:
      paused_ = false;
      for (Input& input : std::exchange(put_off_, {})) backlog_.push_back(std::move(input));
      if (daemon_ && !held()) catch_up();
      armed_ = now;
      return wake(now);
    case Verb::provider:
      if (step.up == (upstream_ == Upstream::working)) return;
      upstream_ = step.up ? Upstream::working : Upstream::doubtful;
      upstream_known_at_ = now + (step.up ? kProviderProven : kProviderMissed);
      return world_.wake_at(upstream_known_at_, index_, 0);
    case Verb::slow:
      return processor_.set_factor(step.factor);
    case Verb::mislead:
      return mislead();
    case Verb::disk:
      disk_.set_health(step.disk);
      table_file_.disk().set_health(step.disk);
      if (disk_.write_due(now)) world_.wake_at(now, index_, 0);
      return;
    default:  // The core cannot see a wall clock.
      return;
  }
}

void Machine::mislead() {
  const Scenario& scenario = world_.plan().scenario;
  std::vector<ExitId> exits;
  for (const RouterIndex router : all_routers(scenario)) {
    if (scenario.routers[router].uplink) exits.push_back(radio_mac(router).number() % bpf::kExit);
  }
  if (nat_ && kernel_.wraps()) kernel_.mislead(exits, random_);
}

void Machine::start(Disk disk) {
  stop();
  if (!std::exchange(powered_, true)) clock_offset_ = Time{} + random_.between(5s, 60s) - now_;
  if (settings_.routes != RouteMode::anchored || now_ - last_run_ > Preserved::kLifetime) kernel_.flush();
  table_file_.mount(disk);
  Boot boot{.hardware = radio_mac(index_), .disk = disk_.mount(disk), .preserved = kernel_.restart()};
  for (uint8_t& byte : boot.entropy) byte = random_.next();
  run([&] {
    processor_.spend(now_, cost::kByteRead * std::ssize(boot.disk));
    daemon_ = std::make_unique<Router>(settings_, static_cast<Host&>(*this), boot, daemon_clock());
    if (radio_up_) daemon_->on_interface(daemon_clock(), kRadio, link_local(radio_mac(index_)));
    if (kernel_.uplink()) daemon_->on_uplink(daemon_clock(), upstream_);
    for (const Mac phone : world_.stations(index_)) {
      // hostapd gives whole seconds, and the daemon passes on the earliest time that they allow.
      const Seconds ago = std::chrono::floor<Seconds>(now_ - world_.listed_since(index_, phone)) + 1s;
      daemon_->on_station(daemon_clock(), clock() - ago, phone, StationEvent::listed);
    }
  });
}

void Machine::stop() {
  routine_.clear();
  daemon_.reset();
  copies_ = {};
  talkers_.clear();
  disk_.interrupt();
  table_file_.disk().interrupt();
  paused_ = false;
  backlog_.clear();
  unread_guesses_ = 0;
  put_off_.clear();
  outbox_.clear();
  processor_.interrupt();
  exit_at_ = start_at_ = kNever;
  queued_ = {};
}

void Machine::set_radio(Time now, bool up) {
  now_ = now;
  radio_up_ = up;
  tell([this, up] {
    daemon_->on_interface(daemon_clock(), kRadio,
                          up ? std::optional(link_local(radio_mac(index_))) : std::nullopt);
  });
}

void Machine::begin(Time now, Duration length) {
  began_ = now;
  disk_.remember();
  table_file_.disk().remember();
  scenario_end_ = now + length;
  pages_at_begin_ = pages_at_end_ = synced_pages();
}

void Machine::end(Time now) {
  if (processor_.slowed()) busy_share_ = 1.0 * processor_.busy() / (now - began_);
  if (!daemon_) return;
  const StatusView status = daemon_->status();
  world_.dump(now, {.router = index_,
                    .ready = status.ready,
                    .routers = status.routers,
                    .live_leases = status.leases,
                    .leases = sampled_leases(),
                    .conflicts = daemon_->conflicts(),
                    .counters = {status.counters.begin(), status.counters.end()}});
  // Freeing a table takes a while, and here the threads share that work.
  stop();
}

std::vector<LeaseView> Machine::sampled_leases() const {
  const Pool& pool = settings_.pool;
  const uint32_t sample = world_.sample();
  if (sample == 1) return daemon_->leases(pool.at(0), pool.size());
  std::vector<LeaseView> leases;
  for (uint32_t index = sample - pool.at(0).value % sample; index < pool.size(); index += sample) {
    std::ranges::copy(daemon_->leases(pool.at(index), 1), std::back_inserter(leases));
  }
  return leases;
}

void Machine::station(Time now, Mac phone, bool connected) {
  now_ = now;
  tell([this, arrived = clock(), phone, connected] {
    daemon_->on_station(daemon_clock(), arrived, phone,
                        connected ? StationEvent::connected : StationEvent::disconnected);
  });
}

void Machine::tell(Input input) {
  if (!daemon_) return;
  backlog_.push_back(std::move(input));
  if (!paused_) held() ? arm() : catch_up();
}

void Machine::receive(Time now, Port port, Bytes frame) {
  now_ = now;
  const auto packet = parse_packet(frame);
  if (port == Port::radio)
    kernel_.watch(packet->from)
        .on_heard(now.time_since_epoch() / 1ns, packet->link_scoped() ? 0 : frame.size());
  if (port == Port::access) {
    if (const auto arp = packet ? std::nullopt : parse_arp(frame)) kernel_.listen_for_greeting(*arp);
    // The only other frame is a layer 2 update, which the kernel heeds until a daemon has read it.
    if (!packet && !parse_arp(frame) && (!daemon_ || paused_))
      kernel_.listen_for_association({Reader(frame.subspan(6)).array<6>()});
    if (!packet || for_daemon(*packet)) return listen(port, frame);
    const bool admitted = kernel_.admits(*packet);
    // A new daemon's socket filter goes by that daemon's tables, in which no phone is delivered yet.
    if (!admitted || kernel_.restarting()) listen(port, frame.first(std::min(frame.size(), kSnapLength)));
    if (!admitted) return;
    if (packet->to != kGatewayMac) return;
    const Ipv4 sender = kernel_.in_pool(packet->v6, packet->source, packet->source6).value();
    talkers_[sender.value] = clock();
    if (reports_hole(*packet) &&
        arrivals_.expects_replay(settings_.pool.index(sender), now.time_since_epoch() / 1ns))
      return;
    return take_from_phone(sender, *packet, frame);
  }
  if (port == Port::wire) {
    const auto phone = kernel_.in_pool(packet->v6, packet->destination, packet->destination6);
    if (phone && !kernel_.let_in(*phone, *packet, nat_)) return;
    kernel_.count_answer(*packet, frame.size());
  }
  if (port == Port::radio && !packet->detour.empty()) return follow_detour(*packet, frame);
  packet->link_scoped() ? listen(port, frame) : forward(port, *packet, frame);
}

void Machine::take_from_phone(Ipv4 sender, const Packet& packet, Bytes frame) {
  if (kernel_.in_pool(packet.v6, packet.destination, packet.destination6))
    return forward(Port::access, packet, frame);
  const bpf::Course course = kernel_.steer(sender, packet);
  if (course.action == bpf::Course::drop) return;
  if (course.action == bpf::Course::end) {
    if (const auto answer = refusal(packet, frame, settings_.pool.gateway()))
      world_.transmit(now_, index_, Port::access, *answer);
    return;
  }
  if (course.action == bpf::Course::send || course.exit != 0) {
    const Buffer out = wrapped(frame, course, packet.from);
    forward(Port::access, parse_packet(out).value(), out);
  }
  if (course.action == bpf::Course::guess)
    copy_to_daemon({sender, fingerprint_of(packet), bpf::exit_of(course.exit), frame});
}

void Machine::copy_to_daemon(UnsurePacket packet) {
  if (!daemon_ || kernel_.restarting()) return;
  if (unread_guesses_ == kSocketQueue) {
    guesses_lost_ = true;
    return;
  }
  ++unread_guesses_;
  packet.arrived = clock();
  packet.ends = bpf::ends_in(packet.bytes.subspan(kEthernetHeader), packet.refusal);
  // The daemon hears in a turn of its own, since the packet may be one that it is sending again.
  backlog_.emplace_back([this, packet, copy = Buffer(packet.bytes.begin(), packet.bytes.end())]() mutable {
    processor_.spend(now_, cost::kInput);
    --unread_guesses_;
    packet.bytes = copy;
    daemon_->on_unsure_packet(daemon_clock(), packet);
  });
  arm();
}

UnsureBacklog Machine::unsure_backlog() { return {unread_guesses_ > 0, std::exchange(guesses_lost_, false)}; }

void Machine::send_again(Bytes packet) {
  processor_.spend(now_, cost::kFrameSent);
  Buffer frame(packet.begin(), packet.end());
  count_replay(frame);
  const Packet parsed = parse_packet(frame).value();
  if (refuser_of(parsed)) {
    kernel_.note_answer(parsed.destination, parsed);
    return world_.transmit(now_, index_, Port::access, frame);
  }
  take_from_phone(kernel_.in_pool(parsed.v6, parsed.source, parsed.source6).value(), parsed, frame);
}

void Machine::leave_district(const Packet& packet, Bytes frame) {
  const auto sender = kernel_.in_pool(packet.v6, packet.source, packet.source6);
  const Kernel::Fate fate = sender ? kernel_.let_out(*sender, packet, nat_) : Kernel::Fate::leaves;
  if (fate == Kernel::Fate::leaves) world_.transmit(now_, index_, Port::wire, with_wrapping(frame, {}));
  if (fate != Kernel::Fate::refused) return;
  if (const auto reset = marked_refusal(packet, bpf::exit_code(radio_mac(index_).number())))
    forward(Port::wire, parse_packet(*reset).value(), *reset);
}

void Machine::forward(Port port, const Packet& packet, Bytes frame) {
  const auto exit = kernel_.look_up(packet);
  if (!exit || packet.ttl <= 1) return;
  const bool entering = port != Port::radio && exit->port == Port::radio;
  Buffer copy(frame.begin(), frame.end());
  set_ttl(copy, packet.v6, entering && packet.ttl >= kLeastRaisedTtl ? 255 : packet.ttl - 1);
  readdress(copy, exit->to, exit->port == Port::access ? kGatewayMac : radio_mac(index_));
  slow(port, exit->port, packet, copy);
  if (const auto step = kernel_.detours().begin(exit->anchor)) return send_round(*step, packet, copy);
  if (exit->port == Port::radio) return enqueue(exit->to, packet, std::move(copy));
  if (exit->port == Port::wire) return leave_district(packet, copy);
  const Ipv4 phone = kernel_.in_pool(packet.v6, packet.destination, packet.destination6).value();
  if (const auto border = refuser_of(packet); border && kernel_.wraps())
    return copy_to_daemon({phone, fingerprint_of_answer(packet), bpf::exit_of(*border), copy, {}, {}, true});
  kernel_.note_answer(phone, packet);
  if (daemon_ && !paused_) copies_.add(clock(), exit->to, phone, copy);
  world_.transmit(now_, index_, exit->port, copy);
}

void Machine::slow(Port in, Port out, const Packet& packet, Buffer& frame) {
  if (packet.protocol != Protocol::tcp) return;
  Slowing& slowing = kernel_.slowing();
  if (const auto sender = kernel_.in_pool(packet.v6, packet.source, packet.source6)) {
    if (in == Port::access) slowing.on_from_phone(*sender, packet, frame);
    if (out == Port::wire) slowing.on_to_internet(now_, *sender, packet, frame);
  } else if (const auto receiver = kernel_.in_pool(packet.v6, packet.destination, packet.destination6)) {
    if (in == Port::wire) slowing.on_from_internet(now_, *receiver, packet);
    if (out == Port::access) slowing.on_to_phone(*receiver, packet, frame);
  }
}

void Machine::follow_detour(const Packet& packet, Bytes frame) {
  if (Detours::ends_at(packet.detour, number_of(radio_mac(index_)))) {
    const Buffer bare = with_detour(frame, {});
    return forward(Port::radio, parse_packet(bare).value(), bare);
  }
  if (kernel_.restarting()) return;  // the new daemon's programs number the links in their own way
  if (const auto step = kernel_.detours().go_on(packet.detour)) send_round(*step, packet, frame);
}

void Machine::send_round(const Detours::Step& step, const Packet& packet, Bytes frame) {
  Buffer out = with_detour(frame, step.option);
  readdress(out, step.to, radio_mac(index_));
  if (kernel_.watch(step.to).idle(now_.time_since_epoch() / 1ns)) raise(step.to, bpf::Alarm::stopped);
  enqueue(step.to, packet, std::move(out));
}

void Machine::watch_sent(Mac neighbour) {
  if (kernel_.restarting()) return;  // the last daemon's programs raise their alarms to nobody
  raise(neighbour, kernel_.watch(neighbour).on_sent(now_.time_since_epoch() / 1ns));
}

void Machine::raise(Mac neighbour, bpf::Alarm alarm) {
  if (alarm == bpf::Alarm::none || !daemon_) return;
  // The daemon hears in a turn of its own, since the packet may be one that it is replaying.
  backlog_.emplace_back([=, this] {
    daemon_->on_unanswered(clock(), {kRadio, link_local(neighbour)}, alarm == bpf::Alarm::stopped);
  });
  arm();
}

size_t Machine::replay(const Departure& departure, const NextHop& via) {
  const Mac neighbour = radio_mac(router_of(via.address));
  copies_.expire(clock());
  std::vector<Buffer> missed = copies_.take(departure, last_heard(departure.address));
  for (Buffer& frame : missed) {
    processor_.spend(now_, cost::kFrameSent);
    count_replay(frame);
    const Packet packet = parse_packet(frame).value();
    if (packet.ttl >= kLeastRaisedTtl) set_ttl(frame, packet.v6, 255);
    readdress(frame, neighbour, radio_mac(index_));
    enqueue(neighbour, packet, frame);
  }
  return missed.size();
}

void Machine::expect_replay(Ipv4 address) {
  arrivals_.expect_replay(settings_.pool.index(address), now_.time_since_epoch() / 1ns);
}

void Machine::enqueue(Mac neighbour, const Packet& packet, Buffer frame) {
  const bpf::Fate fate = kernel_.classify(now_, neighbour, packet, frame.size());
  if (fate.backlogged && !kernel_.in_pool(packet.v6, packet.source, packet.source6))
    Slowing::flag(packet, frame);
  if (fate.marked) mark_congestion(frame, packet.v6);
  kernel_.shapers()[neighbour].push(fate, std::move(frame));
  dequeue();
  watch_sent(neighbour);
}

void Machine::dequeue() {
  Time due = kNever;
  for (auto& [neighbour, shaper] : kernel_.shapers()) {
    while (const auto frame = shaper.pop(now_)) world_.transmit(now_, index_, Port::radio, *frame);
    due = std::min(due, shaper.due());
  }
  if (std::exchange(dequeue_at_, due) != due && due != kNever) world_.wake_at(due, index_, 0);
}

void Machine::listen(Port port, Bytes frame) {
  if (!daemon_) return;
  if (!paused_ && port == Port::radio && parse_packet(frame).value().traffic_class == kRoutineTrafficClass) {
    if (routine_.size() >= kSocketQueue) return;
    // The daemon looks for these each time that it has slept for this long.
    const Duration wait = daemon_->routine_wait();
    routine_.emplace_back(clock(), Buffer(frame.begin(), frame.end()));
    poll_at_ = std::min(poll_at_, now_ + wait - (now_ - last_run_) % wait);
    return arm();
  }
  if (!held() && backlog_.empty()) return run([&] { hear(clock(), port, frame); });
  if (queued_.at(static_cast<size_t>(port))++ >= kSocketQueue) return;
  Input input = [this, arrived = clock(), port, copy = Buffer(frame.begin(), frame.end())] {
    hear(arrived, port, copy);
  };
  if (paused_ && phones_last_ && port != Port::radio) return put_off_.push_back(std::move(input));
  tell(std::move(input));
}

void Machine::hear(Time arrived, Port port, Bytes frame) {
  processor_.spend(now_, cost::kInput + cost::kByteRead * std::ssize(frame));
  if (port == Port::access) return daemon_->on_access_frame(daemon_clock(), arrived, frame);
  const Packet packet = parse_packet(frame).value();
  daemon_->on_mesh_packet(daemon_clock(), arrived, kRadio, packet.source6, packet.destination6,
                          parse_udp(packet).value().payload);
}

void Machine::send_mesh(InterfaceId /*interface*/, const Ipv6& to, Bytes packet, Urgency urgency) {
  const Packet header{
      .to = to.bytes[0] == 0xff ? kBabelMac : radio_mac(router_of(to)),
      .from = radio_mac(index_),
      .v6 = true,
      .source6 = link_local(radio_mac(index_)),
      .destination6 = to,
      .ttl = 1,
      .traffic_class = static_cast<uint8_t>(urgency == Urgency::routine ? kRoutineTrafficClass : 0)};
  send(Port::radio, udp_frame(header, {kBabelPort, kBabelPort, packet}, false));
}

void Machine::send(Port port, Bytes frame) {
  processor_.spend(now_, cost::kFrameSent);
  if (!processor_.slowed()) return world_.transmit(now_, index_, port, frame);
  outbox_.emplace_back(processor_.free_at(), port, Buffer(frame.begin(), frame.end()));
  world_.wake_at(processor_.free_at(), index_, 0);
}

void Machine::report(const Event& event) {
  processor_.spend(now_, cost::kEvent);
  world_.report(now_, index_, event);
}

void Machine::save(Bytes bytes, bool replace) {
  processor_.spend(now_, cost::kSave);
  world_.wake_at(disk_.begin_write(std::max(now_, processor_.free_at()), bytes, replace), index_, 0);
}

}  // namespace tidemesh::lab
