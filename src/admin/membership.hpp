#pragma once

#include "base/token_bucket.hpp"
#include "records/record_set.hpp"

namespace tidemesh::admin {

// Acts on the operator's list of routers: tells the rest of this router who may be a border, and trades
// signed records with members that a new key or a switch has left outside.
class Membership final : records::RecordSet::Watcher {
 public:
  Membership(Context& context, records::RecordSet& records, std::function<void()> on_borders_listed);

  void poll();

 private:
  void on_record(const records::Record& record) override;
  std::vector<Buffer> hand_to(uint32_t router);
  void on_handed(Bytes packed);

  Context& context_;
  records::RecordSet& records_;
  const std::function<void()> on_borders_listed_;
  bool list_changed_ = true;
  bool had_operator_ = false;
  std::map<uint32_t, Time> next_handing_;  // only members have an entry
  // Anyone in range can ask for either, so both are rationed.
  TokenBucket handings_{8, 16};
  TokenBucket checks_{8, 16};
};

}  // namespace tidemesh::admin
