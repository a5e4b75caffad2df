#pragma once

#include "base/bytes.hpp"
#include "world/habits.hpp"
#include "world/record.hpp"

namespace tidemesh::lab {

// A phone's DHCP client (RFC 2131, 4039).
class DhcpClient {
 public:
  static constexpr uint16_t kServerPort = 67;
  static constexpr uint16_t kClientPort = 68;

  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void send_dhcp(Ipv4 from, Ipv4 to, Bytes message) = 0;
    // Called once the client's state has changed. The sight has no time, phone or router yet.
    virtual void on_dhcp(const Sight& sight) = 0;
  };

  struct Lease {
    Ipv4 address;
    Ipv4 server;
    Ipv4 gateway;
    uint32_t netmask = 0;
    Time renew;
    Time rebind;
    Time expiry;
  };

  DhcpClient(Listener& listener, Mac mac, uint64_t seed, const Habits& habits);

  const std::optional<Lease>& lease() const { return lease_; }
  // The phone uses its address, and is not waiting to hear whether that is still good.
  bool configured() const { return state_ == State::bound || state_ == State::renewing || assumed_; }

  // Takes a lease that no router gave it. If that never runs out, the address is static.
  void bring(const Lease& lease) { lease_ = lease; }
  void drop_static();
  void connect(Time now, By by = By::reboot);
  // The outcome of the gateway check (Habits), which is under way until `until`.
  void on_checking(Time until) { checking_until_ = until; }
  void on_gateway(Time now, bool answered);
  // Gives up any exchange, and keeps the lease until it runs out.
  void disconnect();
  void release();
  void decline_next(uint32_t count) { declines_ = count; }
  // Brings the next renewal forward, to this fraction of the wait.
  void hasten_renewal(Time now, double fraction);

  void receive(Time now, Bytes message);
  // A message that falls due while the phone cannot send waits until it can.
  void run(Time now, bool can_send);
  Time next_due(bool can_send) const;

 private:
  friend struct Luggage;

  enum class State : uint8_t { idle, selecting, requesting, rebooting, bound, renewing };
  enum class Type : uint8_t { none, discover, offer, request, decline, ack, nak, release };
  struct Reply;

  static std::optional<Reply> parse(Bytes message);
  void enter(State state, Time when);
  bool is_static() const { return lease_ && lease_->expiry == kNever; }
  // The address that it is asking for, or zero.
  Ipv4 named() const;
  void give_up(Time now);
  void transmit(Time now);
  void send(Type type, Ipv4 client, Ipv4 to, Ipv4 requested, Ipv4 server);
  void on_ack(Time now, const Reply& reply);
  void on_nak(Time now);
  void lose_lease(Saw why, Time discover_at);
  Sight answer(Saw saw, Ipv4 address) const;

  Listener& listener_;
  Mac mac_;
  const Habits& habits_;
  State state_ = State::idle;
  bool assumed_ = false;  // it is rebooting, and the gateway has answered
  uint32_t xid_;
  uint32_t tries_ = 0;
  uint32_t declines_ = 0;
  Ipv4 offered_;
  Ipv4 offered_by_;
  Time send_at_ = kNever;
  Time asked_;
  Time sent_;
  Time give_up_at_ = kNever;
  Time checking_until_;
  std::optional<Lease> lease_;
};

}  // namespace tidemesh::lab
