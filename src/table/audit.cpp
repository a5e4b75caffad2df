#include "table/audit.hpp"

#include <bit>

#include "base/chore.hpp"

namespace tidemesh::table {
namespace {

constexpr Duration kDigestInterval = 2s;
constexpr size_t kSliceRecords = 128;
constexpr size_t kMaxExpected = 4096;
// Longer than any record that is merely on its way would take from a neighbour.
constexpr Duration kSuspectWait = 2s;

uint64_t hash(const Claim& record) {
  const uint64_t kind =
      static_cast<uint8_t>(record.state) << 2 | (record.doubted ? 2 : 0) | (record.recalled() ? 1 : 0);
  return mix(mix(mix(record.phone.number() << 16 | record.nonce << 4 | kind) + record.address.value) +
             (uint64_t{record.generation} << 32 | record.renewed));
}

}  // namespace

Audit::Audit(Context& context, Table& table, const Flood& flood, const Readiness& readiness, mesh::Mesh& mesh)
    : context_(context),
      table_(table),
      flood_(flood),
      readiness_(readiness),
      mesh_(mesh),
      next_digest_(context.now + kDigestInterval),
      turn_(context.random.next()) {}

void Audit::expect(const Claim& record, Duration wait) {
  if (expected_.size() < kMaxExpected && !table_.claims().covers(record)) {
    expected_.emplace(context_.now + wait, record);
  }
}

std::vector<Claim> Audit::records_in(Slice slice) const {
  std::vector<Claim> records = table_.claims().slice(slice.number, slice.count);
  std::erase_if(records, [&](const Claim& record) { return record.until - kRest <= context_.now; });
  return records;
}

void Audit::send_digest() {
  const auto& neighbours = flood_.neighbours();
  const auto count = static_cast<uint32_t>(std::bit_ceil(table_.claims().size() / kSliceRecords + 1));
  const Slice slice{static_cast<uint32_t>(++turn_ / neighbours.size() % count), count};
  Digest digest{slice.number, slice.count, std::vector<uint32_t>(kParts)};
  for (const Claim& record : records_in(slice)) digest.parts[hash(record) % kParts] += hash(record) >> 32;
  mesh_.send_bulk(neighbours[turn_ % neighbours.size()], encode(digest));
}

void Audit::on_message(NeighbourId neighbour, const Digest& digest) {
  const Slice slice{digest.slice, digest.slices};
  std::vector<uint32_t> difference = digest.parts;
  if (slice.number >= slice.count || !std::has_single_bit(slice.count) || difference.size() != kParts) {
    return context_.count("malformed_messages");
  }
  // While the two are far apart, the logs are what mends it.
  if (table_.claims().size() > size_t{4} * kSliceRecords * slice.count) return;

  const std::vector<Claim> records = records_in(slice);
  for (const Claim& record : records) difference[hash(record) % kParts] -= hash(record) >> 32;
  const auto differing = std::ranges::count_if(difference, [](uint32_t part) { return part != 0; });
  if (differing == 0 || (differing > 8 && records.size() > kSliceRecords / 2)) return;
  Writer out;
  const Codec codec = table_.start_writing(out);
  for (const Claim& record : records) {
    if (out.size() + Codec::kMaxRecordSize + Suspects::kMaxHeader > mesh::kMaxPayload) break;
    if (difference[hash(record) % kParts] != 0) codec.write_claim(out, record);
  }
  mesh_.send_bulk(neighbour, encode(Suspects{out.bytes()}));
}

void Audit::on_message(NeighbourId /*neighbour*/, const Suspects& suspects) {
  Reader in(suspects.claims);
  const Codec codec = table_.start_reading(in);
  while (!in.empty()) {
    const Claim record = codec.read_claim(in);
    if (in.ok() && record.until - kRest > context_.now + kSuspectWait) expect(record, kSuspectWait);
  }
}

Time Audit::poll() {
  if (take_chore(context_.now, next_digest_, kDigestInterval) && readiness_.settled() &&
      !flood_.neighbours().empty())
    send_digest();
  if (expected_.empty() || !readiness_.caught_up()) return next_digest_;
  while (!expected_.empty() && expected_.begin()->first <= context_.now) {
    const Claim record = expected_.extract(expected_.begin()).mapped();
    if (record.until <= context_.now || table_.claims().covers(record)) continue;
    context_.count("claims_republished");
    table_.publish(record);
  }
  return expected_.empty() ? next_digest_ : std::min(next_digest_, expected_.begin()->first);
}

}  // namespace tidemesh::table
