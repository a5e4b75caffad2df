#include "roaming/datings.hpp"

namespace tidemesh::roaming {
namespace {

using Finding = Dating::Finding;

constexpr Duration kLongestGap = 3200ms;

auto subject_of(const Station& station, const Located& located) {
  return std::tuple(located.router, located.version, station.where.last_seen_by());
}

}  // namespace

void Datings::apply(const Station& station, Located& located) {
  const Dating& dating = station.dating;
  if (dating.subject != subject_of(station, located)) return;
  located.latest = std::min(located.latest, dating.latest);
  if (dating.finding == Finding::later) located.earliest = kNever;
}

bool Datings::is_tie(const Station& station, const Located& located) {
  return station.dating.subject == subject_of(station, located) && station.dating.finding == Finding::silent;
}

// A router that does not answer at once may be overloaded, so it is asked less and less often.
Time Datings::ask(Station& station, const Located& located) {
  Dating& dating = station.dating;
  if (dating.subject != subject_of(station, located)) dating = {subject_of(station, located), ++questions_};
  if (dating.asked + dating.gap <= context_.now) {
    dating.asked = context_.now;
    dating.gap = std::clamp(2 * dating.gap, kFresh, kLongestGap);
    context_.count("sightings_compared");
    mesh_.send_routed(located.router,
                      encode(WhenSeen{station.phone, dating.number, age_of(station.where.last_seen_by())}));
  }
  return dating.asked + dating.gap;
}

// The wire would round it up.
std::optional<Duration> Datings::age_of(Time sighting) const {
  if (sighting == Time::min()) return std::nullopt;
  return std::chrono::floor<std::chrono::milliseconds>(context_.now - sighting);
}

Time Datings::latest(const WhenSeen& theirs) const {
  return theirs.ago ? context_.arrived - *theirs.ago : Time::min();
}

// A phone that is here and awake answers, and that later sighting settles the next question.
bool Datings::stays_silent(Station& station) {
  if (station.probe_until < std::max(station.where.heard, context_.now - kMerge))
    probes_.begin(station, kAnswerWait);
  return context_.now >= probes_.unanswered_at(station, station.probe_until);
}

void Datings::on_message(RouterId from, const WhenSeen& question) {
  LastSeen answer{{question.phone, question.number}};
  if (const auto found = stations_.find(question.phone); found != stations_.end()) {
    Station& station = found->second;
    answer.ago = age_of(station.where.last_seen_by());
    if (station.where.last_seen() > latest(question)) {
      answer.finding = Finding::later;
    } else if (stays_silent(station)) {
      answer.finding = Finding::silent;
    }
  }
  mesh_.send_routed(from, encode(answer));
}

void Datings::on_message(RouterId from, const LastSeen& answer) {
  const auto found = stations_.find(answer.phone);
  if (found == stations_.end()) return;
  Dating& dating = found->second.dating;
  if (dating.number != answer.number || mesh_.find(from) != std::get<0>(dating.subject)) return;
  dating.latest = std::min(dating.latest, latest(answer));
  dating.finding = answer.finding;
  if (context_.now < dating.asked + kFresh) dating.gap = kFresh;
  on_dated_(found->second);
}

}  // namespace tidemesh::roaming
