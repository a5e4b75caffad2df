#include "admin/echo.hpp"

#include "admin/pages.hpp"

namespace tidemesh::admin {
namespace {

constexpr size_t kPageRoom = Channels::kMaxMessage - 11;
// Rows of about this many bytes fill a page.
constexpr size_t kPageWorth = 5000;
// Ethernet, IPv6, UDP, Babel's header and MAC, and ours.
constexpr size_t kFrameHeaders = 120;
// If a neighbour has lost the question with its link, the rows that others gave must not wait for it.
constexpr Duration kHurryAfter = 2500ms;
constexpr Duration kGiveUpAfter = 3s;  // the asker has done so
// Waves that together take less of a link's time do not need another's rows.
constexpr Duration kCrowded = 250ms;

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

void Echo::ask(Question question, bool may_borrow, Duration limit, Done done) {
  const uint32_t number = question.wave = context_.random.next();
  Wave& wave = join(question, std::nullopt);
  wave.done = std::move(done);
  passages_.back().may_borrow = may_borrow;
  context_.after(wave.timer, limit, [this, number] { end(number); });
  advance(number);
}

Echo::Wave& Echo::join(const Question& question, std::optional<NeighbourId> parent) {
  Wave& wave = waves_[question.wave];
  wave.parent = parent;
  passages_.push_back({question, context_.now, parent});
  wave.rows = own_rows_(question);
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
  if (known != waves_.end() || waves_.size() >= kMaxWaves || passage_of(number) != nullptr ||
      question.query.size() > kLongestQuery)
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
  if (answer.lent) return on_lent(from, answer);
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
    if (!complete) return;
    lend(number);
    return end(number);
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

void Echo::end(uint32_t number, std::optional<Time> borrowed) {
  const auto ended = waves_.extract(number);
  Wave& wave = ended.mapped();
  if (wave.done) wave.done({std::move(borrowed ? wave.borrowed : wave.rows), wave.bytes, borrowed});
}

Echo::Passage* Echo::passage_of(uint32_t number) {
  for (Passage& passage : passages_) {
    if (passage.question.wave == number) return &passage;
  }
  return nullptr;
}

bool Echo::may_lend(const Passage& lender, const Passage& other) const {
  return &other != &lender && other.may_borrow && !other.lender && !other.lent_by &&
         lender.question.query == other.question.query && (lender.question.links || !other.question.links) &&
         context_.now < other.came + limit() && (other.parent || waves_.contains(other.question.wave));
}

// Each wave borrows once, and only from the first page on.
void Echo::choose_borrowers(const Passage& lender) {
  for (Passage& other : passages_) {
    if (may_lend(lender, other)) other.lender = lender.question.wave;
  }
}

void Echo::lend(uint32_t number) {
  const Wave& wave = waves_.at(number);
  const Passage* own = passage_of(number);
  if (own == nullptr || wave.rows.size() < mesh_.reachable()) return;
  size_t bytes = 0;
  for (const Passage& other : passages_) bytes += may_lend(*own, other) ? wave.bytes : 0;
  if (bytes * 8ms / context_.settings.link_kbps < kCrowded) return;
  context_.count("admin.surveys_lent");
  choose_borrowers(*own);
  for (std::vector<Buffer> rows = wave.rows; !rows.empty();) {
    const Buffer page = pack_rows(rows, kPageRoom);
    pass_on({number, rows.empty(), page, true}, std::nullopt);
  }
}

void Echo::on_lent(NeighbourId from, const Answer& answer) {
  Passage* lender = passage_of(answer.wave);
  if (lender == nullptr || !lender->parent || lender->lent_by.value_or(from) != from) return;
  if (!std::exchange(lender->lent_by, from)) choose_borrowers(*lender);
  pass_on(answer, from);
  const Time came = lender->came;
  for (const uint32_t number : numbers()) {
    Wave& wave = waves_.at(number);
    const Passage* own = wave.parent ? nullptr : passage_of(number);
    if (own == nullptr || own->lender != answer.wave) continue;
    wave.bytes += answer.page.size() + kFrameHeaders;
    if (wave.borrowed.size() < kMaxRows)
      std::ranges::move(unpack_rows(answer.page), std::back_inserter(wave.borrowed));
    if (answer.last) end(number, came);
  }
}

void Echo::pass_on(const Answer& answer, std::optional<NeighbourId> from) {
  std::bitset<babel::kMaxNeighbours> toward;
  for (const Passage& other : passages_) {
    if (other.lender == answer.wave && other.parent) toward.set(*other.parent);
  }
  for (const NeighbourId neighbour : channels_.neighbours()) {
    if (toward.test(neighbour) && neighbour != from) channels_.send(neighbour, encode(answer));
  }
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
