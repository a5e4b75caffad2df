#include "commands/admission_commands.hpp"

#include <charconv>

#include "admin/admin.hpp"
#include "base/chore.hpp"
#include "commands/confirmation.hpp"
#include "commands/signed_orders.hpp"
#include "records/admissions.hpp"

namespace tidemesh::shell {
namespace {

// tidemeshctl waits 15 s for an answer.
constexpr Duration kCaughtUpWithin = 10s;
// News of an admission takes up to a second a hop.
constexpr Duration kFollowedFor = 2min;
constexpr size_t kMostFollowed = 32768;

Seconds length_in(const Json& request) {
  const std::string text = request.value("length", "24h");
  const std::map<std::string_view, Seconds> units{{"s", 1s}, {"m", 1min}, {"h", 1h}, {"d", 24h}};
  uint32_t count = 0;
  const char* const end = text.data() + text.size();
  const auto unit = units.find({std::from_chars(text.data(), end, count).ptr, end});
  if (count == 0 || unit == units.end() || count * unit->second > records::kLongestAdmission) {
    throw std::invalid_argument(fmt::format(R"("{}" is not a length from 1s to {}d, such as 90m or 24h)",
                                            text, records::kLongestAdmission / 24h));
  }
  return count * unit->second;
}

int64_t seconds_left(Time until) {
  const Time now = os::now();
  return until > now ? std::chrono::ceil<Seconds>(until - now).count() : 0;
}

const records::RecordSet& records_of(const Router& router) { return router.admin().records; }

}  // namespace

std::optional<Reply> AdmissionCommands::on_request(const std::string& command, const Json& request) {
  const std::string what = request.value("what", "");
  if (command == "admit") {
    return once_known(what, false, [this, length = length_in(request)](const Visitor& visitor) {
      return admit(visitor, length);
    });
  }
  if (command == "unadmit")
    return once_known(what, true, [this](const Visitor& visitor) { return admit(visitor, 0s); });
  if (command == "captive")
    return once_known(what, true, [this](const Visitor& visitor) { return captive(visitor.phone); });
  if (command == "admissions") return Reply{list()};
  return std::nullopt;
}

void AdmissionCommands::on_event(const Event& event) {
  if (event.kind == EventKind::location && followed_.contains(event.address)) moved_.insert(event.address);
}

void AdmissionCommands::poll() {
  if (followed_.empty()) return;
  for (const Ipv4 address : std::exchange(moved_, {})) rush(followed_.at(address).first, address);
  if (const Time now = os::now(); take_chore(now, sweep_at_, 10s))
    std::erase_if(followed_, [now](const auto& each) { return now > each.second.second + kFollowedFor; });
}

void AdmissionCommands::rush(Mac phone, Ipv4 address) {
  router_.admin(os::now()).rush(records::admission_of(phone), address);
}

std::optional<AdmissionCommands::Visitor> AdmissionCommands::visitor_at(const std::string& what,
                                                                        Glance& glance) {
  const std::optional<Mac> phone = parse_mac(what);
  if (phone && phone->multicast()) throw std::invalid_argument(what + " is a multicast address");
  const std::optional<Ipv4> address = phone ? std::nullopt : address_in_(what);
  const std::vector<LeaseView> leases = phone     ? router_.leases(*phone)
                                        : address ? router_.leases(*address, 1)
                                                  : std::vector<LeaseView>();
  if (const auto lease = std::ranges::find(leases, true, &LeaseView::holder); lease != leases.end())
    return Visitor{lease->phone, lease->address};
  if (phone) return Visitor{*phone};
  if (glance && glance->guest) return Visitor{glance->guest.value(), address};
  // Its lease may be beyond a split.
  if (address && leases.empty() &&
      (!glance || (glance->finished && glance->path(admin::Leg::to_phone).hops.empty())) &&
      std::as_const(router_).admin().views.routed(*address))
    glance = router_.admin(os::now()).tracer.glance(*address);
  return std::nullopt;
}

Reply AdmissionCommands::once_known(const std::string& what, bool needs_admission,
                                    std::function<Reply(const Visitor&)> act) {
  // A phone's first request can outrun the news of its lease.
  constexpr Duration kLeaseHeardWithin = 2s;
  Glance first;
  // A bad request throws here, before anything waits.
  if (const std::optional<Visitor> visitor = visitor_at(what, first))
    router_.admin(os::now()).replicator.ask_for(records::admission_of(visitor->phone));
  const bool in_pool = parse_mac(what) || address_in_(what);
  auto attempt = [=, this, act = std::move(act), asked = os::now(),
                  glance = first]() mutable -> std::optional<Reply> {
    const admin::Admin& admin = std::as_const(router_).admin();
    const Duration waited = os::now() - asked;
    if (admin.views.settled() || router_.status().ready) {
      const std::optional<Visitor> visitor = visitor_at(what, glance);
      if (!visitor && (!in_pool || waited >= kLeaseHeardWithin))
        return failure("no lease is known for " + what);
      if (visitor && (!needs_admission || !admin.replicator.catching_up() ||
                      records::admitted_until(admin.records, visitor->phone) > os::now()))
        return act(*visitor);
    }
    if (waited < kCaughtUpWithin) return std::nullopt;
    return failure("this router is still catching up; try again");
  };
  if (std::optional<Reply> reply = attempt()) return *std::move(reply);
  return Reply::later([attempt, reply = std::optional<Reply>()]() mutable -> Answer {
    if (!reply) reply = attempt();
    if (!reply) return nullptr;
    return reply->answer ? reply->answer : reply->awaited();
  });
}

Reply AdmissionCommands::admit(const Visitor& visitor, Seconds length) {
  admin::Admin& admin = router_.admin(os::now());
  const std::optional<records::Record> last = admin.records.find(records::admission_of(visitor.phone));
  const bool may_come_back = last && admin.records.givers().is_suspended(*last);
  if (length == 0s && !may_come_back && records::admitted_until(admin.records, visitor.phone) <= os::now())
    return failure(to_string(visitor.phone) + " is not admitted");
  // One that is new, or has been wiped, serves once it has the key. But the others refuse its orders.
  const uint32_t self = admin.records.context().id.hardware();
  const records::Givers& givers = admin.records.givers();
  if (givers.is_void(givers.own()) && !is_revoked(admin.records, admin.installation.public_key()))
    return failure(fmt::format(
        "this router's id is not enrolled, or has been revoked; run tidemeshctl enrol {:06x}", self));
  consult_wall_clock(admin.records);
  if (!records::admit(admin.records, visitor.phone, length))
    return failure("this router has no room for more admissions; give none for longer than a day");
  if (visitor.address) {
    rush(visitor.phone, *visitor.address);
    if (followed_.size() < kMostFollowed) followed_[*visitor.address] = {visitor.phone, os::now()};
  }
  return confirmation(files_.disk(), one_object({{"phone", visitor.phone}, {"remaining_s", length.count()}}),
                      files_.save_expiring(),
                      admin.second_copy.of_admission(
                          records::admission_of(visitor.phone),
                          visitor.address ? admin.views.anchor_of(*visitor.address) : std::nullopt));
}

// RFC 8908 §5.
Answer AdmissionCommands::captive(Mac phone) const {
  if (portal_page_.empty()) return one_object({{"captive", false}});
  const int64_t left = seconds_left(records::admitted_until(records_of(router_), phone));
  Json answer{{"captive", left == 0}, {"user-portal-url", portal_page_}};
  if (left > 0) answer.update({{"seconds-remaining", left}, {"can-extend-session", true}});
  return one_object(answer);
}

Answer AdmissionCommands::list() const {
  return [&set = records_of(router_), next = records::admission_of({})](std::string& out) mutable {
    size_t seen = 0;
    bool more = false;
    set.scan(records::Name(next), [&](const records::Record& record) {
      if (record.name.kind != records::Kind::admission) return false;
      next = record.name;
      more = ++seen > kPageLines;
      if (const int64_t left = seconds_left(records::admitted_until(set, record)); !more && left > 0)
        out += line_of({{"phone", Mac::of(record.name.subject)}, {"remaining_s", left}});
      return !more;
    });
    if (!more) out += kEnd;
    return more;
  };
}

}  // namespace tidemesh::shell
