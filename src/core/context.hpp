#pragma once

#include <map>
#include <set>
#include <string>
#include <string_view>

#include "base/random.hpp"
#include "base/timer.hpp"
#include "core/host.hpp"
#include "core/roam_meter.hpp"
#include "core/settings.hpp"

namespace tidemesh {

using Counters = std::map<std::string_view, uint64_t>;

// What the parts of one router share. The router sets `now` before it calls any of them.
struct Context {
  Context(Settings chosen, Host& shell, RouterId self, uint64_t seed, Time start)
      : settings(std::move(chosen)), host(shell), id(self), random(seed), started(start), now(start) {}

  void after(Timer& timer, Duration delay, std::function<void()> action) {
    timer.set(timers, now + delay, std::move(action));
  }

  // All input that reached the machine before this has been read. A wait for an answer goes by this clock and
  // not by `now`, so that a router which runs late takes nobody for silent.
  Time heard() const { return std::min(now, unread_since); }
  // For an action that concludes something from the lack of an answer.
  void after_silence(Timer& timer, Duration delay, std::function<void()> action) {
    timer.set(timers.silences, now + delay, std::move(action));
  }

  // `name` must be a string literal.
  void count(std::string_view name, uint64_t amount = 1) { counters[name] += amount; }

  // Counts under `name`, and tells the operator at most once in ten seconds for each name.
  void problem(std::string_view name, std::string_view detail) {
    count(name);
    const auto [last, first] = last_told_.try_emplace(name, now);
    if (!first && now - last->second < 10s) return;
    last->second = now;
    host.report({.kind = EventKind::problem, .detail = detail});
  }

  bool may_be_border(uint32_t router) const { return !listed_borders || listed_borders->contains(router); }

  Settings settings;
  Host& host;
  const RouterId id;
  Random random;
  const Time started;
  Time now;
  Time arrived;  // when the mesh packet in hand reached the machine
  Time unread_since = kNever;
  Duration stalled{};  // the sum of the long waits for a processor, in which the router said nothing
  Timers timers;
  // The last daemon's tables still forward. This router's own routes are not in effect, so it advertises
  // none.
  bool restarting = false;
  Counters counters;
  RoamMeter roams;
  // Hashes of a staged change's label, or 0: an order to repeat for an outsider, and the last that a
  // neighbour spoke of.
  std::function<uint32_t()> switch_ordered = [] { return 0U; };
  uint32_t switch_heard = 0;
  std::optional<std::set<uint32_t>> listed_borders;  // once the operator has signed a list
  // Signed records for a router with which there is no link, and from one.
  std::function<std::vector<Buffer>(uint32_t router)> hand_to = [](uint32_t) {
    return std::vector<Buffer>();
  };
  std::function<void(Bytes)> on_handed = [](Bytes) {};
  Buffer passed_on_key;  // the last record in which a neighbour has sealed the district's key to this router
  std::function<bool(uint32_t router)> is_member = [](uint32_t) { return false; };  // and is not revoked
  // That neighbour's route must not displace a working one from another origin, for now.
  std::function<bool(uint8_t neighbour, const Prefix&, RouterId origin)> may_be_rival =
      [](uint8_t, const Prefix&, RouterId) { return false; };

 private:
  std::map<std::string_view, Time> last_told_;
};

}  // namespace tidemesh
