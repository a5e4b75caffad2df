#include "mesh/hails.hpp"

namespace tidemesh::mesh {
namespace {

// The routers round one failure have all noticed it within this long.
constexpr Duration kOneFailure = 2s;
// A router that has answered may soon be missed for another reason.
constexpr Duration kEchoes = 300ms;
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

// False if an earlier one covers it.
bool Hails::note_hail(Name& name, uint8_t hops) {
  if (within(name.hailed, within(name.answered, kLeadLasts) ? kEchoes : kOneFailure)) return false;
  name.askers = 0;
  name.own &= within(name.hailed, kLeadLasts);
  name.hailed = stamp();
  name.hops = hops;
  last_used_ = context_.now;
  return true;
}

Time Hails::hail(Anchor anchor, bool urgent) {
  Name& name = grown_to(names_, anchor);
  const bool fresh = note_hail(name, Entry::kMaxScope);
  name.own = true;
  if (!fresh) return time_of(name.hailed);
  untold_.push_back({anchor, std::nullopt, urgent});
  return context_.now;
}

bool Hails::on_hail(NeighbourId from, Anchor anchor, uint8_t hops, bool urgent) {
  if (hops == 0) return false;
  Name& name = grown_to(names_, anchor);
  const bool fresh = note_hail(name, hops - 1);
  if (hops > name.hops) name.askers |= only(from);
  if (!fresh) return false;
  if (anchor == kSelf) {
    // Numbers begin again after a lull, since like answers share an entry.
    name.number = within(name.answered, 2 * kLeadLasts) ? (name.number + 1) % kNumbers : 0;
    name.answered = stamp();
    naming_ |= only(from);
    tell_answer(kSelf, urgent || is_near(hops));
    return true;
  }
  // The answer may have come by before the asker was listening.
  if (within(name.answered, kEchoes)) tell_answer(anchor, urgent || is_near(hops));
  if (name.hops > 0) untold_.push_back({anchor, from, urgent});
  return true;
}

// A lead is replaced only by that of a later answer, so leads make no circle.
bool Hails::on_answer(NeighbourId from, Anchor anchor, uint8_t number, bool urgent) {
  if (anchor == kSelf) return false;
  Name& name = grown_to(names_, anchor);
  if (within(name.answered, kLeadLasts) && !later(number, name.number)) return false;
  name.answered = stamp();
  name.number = number;
  name.lead = from;
  name.askers &= ~only(from);
  last_used_ = context_.now;
  if (within(name.hailed, kLeadLasts)) tell_answer(anchor, urgent);
  return name.own;
}

void Hails::tell_answer(Anchor anchor, bool urgent) {
  const Name& name = names_[anchor];
  publisher_.ask({.kind = Entry::Kind::answer, .anchor = anchor, .scope = name.number, .urgent = urgent},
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
    publisher_.ask({.kind = Entry::Kind::hail, .anchor = anchor, .scope = hops, .urgent = urgent},
                   (is_near(hops) ? !answered : urgent && *allowed) ? woken : 0);
  }
  untold_.clear();
  naming_ = 0;
  if (names_.empty() || context_.now < last_used_ + 2 * kLeadLasts) return;
  names_ = std::vector<Name>();
  untold_ = std::vector<Untold>();
}

}  // namespace tidemesh::mesh
