#include "roaming/address_use.hpp"

#include <utility>

namespace tidemesh::roaming {
namespace {

using access::Medium;
using table::Claim;

// A phone that has answered neither of two requests has turned IPv4 off.
constexpr Duration kArpPatience = 3s;

}  // namespace

// For a phone with a lease, the table says more than its last visit does. The exception is an address on
// credit that it used after that lease was last renewed.
void AddressUse::begin_visit(Time heard) {
  unconfigured_ = answered_ = ipv4_ = ipv6_ = false;
  previous_.reset();
  told_.reset();
  const Addresses leases = won();
  if (!shown_ || leases.empty()) return;
  const Time renewed = context_.now - table_.clock().since(standing(leases.front()).own->renewed);
  if (renewed > heard || !standing(*shown_).unclaimed()) shown_.reset();
}

void AddressUse::on_connected() {
  since_ = context_.now;
  answered_ = false;
}

void AddressUse::on_frame(std::optional<Ipv4> address, Medium medium) {
  if (medium == Medium::dhcp || medium == Medium::ipv4) {
    ipv4_ = true;
    ipv4_asked_ = kNever;
  }
  ipv6_ = ipv6_ || medium == Medium::ipv6;
  if (!address) return;
  set(address);
  if (medium == Medium::ipv4) sent_ = context_.now;
}

void AddressUse::on_request(const access::LeaseRequest& request) {
  const bool reboots = request.kind == access::LeaseRequest::Kind::init_reboot;
  if (request.has_no_lease() || (reboots && shown_ != request.address)) set(std::nullopt);
  unconfigured_ = request.has_no_lease();
}

// A phone that has used another address since it asked may never hear this answer, so a probe decides.
void AddressUse::on_granted(Ipv4 address) {
  if (!shown_) set(address);
  since_ = context_.now;
}

void AddressUse::set(std::optional<Ipv4> address) {
  if ((address ? presumed() : shown_) != address) since_ = context_.now;
  if (shown_ != address) previous_ = std::exchange(shown_, address);
  if (address) unconfigured_ = false;
  answered_ = address && (answered_ || !standing(*address).barred());
}

void AddressUse::note_alternative(Ipv4 lease) {
  if (std::exchange(alternative_, lease) != lease) since_ = context_.now;
}

std::optional<Ipv4> AddressUse::presumed() const {
  if (shown_) return shown_;
  table::ClaimList records;
  for (const Claim& record : table_.claims().of(phone_)) {
    if (record.live(context_.now)) records.push_back(record);
  }
  // A guess must cost a phone nothing, so it is a lease that it wins if there is one. Nor does the guess
  // leave a prefix that has been advertised, which would withdraw it.
  const auto latest = std::ranges::max_element(records, {}, [&](const Claim& record) {
    return std::tuple(standing(record.address).wins(), record.address == told_, record.renewed, record.until);
  });
  return latest != records.end() ? std::optional(latest->address) : std::nullopt;
}

std::optional<Ipv4> AddressUse::fallback() const {
  const bool taken = shown_ && standing(*shown_).barred();
  return taken && previous_ && standing(*previous_).unclaimed() ? previous_ : std::nullopt;
}

Addresses AddressUse::won() const {
  table::ClaimList records = table_.claims().of(phone_);
  std::ranges::sort(records, std::greater{}, [](const Claim& c) { return std::pair(c.renewed, c.address); });
  Addresses addresses;
  for (const Claim& record : records) {
    if (std::ranges::count(addresses, record.address) == 0 && standing(record.address).wins())
      addresses.push_back(record.address);
  }
  return addresses;
}

Addresses AddressUse::lost() const {
  Addresses addresses;
  for (const Claim& record : table_.claims().of(phone_)) {
    if (record.live(context_.now) && !record.yields() && std::ranges::count(addresses, record.address) == 0 &&
        standing(record.address).barred())
      addresses.push_back(record.address);
  }
  return addresses;
}

bool AddressUse::has_several() const {
  const table::ClaimList records = table_.claims().of(phone_);
  return std::ranges::any_of(records, [&](const Claim& record) {
    return record.live(context_.now) && record.address != presumed();
  });
}

Time AddressUse::next_lapse() const {
  Addresses addresses;
  if (shown_) addresses.push_back(*shown_);
  for (const Claim& record : table_.claims().of(phone_)) addresses.push_back(record.address);
  Time next = kNever;
  for (const Ipv4 address : addresses) {
    if (!standing(address).rival) continue;
    for (const Claim& record : table_.claims().at(address)) {
      if (record.live(context_.now)) next = std::min(next, record.lapses());
    }
  }
  return next;
}

access::Server::Authority::Use AddressUse::summary() const {
  const bool unclaimed = shown_ && standing(*shown_).unclaimed();
  const bool ipv4_off = unclaimed && ipv4_asked_ < context_.now - kArpPatience;
  const bool anothers = shown_ && standing(*shown_).rival && !standing(*shown_).own;
  return {ipv4_ && !ipv4_off, unclaimed ? shown_ : std::nullopt, anothers};
}

}  // namespace tidemesh::roaming
