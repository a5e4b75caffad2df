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
constexpr uint32_t kDeath = 32;

}  // namespace

void FarHosts::note_calls(const Round& round) {
  if (!round.calls.empty() && !calls_) calls_ = {round.calls.front()};
  if (!calls_) return;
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
  if (calls_->age_of_last < kLifeOfCalls) return;
  calls_.reset();
  if (!dead() && std::ranges::none_of(hosts_, &Host::has_answered)) end_doubt();
}

void FarHosts::end_doubt() {
  unanswered_ = servers_unanswered_ = 0;
  servers_.reset();
}

std::vector<FarHosts::Ping> FarHosts::on_round(const Round& round) {
  for (uint32_t* wait : {&until_candidate_, &until_servers_, &rest_}) *wait -= *wait != 0 ? 1 : 0;
  note_calls(round);
  if (round.got_through) calls_.reset();
  const bool works = round.got_through || (round.heard && !calls_wait());
  if (works || unanswered_ == kLongestDoubt) end_doubt();
  if (works || rest_ != 0 || (unanswered_ == 0 && !round.sent && !calls_wait())) return {};
  // One silent server weighs less than a stream.
  const bool has_servers = servers_ && servers_->ports.size() > (round.heard ? 1U : 0U);
  if (!has_servers && std::ranges::none_of(hosts_, &Host::has_answered)) return {};
  const auto is_due = [](uint32_t rounds) { return rounds <= kMisses || rounds % kBetweenLaterPings == 0; };
  std::vector<Ping> pings;
  if (has_servers && is_due(++servers_unanswered_)) {
    for (const auto& [address, port] : servers_.value().ports) pings.push_back({address, kMost, port});
  }
  if (!is_due(++unanswered_)) return pings;
  for (size_t place = 0; place < kMost; ++place) {
    if (!hosts_[place].has_answered) continue;
    pings.push_back({hosts_[place].address, place});
    ++hosts_[place].misses;
  }
  return pings;
}

bool FarHosts::wants_candidate() const { return until_candidate_ == 0; }

std::optional<FarHosts::Ping> FarHosts::try_out(const Prefix& candidate) {
  until_candidate_ = kBetweenCandidates;
  const auto is_good = [&](const Host& host) {
    return host.has_answered && (unanswered_ != 0 || host.misses < kMisses);
  };
  const auto is_known = [&](const Host& host) { return is_good(host) && host.address == candidate; };
  const auto free = std::ranges::find_if_not(hosts_, is_good);
  if (free == hosts_.end() || std::ranges::any_of(hosts_, is_known)) return std::nullopt;
  *free = {candidate};
  return Ping{candidate, static_cast<size_t>(free - hosts_.begin())};
}

bool FarHosts::calls_wait() const { return calls_ && calls_->age > kLongestTrip; }

bool FarHosts::suspects() const {
  return std::ranges::any_of(hosts_, &Host::has_answered) ? unanswered_ >= kLongestTrip : calls_wait();
}

bool FarHosts::wants_servers() const { return suspects() && !servers_ && until_servers_ == 0; }

void FarHosts::on_servers(Servers servers) {
  until_servers_ = kDeath;
  if (suspects()) servers_ = std::move(servers);
}

void FarHosts::on_echo(size_t place) {
  if (place < kMost) hosts_[place] = {hosts_[place].address, true};
  calls_.reset();
  end_doubt();
  rest_ = kRestAfterEcho;
}

bool FarHosts::unreachable() const {
  return unanswered_ > kMisses || (calls_ && calls_->age_of_witness > kMisses + kLongestTrip);
}

bool FarHosts::dead() const { return servers_ && servers_->conclusive && servers_unanswered_ > kDeath; }

FarHosts::Saved FarHosts::save() const {
  Saved saved;
  for (size_t place = 0; place < kMost; ++place) {
    if (!hosts_[place].has_answered) continue;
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
