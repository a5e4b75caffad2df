#pragma once

#include "sim/machine.hpp"

namespace tidemesh::lab {

// The engine whose routers are simulated: it hands each call to that router's machine.
class Machines : public Engine {
 public:
  explicit Machines(const Scenario& scenario) : scenario_(scenario) {}

  // In the order of the scenario's routers.
  Machine& add(const RunOptions& options, World& world, TableWatch& watch) {
    return *all_.emplace_back(std::make_unique<Machine>(scenario_, options, world, watch, all_.size()));
  }
  Machine& operator[](RouterIndex router) const { return *all_[router]; }

 private:
  void apply(Time now, RouterIndex router, const Step& step) override { all_[router]->apply(now, step); }
  void set_radio(Time now, RouterIndex router, bool up) override { all_[router]->set_radio(now, up); }
  void begin(Time now, RouterIndex router) override { all_[router]->begin(now, scenario_.length); }
  void end(Time now, RouterIndex router) override { all_[router]->end(now); }
  void receive(Time now, RouterIndex router, Port port, Bytes frame) override {
    all_[router]->receive(now, port, frame);
  }
  void station(Time now, RouterIndex router, Mac phone, bool connected) override {
    all_[router]->station(now, phone, connected);
  }
  void wake(Time now, RouterIndex router, uint32_t /*token*/) override { all_[router]->wake(now); }

  const Scenario& scenario_;
  std::vector<std::unique_ptr<Machine>> all_;
};

}  // namespace tidemesh::lab
