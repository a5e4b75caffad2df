#include "mesh/courier.hpp"

namespace tidemesh::mesh {
namespace {

constexpr uint8_t kHopLimit = 255;
constexpr size_t kRoom = babel::kMaxMessage - 3;
constexpr double kFramesPerSecond = 70;
constexpr double kFramesAtOnce = 6;

}  // namespace

void Courier::add(NeighbourId neighbour, RouterId id) {
  const double rate = std::min(kFramesPerSecond, 1.0 * 1s / links_.least_gap());
  bundles_.insert_or_assign(neighbour, Bundle{.peer = id, .frames{rate, kFramesAtOnce}});
}

void Courier::send(Anchor to, Bytes payload) { forward({anchors_.id_of(to), context_.id}, 0, payload); }

void Courier::forward(Ends ends, uint8_t hops, Bytes payload) {
  const auto to = anchors_.find(ends.to);
  const auto via = to ? routes_.next_hop(*to) : std::nullopt;
  if (!via || hops == kHopLimit || payload.size() > kMaxPayload) return context_.count("mesh.routed_dropped");
  Bundle& bundle = bundles_.at(*via);
  if (bundle.bytes + Letter::kMaxHeader + payload.size() > kRoom) {
    if (links_.letters_ready_at(*via) > context_.now) return context_.count("mesh.routed_dropped");
    flush(*via, bundle);
  }
  if (bundle.payloads.empty()) bundle.last = {bundle.peer, context_.id};
  const auto unless = [](RouterId id, RouterId last) {
    return id != last ? std::optional(id) : std::nullopt;
  };
  bundle.out.letters.push_back({unless(ends.to, bundle.last.to), unless(ends.from, bundle.last.from),
                                static_cast<uint8_t>(hops + 1),
                                bundle.payloads.emplace_back(payload.begin(), payload.end())});
  bundle.bytes += Letter::kMaxHeader + payload.size();
  bundle.last = ends;
  waiting_ = true;
}

void Courier::on_letters(NeighbourId neighbour, const Letters& bundle) {
  Ends ends{context_.id, bundles_.at(neighbour).peer};
  for (const Letter& letter : bundle.letters) {
    ends = {letter.to.value_or(ends.to), letter.from.value_or(ends.from)};
    Reader payload(letter.payload);
    ends.to == context_.id ? listener_.on_routed(ends.from, payload)
                           : forward(ends, letter.hops, letter.payload);
  }
}

void Courier::flush(NeighbourId neighbour, Bundle& bundle) {
  links_.send_letters(neighbour, encode(std::exchange(bundle.out, {})));
  bundle.payloads.clear();
  bundle.bytes = 0;
}

Time Courier::poll() {
  Time due = kNever;
  if (!std::exchange(waiting_, false)) return due;
  for (auto& [neighbour, bundle] : bundles_) {
    if (bundle.payloads.empty()) continue;
    const Time ready = links_.letters_ready_at(neighbour);
    if (ready <= context_.now && (links_.frame_going(neighbour) || bundle.frames.try_spend(context_.now))) {
      flush(neighbour, bundle);
    } else {
      waiting_ = true;
      due = std::min(due, std::max(ready, bundle.frames.ready_at(context_.now, 1)));
    }
  }
  return due;
}

}  // namespace tidemesh::mesh
