#include "exits/outlook.hpp"

#include <utility>

namespace tidemesh::exits {
namespace {

constexpr Duration kProbeEvery = 100ms;
constexpr Duration kRestAfterAnswer = 200ms;
constexpr unsigned kMostUnanswered = 5;
// Routes come back within so long over a link whose delay has jumped by under a second.
constexpr Duration kLongestFalseLoss = 4s;
// A kernel cannot tell that its provider has died, so its word counts only for so long.
constexpr Duration kLongestWithoutDaemon = 30s;

}  // namespace

Outlook::Outlook(Context& context, mesh::Borders& borders)
    : context_(context), borders_(borders), tables_(context.host.exit_tables()) {
  borders.watch([this] { on_borders_changed(); });
}

bool Outlook::live(ExitId exit, bool v4) const {
  const auto found = known_.find(exit);
  if (found == known_.end() || borders_.find(exit) == nullptr) return false;
  if (borders_.serves(exit, v4)) return keeps_flows(exit, v4);
  // Its kernel cannot tell that its provider has died, and an untranslated flow loses nothing by moving.
  const std::optional<ExitId> other = borders_.best(v4);
  if (!translated(v4) && other && borders_.find(*other)->upstream.of(v4) == Upstream::working) return false;
  // One that says that it is down in both families may only be starting.
  const Upstreams& said = borders_.find(exit)->upstream;
  const bool has_said_so =
      said.silent(v4) || (said.of(v4) == Upstream::down && said.best() != Upstream::down);
  return !has_said_so && found->second.silent == kNever &&
         found->second.stopped > context_.now - kLongestWithoutDaemon;
}

// The routes of one that is sought may be about to go, and new flows would then wait for the probes' verdict.
void Outlook::watch(ExitId exit) {
  const Known& known = known_.at(exit);
  if ((known.sought || known.stopped != kNever) && known.probing.due() == kNever) probe_after(exit, 0s);
}

std::optional<ExitId> Outlook::relay(bool v4) const {
  const std::optional<ExitId> best = borders_.best(v4);
  return best && keeps_flows(*best, v4) ? best : std::nullopt;
}

bool Outlook::is_sound(ExitId exit, bool v4) const {
  return keeps_flows(exit, v4) && !borders_.find(exit)->upstream.silent(v4);
}

Outlook::Fitness Outlook::fitness(ExitId exit, bool v4) const {
  const auto found = known_.find(exit);
  return found != known_.end() && borders_.serves(exit, v4) ? found->second.fitness.at(v4 ? 1 : 0)
                                                            : Fitness::none;
}

Time Outlook::awaited_until(ExitId exit, bool v4) const {
  const Time stopped = stopped_at(exit);
  const bool unexplained = stopped != kNever && (known_.at(exit).unexplained || live(exit, v4));
  // An untranslated flow loses nothing by moving.
  return unexplained && translated(v4) ? stopped + kLongestFalseLoss : Time::min();
}

std::optional<ExitId> Outlook::border_after(std::optional<ExitId> exit, bool v4) const {
  const auto found = std::ranges::find_if(
      known_, [&](const auto& each) { return each.first > exit && keeps_flows(each.first, v4); });
  return found != known_.end() ? std::optional(found->first) : std::nullopt;
}

bool Outlook::translates(ExitId exit) const {
  const auto found = borders_.remembered().find(exit);
  return found == borders_.remembered().end() || found->second.translates;
}

Time Outlook::forgot_at(ExitId exit) const {
  const auto found = known_.find(exit);
  return found != known_.end() ? found->second.forgot : Time::min();
}

// A late daemon makes up the probes that it owes, and judges none before it has had time for an answer. The
// answers to a restarting daemon's would go to the last one's tables.
void Outlook::probe(ExitId exit, Time due) {
  poll();
  Known& known = known_.at(exit);
  if (known.probing.due() != kNever || (known.stopped == kNever && !known.sought)) return;
  if (known.unanswered == kMostUnanswered || known.stopped <= context_.now - kLongestWithoutDaemon) {
    if (known.stopped == kNever) return;
    known.silent = std::min(known.silent, context_.now);
    return judge({exit});
  }
  for (; due <= context_.now && known.unanswered < kMostUnanswered && !context_.restarting;
       due += kProbeEvery) {
    ++known.unanswered;
    // While it is only sought, the best border may be about to go too.
    tables_.probe(exit, known.stopped != kNever ? relay(true) : std::nullopt);
  }
  probe_after(exit, kProbeEvery);
}

void Outlook::probe_after(ExitId exit, Duration delay) {
  context_.after(known_.at(exit).probing, delay,
                 [this, exit, due = context_.now + delay] { probe(exit, due); });
}

void Outlook::poll() {
  for (const ExitId exit : tables_.take_answers_to_probes()) {
    const auto found = known_.find(exit);
    if (found == known_.end() || (found->second.stopped == kNever && !found->second.sought)) continue;
    probe_after(exit, kRestAfterAnswer);
    found->second.unanswered = 0;
    // Later probes may fail only because the border that they go by has.
    found->second.unexplained = found->second.stopped != kNever;
    const bool was_silent = std::exchange(found->second.silent, kNever) != kNever;
    const bool had_answered = std::exchange(found->second.answered, found->second.unexplained);
    if (was_silent || had_answered != found->second.answered) judge({exit});
  }
  if (hail_revision_ != borders_.hail_revision()) follow_hails();
}

void Outlook::follow_hails() {
  hail_revision_ = borders_.hail_revision();
  std::vector<ExitId> newly_sought;
  for (auto& [exit, known] : known_) {
    if (std::exchange(known.sought, borders_.sought(known.entry)) == known.sought) continue;
    if (known.sought) {
      newly_sought.push_back(exit);
    } else if (known.stopped == kNever) {
      known.end_probes();
    }
  }
  if (!newly_sought.empty()) on_change(std::move(newly_sought));
}

// One that is starting would say so if its provider had been silent. It may never have had the IPv6 prefix.
Outlook::Rank Outlook::rank_of(ExitId exit, bool v4) const {
  mesh::Borders::Entry entry{.upstream = borders_.find(exit)->upstream,
                             .preference = borders_.find(exit)->preference};
  if (entry.upstream.best() == Upstream::down) entry.upstream = {Upstream::working, Upstream::doubtful};
  return entry.rank(v4);
}

// A border keeps its rank without its daemon, and yields to any that works. Only the last choice is trusted
// before its kernel has answered, or a split would have each lost border tried in turn.
std::optional<ExitId> Outlook::choose(bool v4) const {
  std::optional<ExitId> chosen = borders_.best(v4);
  if (chosen && borders_.find(*chosen)->upstream.of(v4) == Upstream::working) return chosen;
  for (const auto& [exit, known] : known_) {
    if (borders_.serves(exit, v4) || !live(exit, v4) || (!known.answered && exit != best(v4))) continue;
    if (!chosen || rank_of(exit, v4) > rank_of(*chosen, v4)) chosen = exit;
  }
  return chosen;
}

// A mere doubt moves no translated flow away. Any other loses nothing by leaving.
Outlook::Fitness Outlook::fitness_of(const mesh::Borders::Entry& entry, bool v4) const {
  if (!borders_.serves(entry.exit, v4)) return Fitness::none;
  const Rank top = rank_of(best(v4).value_or(entry.exit), v4);
  if (entry.rank(v4) >= top) return Fitness::new_flows;
  const bool doubted = entry.upstream.of(v4) < std::get<Upstream>(top);
  return doubted && (entry.upstream.silent(v4) || !translated(v4)) ? Fitness::none : Fitness::old_flows;
}

void Outlook::on_borders_changed() {
  const Time now = context_.now;
  const auto& remembered = borders_.remembered();
  translated_ = remembered.empty() ||
                std::ranges::any_of(remembered, [](const auto& each) { return each.second.translates; });
  if (std::erase_if(known_, [&](const auto& each) { return borders_.find(each.first) == nullptr; }) > 0)
    common_.reset();
  std::vector<ExitId> changed;
  for (const mesh::Borders::Entry& entry : borders_.all()) {
    const auto [place, is_new] = known_.try_emplace(entry.exit);
    Known& known = place->second;
    const std::array serves{borders_.serves(entry.exit, false), borders_.serves(entry.exit, true)};
    if (serves == std::array{false, false}) {
      known.stopped = std::min({known.stopped, entry.lost, now});
      known.unexplained = known.unexplained || !entry.anchor;
    } else {
      known.stopped = known.silent = kNever;
      known.unexplained = known.answered = false;
      if (!known.sought) known.end_probes();
    }
    if (std::exchange(known.serves, serves) != serves || is_new || known.entry != entry)
      changed.push_back(entry.exit);
    const RouterId last = std::exchange(known.entry, entry).run;
    const uint16_t epoch = last == entry.run ? known.epoch : 0;
    known.epoch = std::max(epoch, entry.upstream.epoch);
    if (!is_new && (known.epoch > epoch || (last != entry.run && !entry.run.continues(last))))
      known.forgot = now;
  }
  const auto unlisted = [&](ExitId exit) { return !known_.contains(exit); };
  several_ = known_.size() + std::ranges::count_if(borders_.absent(), unlisted) > 1;
  judge(std::move(changed));
}

// By what the borders say now, and what their kernels answer.
void Outlook::judge(std::vector<ExitId> changed) {
  best_ = {choose(false), choose(true)};
  for (auto& [exit, known] : known_) {
    const std::array fitness{fitness_of(known.entry, false), fitness_of(known.entry, true)};
    if (fitness[0] < known.fitness[0] || fitness[1] < known.fitness[1]) lost_at_ = context_.now;
    if (std::exchange(known.fitness, fitness) == fitness) continue;
    changed_at_ = known.changed = context_.now;
    changed.push_back(exit);
  }
  const ExitId own = context_.id.hardware();
  tables_.set_outlook({{best(false).has_value(), best(true).has_value()},
                       several_,
                       translated_,
                       {border_after(own, false), border_after(own, true)},
                       lost_at_,
                       {is_sound(own, false), is_sound(own, true)},
                       context_.settings.translates});
  const Common common{best_, {borders_.best(false), borders_.best(true)}, several_, translated_};
  on_change(std::exchange(common_, common) != common ? std::nullopt : Changed(std::move(changed)));
}

}  // namespace tidemesh::exits
