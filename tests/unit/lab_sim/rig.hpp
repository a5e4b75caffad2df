#pragma once

#include "sim/kernel.hpp"
#include "world/transmitter.hpp"

namespace tidemesh::lab {

inline constexpr RouterIndex kBorder = 2;

inline NextHop via(RouterIndex router) { return {kRadio, link_local(radio_mac(router))}; }

// A kernel whose daemon is the test, and has heard all its neighbours.
struct Rig : Kernel::Outside {
  Rig(const RouterFacts& facts, const Time& now) : kernel(facts, *this, now) { start(); }

  void start() {
    kernel.load(1, true);
    std::map<NextHop, os::HopAddress> neighbours;
    for (RouterIndex router = 0; router <= kBorder; ++router) {
      neighbours[via(router)] = {kRadioIndex, radio_mac(router)};
      kernel.newest().next_hops().place(via(router));
    }
    kernel.newest().next_hops().presume(neighbours);
    kernel.newest().set_radio(true);
    kernel.newest().set_uplink(kernel.facts().border);
    if (!kernel.restarting()) kernel.newest().take_over();
  }

  // What the kernel sends for that frame, or nothing.
  Buffer pass(Port port, const Buffer& frame) {
    sent.clear();
    kernel.receive(port, frame);
    return sent;
  }

  void transmit(Port /*port*/, Bytes frame) override { sent.assign(frame.begin(), frame.end()); }
  void wake_at(Time /*time*/) override {}
  void on_socket(Port /*port*/, Bytes /*frame*/) override {}
  void on_delivered(Bytes /*frame*/) override {}
  void on_alerts() override {}

  Kernel kernel;
  Buffer sent;
};

}  // namespace tidemesh::lab
