#include "mesh/wire.hpp"

namespace tidemesh::mesh {
namespace {

using Kind = Entry::Kind;

constexpr unsigned kKindBits = 3;

void write_distance(Writer& out, Distance distance) { out.u16(distance.seqno).varint(distance.metric); }

uint16_t read_metric(Reader& in) {
  const uint32_t metric = in.varint();
  if (metric > 0xffff) in.fail();
  return metric;
}

Distance read_distance(Reader& in) {
  const uint16_t seqno = in.u16();
  return {seqno, read_metric(in)};
}

void write_bound(Writer& out, const Entry& entry, Distance last) {
  const Distance bound = entry.distance;
  const bool relative = !last.retraction() && bound.seqno == last.seqno && bound.metric <= last.metric;
  out.varint((relative ? last.metric - bound.metric + 1 : 0) << 1 | (entry.voluntary ? 1 : 0));
  if (!relative) write_distance(out, bound);
}

void read_bound(Reader& in, Entry& entry) {
  const uint32_t head = in.varint();
  const uint32_t below = head >> 1;
  if (below > 0xffff) in.fail();
  entry.voluntary = head % 2 != 0;
  entry.relative = below != 0;
  entry.distance = entry.relative ? Distance{0, static_cast<uint16_t>(below - 1)} : read_distance(in);
}

void read_body(Reader& in, Entry& entry) {
  switch (entry.kind) {
    case Kind::define:
      entry.id = {in.u64()};
      entry.distance = read_distance(in);
      entry.row = in.take(in.u8());
      break;
    case Kind::retire:
    case Kind::retract:
      break;
    case Kind::lower:
      entry.relative = true;
      [[fallthrough]];
    case Kind::next_seqno:
      entry.distance.metric = read_metric(in);
      break;
    case Kind::update:
      entry.distance = read_distance(in);
      break;
    case Kind::search:
    case Kind::wish: {
      const uint8_t scope = in.u8();
      entry.scope = scope >> 1;
      entry.urgent = scope % 2 != 0;
      read_bound(in, entry);
      break;
    }
  }
}

}  // namespace

Distance Entry::resolve(Distance last) const {
  if (kind == Kind::next_seqno) return {static_cast<uint16_t>(last.seqno + 1), distance.metric};
  if (!relative) return distance;
  if (last.retraction() || distance.metric > last.metric) return {};
  return {last.seqno, static_cast<uint16_t>(last.metric - distance.metric)};
}

Kind kind_of_change(Distance last, Distance next) {
  if (next.retraction()) return Kind::retract;
  if (last.retraction()) return Kind::update;
  if (next.seqno == last.seqno && next.metric <= last.metric) return Kind::lower;
  return next.seqno == static_cast<uint16_t>(last.seqno + 1) ? Kind::next_seqno : Kind::update;
}

void EntryWriter::add(const Entry& entry, Distance last) {
  const uint32_t step = (entry.anchor + kMaxAnchors - previous_) % kMaxAnchors;
  previous_ = entry.anchor;
  out_.varint(step << kKindBits | static_cast<uint8_t>(entry.kind));
  switch (entry.kind) {
    case Kind::define:
      write_distance(out_.u64(entry.id.value), entry.distance);
      out_.u8(entry.row.size()).put(entry.row);
      break;
    case Kind::retire:
    case Kind::retract:
      break;
    case Kind::lower:
      out_.varint(last.metric - entry.distance.metric);
      break;
    case Kind::next_seqno:
      out_.varint(entry.distance.metric);
      break;
    case Kind::update:
      write_distance(out_, entry.distance);
      break;
    case Kind::search:
    case Kind::wish:
      write_bound(out_.u8(entry.scope << 1 | (entry.urgent ? 1 : 0)), entry, last);
      break;
  }
}

std::optional<std::vector<Entry>> read_entries(Bytes bytes) {
  Reader section(bytes);
  std::vector<Entry> entries;
  entries.reserve(section.size() / 3);
  Anchor anchor = 0;
  while (!section.empty()) {
    const uint32_t head = section.varint();
    anchor = (anchor + (head >> kKindBits)) % kMaxAnchors;
    entries.push_back({.kind = static_cast<Kind>(head % (1 << kKindBits)), .anchor = anchor});
    read_body(section, entries.back());
  }
  if (!section.ok()) return std::nullopt;
  return entries;
}

}  // namespace tidemesh::mesh
