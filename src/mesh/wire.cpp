#include "mesh/wire.hpp"

#include <algorithm>
#include <bit>
#include <utility>

namespace tidemesh::mesh {
namespace {

using Kind = Entry::Kind;

constexpr unsigned kKindBits = 3;
// In a head, the rarest kind says that the true kind follows, with more anchors.
constexpr Kind kLongForm = Kind::retire;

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
      entry.onward = in.u8();
      [[fallthrough]];
    case Kind::links:
      entry.row = in.take(in.u8());
      break;
    case Kind::onward:
      entry.onward = in.u8();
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
    default:
      in.fail();
  }
}

void write_body(Writer& out, const Entry& entry, Distance last) {
  switch (entry.kind) {
    case Kind::define:
      write_distance(out.u64(entry.id.value), entry.distance);
      out.u8(entry.onward);
      [[fallthrough]];
    case Kind::links:
      out.u8(entry.row.size()).put(entry.row);
      break;
    case Kind::onward:
      out.u8(entry.onward);
      break;
    case Kind::retire:
    case Kind::retract:
      break;
    case Kind::lower:
      out.varint(last.metric - entry.distance.metric);
      break;
    case Kind::next_seqno:
      out.varint(entry.distance.metric);
      break;
    case Kind::update:
      write_distance(out, entry.distance);
      break;
    case Kind::search:
    case Kind::wish:
      write_bound(out.u8(entry.scope << 1 | (entry.urgent ? 1 : 0)), entry, last);
      break;
  }
}

// Entries of such a kind can be grouped. Their bodies have seven bytes at most.
bool names_routes(Kind kind) { return kind != Kind::define && kind != Kind::links; }

size_t size_of_varint(uint32_t number) { return (std::bit_width(number | 1) + 6) / 7; }

// For each of a group's further anchors. False if they are malformed.
bool repeat_last(std::vector<Entry>& entries, Bytes further) {
  Entry entry = entries.back();
  uint32_t gap = 0;
  unsigned left = 1;
  for (size_t bit = 0; bit < 8 * further.size(); ++bit) {
    gap = gap << 1 | (further[bit / 8] >> (7 - bit % 8) & 1);
    if (entry.anchor + gap >= kMaxAnchors) return false;
    if (gap == 0) {
      ++left;
    } else if (--left == 0) {
      entry.anchor += std::exchange(gap, 0);
      entries.push_back(entry);
      left = 1;
    }
  }
  return gap == 0 && names_routes(entry.kind);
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

// Elias's gamma code: a zero for each bit of the step but one, and then the step.
void EntryWriter::Group::add(Anchor anchor) {
  const unsigned gap = anchor - std::exchange(last, anchor);
  for (unsigned left = 2 * std::bit_width(gap) - 1; left-- > 0; ++bits) {
    if (bits % 8 == 0) further.push_back(0);
    further.back() |= (gap >> left & 1) << (7 - bits % 8);
  }
}

bool EntryWriter::Group::brief() const {
  return further.empty() && kind != kLongForm && static_cast<uint8_t>(kind) >> kKindBits == 0;
}

uint32_t EntryWriter::Group::head() const {
  return step << kKindBits | static_cast<uint8_t>(brief() ? kind : kLongForm);
}

size_t EntryWriter::Group::size_beside_body() const {
  return size_of_varint(head()) + (brief() ? 0 : 1 + size_of_varint(further.size()) + further.size());
}

void EntryWriter::add(const Entry& entry, Distance last) {
  const size_t start = bodies_.size();
  write_body(bodies_, entry, last);
  const Bytes body = bodies_.bytes().subspan(start);
  if (names_routes(entry.kind)) {
    uint64_t content = 0;
    for (const uint8_t byte : body) content = content << 8 | byte;
    const auto [found, first] = by_content_.try_emplace(content << 8 | static_cast<uint8_t>(entry.kind));
    if (!first && groups_[found->second].last < entry.anchor) {
      Group& group = groups_[found->second];
      size_ -= group.size_beside_body();
      group.add(entry.anchor);
      size_ += group.size_beside_body();
      return;
    }
    found->second = groups_.size();
  }
  const Anchor step = (entry.anchor + kMaxAnchors - std::exchange(previous_, entry.anchor)) % kMaxAnchors;
  groups_.push_back({entry.kind, step, entry.anchor, start, body.size()});
  size_ += groups_.back().size_beside_body() + body.size();
}

Bytes EntryWriter::bytes() {
  out_ = {};
  for (const Group& group : groups_) {
    out_.varint(group.head());
    if (!group.brief())
      out_.u8(static_cast<uint8_t>(group.kind)).varint(group.further.size()).put(group.further);
    out_.put(bodies_.bytes().subspan(group.body_at, group.body_size));
  }
  return out_.bytes();
}

std::optional<std::vector<Entry>> read_entries(Bytes bytes) {
  Reader section(bytes);
  std::vector<Entry> entries;
  entries.reserve(section.size() / 3);
  Anchor anchor = 0;
  bool grouped = false;
  while (!section.empty()) {
    const uint32_t head = section.varint();
    anchor = (anchor + (head >> kKindBits)) % kMaxAnchors;
    Entry entry{.kind = static_cast<Kind>(head % (1 << kKindBits)), .anchor = anchor};
    Bytes further;
    if (entry.kind == kLongForm) {
      entry.kind = static_cast<Kind>(section.u8());
      further = section.take(section.varint());
    }
    read_body(section, entry);
    entries.push_back(entry);
    if (!further.empty() && !repeat_last(entries, further)) return std::nullopt;
    grouped |= !further.empty();
  }
  if (!section.ok()) return std::nullopt;
  // A bound is relative to the change that goes with it.
  if (grouped)
    std::stable_partition(entries.begin(), entries.end(),
                          [](const Entry& entry) { return entry.kind < Kind::search; });
  return entries;
}

}  // namespace tidemesh::mesh
