#pragma once

#include "core/context.hpp"
#include "mesh/load_meter.hpp"

namespace tidemesh::exits {

// Finds a border's room at its provider, whose rate nobody has configured: while there is a queue, the rate
// is what comes through. It works only when it is asked.
class ProviderMeter {
 public:
  explicit ProviderMeter(Context& context) : context_(context), seen_at_(context.now) {}

  mesh::Room room();

 private:
  Context& context_;
  Time seen_at_;
  Time queued_until_ = Time::min();
  Time rated_until_ = Time::min();
  double kbps_ = 0;
  mesh::Room room_;
};

}  // namespace tidemesh::exits
