#include "leasing/spare_entry.hpp"

#include "store/log.hpp"

namespace tidemesh::leasing {
namespace {

using table::Claim;

constexpr size_t kLargestSpare = 32;

}  // namespace

void write_spares(Writer& file, std::span<const Claim> leases, const table::Clock& clock, Time now,
                  Time epoch) {
  const table::Reading base = clock.reading_at(now);
  for (auto next = leases.begin(); next != leases.end();) {
    Writer entry;
    entry.u32(kSparesEntry.value).u32(std::chrono::ceil<table::Ticks>(now - epoch).count());
    entry.number(base.era, table::kEraBits / 8).u32(base.stamp);
    for (; next != leases.end() && entry.size() + kLargestSpare <= store::kMaxEntry; ++next) {
      entry.u32(next->address.value).put(next->phone.bytes).u16(next->nonce);
      entry.varint(base.stamp - next->renewed).varint(next->renewed - next->generation);
      entry.varint(std::chrono::ceil<table::Ticks>(next->until - now).count()).varint(next->length.count());
    }
    store::write_entry(file, entry.bytes());
  }
}

std::vector<FiledClaim> read_spares(Reader& in) {
  const Duration written = table::Ticks(in.u32());
  const table::Reading base{static_cast<table::Era>(in.number(table::kEraBits / 8)), in.u32()};
  if (base.era == 0 || base.era > table::kLastEra) in.fail();
  std::vector<FiledClaim> found;
  while (in.ok() && !in.empty()) {
    Claim record{
        .address = {in.u32()}, .phone = {in.array<6>()}, .state = Claim::State::firm, .nonce = in.u16()};
    record.renewed = base.stamp - in.varint();
    record.generation = record.renewed - in.varint();
    const table::Stamp left = in.varint();
    record.deadline = {base.era, base.stamp + left};
    record.length = Claim::Length(in.varint());
    found.push_back({record, std::chrono::floor<Seconds>(written - table::Ticks(1)),
                     std::chrono::ceil<Seconds>(written + table::Ticks(left))});
  }
  if (!in.ok()) found.clear();
  return found;
}

}  // namespace tidemesh::leasing
