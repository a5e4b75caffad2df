#include "admin/echo.hpp"

#include "admin/pages.hpp"

namespace tidemesh::admin {
namespace {

constexpr size_t kPageRoom = Channels::kMaxMessage - 10;
// Rows of about this many bytes fill a page.
constexpr size_t kPageWorth = 5000;
// Ethernet, IPv6, UDP, Babel's header and MAC, and ours.
constexpr size_t kFrameHeaders = 120;
// If a neighbour has lost the question with its link, the rows that others gave must not wait for it.
constexpr Duration kHurryAfter = 2500ms;
constexpr Duration kGiveUpAfter = 3s;  // the asker has done so

constexpr Duration kLimitPerRouter = 2500us;
constexpr Duration kShortestLimit = 4500ms;
// A client waits 15 s for its answer.
constexpr Duration kLongestLimit = 14s;

size_t size_of(const std::vector<Buffer>& rows) {
  size_t size = 0;
  for (const Buffer& row : rows) size += row.size();
  return size;
}

}  // namespace

Duration Echo::limit() const {
  return std::clamp<Duration>(kLimitPerRouter * mesh_.reachable(), kShortestLimit, kLongestLimit);
}

void Echo::ask(bool links, Duration limit, Done done) {
  const auto number = static_cast<uint32_t>(context_.random.next());
  Wave& wave = join({number, links}, std::nullopt);
  wave.done = std::move(done);
  context_.after(wave.timer, limit, [this, number] { end(number); });
  advance(number);
}

Echo::Wave& Echo::join(const Question& question, std::optional<NeighbourId> parent) {
  Wave& wave = waves_[question.wave];
  wave.parent = parent;
  wave.rows = own_rows_(question.links);
  for (const NeighbourId neighbour : channels_.neighbours()) {
    if (neighbour == parent) continue;
    wave.awaited.set(neighbour);
    channels_.send(neighbour, encode(question));
  }
  return wave;
}

void Echo::on_message(NeighbourId from, const Question& question) {
  const uint32_t number = question.wave;
  const auto known = waves_.find(number);
  if (known != waves_.end() && known->second.awaited.test(from)) {
    // The questions have crossed, so each end knows that the other answers elsewhere.
    known->second.awaited.reset(from);
    return advance(number);
  }
  if (known != waves_.end() || waves_.size() >= kMaxWaves || std::ranges::count(ended_, number) != 0)
    return channels_.send(from, encode(Answer{.wave = number, .last = true}));
  context_.after(join(question, from).timer, kHurryAfter, [this, number] {
    Wave& wave = waves_.at(number);
    wave.hurried = true;
    context_.after(wave.timer, limit() + kGiveUpAfter - kHurryAfter, [this, number] { end(number); });
    advance(number);
  });
  advance(number);
}

void Echo::on_message(NeighbourId from, const Answer& answer) {
  const auto known = waves_.find(answer.wave);
  if (known == waves_.end() || !known->second.awaited.test(from)) return;
  Wave& wave = known->second;
  wave.bytes += answer.page.size() + kFrameHeaders;
  size_t held = 0;
  for (const auto& [number, each] : waves_) held += each.rows.size();
  if (held < kMaxRows) std::ranges::move(unpack_rows(answer.page), std::back_inserter(wave.rows));
  if (answer.last) wave.awaited.reset(from);
  advance(answer.wave);
}

void Echo::advance(uint32_t number) {
  Wave& wave = waves_.at(number);
  const bool complete = wave.awaited.none();
  if (!wave.parent) {
    if (complete) end(number);
    return;
  }
  // Rows that wait here for the link fill the next page. The last rows of several waves can share a parcel.
  for (bool room = complete && channels_.has_room(*wave.parent); room || channels_.idle(*wave.parent);
       room = false) {
    if (!complete && size_of(wave.rows) < (wave.hurried ? 1 : kPageWorth)) return;
    const Buffer page = pack_rows(wave.rows, kPageRoom);
    const bool last = complete && wave.rows.empty();
    channels_.send(*wave.parent, encode(Answer{number, last, page}));
    if (last) return end(number);
  }
}

void Echo::end(uint32_t number) {
  const auto ended = waves_.extract(number);
  ended_.push_back(number);
  const Wave& wave = ended.mapped();
  if (wave.done) wave.done(wave.rows, wave.bytes);
}

std::vector<uint32_t> Echo::numbers() const {
  std::vector<uint32_t> all;
  all.reserve(waves_.size());
  for (const auto& [number, wave] : waves_) all.push_back(number);
  return all;
}

void Echo::on_idle(NeighbourId neighbour) {
  for (const uint32_t number : numbers()) {
    if (waves_.at(number).parent == neighbour) advance(number);
  }
}

void Echo::on_neighbour_down(NeighbourId neighbour) {
  for (const uint32_t number : numbers()) {
    Wave& wave = waves_.at(number);
    wave.awaited.reset(neighbour);
    wave.parent == neighbour ? end(number) : advance(number);
  }
}

}  // namespace tidemesh::admin
