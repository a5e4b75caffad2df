#include "mesh/courier.hpp"

namespace tidemesh::mesh {
namespace {

constexpr uint8_t kHopLimit = 255;

// A letter names only the ends that differ from the last letter's, or at first from the link's own.
constexpr uint32_t kNamesTo = 1;
constexpr uint32_t kNamesFrom = 2;
constexpr unsigned kFlagBits = 2;
constexpr size_t kMaxHeader = 19;

}  // namespace

void Courier::send(Anchor to, Bytes payload) {
  forward({{anchors_.id_of(to), context_.id}, kHopLimit, payload});
}

void Courier::forward(const Letter& letter) {
  const auto to = anchors_.find(letter.ends.to);
  const auto via = to ? routes_.next_hop(*to) : std::nullopt;
  if (!via || letter.hops_left == 0) return context_.count("mesh.routed_dropped");
  Bundle& bundle = bundles_.at(*via);
  if (bundle.out.size() + kMaxHeader + letter.payload.size() > babel::kMaxMessage) flush(*via, bundle);
  if (bundle.out.empty()) {
    bundle.out = begin(Message::routed);
    bundle.last = {bundle.peer, context_.id};
    waiting_ = true;
  }
  const bool names_to = letter.ends.to != bundle.last.to;
  const bool names_from = letter.ends.from != bundle.last.from;
  bundle.out.varint(letter.payload.size() << kFlagBits | (names_to ? kNamesTo : 0) |
                    (names_from ? kNamesFrom : 0));
  bundle.out.u8(letter.hops_left - 1);
  if (names_to) bundle.out.u64(letter.ends.to.value);
  if (names_from) bundle.out.u64(letter.ends.from.value);
  bundle.out.put(letter.payload);
  bundle.last = letter.ends;
}

bool Courier::on_bundle(NeighbourId neighbour, Reader& in) {
  std::vector<Letter> letters;
  Letter letter{{context_.id, bundles_.at(neighbour).peer}};
  while (!in.empty()) {
    const uint32_t head = in.varint();
    letter.hops_left = in.u8();
    if ((head & kNamesTo) != 0) letter.ends.to = {in.u64()};
    if ((head & kNamesFrom) != 0) letter.ends.from = {in.u64()};
    letter.payload = in.take(head >> kFlagBits);
    if (letter.payload.size() > kMaxPayload) in.fail();
    letters.push_back(letter);
  }
  if (!in.ok()) return false;
  for (const Letter& each : letters) {
    if (each.ends.to != context_.id) {
      forward(each);
      continue;
    }
    Reader payload(each.payload);
    listener_.on_routed(each.ends.from, payload);
  }
  return true;
}

void Courier::flush(NeighbourId neighbour, Bundle& bundle) {
  links_.send(neighbour, std::exchange(bundle.out, {}).bytes());
}

Time Courier::poll() {
  Time due = kNever;
  if (!std::exchange(waiting_, false)) return due;
  for (auto& [neighbour, bundle] : bundles_) {
    if (bundle.out.empty()) continue;
    if (links_.frame_going(neighbour) || bundle.frames.try_spend(context_.now)) {
      flush(neighbour, bundle);
    } else {
      waiting_ = true;
      due = std::min(due, bundle.frames.ready_at(context_.now, 1));
    }
  }
  return due;
}

}  // namespace tidemesh::mesh
