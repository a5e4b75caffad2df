#include "ownership/searches.hpp"

#include "ownership/vacancy.hpp"

namespace tidemesh::ownership {

constexpr Duration kSharedFor = 500ms;

std::vector<Ipv4> Searches::find(const Environment& env, Where where, size_t most, const Usable& usable) {
  if (env.now() >= shared_until_) shared_.clear();
  if (shared_.empty()) shared_until_ = env.now() + kSharedFor;
  const Ring::Arc arc = where.arc;
  Search alone{where.start};
  Search& search = tight(env) && !small(env)
                       ? shared_.try_emplace({arc.first, arc.size, where.grade}, alone).first->second
                       : alone;
  std::erase_if(search.found, std::not_fn(std::cref(usable)));
  for (; search.steps < arc.size && search.found.size() < most; ++search.steps) {
    const Ipv4 address = env.ring().at(arc, (search.start + search.steps) % arc.size);
    if (usable(address)) search.found.push_back(address);
  }
  std::vector<Ipv4> found = search.found;
  found.resize(std::min(most, found.size()));
  return found;
}

}  // namespace tidemesh::ownership
