#include "table/codec.hpp"

#include "table/runs.hpp"

namespace tidemesh::table {

void Run::assign(Mark after, Mark end, std::span<const Move> moves, size_t limit) {
  lane = kLocations;
  from = after;
  to = std::max(after, end);
  records.clear();
  for (auto move = std::ranges::upper_bound(moves, after, {}, &Move::seq);
       move != moves.end() && move->seq <= to; ++move) {
    if (records.size() == limit) {
      to = move->seq - 1;
    } else {
      records.push_back(Record::of(*move));
    }
  }
}

Codec::Codec(const Pool& pool, Time now, Reading reading)
    : pool_(pool),
      now_(now),
      reading_(reading.stamp),
      era_(reading.era),
      address_bits_(std::bit_width(pool_.size() - 1)) {}

Codec Codec::start_writing(const Context& context, const Clock& clock, Writer& out) {
  out.varint(clock.now()).number(clock.era(), kEraBits / 8);
  return {context.settings.pool, context.now, {clock.era(), clock.now()}};
}

Codec Codec::start_reading(const Pool& pool, Time now, Reader& in) {
  const Stamp stamp = in.varint();
  const auto era = static_cast<Era>(in.number(kEraBits / 8));
  if (!plausible(stamp) || era == 0) in.fail();
  return {pool, now, {era, stamp}};
}

void Codec::write_address(Writer& out, Ipv4 address) const {
  out.number(pool_.index(address), (address_bits_ + 7) / 8);
}

Ipv4 Codec::read_address(Reader& in) const {
  const Ipv4 address = pool_.at(in.number((address_bits_ + 7) / 8));
  if (!pool_.leasable(address)) in.fail();
  return address;
}

void Codec::write_stamp(Writer& out, Stamp stamp) const { out.varint(zigzag(stamp - reading_)); }

Stamp Codec::read_stamp(Reader& in) const {
  const Stamp stamp = reading_ + unzigzag(in.varint());
  if (!plausible(stamp)) in.fail();
  return stamp;
}

void Codec::write_claim(Writer& out, const Claim& claim) const {
  RunWriter writer(*this, out, SIZE_MAX);
  writer.write_claim(claim);
  writer.finish();
}

Claim Codec::read_claim(Reader& in) const {
  RunReader reader(*this, in);
  const Claim claim = reader.read_claim();
  reader.finish(in);
  return claim;
}

void Codec::write_move(Writer& out, const Move& move) const {
  write_address(out, move.address);
  write_stamp(out, move.version);
  out.varint(move.seq).varint(move.phone << kWalkedBits | move.walked).long_varint(move.exits.bits());
}

Move Codec::read_move(Reader& in) const {
  constexpr int kExitsBits = ExitList::kMost * ExitList::kNameBits;
  Move move{.address = read_address(in), .version = read_stamp(in), .seq = in.varint()};
  const uint32_t whose = in.varint();
  move.phone = whose >> kWalkedBits;
  move.walked = whose % (1 << kWalkedBits);
  move.exits = ExitList(in.long_varint((kExitsBits + 6) / 7));
  if (whose >> kWalkedBits >> kPhoneTagBits != 0 || move.exits.size() > ExitList::kMost) in.fail();
  return move;
}

void Codec::write_run(Writer& out, const Run& run, size_t room) const {
  RunWriter writer(*this, out, out.size() + room);
  writer.write(kSelf, run);
  writer.finish();
}

void Codec::read_run(Reader& in, Run& run) const {
  RunReader reader(*this, in);
  reader.read_name();
  reader.read(run);
  reader.finish(in);
}

}  // namespace tidemesh::table
