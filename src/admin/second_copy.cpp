#include "admin/second_copy.hpp"

namespace tidemesh::admin {
namespace {

// An admission costs a write at each router that is asked, so one has this long to itself.
constexpr Duration kAskMoreAfter = 500ms;
constexpr size_t kFurther = 4;
// The question may outrun the record.
constexpr Duration kFirstRetry = 20ms;

}  // namespace

SecondCopy::Receipt SecondCopy::seek(std::optional<Replicator::Place> admission,
                                     std::optional<Anchor> first) {
  if (searches_.size() == kMost) searches_.erase(searches_.begin());
  const uint64_t number = next_search_++;
  Search& search = searches_[number];
  search.admission = admission;
  if (first && first != kSelf && mesh_.next_hop(*first)) search.first = mesh_.id_of(*first);
  search.began = context_.now;
  Receipt receipt = [kept = search.kept] { return *kept; };
  ask(number);
  return receipt;
}

void SecondCopy::ask(uint64_t number) {
  Search& search = searches_.at(number);
  const Duration waited = context_.now - search.began;
  const std::vector<NeighbourId> neighbours = channels_.neighbours();
  if (neighbours.empty() || waited > kSoughtFor) {
    *search.kept = neighbours.empty();
    searches_.erase(number);
    return;
  }
  const Buffer keep = encode(Keep{number, search.admission, sum_of(search.admission)});
  const bool late = waited >= kAskMoreAfter;
  if (late || !search.first) replicator_.hurry();
  mesh_.send_routed(search.first.value_or(channels_.id_of(neighbours[number % neighbours.size()])), keep);
  // These reach past the neighbours, whose disks may all be slow.
  if (late) {
    for (const Anchor other : mesh_.nearest(neighbours.size() + kFurther)) mesh_.send_routed(other, keep);
  }
  context_.after(search.retry, std::clamp(waited, kFirstRetry, kAskMoreAfter),
                 [this, number] { ask(number); });
}

uint32_t SecondCopy::sum_of(const std::optional<Replicator::Place>& admission) const {
  if (!admission) return records_.lasting_sum();
  const std::optional<records::Record> record = records_.find(admission->name());
  return record ? records::RecordSet::sum_of(*record) : 0;
}

// If the records differ, news is on its way in one direction or the other, and the question will come again.
void SecondCopy::on_message(RouterId from, const Keep& keep) {
  const auto same = [&](const Promise& each) { return each.to == from && each.search == keep.search; };
  if (sum_of(keep.admission) != keep.sum || std::ranges::any_of(promises_, same)) return;
  if (promises_.size() == kMost) promises_.erase(promises_.begin());
  promises_.push_back({from, keep.search, save(!keep.admission)});
}

void SecondCopy::on_message(RouterId /*from*/, const Kept& kept) {
  const auto search = searches_.find(kept.search);
  if (search == searches_.end()) return;
  *search->second.kept = true;
  searches_.erase(search);
}

void SecondCopy::poll() {
  std::erase_if(promises_, [this](const Promise& promise) {
    if (!promise.saved()) return false;
    mesh_.send_routed(promise.to, encode(Kept{promise.search}));
    return true;
  });
}

}  // namespace tidemesh::admin
