#pragma once

#include <map>

#include "core/context.hpp"
#include "table/lane.hpp"

namespace tidemesh::table {

// How far this router answers for a log of locations: up to there it has installed every one, or a newer.
//
// A mark alone does not say so. A run that is late skips what has been superseded, and the newer location
// is in another router's log, which may be later still. Until that comes, its taker forwards by an older one.
class Vouching {
 public:
  // `on_healed` is told of each log that this router answers for in full again.
  Vouching(Context& context, std::function<void(Anchor)> on_healed)
      : context_(context), on_healed_(std::move(on_healed)) {}

  // This router has taken or sent a run that skips something after `mark`.
  void on_skip(Anchor origin, Mark mark);
  // Nothing if it answers for all that it has.
  std::optional<Mark> own_limit(Anchor origin) const;
  void forget(Anchor origin) { limits_.erase(origin); }

 private:
  Context& context_;
  std::function<void(Anchor)> on_healed_;
  std::map<Anchor, Mark> limits_;
  Timer heal_;
};

}  // namespace tidemesh::table
