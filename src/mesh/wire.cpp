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

uint8_t read_with_urgency(Reader& in, Entry& entry) {
  const uint8_t both = in.u8();
  entry.urgent = both % 2 != 0;
  return both >> 1;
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
    case Kind::hail:
      entry.scope = in.u8();
      [[fallthrough]];
    case Kind::answer:
      entry.number = read_with_urgency(in, entry);
      break;
    case Kind::search:
      entry.scope = read_with_urgency(in, entry);
      read_bound(in, entry);
      break;
    case Kind::wish:
      entry.asked = read_with_urgency(in, entry);
      read_bound(in, entry);
      break;
    case Kind::plea: {
      entry.asked = in.u16();
      const uint16_t guide = in.u16();
      entry.guide = guide >> 1;
      entry.urgent = guide % 2 != 0;
      read_bound(in, entry);
      break;
    }
    default:
      in.fail();
  }
}

void write_body(Writer& out, const Entry& entry, Distance last) {
  const int urgent = entry.urgent ? 1 : 0;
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
    case Kind::hail:
      out.u8(entry.scope);
      [[fallthrough]];
    case Kind::answer:
      out.u8(entry.number << 1 | urgent);
      break;
    case Kind::search:
      write_bound(out.u8(entry.scope << 1 | urgent), entry, last);
      break;
    case Kind::wish:
      write_bound(out.u8(entry.asked << 1 | urgent), entry, last);
      break;
    case Kind::plea:
      write_bound(out.u16(entry.asked).u16(entry.guide << 1 | urgent), entry, last);
      break;
  }
}

// Entries of such a kind can be grouped.
bool names_routes(Kind kind) { return kind != Kind::define && kind != Kind::links; }

size_t size_of_varint(uint32_t number) { return (std::bit_width(number | 1) + 6) / 7; }

bool is_ask(Kind kind) { return kind == Kind::search || kind == Kind::wish || kind >= Kind::hail; }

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

bool EntryWriter::Group::brief() const {
  return bits == 0 && kind != kLongForm && static_cast<uint8_t>(kind) >> kKindBits == 0;
}

uint32_t EntryWriter::Group::head() const {
  return step << kKindBits | static_cast<uint8_t>(brief() ? kind : kLongForm);
}

size_t EntryWriter::Group::size_beside_body() const {
  return size_of_varint(head()) + (brief() ? 0 : 1 + size_of_varint(further()) + further());
}

void EntryWriter::add(const Entry& entry, Distance last) {
  const size_t start = bodies_.size();
  write_body(bodies_, entry, last);
  const Bytes body = bodies_.bytes().subspan(start);
  if (names_routes(entry.kind) && body.size() < sizeof(uint64_t)) {
    uint64_t content = 0;
    for (const uint8_t byte : body) content = content << 8 | byte;
    const auto [found, first] = by_content_.try_emplace(content << 8 | static_cast<uint8_t>(entry.kind));
    if (!first && groups_[found->second].last < entry.anchor) {
      bodies_.truncate(start);
      return extend(groups_[found->second], entry.anchor);
    }
    found->second = groups_.size();
  }
  const Anchor step = (entry.anchor + kMaxAnchors - std::exchange(previous_, entry.anchor)) % kMaxAnchors;
  groups_.push_back({.kind = entry.kind,
                     .step = step,
                     .last = entry.anchor,
                     .body_at = static_cast<uint32_t>(start),
                     .body_size = static_cast<uint32_t>(body.size())});
  size_ += groups_.back().size_beside_body() + body.size();
}

void EntryWriter::extend(Group& group, Anchor anchor) {
  const Anchor gap = anchor - std::exchange(group.last, anchor);
  const auto index = static_cast<uint16_t>(steps_.size());
  steps_.push_back({gap});
  (group.bits == 0 ? group.first_step : steps_[group.last_step].next) = index;
  group.last_step = index;
  size_ -= group.size_beside_body();
  group.bits += 2 * std::bit_width(gap) - 1;
  size_ += group.size_beside_body();
}

// Elias's gamma code: a zero for each bit of the step but one, and then the step.
void EntryWriter::write_steps(const Group& group) {
  uint64_t bits = 0;
  unsigned held = 0;
  for (size_t index = group.first_step;; index = steps_[index].next) {
    const unsigned width = 2 * std::bit_width(steps_[index].gap | 1U) - 1;
    bits = bits << width | steps_[index].gap;
    for (held += width; held >= 8; held -= 8) out_.u8(bits >> (held - 8));
    if (index == group.last_step) break;
  }
  if (held > 0) out_.u8(bits << (8 - held));
}

Bytes EntryWriter::bytes() {
  out_.clear();
  for (const Group& group : groups_) {
    out_.varint(group.head());
    if (!group.brief()) out_.u8(static_cast<uint8_t>(group.kind)).varint(group.further());
    if (group.bits > 0) write_steps(group);
    out_.put(bodies_.bytes().subspan(group.body_at, group.body_size));
  }
  return out_.bytes();
}

void EntryWriter::clear() {
  groups_.clear();
  steps_.clear();
  if (!by_content_.empty()) by_content_.clear();
  bodies_.clear();
  size_ = 0;
  previous_ = 0;
}

const Entry* EntryReader::next() { return next_in_group() || next_group() ? &entry_ : nullptr; }

bool EntryReader::next_in_group() {
  const size_t end = 8 * steps_.size();
  const auto take = [&] {
    const size_t bit = bit_++;
    return steps_[bit / 8] >> (7 - bit % 8) & 1;
  };
  unsigned zeros = 0;
  for (;; ++zeros) {
    if (bit_ == end) return false;
    if (take() != 0) break;
  }
  uint32_t gap = 1;
  for (; zeros > 0 && bit_ < end && gap < kMaxAnchors; --zeros) gap = gap << 1 | take();
  if (zeros > 0 || entry_.anchor + gap >= kMaxAnchors) {
    in_.fail();
    return false;
  }
  entry_.anchor += gap;
  return true;
}

bool EntryReader::next_group() {
  steps_ = {};
  bit_ = 0;
  while (in_.ok()) {
    if (in_.empty()) {
      if (!passed_over_ || std::exchange(second_pass_, true)) return false;
      std::tie(in_, first_) = *passed_over_;
    }
    const std::pair place(in_, first_);
    const uint32_t head = in_.varint();
    first_ = (first_ + (head >> kKindBits)) % kMaxAnchors;
    entry_ = {.kind = static_cast<Kind>(head % (1 << kKindBits)), .anchor = first_};
    Bytes steps;
    if (entry_.kind == kLongForm) {
      entry_.kind = static_cast<Kind>(in_.u8());
      steps = in_.take(in_.varint());
    }
    read_body(in_, entry_);
    if (!steps.empty() && !names_routes(entry_.kind)) in_.fail();
    if (in_.ok() && is_ask(entry_.kind) == second_pass_) {
      steps_ = steps;
      return true;
    }
    if (!passed_over_) passed_over_ = place;
  }
  return false;
}

}  // namespace tidemesh::mesh
