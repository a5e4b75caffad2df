#include "ctl/signer.hpp"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <thread>

#include "admin/terms.hpp"
#include "commands/client.hpp"
#include "commands/roster.hpp"
#include "commands/signed_orders.hpp"
#include "daemon/operator_key.hpp"
#include "records/bans.hpp"
#include "records/joined_spans.hpp"
#include "records/members.hpp"
#include "records/signing.hpp"

namespace tidemesh::ctl {
namespace {

using records::Kind;
using records::Member;
using records::Record;
using shell::short_id;
using Members = std::map<uint32_t, Member>;
using Names = std::multimap<uint32_t, std::string>;  // a router's latest comes last

// That many of the longest fit in a request.
constexpr size_t kRecordsInRequest = 7;
constexpr Duration kSetConfirmedWithin = 15s;

template <typename... Arguments>
[[noreturn]] void refuse(fmt::format_string<Arguments...> text, Arguments&&... arguments) {
  throw std::invalid_argument(fmt::format(text, std::forward<Arguments>(arguments)...));
}

// A router must not get the operator's signature on some other order.
bool was_asked_for(const Record& draft, const Json& request, const std::vector<Record>& known,
                   const PublicKey& signer) {
  const std::string what = request.at("what");
  if (request.at("command") != "switch") {
    const records::BanRequest asked{parse_mac(what).value(), request.at("command") == "unban",
                                    shell::signers_clock(request).value()};
    return was_asked_for(draft, asked, known, signer);
  }
  const Kind kind = draft.name.kind;
  return !draft.void_from && (kind == Kind::switch_terms ||
                              (kind == Kind::switch_order && (draft.withdrawn() || draft.value == what)));
}

// Only names that follow each other can be joined once they are void, and only a router's run can count them,
// since this machine may go back to a snapshot. But a hostile router could draft another phone's name. So a
// ban has the router's number and a subject that is drawn here, anew unless the number has risen in one run.
records::Name name_of_ban(const records::Name& drafted, const PublicKey& signer) {
  const std::string path =
      fmt::format("{}/tidemeshctl-{}-{}-{}", geteuid() == 0 ? "/run" : "/dev/shm", geteuid(),
                  to_hex(Bytes(signer).first(8)), short_id(RouterId{drafted.subject}.hardware()));
  const os::Fd file(open(path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  const records::Name drawn{Kind::ban, Reader(shell::random_secret().bytes).u64(), drafted.number};
  struct stat status {};
  if (fstat(file.get(), &status) != 0 || status.st_uid != geteuid() || flock(file.get(), LOCK_EX) != 0)
    return drawn;
  const Buffer saved = os::read_all(file, 64, "cannot read " + path);
  Reader in(saved);
  const uint64_t run = in.u64();
  const records::Name last{Kind::ban, in.u64(), in.u32()};
  const bool follows = in.ok() && run == drafted.subject && drafted.number > last.number;
  const records::Name name{Kind::ban, follows ? last.subject : drawn.subject, drafted.number};
  const Buffer bytes = Writer().u64(drafted.subject).u64(name.subject).u32(name.number).take();
  return std::cmp_equal(pwrite(file.get(), bytes.data(), bytes.size(), 0), bytes.size()) ? name : drawn;
}

// The time puts commands on the two sides of a split in order.
uint32_t version_after(const std::vector<Record>& known) {
  uint32_t version = std::chrono::floor<Seconds>(shell::wall_now()).time_since_epoch().count();
  for (const Record& record : known) {
    if (record.name.kind >= Kind::border && record.name.kind <= Kind::key_change)
      version = std::max(version, record.version + 1);
  }
  return version;
}

uint32_t id_of(const Json& router) { return std::stoul(router.at("id").get<std::string>(), nullptr, 16); }

std::string name_of(const Json& router) { return router.at(router.at("name").is_null() ? "id" : "name"); }

std::optional<PublicKey> offered_key(const Json& router) {
  const Json& offered = router.at("public_key");
  return offered.is_null() ? std::nullopt : parse_key(offered.get<std::string>());
}

Json outcome(uint32_t router, const std::string& name, const std::string& result) {
  return {{"id", short_id(router)}, {"name", name}, {"result", result}};
}

Json remark(const std::string& text) { return {{"id", nullptr}, {"name", nullptr}, {"result", text}}; }

// Empty if it may be enrolled. Only the operator's naming it replaces a key, since a thief can claim any id.
std::string obstacle(const Json& router, const Member* old, const std::optional<PublicKey>& key, bool named) {
  if (router.at("shares_id")) return "another router has this id";
  if (router.contains("other_operator_key")) return "it has another operator_key";
  if (!key)
    return router.at("ready").is_null() ? "it did not answer" : "it has no operator_key, or cannot save";
  if (old != nullptr && old->revoked && old->key == *key) return "it is revoked; empty its state_dir first";
  return old != nullptr && !named ? "its key has changed; if you know why, enrol it by its id" : "";
}

// A router may have been renamed since it was enrolled, by the operator or by a thief, so both names count.
uint32_t find_router(const std::string& word, const Names& names) {
  std::set<std::string> ids;
  uint32_t found = 0;
  for (const auto& [router, name] : names) {
    if (short_id(router) == word) return router;
    if (name != word) continue;
    found = router;
    ids.insert(short_id(router));
  }
  if (ids.empty()) refuse(R"(no router has the id or name "{}")", word);
  if (ids.size() > 1) refuse(R"("{}" is or was the name of {}; give the id)", word, fmt::join(ids, " and "));
  return found;
}

}  // namespace

Signer::Signer(std::string socket, const std::string& secret_path)
    : socket_(std::move(socket)),
      secret_(shell::read_operator_key(secret_path)),
      key_(public_key_of(secret_)) {}

std::vector<Json> Signer::ask(Json request) const {
  request["signer"] = to_hex(key_);
  std::vector<Json> lines;
  shell::ask(shell::reach_daemon(socket_), request, [&](Json line) { lines.push_back(std::move(line)); });
  return lines;
}

std::vector<Record> Signer::known_records() const {
  std::vector<Record> known;
  for (const Json& line : ask({{"command", "records"}})) known.push_back(shell::record_in(line.at("record")));
  return known;
}

// In order of name, which puts each record after those that it depends on.
void Signer::sign_and_send(std::vector<Record> records) const {
  std::ranges::sort(records, {}, &Record::name);
  Json batch = Json::array();
  for (const Record& record : records) {
    batch.push_back(shell::hex_of(signed_with(secret_, record)));
    const bool last = &record == &records.back();
    if (last || batch.size() == kRecordsInRequest)
      ask({{"command", "signed"}, {"records", std::exchange(batch, Json::array())}, {"more", !last}});
  }
}

std::vector<Json> Signer::order(Json request) const {
  request["knows_pardons"] = true;
  request["signer"] = to_hex(key_);
  request["clock_ms"] = shell::wall_now().time_since_epoch() / 1ms;
  Json answer = ask(request).at(0);
  std::vector<Record> drafts;
  for (const Json& hex : answer.at("drafts")) drafts.push_back(shell::record_in(hex));
  const bool voids =
      std::ranges::any_of(drafts, [](const Record& each) { return each.void_from.has_value(); });
  const std::vector<Record> known = voids ? known_records() : std::vector<Record>();
  for (const Record& draft : drafts) {
    if (!was_asked_for(draft, request, known, key_))
      throw std::runtime_error(
          "the router drafted another order than this, so nothing was signed; if it has bans from before "
          "this key, run enrol first");
  }
  for (Record& draft : drafts) {
    if (draft.name.kind == Kind::ban && !draft.void_from) draft.name = name_of_ban(draft.name, key_);
  }
  std::ranges::copy(joined_spans(known, key_), std::back_inserter(drafts));
  sign_and_send(std::move(drafts));
  answer.erase("drafts");
  return std::vector<Json>(answer.empty() ? 0 : 1, answer);
}

std::vector<Json> Signer::set(const Json& request) const {
  const std::vector<records::SingleSetting> fresh = shell::singles_to_set(request);
  // It must be later than all that it may replace, even if their signer's clock was ahead.
  const auto is_replaced = [&](const records::SingleSetting& old) {
    return std::ranges::count(fresh, old.key, &records::SingleSetting::key) != 0;
  };
  Duration now = std::chrono::floor<std::chrono::milliseconds>(shell::wall_now().time_since_epoch());
  for (const auto& [subject, old] : singles_in(known_records(), key_, is_replaced))
    now = std::max(now, old.signed_at + 1ms);
  if (now >= records::kLastReading) refuse("the clock of the computer that signs is not set");
  std::vector<Json> answer = ask(request);
  if (answer.at(0).contains("idle")) refuse("{}", answer[0]["idle"].get<std::string>());
  std::vector<Record> all;
  for (const records::SingleSetting& single : fresh)
    std::ranges::copy(records::settings_records({now, single.text()}, single.subject()),
                      std::back_inserter(all));
  sign_and_send(std::move(all));
  Json question = request;
  question["signed_ms"] = now / 1ms;
  for (const Time end = os::now() + kSetConfirmedWithin;; std::this_thread::sleep_for(300ms)) {
    try {
      answer = ask(question);
    } catch (const std::runtime_error& error) {
      if (os::now() < end) continue;
      throw std::runtime_error(
          fmt::format("it is signed and saved, but no router could be asked for it: {}", error.what()));
    }
    if (!answer.at(0).contains("unconfirmed") || os::now() >= end) return answer;
  }
}

std::vector<Json> Signer::enrol(const std::vector<std::string>& ids) const {
  const std::vector<Record> known = known_records();
  const uint32_t version = version_after(known);
  std::map<records::Name, Record> fresh;
  std::vector<Json> lines;
  Members members;
  for (const Record& record : known) {
    const Kind kind = record.name.kind;
    if (kind == Kind::member) members[record.name.subject] = member_in(record);
    // What is older than the operator's key would not be passed on any more.
    if (kind <= Kind::exposed_key && !signed_by(key_, record)) fresh[record.name] = record;
  }
  if (!fresh.empty()) lines.push_back(remark(fmt::format("earlier records signed: {}", fresh.size())));

  if (members.empty() && !ids.empty()) refuse("the first enrol is for all routers, so give no ids");
  std::set<std::string> unknown(ids.begin(), ids.end());
  for (const Json& router : ask({{"command", "routers"}})) {
    const uint32_t id = id_of(router);
    const bool named = unknown.erase(short_id(id)) != 0;
    const Member* old = members.contains(id) ? &members[id] : nullptr;
    std::optional<PublicKey> key = offered_key(router);
    if (!named && (!ids.empty() || (old != nullptr && !key && !router.contains("other_operator_key"))))
      continue;
    if (old != nullptr && router.at("enrolled") == true) key = old->key;
    if (const std::string why = obstacle(router, old, key, named); !why.empty()) {
      // The first enrolment puts the list of borders in force, and must not take one out of use.
      const bool may_be_border = router.at("ready").is_null() || !router.at("uplink").is_null();
      if (members.empty() && may_be_border)
        refuse("nothing was enrolled, since {} may be a border, and {}{}", name_of(router), why,
               router.at("state") == "up"
                   ? ""
                   : ". If it is gone for good, run tidemeshctl forget " + short_id(id));
      lines.emplace_back(outcome(id, name_of(router), "not enrolled: " + why))["left_out"] = true;
      continue;
    }
    const bool border = !router.at("uplink").is_null();
    const auto recoveries =
        static_cast<uint8_t>(old == nullptr ? 0 : old->recoveries + (old->revoked ? 1 : 0));
    fresh[{Kind::member, id}] = records::member_record(
        id, {.key = key.value(), .name = name_of(router), .recoveries = recoveries}, version);
    if (border || old != nullptr) fresh[{Kind::border, id}] = records::border_record(id, border, version);
    lines.push_back(outcome(id, name_of(router), border ? "enrolled as a border" : "enrolled"));
  }
  if (!unknown.empty()) refuse(R"(no router has the id "{}")", *unknown.begin());
  std::vector<Record> all;
  std::ranges::transform(fresh, std::back_inserter(all), [](const auto& each) { return each.second; });
  sign_and_send(std::move(all));
  return lines;
}

std::vector<Json> Signer::revoke(const std::vector<std::string>& routers, bool force) const {
  std::vector<Record> known = known_records();
  Members members;
  Names names;
  std::erase_if(known, [&](const Record& record) {
    const bool is_signed = signed_by(key_, record);
    // A revocation may still have an earlier key's signature, and heeding it gives nobody the key.
    if (record.name.kind == Kind::member && (is_signed || member_in(record).revoked)) {
      members[record.name.subject] = member_in(record);
      names.emplace(record.name.subject, member_in(record).name);
    }
    return !is_signed;
  });
  if (std::ranges::none_of(known, [](const Record& each) { return each.name.kind == Kind::member; }))
    refuse("no router is enrolled, so none could be sent a new key; run tidemeshctl enrol");

  // A thief can spoil a survey, so --force does without.
  std::map<uint32_t, std::string> stranded;
  std::map<uint32_t, PublicKey> offered;
  std::set<uint32_t> in_reach;
  for (const Json& router : force ? std::vector<Json>() : ask({{"command", "routers"}})) {
    const uint32_t id = id_of(router);
    if (router.at("keys") == Json::array())
      refuse("{} has authentication off, so a new key would shut nobody out", short_id(id));
    if (router.at("state") == "up") in_reach.insert(id);
    // One that was revoked, and has been wiped since, offers another key.
    const auto is_thief = [&](const Member& old) {
      return old.revoked && offered_key(router).value_or(old.key) == old.key;
    };
    if (const std::optional<PublicKey> key = offered_key(router)) offered[id] = *key;
    if (!members.contains(id) || (router.at("enrolled") == false && !is_thief(members[id])))
      stranded[id] = short_id(id);
    if (!router.at("name").is_null() || !names.contains(id)) names.emplace(id, name_of(router));
  }

  const records::DistrictKey fresh{version_after(known), shell::random_secret().bytes};
  std::vector<Record> all;
  std::vector<Json> lines;
  std::set<uint32_t> stolen;
  for (const std::string& word : routers) {
    const uint32_t id = find_router(word, names);
    if (force && word != short_id(id))
      refuse(R"(--force cannot check names, so give the id; {} was enrolled as "{}")", short_id(id), word);
    stolen.insert(id);
  }
  for (const uint32_t id : stolen) {
    Member& member = members[id];
    if (offered.contains(id)) member.key = offered[id];
    member.name = std::prev(names.upper_bound(id))->second;
    member.revoked = true;
    all.push_back(member_record(id, member, fresh.version));
    all.push_back(records::border_record(id, false, fresh.version));
    stranded.erase(id);
    lines.push_back(outcome(id, member.name, "revoked"));
  }
  if (!stranded.empty()) {
    refuse("routers that are not enrolled would be shut out too: {}, such as {}. Enrol them, or add --force",
           stranded.size(), stranded.begin()->second);
  }
  std::set<uint32_t> revoked;
  for (const auto& [id, member] : members) {
    revoked.merge(revoked_givers(id, member));
    if (member.revoked) continue;
    if (!force && !in_reach.contains(id))
      lines.push_back(outcome(id, member.name,
                              "out of reach; any admissions in its name are suspended until it returns"));
    if (const std::optional<Record> sealed =
            sealed_key_record(fresh, id, member.key, shell::random_secret())) {
      all.push_back(*sealed);
    } else {
      lines.push_back(outcome(id, member.name, "shut out, since it was enrolled with no real key"));
    }
  }
  const auto copies =
      std::ranges::count(all, Kind::sealed_key, [](const Record& each) { return each.name.kind; });
  all.push_back(key_change_record(fresh, copies, revoked));
  sign_and_send(std::move(all));
  lines.push_back(remark(
      fmt::format("key {} is on its way to {} routers", short_id(admin::fingerprint(fresh.key)), copies)));
  return lines;
}

}  // namespace tidemesh::ctl
