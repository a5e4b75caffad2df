#pragma once

#include "border/far_hosts.hpp"
#include "core/event.hpp"
#include "core/settings.hpp"
#include "linux/io/worker.hpp"
#include "linux/kernel/holders.hpp"
#include "linux/kernel/kernel.hpp"
#include "linux/kernel/sysctls.hpp"
#include "router/router.hpp"

namespace tidemesh::os {

// Ends the connections that a border's kernel would go on tracking after their phone's address has passed to
// another, or the uplink has lost theirs. They outlive the daemon, so a file in memory says whose they are.
class Tracking : Holders::Notes {
 public:
  Tracking(EventLoop& loop, Kernel& kernel, const std::string& path);

  void on_event(const Event& event) { holders_.on_event(event); }
  void configure(const Settings& settings);
  // Any other may come back for a while, unless a new one has replaced it.
  void set_public_addresses(Time now, const std::set<Prefix>& addresses,
                            const std::function<bool(Ipv4)>& is_replaced);
  bool awaits_address() const { return awaits_address_; }
  bool has_translated_to(Ipv4 address) const {
    return std::ranges::count(saved_.public_addresses, address) != 0;
  }
  Time poll(Time now, const Router& router);
  bool ready() const { return holders_.ready(); }
  // The kernel's table or the programs', so that new connections had better take another border.
  bool nearly_full() const { return share_ || lacks_room_; }
  uint16_t epoch() const { return epoch_; }  // as in Upstreams

  // Whether the uplink has answered this daemon's checks or an earlier one's, so that silence means its loss.
  bool has_answered(bool v4) const { return saved_.answered.at(v4 ? 1 : 0) != 0; }
  void note_answer(bool v4);
  const FarHosts::Saved& far_hosts(bool v4) const { return saved_.far_hosts.at(v4 ? 1 : 0); }
  void note_far_hosts(bool v4, const FarHosts::Saved& hosts);

 private:
  // The file has this, and then a Holder for each place in the pool. An update hands it over as it is.
  struct Header {
    Ipv4 pool;
    uint32_t kept_until = 0;  // a second
    std::array<uint16_t, 2> answered{};
    std::array<Ipv4, 62> public_addresses{};
    std::array<FarHosts::Saved, 2> far_hosts{};
    uint32_t unused = 0;
    std::array<uint32_t, 62> awaited_until{};  // a second, for each of those addresses that has gone
  };

  off_t place_of(Ipv4 address) const;
  Holder noted(Ipv4 address) const override;
  void note(Ipv4 address, const Holder& holder) override;
  void recall_holders();
  void sweep(Time now);
  void on_swept(const Unwanted& swept);
  void look_through_table();
  void sweep_bindings();
  void measure_tables(Time now);

  Bindings& bindings_;
  const Pool pool_;
  const Fd file_;
  Header saved_;
  Duration lease_{};
  std::set<Ipv4> lost_addresses_;  // of those in `saved_`
  bool awaits_address_ = false;
  Holders holders_;
  Time not_before_;
  Time next_routine_;  // sweep
  Sysctls sysctls_;
  Time next_mending_;
  Time next_measure_;
  std::optional<size_t> share_;  // for each phone, while the kernel's table is nearly full
  Time next_culling_;
  uint32_t failures_ = 0;  // as in bpf::Occupancy
  Time failing_until_;
  bool lacks_room_ = false;  // for bindings
  uint16_t epoch_ = 0;
  Worker worker_;  // last, since its jobs use the rest
};

}  // namespace tidemesh::os
