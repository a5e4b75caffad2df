#include "history/recorder.hpp"

#include "table/claim.hpp"

namespace tidemesh::shell {
namespace {

// A crash loses this much, which is then reported as not recorded.
constexpr Duration kWriteEvery = 10s;
constexpr uint32_t kAddressesAtOnce = 4096;
constexpr size_t kMostUnwritten = 64 << 10;
// A route that is being repaired, or a batch that is sent again, costs less than this.
constexpr Duration kHarmless = 2s;
// Routers' clocks agree more closely than this.
constexpr Duration kAgeError = 1s;
// A router that has been silent for a day is no longer counted as missing, though it has not come back.
constexpr Duration kGivenUpAfter = 24h - 5min;

}  // namespace

std::string Recorder::out_of_reach(size_t routers) {
  return fmt::format("{} {} out of reach", routers, routers == 1 ? "router was" : "routers were");
}

bool Recorder::leased(Ipv4 address) const {
  const auto known = known_.find(address.value);
  return known != known_.end() && known->second.use.phone;
}

void Recorder::touch(Ipv4 address, bool moved) {
  if (!moved || !apart_.empty() || !leased(address)) touched_.insert(address);
}

// Behind a slow link, a lease's ending may be all that is ever heard of it.
void Recorder::on_ended(Ipv4 address, Mac phone, Duration held) {
  const auto known = known_.find(address.value);
  const bool recorded = (known != known_.end() && known->second.use.phone == phone) ||
                        std::ranges::count(ended_, std::pair(address, phone)) != 0;
  if (batch_ && !recorded) batch_->lines += HistoryFiles::line(batch_->until, address, held + kAgeError);
}

void Recorder::on_station(Ipv4 address, Mac station) {
  if (batch_) batch_->lines += HistoryFiles::line(batch_->until, address, station);
}

void Recorder::list_more(Time now) {
  const uint32_t count = std::min(kAddressesAtOnce, pool_.size() - listed_);
  for (const Sight& sight : source_.look(pool_.at(listed_), count)) update(sight, now);
  listed_ += count;
}

Time Recorder::poll(Time now, WallTime wall) {
  if (!batch_) {
    // Nothing is harmless that has lasted since the start.
    if (listed_ == 0) {
      const std::set<uint32_t> missing = source_.reach().missing;
      for (const uint32_t router : missing) missed_[router] = now - kHarmless;
      note_missing(missing, now);
    }
    list_more(now);
    if (listed_ < pool_.size()) return now;
    polled_ = now;
    troubled_since_ = now - kHarmless;
  }
  if (now - std::exchange(polled_, now) > kHarmless) {
    settled_at_ = now + kSettle;
    set_doubt("this router was paused");
  }
  // The clock may be set at any time, and a file must not seem to cover a leap.
  const bool leapt = abs(wall - begun_ - (now - opened_)) >= 1s;
  const bool over = now >= opened_ + HistoryFiles::kLength || (lost_ && now >= write_at_);
  const bool vouched = !synchronised_ && now >= look_at_ && source_.synchronised();
  if (!batch_ || leapt || over || vouched) open(now, wall);
  batch_->until = std::max(batch_->until, wall);

  if (now >= look_at_) look_round(now);
  if (listed_ < pool_.size()) list_more(now);
  for (const Ipv4 address : std::exchange(touched_, {})) {
    const std::vector<Sight> sights = source_.look(address, 1);
    update(sights.empty() ? Sight{address} : sights.front(), now);
  }
  if (now >= write_at_ || batch_->lines.size() > kMostUnwritten) write(now);
  return listed_ < pool_.size() ? now : look_at_;
}

void Recorder::flush(Time now, WallTime wall) {
  look_at_ = now;
  while (poll(now, wall) == now) {
  }
  if (batch_) write(now);
}

void Recorder::look_round(Time now) {
  look_at_ = now + kLookEvery;
  for (const auto& [address, known] : known_) {
    if (known.check <= now) touched_.insert({address});
  }
  Reach reach = source_.reach();
  judge(std::move(reach.trouble), now);
  note_missing(reach.missing, now);
  if (std::exchange(given_up_, reach.given_up) != reach.given_up)
    batch_->lines += HistoryFiles::given_up_line(batch_->until, given_up_);
}

void Recorder::note_missing(const std::set<uint32_t>& missing, Time now) {
  const bool back = std::ranges::any_of(missed_, [&](const auto& each) {
    return !missing.contains(each.first) && apart_.contains(each.first) && now - each.second < kGivenUpAfter;
  });
  if (back && batch_) {
    batch_->lines += HistoryFiles::absence_line(batch_->until, HistoryFiles::kCameBack);
    batch_->lines += HistoryFiles::absence_line(batch_->until, absence_);
  }
  std::erase_if(missed_, [&](const auto& each) { return !missing.contains(each.first); });
  for (const uint32_t router : missing) {
    const bool lasting = now - missed_.try_emplace(router, now).first->second >= kHarmless;
    if ((lasting || apart_.contains(router)) && apart_.insert_or_assign(router, now).second) listed_ = 0;
  }
  const auto merged = [&](const auto& each) { return now >= std::max(each.second + kSettle, settled_at_); };
  if (std::erase_if(apart_, merged) != 0) listed_ = 0;
  const std::string absence = apart_.empty() ? "" : out_of_reach(apart_.size());
  if (std::exchange(absence_, absence) != absence && batch_)
    batch_->lines += HistoryFiles::absence_line(batch_->until, absence_);
}

void Recorder::judge(std::string trouble, Time now) {
  if (trouble.empty()) {
    troubled_since_ = kNever;
    if (now >= settled_at_) set_doubt({});
    return;
  }
  troubled_since_ = std::min(troubled_since_, now);
  if (now - troubled_since_ < kHarmless) return;
  settled_at_ = now + kSettle;
  set_doubt(std::move(trouble));
}

void Recorder::set_doubt(std::string doubt) {
  if (doubt == doubt_) return;
  doubt_ = std::move(doubt);
  if (batch_) batch_->lines += HistoryFiles::line(batch_->until, doubt_);
}

void Recorder::update(const Sight& sight, Time now) {
  Known& known = known_[sight.address.value];
  Known fresh{sight.use, now + (sight.use.others ? 1s : sight.remaining)};
  // Beyond a cut, a phone can give its address up, and an owner hands its own addresses out.
  fresh.use.exposed = sight.use.phone && (sight.use.exposed || apart_.contains(sight.owner) ||
                                          (sight.host && apart_.contains(*sight.host)));
  // A route outlasts its lease, and the phone may go on using it.
  if (!sight.use.phone && sight.use.others) fresh.check = now + table::kRest;
  if (fresh.use.phone && fresh.use.phone != known.use.phone) note_late(sight, now);
  // Unlike an expiry, an early end is news that may have been on its way. So it has a line of its own.
  if (batch_ && known.use.phone && now < known.check && !fresh.use.phone && fresh.use.others)
    batch_->lines += HistoryFiles::line(batch_->until, sight.address, Use{});
  if (known.use.phone && fresh.use.phone != known.use.phone)
    ended_.push_back({sight.address, *known.use.phone});
  if (std::exchange(known, fresh).use != fresh.use && batch_)
    batch_->lines += HistoryFiles::line(batch_->until, sight.address, fresh.use);
  if (sight.use == Use{}) known_.erase(sight.address.value);
}

// A link can keep its routes and yet be far behind. Only the age of what comes over it shows that.
void Recorder::note_late(const Sight& sight, Time now) {
  const Duration held = std::max(sight.age, sight.held) + kAgeError;
  if (!batch_ || held < HistoryFiles::kHeardWithin) return;
  batch_->lines += HistoryFiles::line(batch_->until, sight.address, held);
  if (sight.age + kAgeError < HistoryFiles::kHeardWithin) return;
  settled_at_ = now + kSettle;
  if (doubt_.empty()) set_doubt("news of leases was coming late");
}

void Recorder::open(Time now, WallTime wall) {
  if (batch_) {
    batch_->until =
        std::max(batch_->until, begun_ + std::chrono::floor<std::chrono::milliseconds>(now - opened_));
    write(now);
  }
  HistoryFiles::Opening opening{wall, now, source_.clock(), source_.synchronised()};
  synchronised_ |= opening.synchronised;
  for (const auto& [address, known] : known_) {
    if (known.use != Use{}) opening.uses.emplace_back(Ipv4{address}, known.use);
  }
  batch_ = {std::move(opening), doubt_.empty() ? "" : HistoryFiles::line(wall, doubt_), wall};
  if (!absence_.empty()) batch_->lines += HistoryFiles::absence_line(wall, absence_);
  if (given_up_) batch_->lines += HistoryFiles::given_up_line(wall, true);
  begun_ = wall;
  opened_ = look_at_ = write_at_ = now;
  lost_ = false;
}

void Recorder::write(Time now) {
  HistoryFiles::Batch batch = std::exchange(*batch_, {.until = batch_->until});
  if (lost_) return;
  write_at_ = now + kWriteEvery;
  write_(std::move(batch));
}

}  // namespace tidemesh::shell
