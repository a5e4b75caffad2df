#include "border/far_hosts.hpp"

#include <algorithm>

namespace tidemesh::os {
namespace {

// In rounds.
constexpr uint32_t kMisses = 6;
constexpr uint32_t kRestAfterEcho = 3;
constexpr uint32_t kBetweenLaterPings = 8;
constexpr uint32_t kBetweenCandidates = 8;
// The hosts may be what has gone. Phones then get to try the line again.
constexpr uint32_t kLongestDoubt = 2000;
constexpr uint32_t kLongestTrip = 3;
// Unanswered calls are weaker evidence, and a doubted border gets no more of them.
constexpr uint32_t kLifeOfCalls = 200;
constexpr uint32_t kBetweenSyns = 16;  // of a connection that has just failed
constexpr uint32_t kDeath = 32;
constexpr double kFading = 15.0 / 16;  // in each round

// A provider that has closed the line still answers there in every host's name, to show its own page.
constexpr bool may_be_intercepted(uint16_t port) { return port == 53 || port == 80; }

}  // namespace

void FarHosts::note_calls(const Round& round) {
  const bool gateway_is_back = std::exchange(gateway_failed_, round.gateway_fails) && !round.gateway_fails;
  if (!round.calls.empty() && !calls_) calls_ = {round.calls.front()};
  if (!calls_) return;
  for (const Call& call : round.calls) {
    std::erase_if(calls_->last, [&](const Call& each) { return each.server == call.server; });
    if (calls_->last.size() == kMost) calls_->last.erase(calls_->last.begin());
    if (call.port != 0) calls_->last.push_back(call);
  }
  ++calls_->age;
  calls_->age_of_last = round.calls.empty() ? calls_->age_of_last + 1 : 0;
  const bool another = std::ranges::any_of(round.calls, [first = calls_->first](const Call& call) {
    return call.phone != first.phone && call.server != first.server;
  });
  if (calls_->age_of_witness) {
    ++*calls_->age_of_witness;
  } else if (another || round.gateway_fails) {
    calls_->age_of_witness = 0;
  }
  if (calls_->age_of_last < kLifeOfCalls && !gateway_is_back) return;
  calls_.reset();
  if (!dead() && !knows_hosts()) end_doubt();
}

void FarHosts::end_doubt() {
  asked_ = unanswered_ = servers_unanswered_ = 0;
  knock_answered_ = false;
  servers_.reset();
}

bool FarHosts::most_get_through(const Round& round) {
  balance_ = kFading * balance_ + 2.0 * round.accepted - round.syns;
  return round.accepted != 0 && balance_ > 0;
}

std::vector<FarHosts::Ping> FarHosts::on_round(const Round& round) {
  for (uint32_t* wait : {&until_candidate_, &until_servers_, &rest_}) *wait -= *wait != 0 ? 1 : 0;
  note_calls(round);
  const bool got_through = most_get_through(round);
  if (got_through) calls_.reset();
  const bool works = got_through || (round.heard && !calls_wait());
  if (works || asked_ == kLongestDoubt) end_doubt();
  if (works || (unanswered_ + servers_unanswered_ == 0 && !round.sent && !calls_wait())) return {};
  std::vector<Ping> pings = knock_again();
  // One silent server weighs less than a stream.
  const bool has_servers = servers_ && servers_->ports.size() > (round.heard ? 1U : 0U);
  if (!has_servers && !knows_hosts()) return pings;
  ++asked_;
  const auto is_due = [](uint32_t rounds) { return rounds <= kMisses || rounds % kBetweenLaterPings == 0; };
  if (has_servers && is_due(++servers_unanswered_)) {
    for (const auto& [address, port] : servers_.value().ports) pings.push_back({address, kMost, port});
    for (const Prefix& peer : servers_.value().peers) pings.push_back({peer, kMost});
  }
  if (rest_ == 0 && is_due(++unanswered_)) std::ranges::copy(ask_known(), std::back_inserter(pings));
  return pings;
}

// Phones call a doubted border no more, so it repeats the calls for which it is doubted.
std::vector<FarHosts::Ping> FarHosts::knock_again() const {
  std::vector<Ping> pings;
  if (!calls_ || !calls_fail() || calls_->age % kBetweenLaterPings != 0) return pings;
  for (const Call& call : calls_->last) pings.push_back({call.server, kMost, call.port});
  return pings;
}

std::vector<FarHosts::Ping> FarHosts::ask_known() {
  std::vector<Ping> pings;
  for (size_t place = 0; place < kMost; ++place) {
    if (!hosts_[place].has_answered) continue;
    pings.push_back({hosts_[place].address, place, hosts_[place].port});
    ++hosts_[place].misses;
  }
  return pings;
}

bool FarHosts::knows_hosts() const { return std::ranges::any_of(hosts_, &Host::has_answered); }

bool FarHosts::wants_candidate() const { return until_candidate_ == 0; }

// None for a host that has one.
std::optional<size_t> FarHosts::place_for(const Prefix& address) const {
  const auto is_good = [&](const Host& host) {
    return host.has_answered && (unanswered_ != 0 || host.misses < kMisses);
  };
  const auto is_known = [&](const Host& host) { return is_good(host) && host.address == address; };
  const auto free = std::ranges::find_if_not(hosts_, is_good);
  if (free == hosts_.end() || std::ranges::any_of(hosts_, is_known)) return std::nullopt;
  return free - hosts_.begin();
}

std::optional<FarHosts::Ping> FarHosts::try_out(const Prefix& candidate) {
  until_candidate_ = kBetweenCandidates;
  const std::optional<size_t> place = place_for(candidate);
  if (!place) return std::nullopt;
  hosts_[*place] = {candidate};
  return Ping{candidate, *place};
}

bool FarHosts::calls_wait() const { return calls_ && calls_->age > kLongestTrip; }

bool FarHosts::calls_fail() const { return calls_ && calls_->age_of_witness > kMisses + kLongestTrip; }

bool FarHosts::suspects() const { return unanswered_ >= kLongestTrip || calls_wait(); }

bool FarHosts::wants_servers() const { return suspects() && !servers_ && until_servers_ == 0; }

void FarHosts::on_servers(Servers servers) {
  until_servers_ = kDeath;
  if (suspects()) servers_ = std::move(servers);
}

// A provider that has closed the line may let pings through. That shows while SYNs fail, if there are several
// servers to ask.
bool FarHosts::only_an_accepted_syn_will_do() const {
  const auto is_sure = [](const auto& server) { return !may_be_intercepted(server.second); };
  return (servers_unanswered_ > kMisses || (calls_ && calls_->age_of_last < kBetweenSyns)) &&
         (!servers_ || std::ranges::count_if(servers_->ports, is_sure) > 1);
}

void FarHosts::on_echo(size_t place) {
  if (place < kMost) hosts_[place] = {hosts_[place].address, true};
  if (unanswered_ > kMisses || calls_fail() || !only_an_accepted_syn_will_do()) return on_proof();
  if (calls_) calls_->age_of_witness.reset();
  unanswered_ = 0;
  rest_ = kRestAfterEcho;
}

// A modem with no line may refuse in a server's name. That proves nothing, but it is no silence either.
bool FarHosts::on_knock_answer(const Prefix& server, uint16_t port, bool accepted) {
  if (!accepted || may_be_intercepted(port)) {
    knock_answered_ = true;
    servers_unanswered_ = std::min(servers_unanswered_, kBetweenLaterPings);
    return false;
  }
  on_proof();
  const auto known = std::ranges::find(hosts_, server, &Host::address);
  const auto place = known != hosts_.end() ? known - hosts_.begin() : place_for(server);
  if (place) hosts_[*place] = {server, true, 0, port};
  return true;
}

void FarHosts::on_proof() {
  calls_.reset();
  end_doubt();
  rest_ = kRestAfterEcho;
}

bool FarHosts::unreachable() const {
  return std::max(unanswered_, servers_unanswered_) > kMisses || calls_fail();
}

bool FarHosts::dead() const {
  return servers_ && servers_->conclusive && std::min(unanswered_, servers_unanswered_) > kDeath &&
         (knows_hosts() || knock_answered_);
}

FarHosts::Saved FarHosts::save() const {
  Saved saved;
  for (size_t place = 0; place < kMost; ++place) {
    if (!hosts_[place].has_answered || hosts_[place].port != 0) continue;
    saved.hosts.at(place) = hosts_[place].address;
    saved.unreachable = unreachable();
  }
  return saved;
}

void FarHosts::recall(const Saved& saved) {
  for (size_t place = 0; const Prefix& host : saved.hosts) hosts_[place++] = {host, host.length != 0};
  if (saved.unreachable) unanswered_ = kMisses + 1;
}

}  // namespace tidemesh::os
