#pragma once

#include "world/downloads.hpp"
#include "world/prober.hpp"
#include "world/stack.hpp"

namespace tidemesh::lab {

struct Plan;
class Site;

// A phone and its owner, who follows the script. It is kept by one Site at a time.
class Phone : Stack::Listener {
 public:
  Phone(const Plan& plan, PhoneIndex index);

  PhoneIndex index() const { return index_; }
  Mac mac() const { return mac_; }
  Site& site() const { return *site_; }
  Stack& stack() { return stack_; }
  Random& random() { return random_; }
  bool present() const { return present_; }
  bool associated() const { return associated_; }
  bool asleep() const { return now() < awake_at_; }

  void settle_at(Site& site);
  // The warm-up lets a resident join, at some time within `span` after `delay`.
  void admit(Duration delay, Duration span);
  void on_begin();
  void on_frame(Bytes frame);
  void on_receipt(ProbeId probe, const Outside& from, uint16_t port);
  void on_deauthenticated();
  void on_power_lost();
  void on_router_started();

  // Answers Site::wake_phone. Returns the router that should keep it next, if it has to move.
  std::optional<RouterIndex> wake();
  // By when a phone that has to move must be there, to keep to its script.
  Time idle_until() const { return std::min(associate_at_, next_step()); }

 private:
  friend struct Luggage;

  Time now() const override;
  bool can_send() const override { return associated_ && !asleep(); }
  void send_frame(Buffer frame) override;
  void on_sight(const Sight& sight) override;
  void on_datagram(const Datagram& datagram) override;
  void on_tcp(const Packet& packet) override;
  void on_refused(uint16_t port) override { prober_.on_refused(port); }

  Time next_step() const;
  void perform(uint32_t index);
  Ipv4 address_in(const Step& step) const;
  void bring_address(const Step& step);
  void associate();
  void greet();
  // The access point hears of it after `noticed`.
  void walk_off(uint32_t step, Duration noticed);
  void go_away(uint32_t step, Duration noticed);
  void note(Saw saw, uint32_t step = kNone);
  void note(Sight sight);
  void arm();

  const Plan& plan_;
  const PhoneIndex index_;
  const Mac mac_;
  Random random_;
  Stack stack_;
  Prober prober_;
  Downloads downloads_;
  Site* site_ = nullptr;

  size_t steps_done_ = 0;
  uint32_t arriving_by_ = kNone;  // the step that its next association completes
  RouterIndex bound_for_ = kNone;
  bool present_ = false;
  bool associated_ = false;
  bool reconnect_ = false;  // its next association starts with DHCP
  By by_ = By::reboot;
  bool greet_ = false;
  bool reached_ = false;
  bool served_ = false;  // it has had a lease
  Ipv4 last_address_;
  Time associate_at_ = kNever;
  Time depart_at_ = kNever;
  Time awake_at_;
  Time armed_ = kNever;
};

}  // namespace tidemesh::lab
