#include "mesh/courier.hpp"

#include "mesh/scout.hpp"

namespace tidemesh::mesh {
namespace {

constexpr uint8_t kHopLimit = 255;
constexpr size_t kBundleHeader = 3;
static_assert(kBundleHeader + Letter::kMaxHeader + kMaxPayload <= babel::kLeastLongestMessage);
constexpr double kFramesPerSecond = 70;
constexpr double kFramesAtOnce = 6;

}  // namespace

void Courier::add(NeighbourId neighbour, RouterId id) {
  bundles_.insert_or_assign(neighbour, Bundle{.peer = id,
                                              .frames{kFramesPerSecond, kFramesAtOnce},
                                              .headers{1.0 * 1s / links_.least_gap(), kFramesAtOnce}});
}

void Courier::send(Anchor to, Bytes payload) { forward({anchors_.id_of(to), context_.id}, 0, payload); }

void Courier::forward(Ends ends, uint8_t hops, Bytes payload) {
  const auto to = anchors_.find(ends.to);
  const auto via = to ? routes_.next_hop(*to) : std::nullopt;
  if (!via || hops == kHopLimit || payload.size() > kMaxPayload) return context_.count("mesh.routed_dropped");
  Buffer noted;
  Reader in(payload);
  if (const auto any = decode<std::variant<Scout>>(static_cast<Topic>(in.u8()), in)) {
    const auto& [returning, so_far] = std::get<Scout>(*any);
    payload = noted = encode(Scout{returning, so_far.then(pacer_.meter(*via).room())});
  }
  Bundle& bundle = bundles_.at(*via);
  const size_t room = babel::longest_message(context_.settings) - kBundleHeader;
  Held letter{ends, static_cast<uint8_t>(hops + 1), {payload.begin(), payload.end()}};
  if (bundle.bytes + letter.bytes() > room && links_.letters_ready_at(*via) <= context_.now)
    flush(*via, bundle);
  bundle.bytes += letter.bytes();
  bundle.letters.push_back(std::move(letter));
  while (bundle.bytes > room) shed(bundle);
  waiting_ = true;
}

// The topic that takes most room loses its last letter. Questions are repeated until they are answered, and
// would otherwise crowd out their own answers.
void Courier::shed(Bundle& bundle) {
  std::array<uint16_t, UINT8_MAX + 1> taken{};
  for (const Held& letter : bundle.letters) taken.at(letter.topic()) += letter.bytes();
  const auto last = std::ranges::max_element(bundle.letters.rbegin(), bundle.letters.rend(), {},
                                             [&](const Held& letter) { return taken.at(letter.topic()); });
  bundle.bytes -= last->bytes();
  bundle.letters.erase(std::next(last).base());
  context_.count("mesh.routed_dropped");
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
  const auto unless = [](RouterId id, RouterId last) {
    return id != last ? std::optional(id) : std::nullopt;
  };
  Ends last{bundle.peer, context_.id};
  out_.letters.clear();
  for (const auto& [ends, hops, payload] : bundle.letters) {
    out_.letters.push_back(
        {unless(ends.to, last.to), unless(ends.from, last.from), hops, {payload.data(), payload.size()}});
    last = ends;
  }
  links_.send_letters(neighbour, encode(out_));
  bundle.letters.clear();
  bundle.bytes = 0;
}

Time Courier::poll() {
  const Time now = context_.now;
  Time due = kNever;
  if (!std::exchange(waiting_, false)) return due;
  for (auto& [neighbour, bundle] : bundles_) {
    if (bundle.letters.empty()) continue;
    const Time ready = links_.letters_ready_at(neighbour);
    const bool rides = links_.frame_going(neighbour);
    const Time own_frame = std::max(bundle.frames.ready_at(now, 1),
                                    std::min(bundle.headers.ready_at(now, 1), links_.spare_at(neighbour)));
    if (ready > now || (!rides && own_frame > now)) {
      waiting_ = true;
      due = std::min(due, std::max(ready, own_frame));
      continue;
    }
    if (!rides) {
      bundle.frames.spend(now, 1);
      bundle.headers.try_spend(now);
    }
    flush(neighbour, bundle);
  }
  return due;
}

}  // namespace tidemesh::mesh
