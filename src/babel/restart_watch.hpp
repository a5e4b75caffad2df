#pragma once

#include <functional>
#include <utility>

#include "babel/speaker.hpp"

namespace tidemesh::babel {

// A neighbour that has fallen silent may only be restarting, while its kernel forwards. This decides when it
// has gone instead, so that packets with no other way may no longer be sent to it.
class RestartWatch {
 public:
  // Covers a service manager's delay and a slow processor's start. Until then packets for a dead router waste
  // air.
  static constexpr Duration kRestartTime = 10s;
  // That counts from when its kernel was last heard, so long as flows wait for an exit beyond it.
  static constexpr Duration kLongestAbsence = 35s;

  RestartWatch(Context& context, std::function<void(NeighbourId)> on_gone)
      : context_(context), on_gone_(std::move(on_gone)) {}

  // The last daemon's neighbours count as having just fallen silent. Their kernels prolong nothing, since
  // nobody knows for how long they have had no daemon.
  void restore(const Preserved& preserved) {
    for (const auto& [number, link] : preserved.links) {
      on_up(neighbour_at(number), link.neighbour, link.at);
      slots_.at(neighbour_at(number)).inherited = link.at;
    }
    for (const auto& [number, link] : preserved.links) on_down(neighbour_at(number), kRestartTime);
  }

  std::optional<NextHop> inherited(LinkNumber link) const {
    const auto found = slots_.find(neighbour_at(link));
    return found != slots_.end() ? found->second.inherited : std::nullopt;
  }

  // Any id but a continuation is that of a router with none of the old feasibility distances.
  void on_up(NeighbourId neighbour, RouterId id, const NextHop& at) {
    // It may come by another link, or get another number once an interface has been down.
    for (const auto& [each, old] : slots_) {
      const bool replaced = each == neighbour || old.id.hardware() == id.hardware();
      if (old.absent && replaced && !id.continues(old.id)) give_up(each);
    }
    Slot& slot = slots_[neighbour];
    slot.id = id;
    slot.at = at;
    slot.absent = false;
    slot.wait.cancel();
    context_.host.forwarding().preserve_link(number_of(neighbour), {id, at});
  }

  void on_down(NeighbourId neighbour, Duration longest = kLongestAbsence) {
    slots_.at(neighbour).absent = true;
    await(neighbour, context_.now + kRestartTime, context_.now + longest);
  }

 private:
  struct Slot {
    RouterId id;
    NextHop at;
    bool absent = false;
    std::optional<NextHop> inherited;
    Timer wait;
  };

  void await(NeighbourId neighbour, Time until, Time latest) {
    slots_.at(neighbour).wait.set(context_.timers, until, [this, neighbour, latest] {
      const std::optional<Time> heard = context_.host.forwarding().heard(slots_.at(neighbour).at);
      const Time next = heard ? std::min(*heard + kRestartTime, latest) : context_.now;
      next > context_.now ? await(neighbour, next, latest) : give_up(neighbour);
    });
  }

  void give_up(NeighbourId neighbour) {
    slots_.at(neighbour).absent = false;
    slots_.at(neighbour).wait.cancel();
    slots_.at(neighbour).inherited.reset();
    context_.host.forwarding().preserve_link(number_of(neighbour), {});
    on_gone_(neighbour);
  }

  Context& context_;
  const std::function<void(NeighbourId)> on_gone_;
  std::map<NeighbourId, Slot> slots_;
};

}  // namespace tidemesh::babel
