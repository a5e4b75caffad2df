#pragma once

#include <array>

#include "core/settings.hpp"
#include "procs/network.hpp"
#include "world/engine.hpp"

namespace tidemesh::lab::procs {

inline constexpr const char* kRadioName = "mesh0";
inline constexpr const char* kAccessName = "access0";
inline constexpr const char* kWireName = "wan0";

// What stays the same about a router for the whole run.
struct Site {
  RouterIndex router = 0;
  bool uplink = false;
  bool nat = false;
  bool odd_clocks = false;   // wrong or slow, at some time
  bool interrupted = false;  // killed or paused, at some time
  std::optional<int> cpu;
  Settings settings;
  fs::path folder;
  fs::path state;
  bool real_syncs = false;

  fs::path hostapd() const { return folder / "hostapd"; }
  fs::path log() const { return folder / "log"; }
};

// All that a router loses with its power, as its operating system sets it up before the daemon starts.
struct Board {
  explicit Board(const Site& site);

  const Tap& tap(Port port) const { return taps[static_cast<size_t>(port)]; }

  Network network;
  std::array<Tap, 3> taps;  // by Port
  Fd hostapd;
};

}  // namespace tidemesh::lab::procs
