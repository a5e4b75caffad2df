#pragma once

#include "base/token_bucket.hpp"
#include "records/record_set.hpp"

namespace tidemesh::admin {

// Acts on the operator's list of routers: tells the rest of this router who may be a border, and trades
// signed records with members that a new key or a switch has left outside.
class Membership final : records::RecordSet::Watcher {
 public:
  // What cannot reach every router until the operator signs something.
  struct Unspread {
    bool unsigned_records = false;
    std::optional<uint32_t> key_for;  // a member that has no copy, and to which this router cannot seal one
    bool operator==(const Unspread&) const = default;
  };

  Membership(Context& context, records::RecordSet& records, std::function<void()> on_borders_listed);

  void poll();

  // Is told at the first poll, and of each change.
  std::function<void(const Unspread&)> on_unspread = [](const Unspread&) {};

 private:
  void on_record(const records::Record& record) override;
  void check_signatures();
  void look_at_members();
  std::optional<records::Record> pass_key_on(uint32_t router);
  std::vector<Buffer> hand_to(uint32_t router);
  void on_handed(Bytes packed);

  Context& context_;
  records::RecordSet& records_;
  const std::function<void()> on_borders_listed_;
  bool list_changed_ = true;
  std::optional<PublicKey> signer_;
  std::optional<records::Name> unchecked_;  // from here on, a record may be older than that key
  std::vector<records::Record> unsigned_;
  std::optional<Unspread> reported_;
  Time next_look_ = Time::min();
  // These two are as of that revision of the records.
  std::optional<uint64_t> revision_;
  std::optional<uint32_t> without_key_;
  std::map<uint32_t, std::optional<records::Record>> passed_on_;
  std::map<std::optional<uint32_t>, Time> next_handing_;  // all but members share an entry
  // Anyone in range can ask for either, so both are rationed.
  TokenBucket handings_{8, 16};
  TokenBucket checks_{8, 16};
  TokenBucket own_checks_{16, 4};  // so as to hold up no roam on a slow processor
};

}  // namespace tidemesh::admin
