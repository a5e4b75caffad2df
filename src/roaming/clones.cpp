#include "roaming/clones.hpp"

#include <utility>

#include "core/topic.hpp"

namespace tidemesh::roaming {
namespace {

constexpr size_t kMaxClones = 256;
constexpr Duration kCheckInterval = 250ms;
// Over lossy links three questions in a row often go unanswered, and the route would move for nothing.
constexpr Duration kRetry = 20ms;
// Long enough for a lost question and a round trip across the district.
constexpr Duration kPatience = 800ms;
// A clone that is only asleep would take the route again when it woke.
constexpr Duration kLongestSleep = 2min;
constexpr Duration kReportLife = 1h;

}  // namespace

Clones::Clones(Context& context, const table::Table& table, mesh::Mesh& mesh, access::Server& server,
               OnVacated on_vacated)
    : context_(context), table_(table), mesh_(mesh), server_(server), on_vacated_(std::move(on_vacated)) {}

void Clones::give_way(Mac phone, Ipv4 address, table::Stamp beaten) {
  if (yielded_.size() == kMaxClones) return;
  Yielded& yielded = yielded_[phone];
  yielded.address = address;
  yielded.beaten = beaten;
  yielded.here = yielded.there = context_.now;
  context_.after(yielded.timer, 0s, [=, this] { check(phone); });
}

void Clones::check(Mac phone) {
  Yielded& yielded = yielded_.at(phone);
  const table::Location location = table_.location(yielded.address);
  // Word that a location has lost can come before the winner itself, and then there is nobody to ask yet.
  const bool winner_unheard = location.anchor == kSelf && yielded.beaten >= location.version;
  const bool ours = location.anchor == kSelf && !winner_unheard;
  const bool left = context_.now - yielded.here > (yielded.proved ? kLongestSleep : kPatience);
  if (left || context_.now - yielded.there > kPatience || ours) {
    yielded_.erase(phone);
    return on_vacated_(phone);
  }
  if (winner_unheard) return context_.after(yielded.timer, kRetry, [=, this] { check(phone); });
  server_.ask(phone, yielded.address);
  Writer out = message(Topic::ask_present);
  out.u32(yielded.address.value).put(phone.bytes).u8(yielded.proved ? 1 : 0);
  mesh_.send_routed(location.anchor, out.bytes());
  const bool overdue = context_.now - yielded.there > kCheckInterval;
  context_.after(yielded.timer, overdue ? kRetry : kCheckInterval, [=, this] { check(phone); });
}

void Clones::on_ask_present(RouterId from, Reader& in) {
  const Ipv4 address{in.u32()};
  const Mac phone{in.array<6>()};
  const bool proved = in.u8() != 0;
  if (!context_.settings.pool.leasable(address)) in.fail();
  std::erase_if(questions_, [&](const Question& q) { return context_.now - q.asked > kCheckInterval; });
  if (!in.ok() || questions_.size() == kMaxClones) return;
  if (proved) report(phone, address, from);
  questions_.push_back({phone, from, context_.now});
  server_.ask(phone, address);
}

void Clones::on_sighting(Mac phone, access::Sighting how) {
  std::erase_if(questions_, [&](const Question& question) {
    if (question.phone != phone) return false;
    const auto asker = mesh_.find(question.asker);
    if (asker && context_.now - question.asked <= kCheckInterval) {
      mesh_.send_routed(*asker, message(Topic::present).put(phone.bytes).bytes());
    }
    return true;
  });
  if (const auto yielded = yielded_.find(phone); yielded != yielded_.end()) {
    yielded->second.here = context_.now;
    if (how == access::Sighting::arrival && !yielded->second.proved) yielded_.erase(yielded);
  }
}

void Clones::on_present(RouterId from, Reader& in) {
  const Mac phone{in.array<6>()};
  const auto found = yielded_.find(phone);
  if (!in.ok() || found == yielded_.end()) return;
  Yielded& yielded = found->second;
  // Here, then there, with no arrival at either: one phone cannot do that.
  if (yielded.here > yielded.there) {
    yielded.proved = true;
    report(phone, yielded.address, from);
  }
  yielded.there = context_.now;
}

void Clones::report(Mac phone, Ipv4 address, RouterId other) {
  std::erase_if(reports_, [&](const auto& entry) { return context_.now - entry.second.last > kReportLife; });
  if (reports_.size() == kMaxClones) return;
  const auto [entry, first] = reports_.try_emplace(phone, Report{address, context_.now, context_.now});
  const bool again = context_.now - std::exchange(entry->second.last, context_.now) > 2 * kPatience;
  const bool renumbered = std::exchange(entry->second.address, address) != address;
  if (!first && !again && !renumbered) return;
  context_.count("clones");
  context_.host.report({.kind = EventKind::clone, .address = address, .phone = phone, .router = other});
}

std::vector<ConflictView> Clones::view() const {
  std::vector<ConflictView> views;
  views.reserve(reports_.size());
  for (const auto& [phone, report] : reports_) {
    views.push_back({.kind = ConflictView::Kind::clone,
                     .address = report.address,
                     .winner = phone,
                     .loser = phone,
                     .settled = context_.now - report.last > 2 * kPatience,
                     .age = std::chrono::floor<Seconds>(context_.now - report.since)});
  }
  return views;
}

}  // namespace tidemesh::roaming
