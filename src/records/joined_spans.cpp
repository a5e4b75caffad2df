#include "records/joined_spans.hpp"

#include <algorithm>
#include <bit>

#include "records/signing.hpp"

namespace tidemesh::records {
namespace {

// Only halves of an aligned block are joined. Two blocks never overlap in part, whichever sides of a split
// they come from, so no router has to make a span that nobody has signed.
bool are_halves(const Record& low, const Record& high) {
  const uint64_t first = low.first_name().number;
  const uint64_t size = high.name.number + uint64_t{1} - first;
  return low.name.subject == high.name.subject && std::has_single_bit(size) && first % size == 0 &&
         low.name.number + uint64_t{1} == high.first_name().number;
}

}  // namespace

std::vector<Record> joined_spans(const std::vector<Record>& known, const PublicKey& signer) {
  std::vector<Record> spans = known;
  std::erase_if(spans, [](const Record& each) { return each.name.kind != Kind::ban || !each.void_from; });
  std::erase_if(spans, [&](const Record& each) { return !signed_by(signer, each); });
  std::ranges::sort(spans, {}, &Record::name);

  std::vector<Record> blocks;
  for (Record& span : spans) {
    for (; !blocks.empty() && are_halves(blocks.back(), span); blocks.pop_back()) {
      span.void_from = blocks.back().void_from;
      span.version = std::max(span.version, blocks.back().version);
      span.signature.clear();
    }
    blocks.push_back(std::move(span));
  }
  std::erase_if(blocks, [](const Record& each) { return !each.signature.empty(); });
  return blocks;
}

}  // namespace tidemesh::records
