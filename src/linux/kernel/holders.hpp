#pragma once

#include "core/event.hpp"
#include "linux/kernel/bindings.hpp"

namespace tidemesh::os {

// Brings a border's note of each address's holder to what the table shows. It makes no system call, so the
// simulator runs it too. The pool bounds each of its tables.
class Holders {
 public:
  // They outlive the daemon, as the flows do that they speak for.
  class Notes {
   public:
    virtual ~Notes() = default;
    virtual Holder noted(Ipv4 address) const = 0;
    virtual void note(Ipv4 address, const Holder& holder) = 0;
  };

  Holders(Maps& maps, const Bindings& bindings, const Pool& pool, Notes& notes)
      : maps_(maps), bindings_(bindings), pool_(pool), notes_(notes) {}

  // For each note that the last daemon left.
  void recall(Ipv4 address, const Holder& holder);
  void on_event(const Event& event);
  // Gives whether there is more to do at once. `lease` is a firm one's length.
  bool review(Time now, const Router& router, Duration lease);
  bool ready() const { return ready_; }

  // These await a sweep of the flows that they do not spare.
  const Successions& successions() const { return successions_; }
  void on_swept(const Successions& swept);

  // Addresses with no lease. One with no live flow is cleared, so that its next holder awaits no sweep.
  std::set<Ipv4> abandoned(Time now) const;
  bool has_unleased() const { return !unleased_.empty(); }
  void on_cleared(const std::set<Ipv4>& addresses);

 private:
  bpf::Holding& holding(Ipv4 address) { return maps_.holdings()[pool_.index(address)]; }
  void set_holder(Ipv4 address, const Holder& holder);
  void find_lapses(uint32_t second);
  void review(Time now, const Router& router, Duration lease, Ipv4 address, bool seen);

  Maps& maps_;
  const Bindings& bindings_;
  const Pool pool_;
  Notes& notes_;
  bool ready_ = false;             // until then, the table may lack an address's winner
  std::map<Ipv4, bool> in_doubt_;  // and whether a phone has been seen with it
  Successions successions_;
  std::map<Ipv4, Time> unleased_;  // and from when their holders may be forgotten
};

}  // namespace tidemesh::os
