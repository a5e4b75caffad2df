#pragma once

#include <memory>

#include "admin/replicator.hpp"

namespace tidemesh::admin {

// Finds out when a second router's disk has an order, and tells other routers the same. The order itself
// travels as any record does.
class SecondCopy {
 public:
  using Receipt = std::function<bool()>;
  static constexpr Duration kSoughtFor = 8s;

  struct Keep {
    static constexpr Topic kTopic = Topic::record_keep;
    uint64_t search = 0;
    std::optional<Replicator::Place> admission;  // or else all lasting records
    uint32_t sum = 0;
    auto fields() { return std::tie(search, admission, sum); }
  };
  struct Kept {
    static constexpr Topic kTopic = Topic::record_kept;
    uint64_t search = 0;
    auto fields() { return std::tie(search); }
  };
  using Message = std::variant<Keep, Kept>;

  SecondCopy(Context& context, mesh::Mesh& mesh, const Channels& channels, const records::RecordSet& records,
             Replicator& replicator)
      : context_(context), mesh_(mesh), channels_(channels), records_(records), replicator_(replicator) {}

  // Their receipts hold once another router has synced that, or this one has no neighbour to ask.
  Receipt of_lasting() { return seek({}, {}); }
  // The phone's router saves it at once anyway, so asking that one wears no more flash.
  Receipt of_admission(const records::Name& name, std::optional<Anchor> phones_router) {
    return seek(Replicator::Place::of(name), phones_router);
  }

  void poll();
  void on_message(RouterId from, const Keep& keep);
  void on_message(RouterId from, const Kept& kept);

  // Has this router's lasting or expiring records synced, as they are now.
  std::function<Receipt(bool lasting)> save = [](bool) { return [] { return false; }; };

 private:
  static constexpr size_t kMost = 1024;  // searches, and promises; the oldest gives way

  struct Search {
    std::optional<Replicator::Place> admission;
    std::optional<RouterId> first;
    Time began;
    std::shared_ptr<bool> kept = std::make_shared<bool>();
    Timer retry;
  };
  struct Promise {
    RouterId to;
    uint64_t search = 0;
    Receipt saved;
  };

  Receipt seek(std::optional<Replicator::Place> admission, std::optional<Anchor> first);
  void ask(uint64_t number);
  uint32_t sum_of(const std::optional<Replicator::Place>& admission) const;

  Context& context_;
  mesh::Mesh& mesh_;
  const Channels& channels_;
  const records::RecordSet& records_;
  Replicator& replicator_;
  std::map<uint64_t, Search> searches_;
  uint64_t next_search_ = mix(context_.id.value) >> 33;  // unlike those of an earlier run
  std::vector<Promise> promises_;
};

}  // namespace tidemesh::admin
