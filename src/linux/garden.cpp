#include "linux/garden.hpp"

#include <cassert>

#include "linux/io/faults.hpp"
#include "records/admissions.hpp"

namespace tidemesh::os {
namespace {

constexpr const char* kLacksOrders =
    "this router has met no other, so it may lack the district's portal, and lets no phone out; if it is the "
    "first, run tidemeshctl enrol";

// Phones take a redirect of their probes as the sign of a portal. Not all of them know status 511.
std::string redirect_to(const std::string& page) {
  const auto head = [&](size_t body) {
    return fmt::format(
        "HTTP/1.1 302 Found\r\nLocation: {}\r\nCache-Control: no-store\r\nConnection: close\r\n"
        "Content-Length: {:3}\r\n\r\n",
        page, body);
  };
  assert(head(0).size() <= bpf::kRedirectBytes);
  const size_t body = bpf::kRedirectBytes - head(0).size();
  return head(body) + std::string(body, ' ');
}

}  // namespace

// A router that had neighbours in an earlier run has saved whatever orders they had.
Garden::Garden(Kernel& kernel, admin::Admin& admin)
    : Watcher(admin.records),
      kernel_(kernel),
      admin_(admin),
      has_had_orders_(!admin.acquaintances.all().empty()) {
  kernel.forwarding.before_delivery = [this](uint32_t place, Mac phone) {
    has_had_phones_ = true;
    if (!publish_end(place, phone) && walled_) arrived_unadmitted_.push_back(phone);
  };
}

Garden::~Garden() {
  kernel_.forwarding.before_delivery = nullptr;
  report_fault("orders", "");
}

void Garden::configure(const GardenPolicy& policy) {
  std::memcpy(kernel_.programs.tables().garden.redirect, redirect_to(policy.page).data(),
              bpf::kRedirectBytes);
  kernel_.programs.set_garden(policy.prefixes);
  walled_ = !policy.page.empty();
  poll();
}

// A new router cannot tell a district that is out of reach, and may have a portal, from being the first. Only
// a neighbour or the operator can say. With no operator's key, no order brings a portal.
bool Garden::lacks_orders() {
  if (has_had_orders_ || !admin_.context().settings.operator_key) return false;
  if (admin_.replicator.awaits_orders()) return true;
  admin_.records.scan({}, [&](const records::Record& first) {
    has_had_orders_ = first.name.kind < records::Kind::admission;
    return false;
  });
  has_had_orders_ |= std::ranges::any_of(admin_.acquaintances.all(),
                                         [](const auto& each) { return each.second.lost == kNever; });
  return !has_had_orders_;
}

void Garden::set_shut(bool shut) {
  const bool unaware = lacks_orders();
  if (const bool harms = unaware && has_had_phones_; std::exchange(at_fault_, harms) != harms)
    report_fault("orders", harms ? kLacksOrders : "");
  shut |= unaware;
  if (std::exchange(shut_, shut) != shut) changed_.set();
}

void Garden::on_dropped(const records::Name& name) {
  if (name.kind == records::Kind::admission) changed_.set(mix(name.subject) % kPhoneGroups);
}

bool Garden::publish_end(uint32_t place, Mac phone) {
  const Time until = shut_ ? Time{} : std::max(records::admitted_until(admin_.records, phone), Time{});
  if (walled_) admin_.records.rely_on(records::admission_of(phone));
  publish(kernel_.programs.tables().garden.admitted_until[place],
          std::chrono::ceil<Seconds>(until.time_since_epoch()).count());
  return until > now();
}

void Garden::poll() {
  bpf::Tables& tables = kernel_.programs.tables();
  if (std::exchange(epoch_, admin_.records.epoch()) != admin_.records.epoch()) changed_.set();
  if (const std::set<uint32_t>& away = admin_.records.givers().away(); givers_away_ != away) {
    givers_away_ = away;
    changed_.set();
  }
  if (changed_.any()) {
    for (uint32_t place = 0; place < bpf::kPhones; ++place) {
      if (tables.phones[place] == 0) continue;
      Mac phone;
      std::memcpy(phone.bytes.data(), &tables.phones[place], phone.bytes.size());
      if (changed_[mix(phone.number()) % kPhoneGroups]) publish_end(place, phone);
    }
    changed_.reset();
  }
  for (const Mac phone : std::exchange(arrived_unadmitted_, {}))
    admin_.replicator.ask_for(records::admission_of(phone));
  using enum bpf::Wall;
  publish(tables.garden.wall, shut_                             ? silent
                              : !walled_                        ? none
                              : admin_.replicator.catching_up() ? silent
                                                                : answering);
}

}  // namespace tidemesh::os
