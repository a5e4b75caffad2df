#include "mesh/hails.hpp"

namespace tidemesh::mesh {
namespace {

// The routers round one failure have all noticed it within this long.
constexpr Duration kOneFailure = 2s;
// An answer this fresh serves another router as well. An older one may have come by a way that has failed.
constexpr Duration kFresh = 300ms;
// No neighbour's stream lags longer.
constexpr Duration kEchoes = 8s;
// Most ways round are found within this many hops, which need no allowance.
constexpr int kNear = 4;
// For an answer to cross the district, and the pleas to come back.
constexpr Duration kLeadLasts = 2s;

constexpr uint8_t kNumbers = Entry::kMaxScope + 1;

bool is_near(uint8_t hops_left) { return hops_left + kNear > Entry::kMaxScope; }

bool later(uint8_t number, uint8_t than) {
  const int ahead = (number + kNumbers - than) % kNumbers;
  return ahead > 0 && ahead < kNumbers / 2;
}

}  // namespace

Hails::Stamp Hails::stamp() const { return static_cast<Stamp>((context_.now - context_.started) / 1ms) | 1; }

Time Hails::time_of(Stamp then) const { return context_.now - (stamp() - then) * 1ms; }

bool Hails::within(Stamp then, Duration span) const { return then != 0 && stamp() - then < span / 1ms; }

void Hails::note_hail(Name& name, uint8_t number, uint8_t hops) {
  name.own &= within(name.hailed, kLeadLasts);
  name.hailed = stamp();
  name.askers = 0;
  name.hops = hops;
  name.number = number;
  note_use();
}

Time Hails::hail(Anchor anchor, bool urgent) {
  Name& name = grown_to(names_, anchor);
  const bool answered = within(name.answered, kEchoes) && name.answer == name.number;
  if (!(answered ? within(name.answered, kFresh) : within(name.hailed, kOneFailure))) {
    // Numbers begin again once everyone has forgotten them, since like names share an entry.
    note_hail(name, within(name.hailed, 2 * kEchoes) ? (name.number + 1) % kNumbers : 0, Entry::kMaxScope);
    untold_.push_back({anchor, std::nullopt, urgent});
  }
  name.own = true;
  return time_of(name.hailed);
}

bool Hails::on_hail(NeighbourId from, Anchor anchor, const Entry& hail) {
  if (hail.scope == 0) return false;
  Name& name = grown_to(names_, anchor);
  const bool fresh = !within(name.hailed, kEchoes) || later(hail.number, name.number);
  if (fresh) note_hail(name, hail.number, hail.scope - 1);
  if (hail.scope > name.hops) name.askers |= only(from);
  if (!fresh) return false;
  if (anchor == kSelf) {
    name.answered = stamp();
    name.answer = hail.number;
    naming_ |= only(from);
  } else if (name.hops > 0) {
    untold_.push_back({anchor, from, hail.urgent});
  }
  // Another's answer may have come by another way, before the hail.
  if (within(name.answered, kLeadLasts) && name.answer == hail.number)
    tell_answer(anchor, hail.urgent || is_near(hail.scope));
  return true;
}

// A lead is replaced only by that of a later answer, so leads make no circle.
bool Hails::on_answer(NeighbourId from, Anchor anchor, const Entry& answer) {
  if (anchor == kSelf) return false;
  Name& name = grown_to(names_, anchor);
  if (within(name.answered, kEchoes) && !later(answer.number, name.answer)) return false;
  name.answered = stamp();
  name.answer = answer.number;
  name.lead = from;
  name.askers &= ~only(from);
  note_use();
  if (within(name.hailed, kLeadLasts)) tell_answer(anchor, answer.urgent);
  return name.own;
}

void Hails::tell_answer(Anchor anchor, bool urgent) {
  const Name& name = names_[anchor];
  publisher_.ask({.kind = Entry::Kind::answer, .anchor = anchor, .number = name.answer, .urgent = urgent},
                 urgent ? name.askers : 0);
}

std::optional<NeighbourId> Hails::lead(Anchor anchor) const {
  if (anchor == kSelf || anchor >= names_.size() || !within(names_[anchor].answered, kLeadLasts))
    return std::nullopt;
  return names_[anchor].lead;
}

bool Hails::silent(Anchor anchor) const {
  return anchor < names_.size() && within(names_[anchor].hailed, kLeadLasts) && !lead(anchor);
}

bool Hails::sought(Anchor anchor) const {
  if (anchor >= names_.size()) return false;
  const Name& name = names_[anchor];
  return within(name.hailed, kLeadLasts) && !(within(name.answered, kEchoes) && name.answer == name.number);
}

void Hails::note_use() {
  last_used_ = context_.now;
  ++uses_;
}

uint32_t Hails::revision() const {
  return !names_.empty() && context_.now < last_used_ + kLeadLasts ? uses_ : 0;
}

// The first router to answer guides the pleas for all those behind it, so theirs can wait.
void Hails::poll() {
  std::optional<bool> allowed;
  std::optional<NeighbourId> last;
  Audience woken = kEveryone;
  for (const auto [anchor, from, asked_urgently] : untold_) {
    if (std::exchange(last, from) != from) woken = from ? ~hearers_(*from) : kEveryone;
    const uint8_t hops = names_[anchor].hops;
    const bool answered = from && (only(*from) & naming_) != 0;
    const bool urgent = asked_urgently && !answered;
    if (urgent && !is_near(hops) && !allowed) allowed = urgent_.try_spend(context_.now);
    publisher_.ask({.kind = Entry::Kind::hail,
                    .anchor = anchor,
                    .scope = hops,
                    .number = names_[anchor].number,
                    .urgent = urgent},
                   (is_near(hops) ? !answered : urgent && *allowed) ? woken : 0);
  }
  if (!untold_.empty()) context_.count("mesh.hails", untold_.size());
  untold_.clear();
  naming_ = 0;
  if (names_.empty() || context_.now < last_used_ + 2 * kEchoes) return;
  names_ = std::vector<Name>();
  untold_ = std::vector<Untold>();
}

}  // namespace tidemesh::mesh
