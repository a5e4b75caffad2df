#pragma once

#include "admin/tracer.hpp"
#include "commands/json.hpp"

namespace tidemesh::shell {

// Puts a finished trace into the control socket's words.
struct TraceLines {
  // One for each router on the way to the phone. One that delivers also has the ways out and back.
  std::vector<Json> all() const;
  // Null unless the phone's router has said that it delivers.
  Json exits() const;
  // The last hop. Null if the phone's router has no reading of it.
  Json radio() const;
  std::vector<Json> of(admin::Leg leg) const;

  const admin::Trace& trace;
  Mac phone;
  bool banned = false;
  std::function<Json(uint32_t hardware)> name_of;
};

}  // namespace tidemesh::shell
