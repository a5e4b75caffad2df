#include "commands/signed_orders.hpp"

#include "commands/diagnosis.hpp"
#include "history/wall_time.hpp"
#include "linux/io/faults.hpp"
#include "linux/io/text.hpp"
#include "records/members.hpp"
#include "records/signing.hpp"

namespace tidemesh::shell {

using records::Kind;
using records::Record;

std::string hex_of(const Record& record) { return to_hex(pack_alone(record)); }

Record record_in(const Json& hex) {
  const std::optional<Record> record =
      records::unpack_alone(parse_hex(hex.get<std::string>()).value_or(Buffer()));
  if (!record) throw std::invalid_argument("that is not a record");
  return *record;
}

void consult_wall_clock(records::RecordSet& records) {
  records.consult_wall_clock(wall_now().time_since_epoch(), wall_time_synchronised());
}

bool check_signer(const Json& request, const Settings& settings) {
  const std::optional<PublicKey> signer = parse_key(request.value("signer", ""));
  if (signer == settings.operator_key) return signer.has_value();
  if (!signer)
    throw std::invalid_argument(
        "this district's orders need the operator's signature; add --operator-key FILE");
  throw std::invalid_argument(settings.operator_key ? "that is not the secret of this router's operator_key"
                                                    : "this router has no operator_key in its configuration");
}

bool wants_drafts(const Json& request, const Settings& settings) {
  const bool signs = check_signer(request, settings);
  if (!signs && !settings.unsigned_orders)
    throw std::invalid_argument(
        "this order needs an operator's key; set operator_key at every router, or unsigned_orders = true if "
        "none can be stolen");
  if (signs && !request.value("knows_pardons", false))
    throw std::invalid_argument("this tidemeshctl is too old to sign orders; install a later package");
  return signs;
}

Json drafts_of(records::RecordSet& records, const std::function<void()>& give_order) {
  Json drafts = Json::array();
  for (const Record& record : records.draft(give_order)) drafts.push_back(hex_of(record));
  return drafts;
}

std::optional<records::Stamp> signers_clock(const Json& request) {
  if (!request.contains("signer") || !request.contains("clock_ms")) return std::nullopt;
  const int64_t time = request.at("clock_ms");
  if (time < 1000 || time >= records::kLastReading / 1ms)
    throw std::invalid_argument("the clock of the computer that signs is not set");
  return records::Stamp{1ms * time, records::Stamp::kTrue};
}

std::vector<records::SingleSetting> singles_to_set(const Json& request) {
  const std::string pattern = request.value("on", "*");
  if (pattern.empty() || pattern.find_first_of("\t\n[") != std::string::npos || pattern.size() > kLongestName)
    throw std::invalid_argument("--on takes a router's name, in which * and ? are wildcards");
  std::map<std::string, records::SingleSetting> by_key;
  for (std::string word : request.at("settings").get<std::vector<std::string>>()) {
    if (const size_t sign = word.find('='); sign != std::string::npos)
      word = fmt::format("{}={}", os::trim(word.substr(0, sign)), os::trim(word.substr(sign + 1)));
    std::optional<records::SingleSetting> single =
        records::SingleSetting::of_text({}, fmt::format("{}\t{}", pattern, word));
    // Text needs no quotes, which the shell would take off.
    if (single && !single->value.empty() && !Json::accept(single->value) &&
        single->value.find_first_of("['\"") != 0)
      single = records::SingleSetting::of_text(
          {}, fmt::format("{}\t{}='{}'", pattern, single->key, single->value));
    if (!single)
      throw std::invalid_argument(fmt::format(R"("{:.40}" is not KEY=VALUE, on one line of up to {} bytes)",
                                              word, records::SingleSetting::kLongestText));
    by_key[single->key] = *single;
  }
  if (by_key.empty()) throw std::invalid_argument("there is nothing to set");
  std::vector<records::SingleSetting> singles;
  std::ranges::transform(by_key, std::back_inserter(singles), [](const auto& each) { return each.second; });
  return singles;
}

Answer list_records(const records::RecordSet& records) {
  const auto all = std::make_shared<const std::vector<Record>>(records.lasting());
  return paged(all->size(), [all](size_t index) { return line_of({{"record", hex_of((*all)[index])}}); });
}

void take_signed(records::RecordSet& records, const Json& request) {
  if (!check_signer(request, records.context().settings))
    throw std::invalid_argument("the signer is missing");
  consult_wall_clock(records);
  for (const Json& hex : request.at("records")) {
    const Record record = record_in(hex);
    if (!needs_signature(record) || (!records.hear(record) && records.find(record.name) != record))
      throw std::invalid_argument(
          "a record was not taken: its signature is wrong, a later one has come, or there is no room");
  }
}

bool is_revoked(const records::RecordSet& records, const std::optional<PublicKey>& own) {
  const std::optional<records::Member> member = find_member(records, records.context().id.hardware());
  return member && member->revoked && member->key == own;
}

void report_unspread(const admin::Membership::Unspread& unspread) {
  os::report_fault("unsigned orders", unspread.unsigned_records
                                          ? "other routers refuse orders that operator_key has not signed; "
                                            "run tidemeshctl enrol at this router"
                                          : "");
  os::report_fault(
      "unsent key",
      unspread.key_for
          ? fmt::format("this router cannot pass the district's key to {:06x}; run tidemeshctl revoke again",
                        *unspread.key_for)
          : "");
}

std::vector<std::string> membership_faults(const records::RecordSet& records,
                                           const std::optional<PublicKey>& own, bool has_uplink) {
  const Context& context = records.context();
  if (!context.listed_borders) {
    if (!distrusts_routers(context.settings)) return {};
    return {fmt::format("{}; {}", kAnyBorder,
                        context.settings.operator_key ? "run tidemeshctl enrol" : kLacksOperatorKey)};
  }
  std::vector<std::string> faults;
  const uint32_t self = context.id.hardware();
  const std::optional<records::Member> member = find_member(records, self);
  if (is_revoked(records, own)) {
    faults.emplace_back("this router has been revoked");
  } else if (!member || member->key != own) {
    faults.push_back(fmt::format(
        "this router is not enrolled, so it would miss a new key; run tidemeshctl enrol {:06x}", self));
  } else if (has_uplink && !context.may_be_border(self)) {
    faults.push_back(
        fmt::format("this router is not on the list of borders; run tidemeshctl enrol {:06x}", self));
  }
  // As after revocations on both sides of a split, or one that was interrupted.
  const std::optional<Record> change = records.find(records::kKeyChange);
  for (const Record& record : records.all_of(Kind::member)) {
    if (member_in(record).revoked &&
        (!change || change->version < record.version || find_sealed_key(records, record.name.subject)))
      faults.push_back(fmt::format("a revoked router has the district's key; run tidemeshctl revoke {:06x}",
                                   record.name.subject));
  }
  // As after the loss of every disk, since a restore brings back no key.
  const std::vector<Key>& keys = context.settings.keys;
  const auto is_latest = [&](const Key& key) { return is_latest_key(records, key); };
  if (change && !keys.empty() && !is_revoked(records, own) && std::ranges::none_of(keys, is_latest))
    faults.emplace_back(kLacksSentKey);
  return faults;
}

}  // namespace tidemesh::shell
