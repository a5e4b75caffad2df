#include "table/vouching.hpp"

#include <utility>

namespace tidemesh::table {
namespace {

// A log that is seconds behind keeps skipping, so after this long with no skip in any, none is.
constexpr Duration kDoubt = 15s;

}  // namespace

void Vouching::on_skip(Anchor origin, Mark mark) {
  Mark& limit = limits_.try_emplace(origin, mark).first->second;
  limit = std::min(limit, mark);
  context_.after(heal_, kDoubt, [this] {
    for (const auto& [healed, unused] : std::exchange(limits_, {})) on_healed_(healed);
  });
}

std::optional<Mark> Vouching::own_limit(Anchor origin) const {
  const auto found = limits_.find(origin);
  return found == limits_.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace tidemesh::table
