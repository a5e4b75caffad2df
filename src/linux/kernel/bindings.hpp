#pragma once

#include <mutex>

#include "linux/kernel/hub.hpp"
#include "linux/kernel/maps.hpp"
#include "linux/kernel/succession.hpp"

namespace tidemesh::os {

// An entry of connection tracking, as its phone's packets have it.
struct TrackedFlow {
  enum class Stage : uint8_t {
    syn_sent,
    syn_answered,
    open,
    over,  // it has closed, or has been idle for hours
  };

  Ipv4 owner;
  Prefix peer;
  uint8_t protocol = 0;
  uint32_t ports = 0;  // the phone's, or a ping's identifier, above the peer's
  Stage stage = Stage::open;
  bool answered = false;
};

// A border's table of flows, which the programs add to and only a sweep clears. It makes no system call, so
// the simulator runs it too. Another thread may call all but sweep_is_due().
class Bindings {
 public:
  using Each = std::function<void(const TrackedFlow&)>;

  Bindings(Maps& maps, Hub& hub) : maps_(maps), hub_(hub) {}

  // Makes the table match connection tracking, which `list` walks.
  void sweep(const std::function<void(const Each&)>& list);
  bool sweep_is_due() const;
  // One has begun since these programs took over.
  bool swept() const { return std::atomic_ref(maps_.tables().steering.swept) != 0; }

  uint64_t fingerprint_of(const TrackedFlow& flow) const;
  std::optional<bpf::Binding> find(const TrackedFlow& flow) const;
  // The bpf::sender_tag() of the phone that is known to have sent on it, or 0.
  uint32_t sender_of(const TrackedFlow& flow) const;
  // Connection tracking has been made to.
  void forget(const TrackedFlow& flow, const Successions& successions) const;
  // How long ago a packet of any of its flows passed, if it has flows.
  std::optional<Duration> idle(Ipv4 owner) const;
  Carried carried() const { return {phones_, flows_}; }
  bpf::Occupancy occupancy() const;

 private:
  bool in_charge() const { return std::atomic_ref(maps_.tables().in_charge) != 0; }
  bool add(const bpf::Binding::Key& key, const TrackedFlow& flow);
  bool outlives_tracking(const bpf::Binding::Key& key, Time now) const;
  void keep_clients(std::vector<Ipv4> owners, std::vector<Ipv4> bound, Time began);

  Maps& maps_;
  Hub& hub_;
  Time last_sweep_ = Time::min();
  mutable std::mutex mutex_;  // for the next three, since 32-bit MIPS has no atomics so wide
  Time swept_at_ = Time::min();
  Time next_sweep_ = Time::min();
  uint32_t free_after_sweep_ = 0;
  std::atomic<uint32_t> phones_ = 0;
  std::atomic<uint32_t> flows_ = 0;
};

// These turn the programs' beats into times and back.
Duration since(uint32_t beat, Time now);
uint32_t beat_before(Time now, Duration ago);

}  // namespace tidemesh::os
