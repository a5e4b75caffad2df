#include "admin/inquiries.hpp"

namespace tidemesh::admin {

std::shared_ptr<const Inquiries::Result> Inquiries::ask(const std::string& query, Of whom) {
  if (under_way_ == kMostAtOnce) return nullptr;
  ++under_way_;
  auto result = std::make_shared<Result>();
  send(query, whom, result, context_.now + echo_.limit(), false);
  return result;
}

void Inquiries::send(const std::string& query, Of whom, const std::shared_ptr<Result>& result, Time deadline,
                     bool last) {
  echo_.ask({.query = query}, false, deadline - context_.now, [=, this](const Echo::Result& wave) {
    result->answers.merge(answers_in(wave.rows));
    std::set<uint32_t> silent = routed_();
    for (const auto& [router, bytes] : result->answers) silent.erase(router.hardware());
    // A link that fails during a wave takes the rows behind it.
    const bool lacking = whom == Of::all ? !silent.empty() : result->answers.empty();
    if (lacking && !last && deadline - context_.now > echo_.limit() / 2)
      return send(query, whom, result, deadline, true);
    result->finished = true;
    --under_way_;
  });
}

// A row has the router's id, the part's number, the number of parts, and the part.
std::vector<Buffer> Inquiries::own_rows(const std::string& query) const {
  const Buffer whole = answer(query);
  const size_t parts = (whole.size() + kPartBytes - 1) / kPartBytes;
  std::vector<Buffer> rows;
  for (Reader in(whole); !in.empty() && parts <= kMostParts;) {
    const Bytes part = in.take(std::min(in.size(), kPartBytes));
    rows.push_back(Writer().u64(context_.id.value).u8(rows.size()).u8(parts).put(part).take());
  }
  return rows;
}

std::map<RouterId, Buffer> Inquiries::answers_in(std::vector<Buffer> rows) {
  std::ranges::sort(rows);
  std::map<RouterId, Buffer> answers;
  std::pair<RouterId, size_t> awaited;
  Writer whole;
  for (const Buffer& row : rows) {
    Reader in(row);
    const std::pair<RouterId, size_t> part{{in.u64()}, in.u8()};
    const size_t parts = in.u8();
    if (part.second == 0) whole.clear();
    if (!in.ok() || parts > kMostParts || (part.second != 0 && part != awaited)) continue;
    whole.put(in.rest());
    awaited = {part.first, part.second + 1};
    if (awaited.second == parts) answers[part.first] = std::exchange(whole, {}).take();
  }
  return answers;
}

}  // namespace tidemesh::admin
