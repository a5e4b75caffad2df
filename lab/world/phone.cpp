#include "world/phone.hpp"

#include <utility>

#include "world/shard.hpp"

namespace tidemesh::lab {
namespace {

constexpr uint32_t kPhoneSeeds = 1;

Duration noticed_after(const Step& step) { return step.silent ? AccessPoint::kInactivity : step.late; }

}  // namespace

Phone::Phone(const Plan& plan, PhoneIndex index)
    : plan_(plan),
      index_(index),
      mac_(phone_mac(plan.scenario, index)),
      random_(plan.seed(kPhoneSeeds, index)),
      stack_(*this, mac_, random_.next(), plan.scenario.phones[index].make, plan.scenario.ipv6.has_value()),
      prober_(plan, *this),
      downloads_(plan, *this) {}

Time Phone::now() const { return site_->shard().now(); }

void Phone::settle_at(Site& site) {
  site_ = &site;
  armed_ = kNever;
  arm();
}

void Phone::admit(Duration delay, Duration span) {
  if (plan_.scenario.phones[index_].at == kNone) return;
  present_ = reconnect_ = true;
  associate_at_ = now() + delay + random_.between(0us, span);
  arm();
}

void Phone::on_begin() {
  if (plan_.scenario.phones[index_].departed && present_) depart_at_ = now();
  prober_.on_begin();
  arm();
}

std::optional<RouterIndex> Phone::wake() {
  if (armed_ > now()) return std::nullopt;
  armed_ = kNever;
  if (depart_at_ <= now()) go_away(kNone, 0s);
  while (bound_for_ == kNone && next_step() <= now()) perform(plan_.scripts[index_].steps[steps_done_++]);
  if (bound_for_ != kNone) return std::exchange(bound_for_, kNone);
  if (associate_at_ <= now()) associate();
  greet();
  stack_.run();
  prober_.run();
  downloads_.run();
  arm();
  return std::nullopt;
}

void Phone::arm() {
  Time due = std::min(
      {next_step(), associate_at_, depart_at_, stack_.next_due(), prober_.next_due(), downloads_.next_due()});
  if (asleep()) due = std::min(due, awake_at_);
  if (due >= armed_) return;
  armed_ = std::max(due, now());
  site_->post(armed_, letters::PhoneWake{index_});
}

Time Phone::next_step() const {
  const auto& steps = plan_.scripts[index_].steps;
  return steps_done_ == steps.size() ? kNever
                                     : site_->shard().when(plan_.scenario.steps[steps[steps_done_]].t);
}

void Phone::perform(uint32_t index) {
  const Step& step = plan_.scenario.steps[index];
  const Time due = site_->shard().when(step.t);
  switch (step.verb) {
    case Verb::join:
      present_ = reconnect_ = true;
      by_ = step.by;
      bring_address(step);
      arriving_by_ = index;
      associate_at_ = due;
      if (step.to != site_->index()) bound_for_ = step.to;
      break;
    case Verb::roam:
      walk_off(index, noticed_after(step));
      arriving_by_ = index;
      associate_at_ = due + step.dark;
      bound_for_ = step.to;
      break;
    case Verb::leave:
      if (step.release && can_send()) stack_.dhcp().release();
      go_away(index, noticed_after(step));
      break;
    case Verb::flow:
      prober_.start_flow(index);
      break;
    case Verb::download:
    case Verb::upload:
      downloads_.start(index);
      break;
    case Verb::stray:
      if (address_in(step) != Ipv4{}) stack_.send_stray(address_in(step));
      break;
    case Verb::sleep:
      awake_at_ = due + step.length;
      break;
    default:
      stack_.dhcp().decline_next(step.count);
  }
}

Ipv4 Phone::address_in(const Step& step) const {
  if (step.address_of == kNone) return step.address;
  return step.address_of == index_ ? last_address_ : site_->shard().address_of(step.address_of);
}

void Phone::bring_address(const Step& step) {
  stack_.dhcp().drop_static();
  if (stack_.dhcp().lease() || address_in(step) == Ipv4{}) return;
  const Ipv4 gateway = plan_.pool.gateway();
  const Time expiry = step.by == By::fixed ? kNever : now() + plan_.scenario.lease;
  stack_.dhcp().bring({address_in(step), gateway, gateway, ~(plan_.pool.size() - 1), expiry, expiry, expiry});
}

void Phone::associate() {
  associate_at_ = kNever;
  if (!site_->powered()) return;
  const uint32_t step = std::exchange(arriving_by_, kNone);
  const bool reported = !std::exchange(associated_, true) && site_->access_point().associate(*this);
  reached_ = false;
  note({.saw = Saw::associated, .address = stack_.address(), .step = step, .unreported = !reported});
  greet_ = true;
  greet();
  if (std::exchange(reconnect_, false)) stack_.dhcp().connect(now(), std::exchange(by_, By::reboot));
  prober_.on_associated(step);
}

// A phone that arrives asleep asks for its gateway when it wakes.
void Phone::greet() {
  const bool says_nothing = plan_.scenario.phones[index_].make == Make::stock_linux;
  if ((can_send() || says_nothing) && std::exchange(greet_, false)) stack_.greet_gateway();
}

void Phone::walk_off(uint32_t step, Duration noticed) {
  prober_.on_left(step);
  if (!std::exchange(associated_, false)) return;
  site_->access_point().leave(*this, noticed);
  note(Saw::left, step);
}

void Phone::go_away(uint32_t step, Duration noticed) {
  walk_off(step, noticed);
  present_ = false;
  associate_at_ = depart_at_ = kNever;
  stack_.dhcp().disconnect();
  // A departed resident has to stay put until it has heard when the scenario begins.
  if (step == kNone) return;
  const RouterIndex next = plan_.keeper(index_, plan_.scenario.steps[step].t);
  if (next != site_->index()) bound_for_ = next;
}

void Phone::on_deauthenticated() {
  associated_ = false;
  reconnect_ = true;
  prober_.on_left(kNone);
  note(Saw::deauth);
  stack_.dhcp().disconnect();
  associate_at_ = now() + random_.between(100ms, 900ms);
  arm();
}

void Phone::on_power_lost() { walk_off(kNone, 0s); }

void Phone::on_router_started() {
  if (!present_ || associate_at_ != kNever) return;
  associate_at_ = now() + random_.between(100ms, 500ms);
  arm();
}

void Phone::on_frame(Bytes frame) {
  stack_.receive(frame);
  arm();
}

void Phone::on_receipt(ProbeId probe, const Outside& from, uint16_t port) {
  if (port != 0) prober_.on_connection_used(probe, port, from);
  prober_.on_arrived(probe, from.uplink);
  arm();
}

void Phone::send_frame(Buffer frame) { site_->access_point().from_phone(std::move(frame)); }

void Phone::on_datagram(const Datagram& datagram) {
  const bool ours = datagram.receiver == index_;
  site_->on_probe_arrived(datagram, ours ? kNone : index_);
  if (!ours) return;
  if (!std::exchange(reached_, true)) note(Saw::reached);
  if (!datagram.upstream) prober_.on_arrived(datagram.id, kNone);
}

void Phone::on_tcp(const Packet& packet) {
  if (downloads_.on_packet(packet) && !std::exchange(reached_, true)) note(Saw::reached);
}

void Phone::on_sight(const Sight& sight) {
  note(sight);
  if (sight.saw == Saw::ack || sight.saw == Saw::assumed) last_address_ = sight.address;
  const bool asks = sight.saw == Saw::discover || sight.saw == Saw::request || sight.saw == Saw::solicited;
  if (asks || (sight.saw == Saw::ack && sight.asking == Asking::renew)) return;
  site_->broadcast(letters::Address{index_, stack_.address()});
  prober_.on_address_changed();
  if (!stack_.dhcp().configured() || std::exchange(served_, true) || site_->shard().origin()) return;
  site_->tell_conductor(letters::Progress::served);
  // Residents came at all hours, not all within the warm-up.
  stack_.dhcp().hasten_renewal(now(), random_.fraction());
  if (plan_.scenario.phones[index_].departed) depart_at_ = now() + 100ms;
}

void Phone::note(Saw saw, uint32_t step) { note({.saw = saw, .address = stack_.address(), .step = step}); }

void Phone::note(Sight sight) {
  sight.waiting = !stack_.dhcp().configured();
  site_->note(index_, sight);
}

}  // namespace tidemesh::lab
