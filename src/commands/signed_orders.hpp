#pragma once

#include "admin/membership.hpp"
#include "commands/replies.hpp"
#include "records/bans.hpp"
#include "records/district_settings.hpp"

// The daemon's side of a signed order. It only drafts the records, and tidemeshctl signs them and hands them
// in, so no router sees the secret.
namespace tidemesh::shell {

std::string hex_of(const records::Record& record);
// Throws std::invalid_argument if it is none.
records::Record record_in(const Json& hex);

// Comes before each order, signed or not.
void consult_wall_clock(records::RecordSet& records);

// Whether the request has a signer. Throws std::invalid_argument unless it names this router's operator's
// key, or neither has one.
bool check_signer(const Json& request, const Settings& settings);
// The same for a ban, an unban or a switch. It also throws for one that other routers would refuse, or that
// 0.5.0's tidemeshctl would sign only in part.
bool wants_drafts(const Json& request, const Settings& settings);
Json drafts_of(records::RecordSet& records, const std::function<void()>& give_order);
// A signed order is dated by the operator's clock, which no blackout stops.
std::optional<records::Stamp> signers_clock(const Json& request);
// Those that `set` asks for, with no time. Throws std::invalid_argument if one is not KEY=VALUE.
std::vector<records::SingleSetting> singles_to_set(const Json& request);
// All that `enrol` and `revoke` must know.
Answer list_records(const records::RecordSet& records);
// Throws std::invalid_argument at the first that is not taken.
void take_signed(records::RecordSet& records, const Json& request);
// Whether the settings ask that no stolen router can become a border, as they do unless they say otherwise.
inline bool distrusts_routers(const Settings& settings) {
  return !settings.keys.empty() && !settings.unsigned_orders;
}
inline constexpr const char* kLacksOperatorKey =
    "set operator_key at every router and run tidemeshctl enrol, or set unsigned_orders = true if no router "
    "can be stolen";
// What the operator has yet to do for this router.
std::vector<std::string> membership_faults(const records::RecordSet& records,
                                           const std::optional<PublicKey>& own, bool has_uplink);
inline constexpr const char* kLacksSentKey =
    "this router lacks the sent key, so a revoked router can join it; put that key in key_file, or enrol "
    "and revoke again";
void report_unspread(const admin::Membership::Unspread& unspread);
// Not once it has been wiped, and so has another key.
bool is_revoked(const records::RecordSet& records, const std::optional<PublicKey>& own);

}  // namespace tidemesh::shell
