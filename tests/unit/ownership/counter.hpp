#pragma once

#include <gmock/gmock.h>

#include <map>
#include <utility>

#include "ownership/ownership.hpp"

namespace tidemesh::ownership {

// One router's ownership rules, with a test in place of the other routers, the disk and the clock.
class Counter : public testing::Test, public Environment {
 public:
  using Kind = LeaseRequest::Kind;
  static constexpr RouterId kSelf = RouterId::first_of(1);
  static constexpr RouterId kOther = RouterId::first_of(2);
  static constexpr Mac kPhone{{6, 0, 0, 0, 0, 1}};

  Counter() { seats.on_route(kOther, true, time); }

  // With what its disk holds, and a welcome from the other router.
  void start(std::span<const Claim> disk = {}) {
    rules.on_disk_read(*this, disk);
    rules.steward.on_caught_up(*this, false);
    rules.on_message(*this, kOther, Welcome{.successor = kSelf.hardware()});
    sent.clear();
  }
  Ipv4 address_of(RouterId owner, uint32_t offset = 0) const {
    return seats.at(seats.owned_by(owner), offset);
  }
  void ask(Kind kind, std::optional<Ipv4> address = std::nullopt, uint32_t transaction = 1) {
    rules.granter.on_request(*this, {kPhone, kind, address, transaction});
    pass(0s);
  }
  // Takes the messages of one kind that have gone to the other router.
  template <typename Wanted>
  std::vector<Wanted> take() {
    std::vector<Wanted> found;
    std::erase_if(sent, [&](const Message& message) {
      if (const auto* wanted = std::get_if<Wanted>(&message)) found.push_back(*wanted);
      return std::holds_alternative<Wanted>(message);
    });
    return found;
  }
  void lend_as_asked() {
    const Borrow borrow = take<Borrow>().back();
    rules.on_message(*this, kOther, Loan{borrow.ticket, Loan::Verdict::backed, *borrow.address, stamp()});
  }
  void confirm_by(bool ten) {
    rules.granter.on_confirmed(*this, kPhone, std::exchange(ballot, {}).value(), ten);
  }
  void pass(Duration length) {
    for (const Time end = time + length;; time += 10ms) {
      while (!later.empty()) {
        for (const auto& action : std::exchange(later, {})) action();
      }
      for (const auto& [phone, due] : std::map(timers)) {
        if (due <= time && timers.erase(phone) > 0) rules.on_timeout(*this, phone);
      }
      if (time >= end && later.empty()) return;
    }
  }

  RouterId self() const override { return kSelf; }
  const Settings& settings() const override { return chosen; }
  const Ring& ring() const override { return seats; }
  const Lapses& lapses() const override { return rules.lapses; }
  Time now() const override { return time; }
  Stamp stamp() const override { return (time - Time{}) / table::Ticks(1); }
  table::Reading reading_at(Time when) const override {
    return {1, static_cast<Stamp>((when - Time{}) / table::Ticks(1))};
  }
  bool caught_up() const override { return true; }
  bool ready() const override { return true; }
  table::ClaimList claims_at(Ipv4 address) const override { return select(&Claim::address, address); }
  table::ClaimList claims_of(Mac phone) const override { return select(&Claim::phone, phone); }
  size_t records() const override { return claims.size(); }
  bool located(Ipv4 /*address*/) const override { return false; }
  std::vector<RouterId> nearest_first() const override { return seats.predecessors(kSelf, 9); }
  bool unlisted(Mac /*phone*/) const override { return false; }
  bool saving(Ipv4 /*address*/) const override { return false; }
  bool may_promote_unseen() const override { return true; }
  bool quorum_in_reach() const override { return routes_to_ten; }
  bool merging() const override { return in_a_merge; }
  uint32_t random(uint32_t bound) override { return ++draws % bound; }

  void send(RouterId to, const Message& message) override {
    if (to != kSelf) return sent.push_back(message);
    later.emplace_back([=, this] { rules.on_message(*this, kSelf, message); });
  }
  Duration timeout(RouterId /*to*/, unsigned /*attempt*/) const override { return 100ms; }
  void wake(std::optional<Mac> phone, Duration delay) override { timers[phone] = time + delay; }
  void confirm(Mac /*phone*/, Ticket ticket) override { ballot = ticket; }
  void save(const Claim& record, Ticket ticket) override {
    later.emplace_back([=, this] { rules.granter.on_saved(*this, record, ticket, disk_works); });
  }
  void witness(const Claim& record, Ticket ticket) override {
    later.emplace_back([=, this] { rules.granter.on_witnessed(*this, record, ticket, true); });
  }
  void save_loan(const Claim& loan) override {
    later.emplace_back([=, this] { rules.steward.on_saved(*this, loan); });
  }
  void forget_loan(const Claim& /*loan*/) override {}
  void note(const Claim& /*record*/) override {}
  void remember_router(uint32_t hardware) override { seats.remember(hardware, time); }
  void on_former_owner(uint32_t hardware) override { seats.on_former_owner(hardware, time); }
  void publish(const Claim& record) override { claims.push_back(record); }
  void offer(Mac /*phone*/, Ipv4 address) override { offers.push_back(address); }
  void ack(Mac /*phone*/, Ipv4 /*address*/, Seconds lease) override { acks.push_back(lease); }
  void nak(Mac /*phone*/) override { ++naks; }
  void report_shortage(Shortage why) override { shortage = why; }
  void report_loans_full() override { loans_full = true; }
  void report_barred(Mac /*phone*/, Ipv4 /*address*/) override {}

  Settings chosen{.pool = {*parse_prefix("100.64.0.0/14")}};
  Time time = Time{} + 10h;
  Ring seats{chosen.pool.first_leasable(), chosen.pool.leasable_count(), kSelf};
  Ownership rules;
  std::vector<Claim> claims;
  bool routes_to_ten = false;
  bool in_a_merge = false;
  bool disk_works = true;

  std::vector<Message> sent;
  std::optional<Ticket> ballot;
  std::vector<Ipv4> offers;
  std::vector<Seconds> acks;
  int naks = 0;
  std::optional<Shortage> shortage;
  bool loans_full = false;

 private:
  template <typename Field>
  table::ClaimList select(Field Claim::*field, Field wanted) const {
    table::ClaimList found;
    std::ranges::copy_if(claims, std::back_inserter(found),
                         [&](const Claim& each) { return each.*field == wanted; });
    return found;
  }

  std::vector<std::function<void()>> later;
  std::map<std::optional<Mac>, Time> timers;
  uint32_t draws = 0;
};

}  // namespace tidemesh::ownership
