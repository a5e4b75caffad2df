#pragma once

#include "world/record.hpp"

namespace tidemesh::lab {

class Shard;

// Prints what RunOptions asks to have traced, on standard output, with the file's numbers.
class Tracer {
 public:
  explicit Tracer(const Shard& shard);

  bool active() const { return active_; }
  bool wants(RouterIndex router, Ipv4 address = {}, PhoneIndex phone = kNone) const;
  // The one that is traced, or zero.
  Ipv4 address() const;
  // Describes a next hop, or the lack of one.
  std::string via(RouterIndex neighbour) const;
  void print(RouterIndex router, std::string_view text) const;

  void on_sight(const Sight& sight) const;
  void on_table_event(const TableEvent& event) const;
  void on_notice(const Notice& notice) const;
  void on_step(RouterIndex router, const Step& step) const;

 private:
  const Shard& shard_;
  bool active_;
};

}  // namespace tidemesh::lab
