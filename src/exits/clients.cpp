#include "exits/clients.hpp"

#include "base/chore.hpp"

namespace tidemesh::exits {
namespace {

// The location that lists this border may be on its way, and so may the answer to the last reminder.
constexpr Duration kFirstPause = 250ms;
// A list that has no room must hear of this border again within 35 s, and reminders can be lost.
constexpr Duration kLongestPause = 10s;
constexpr Duration kReviewEvery = 5s;

}  // namespace

Clients::Clients(Context& context, const table::Table& table, mesh::Mesh& mesh, mesh::Borders& borders,
                 Lists& lists)
    : context_(context), table_(table), mesh_(mesh), lists_(lists), tables_(context.host.exit_tables()) {
  borders.watch([this, &borders] { is_border_ = borders.find(context_.id.hardware()) != nullptr; });
  lists.ask_self = [this](const AskIdle& question) { on_message(context_.id, question); };
}

bool Clients::is_unlisted(const table::Location& location) const {
  return location.known() && !location.retired &&
         !location.exits.has(table::ExitList::name_of(context_.id.hardware()));
}

void Clients::on_moved(Ipv4 address, const table::Location& location) {
  if (!is_border_) return;
  reminders_.erase(address);
  if (is_unlisted(location) && tables_.has_client(address)) remind(address, 0s);
}

void Clients::remind(Ipv4 address, Duration delay) {
  const Time due =
      reminders_.try_emplace(address, Reminder{context_.now + delay, kFirstPause}).first->second.due;
  if (due < reminding_.due()) reminding_.set(context_.timers, due, [this] { send_reminders(); });
}

void Clients::poll() {
  if (!is_border_) return;
  const bool all = take_chore(context_.now, review_at_, kReviewEvery);
  for (const Ipv4 address : all ? tables_.clients() : tables_.take_new_clients()) {
    if (context_.settings.pool.leasable(address) && is_unlisted(table_.location(address)))
      remind(address, kFirstPause);
  }
}

void Clients::send_reminders() {
  const Time now = context_.now;
  std::map<Anchor, std::vector<Ipv4>> reports;
  Time next = kNever;
  for (auto each = reminders_.begin(); each != reminders_.end();) {
    auto& [address, reminder] = *each;
    if (reminder.due <= now) {
      const table::Location location = table_.location(address);
      if (!is_unlisted(location) || !tables_.has_client(address)) {
        each = reminders_.erase(each);
        continue;
      }
      const bool in_reach = location.anchor == kSelf || mesh_.next_hop(location.anchor);
      if (in_reach) reports[location.anchor].push_back(address);
      // The router may have no room in the list, or have lost sight of the phone.
      reminder.pause =
          in_reach ? std::min(reminder.pause + reminder.pause / 2, kLongestPause) : 2 * kFirstPause;
      reminder.due = now + reminder.pause;
    }
    next = std::min(next, (each++)->second.due);
  }
  if (next != kNever)
    reminding_.set(context_.timers, std::max(next, now + kFirstPause / 2), [this] { send_reminders(); });
  for (const auto& report : reports) {
    in_runs(report.second, kMostAddresses, [&](std::vector<Ipv4> some) {
      const Unlisted unlisted{std::move(some)};
      report.first == kSelf ? lists_.on_message(context_.id, unlisted)
                            : mesh_.send_routed(report.first, encode(unlisted));
    });
  }
}

void Clients::on_message(RouterId from, const AskIdle& question) {
  if (!tables_.knows_its_clients()) return;
  Idle answer{question};
  std::erase_if(answer.phones, [&](Ipv4 address) { return tables_.has_client(address); });
  if (answer.phones.empty()) return;
  from == context_.id ? lists_.on_message(from, answer) : mesh_.send_routed(from, encode(answer));
}

}  // namespace tidemesh::exits
