#include "table/audit.hpp"

#include "base/chore.hpp"

namespace tidemesh::table {
namespace {

constexpr Duration kDigestInterval = 2s;
constexpr size_t kMaxExpected = 4096;
constexpr size_t kMaxDigestsOwed = 1024;
// Longer than any record that is merely on its way would take from a neighbour.
constexpr Duration kSuspectWait = 2s;

}  // namespace

Audit::Audit(Context& context, Table& table, const Flood& flood, const Readiness& readiness, mesh::Mesh& mesh)
    : context_(context),
      table_(table),
      flood_(flood),
      readiness_(readiness),
      mesh_(mesh),
      copies_(context, flood, readiness, mesh),
      comparison_(context, table, flood, readiness, copies_, mesh),
      next_digest_(context.now + kDigestInterval),
      turn_(context.random.next()) {}

bool Audit::await(const Expected& expected, Duration wait) {
  if (expected_.size() >= kMaxExpected || table_.claims().covers(expected.record)) return false;
  expected_.emplace(context_.now + wait, expected);
  return true;
}

void Audit::send_digest() {
  const auto& neighbours = flood_.neighbours();
  const uint32_t count = slice_count(table_.claims());
  const Slice slice{static_cast<uint32_t>(++turn_ / neighbours.size() % count), count};
  mesh_.send_bulk(neighbours[turn_ % neighbours.size()],
                  encode(digest_of(table_.claims(), slice, context_.now)));
}

void Audit::on_message(NeighbourId neighbour, const Digest& digest) {
  if (!well_formed(digest)) return context_.count("malformed_messages");
  // While the marks are far apart, the logs are what mends it.
  if (flood_.claims_apart(neighbour) > kSliceRecords && !comparison_.fetches(neighbour)) return;
  if (auto& digests = owed_[neighbour].digests; digests.size() < kMaxDigestsOwed) digests.push_back(digest);
}

void Audit::answer(NeighbourId neighbour, Owed& owed) {
  if (owed.suspects.empty()) {
    owed.suspects = suspects(table_.claims(), owed.digests.front(), context_.now);
    owed.suspects.resize(std::min(owed.suspects.size(), kMaxExpected));
    owed.digests.pop_front();
  }
  Writer out;
  const Codec codec = table_.start_writing(out);
  const size_t header = out.size();
  for (; !owed.suspects.empty(); owed.suspects.pop_back()) {
    if (out.size() + Codec::kMaxRecordSize + Suspects::kMaxHeader > mesh::kMaxPayload) break;
    if (owed.suspects.back().until > context_.now) codec.write_claim(out, owed.suspects.back());
  }
  if (out.size() > header) mesh_.send_bulk(neighbour, encode(Suspects{out.bytes()}));
}

Time Audit::poll_answers() {
  std::erase_if(owed_, [&](const auto& entry) {
    return (entry.second.digests.empty() && entry.second.suspects.empty()) ||
           std::ranges::count(flood_.neighbours(), entry.first) == 0;
  });
  Time next = kNever;
  for (auto& [neighbour, owed] : owed_) {
    if (mesh_.bulk_ready_at(neighbour) <= context_.now) answer(neighbour, owed);
    if (!owed.digests.empty() || !owed.suspects.empty())
      next = std::min(next, std::max(mesh_.bulk_ready_at(neighbour), context_.now));
  }
  return next;
}

void Audit::on_message(NeighbourId neighbour, const Suspects& suspects) {
  Reader in(suspects.claims);
  const Codec codec = table_.start_reading(in);
  while (!in.empty()) {
    const Claim record = codec.read_claim(in);
    const bool lasts = in.ok() && record.until - kRest > context_.now + kSuspectWait;
    if (!lasts) continue;
    // The routers whose copies have it will publish it.
    if (copies_.fetching() && record.recalled() && table_.take_early(record)) {
      copies_.on_fetched();
      comparison_.begin(neighbour);
    } else if (await({record, neighbour}, kSuspectWait)) {
      comparison_.put_off(neighbour, kSuspectWait);
    }
  }
}

Time Audit::publish_overdue() {
  if (!readiness_.caught_up()) return kNever;
  while (!expected_.empty() && expected_.begin()->first <= context_.now) {
    const auto [record, shown_by] = expected_.extract(expected_.begin()).mapped();
    if (record.until <= context_.now || table_.claims().covers(record)) continue;
    context_.count("claims_republished");
    table_.publish(record);
    // What lost one may have lost more.
    if (shown_by) comparison_.begin(*shown_by);
  }
  return expected_.empty() ? kNever : expected_.begin()->first;
}

Time Audit::poll() {
  if (take_chore(context_.now, next_digest_, kDigestInterval) && readiness_.settled() &&
      !flood_.neighbours().empty())
    send_digest();
  return std::min({next_digest_, publish_overdue(), poll_answers(), copies_.poll(), comparison_.poll()});
}

}  // namespace tidemesh::table
