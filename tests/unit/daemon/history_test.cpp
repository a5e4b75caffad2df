#include <gmock/gmock.h>

#include "history/recorder.hpp"
#include "unit/daemon/folder.hpp"

namespace tidemesh::shell {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Texts = std::vector<std::string>;

const WallTime kNoon = *parse_wall_time("2027-01-05T12:00:00Z");
constexpr Ipv4 kAddress{0x64400009};
constexpr Ipv4 kOtherAddress{0x6440005a};  // whose text begins with that of the first
constexpr Mac kAnn{{2, 0, 0, 0, 0, 1}};
constexpr Mac kBob{{2, 0, 0, 0, 0, 2}};
constexpr Mac kCyd{{2, 0, 0, 0, 0, 3}};

TEST(WallTime, ReadsTimesAsPeopleWriteThem) {
  for (const char* text :
       {"2027-01-05 13:00+01:00", "2027-01-05t08:30:00-0330", " 2027-01-05T12:00:00.000000z\r",
        "2027-01-05 12:00:00 UTC", "2027-01-05 12:00 GMT"})
    EXPECT_EQ(parse_wall_time(text), kNoon) << text;
  EXPECT_EQ(to_text(*parse_wall_time("2027-01-05T12:00:00.25Z")), "2027-01-05T12:00:00.250Z");
  for (const char* text :
       {"", "12:00", "2027-01-05", "2027-02-30 12:00Z", "2027-01-05 12:00 CET", "2027-01-05 12:00+"})
    EXPECT_EQ(parse_wall_time(text), std::nullopt) << text;
}

// Such as "then Ann", or "perhaps Bob lost".
Texts names_in(const Findings& findings) {
  const std::map<std::optional<Mac>, std::string> names{
      {{}, "?"}, {kAnn, "Ann"}, {kBob, "Bob"}, {kCyd, "Cyd"}};
  Texts texts;
  for (const Stay& stay : findings.stays) {
    texts.push_back(
        std::array{"before ", "then ", "perhaps ", "after "}.at(static_cast<size_t>(stay.when)) +
        (names.contains(stay.phone) ? names.at(stay.phone) : to_string(*stay.phone)) +
        std::array{"", " lost", " routed", " saved", " saved lost"}.at(static_cast<size_t>(stay.kind)));
  }
  return texts;
}

Texts reasons_in(const Findings& findings) {
  Texts texts;
  std::ranges::transform(findings.gaps, std::back_inserter(texts), &Gap::reason);
  return texts;
}

class HistoryTest : public FolderTest {
 protected:
  struct Lease {
    Ipv4 address;
    Mac phone;
    bool wins = true;
    Time granted;
    Time lapses{100000h};
    bool undated = false;
    Time located = kNever;
  };

  // The daemon, and with a new `boot` its machine too.
  void start(const std::string& boot = "first") {
    files_.emplace(folder_ + "history", boot);
    const auto leases = [this](Ipv4 first, uint32_t count) {
      std::vector<Recorder::Lease> found;
      for (const Lease& each : leases_) {
        if (each.address.value - first.value < count && uptime_ < each.lapses) {
          found.push_back({each.address, each.phone, each.wins, each.lapses, uptime_ - each.granted,
                           each.located, each.undated});
        }
      }
      return found;
    };
    recorder_.emplace(Pool{*parse_prefix("100.64.0.0/18")},
                      Recorder::Source{leases, [this](Ipv4) { return routed_; }, [this] { return reach_; },
                                       [this] { return in_step_; }, [this] { return synchronised_; }},
                      uptime_);
    while (recorder_->poll(uptime_, now_) == uptime_) {
    }
  }
  void save() try {
    for (const HistoryFiles::Batch& batch : recorder_->take(uptime_)) files_->write(batch);
  } catch (const std::system_error&) {
    recorder_->on_lost();
  }
  void pass(Seconds time) {
    now_ += time;
    uptime_ += time;
  }
  // Gives the time half way through. Long runs are written seldom, to be quick.
  WallTime run(Seconds time) {
    for (const Time end = uptime_ + time; uptime_ < end; pass(time < 1h ? 1s : 2s)) {
      recorder_->poll(uptime_, now_);
      if (time < 1h || uptime_.time_since_epoch() % 10min < 2s) save();
      if (uptime_.time_since_epoch() % 30min < 2s) files_->remove_old(retention_, now_);
    }
    flush();
    return now_ - time / 2;
  }
  void flush() {
    recorder_->flush(uptime_, now_);
    save();
  }
  void hear(std::vector<Lease> leases) {
    leases_ = std::move(leases);
    for (const Ipv4 address : {kAddress, kOtherAddress}) recorder_->on_lease(address);
  }
  void give_to(Mac phone) { hear({{kAddress, phone, true, uptime_}}); }
  Findings ask(std::variant<Ipv4, Mac> about, WallTime from, WallTime until) {
    return search(files_->list(), {about, from, until, now_}, retention_, [this] { return hurried_; });
  }
  Findings ask(WallTime time) { return ask(kAddress, time, time); }
  Texts who(WallTime time) { return names_in(ask(time)); }
  Texts gaps(WallTime time) { return reasons_in(ask(time)); }
  std::string file_of(WallTime begun) const { return "history/" + to_text(begun) + ".2"; }
  bool kept(WallTime begun) const { return std::filesystem::exists(folder_ + file_of(begun)); }

  std::chrono::days retention_{2};
  WallTime now_ = kNoon;
  Time uptime_{1h};
  std::vector<Lease> leases_{{kAddress, kAnn, true, uptime_}};
  bool hurried_ = false;
  bool routed_ = false;
  bool in_step_ = true;
  bool synchronised_ = false;
  Reach reach_{3, 3};
  std::optional<HistoryFiles> files_;
  std::optional<Recorder> recorder_;
};

TEST_F(HistoryTest, ListsTheLeaseOfTheTimeAndTheNearestOnEitherSideAcrossDays) {
  start();
  run(23h);
  hear({{kOtherAddress, kCyd, true, uptime_}});
  const WallTime free = run(4h);
  give_to(kBob);
  const WallTime bobs = run(24h);
  give_to(kCyd);
  run(1h);
  EXPECT_THAT(who(free), ElementsAre("before Ann", "after Bob"));
  const Findings found = ask(bobs);
  ASSERT_THAT(names_in(found), ElementsAre("before Ann", "then Bob", "after Cyd"));
  const Stay& stay = found.stays[1];
  EXPECT_EQ(std::tuple(stay.from, stay.until, stay.began, stay.ended),
            std::tuple(kNoon + 27h, kNoon + 51h - 1ms, true, true));
  EXPECT_FALSE(found.stays[2].ended);
  for (const WallTime time : {bobs, kNoon + 24h, now_}) EXPECT_THAT(gaps(time), IsEmpty());
  EXPECT_THAT(names_in(ask(kAddress, free - 3h, now_)), ElementsAre("then Ann", "then Bob", "then Cyd"));
  EXPECT_THAT(gaps(now_ + 1h), ElementsAre("nothing was recorded"));
}

TEST_F(HistoryTest, ListsEachAddressOfAPhoneAndNoOtherPhone) {
  start();
  run(1min);
  hear({{kAddress, kBob, true, uptime_}, {kOtherAddress, kAnn, true, uptime_}});
  run(1min);
  const Findings found = ask(kAnn, kNoon, now_);
  ASSERT_THAT(names_in(found), ElementsAre("then Ann", "then Ann"));
  EXPECT_EQ(std::pair(found.stays[0].address, found.stays[0].until), std::pair(kAddress, kNoon + 1min - 1ms));
  EXPECT_EQ(found.stays[1].address, kOtherAddress);
}

TEST_F(HistoryTest, EndsALeaseWhenItRunsOutAndNotesALaterRouteWithNoLease) {
  leases_[0].lapses = uptime_ + 1min;
  routed_ = true;
  start();
  run(2min);
  recorder_->on_location(kAddress);
  const WallTime squatted = run(1min);
  routed_ = false;
  const WallTime gone = run(1min);
  EXPECT_THAT(who(kNoon + 59s), ElementsAre("then Ann"));
  for (const WallTime time : {kNoon + 60s, gone}) EXPECT_THAT(who(time), ElementsAre("before Ann"));
  EXPECT_THAT(who(squatted), ElementsAre("before Ann", "then ? routed"));
}

TEST_F(HistoryTest, ACutOfDaysShowsAsRoutersOutOfReachAndItsRivalIsListedAfterTheMerge) {
  retention_ = std::chrono::days(10);
  start();
  const WallTime before = run(1h);
  reach_ = {2, 3};
  const Time granted = uptime_;
  const std::array times{run(24h), run(24h), run(24h)};
  for (const WallTime time : times) EXPECT_EQ(ask(time).routers->reached, 2U);
  reach_ = {3, 3};
  hear({leases_[0], {kAddress, kBob, false, granted}, {kAddress, kCyd, false, granted}});
  const WallTime merging = run(4s);
  hear({leases_[0]});
  run(1h);
  for (const WallTime time : times)
    EXPECT_THAT(who(time), ElementsAre("then Ann", "perhaps Bob lost", "perhaps Cyd lost"));
  EXPECT_THAT(who(merging), ElementsAre("then Ann", "then Bob lost", "then Cyd lost"));
  EXPECT_THAT(who(before), ElementsAre("then Ann", "after Bob lost"));
  EXPECT_EQ(ask(before).routers->reached, 3U);
  EXPECT_EQ(ask(kNoon + 1h - 20s).routers->reached, 2U) << "a cut takes time to notice";
  EXPECT_EQ(ask(times[0]).searched_until, now_);
  hurried_ = true;
  EXPECT_THAT(who(times[0]), ElementsAre("then Ann"));
  EXPECT_EQ(ask(times[0]).searched_until, kNoon + 24h);
}

TEST_F(HistoryTest, ListsALeaseOfWhichOnlyTheRevocationWasHeard) {
  start();
  const WallTime unheard = run(2min);
  recorder_->on_revoked({kAddress, kBob, false, uptime_, 90s});
  const WallTime later = run(1min);
  EXPECT_THAT(who(unheard), ElementsAre("then Ann", "perhaps Bob lost"));
  EXPECT_THAT(who(later), ElementsAre("before Bob lost", "then Ann"));
}

TEST_F(HistoryTest, ReportsAPauseAndATimeBehindItsNeighboursAsGaps) {
  start();
  run(5min);
  pass(20s);
  const WallTime paused = now_ - 10s;
  const WallTime well = run(5min);
  in_step_ = false;
  const WallTime behind = run(20s);
  in_step_ = true;
  run(5min);
  EXPECT_THAT(gaps(paused), ElementsAre("this router was paused"));
  EXPECT_THAT(gaps(well), IsEmpty());
  EXPECT_THAT(gaps(behind), ElementsAre("this router was catching up, or stopping"));
  EXPECT_THAT(who(paused), ElementsAre("then Ann"));
}

TEST_F(HistoryTest, DoesNotCarryALeaseThroughAPauseInWhichItEnded) {
  start();
  run(5min);
  pass(20s);
  const WallTime paused = now_ - 5s;
  hear({{kAddress, kBob, true, uptime_ - 10s}});
  run(5min);
  EXPECT_THAT(who(paused), ElementsAre("before Ann", "perhaps Bob"));
}

TEST_F(HistoryTest, EndsALeaseAtItsEndAndNotAtTheNextLook) {
  const Time end = leases_[0].lapses = uptime_ + 60200ms;
  const WallTime ended = now_ + 60200ms;
  start();
  while (uptime_ < end + 5s) {
    const auto wait = std::chrono::ceil<std::chrono::milliseconds>(recorder_->poll(uptime_, now_) - uptime_);
    uptime_ += wait;
    now_ += wait;
  }
  flush();
  EXPECT_THAT(who(ended - 1ms), ElementsAre("then Ann"));
  EXPECT_THAT(who(ended), ElementsAre("before Ann"));
}

TEST_F(HistoryTest, OnlyALocationFromAfterASavedLeaseCameVouchesForIt) {
  leases_.clear();
  start();
  run(5min);
  hear({{.address = kAddress, .phone = kAnn, .granted = uptime_, .located = uptime_ - 1min}});
  const WallTime unseen = run(5min);
  leases_[0].located = uptime_;
  recorder_->on_location(kAddress);
  EXPECT_THAT(who(run(5min)), ElementsAre("then Ann"));
  EXPECT_THAT(who(unseen), ElementsAre("perhaps Ann saved", "after Ann"));
}

TEST_F(HistoryTest, ASavedLeaseThatLosesIsNoSurerThanOneThatWins) {
  start();
  run(5min);
  hear({leases_[0], {.address = kAddress, .phone = kBob, .wins = false, .located = Time::min()}});
  const WallTime restored = run(5min);
  EXPECT_THAT(who(restored), ElementsAre("then Ann", "perhaps Bob saved lost"));
  EXPECT_THAT(names_in(ask(kBob, restored, restored)), ElementsAre("perhaps Bob saved lost"));
}

TEST_F(HistoryTest, KnowsTheAgeOfALateLeaseWhenAskedByPhone) {
  start();
  const WallTime split = run(10min);
  hear({{kOtherAddress, kBob, true, uptime_ - 8min}});
  run(5min);
  EXPECT_THAT(names_in(ask(kBob, split, split)), ElementsAre("perhaps Bob"));
}

TEST_F(HistoryTest, DatesNoGrantByStampsThatStoodStillInABlackout) {
  start();
  const WallTime heard = run(5min);
  flush();
  now_ += 10min;
  leases_[0].located = uptime_ - 1min;
  start("second");
  run(5min);
  flush();
  pass(1min);
  leases_[0].located = kNever;
  start("second");
  const Findings findings = ask(kAddress, heard, run(5min));
  ASSERT_THAT(names_in(findings), ElementsAre("then Ann", "then Ann"));
  EXPECT_LE(findings.stays[1].granted.value_or(heard), heard);
}

TEST_F(HistoryTest, AnUndatedLeaseFromBeyondASplitMayBeAsOldAsTheSplit) {
  reach_ = {12, 12};
  start();
  const WallTime whole = run(10min);
  reach_ = {6, 12};
  const WallTime split = run(10min);
  reach_ = {12, 12};
  hear({{.address = kOtherAddress, .phone = kBob, .granted = uptime_, .undated = true}});
  run(5min);
  EXPECT_THAT(names_in(ask(kOtherAddress, split, split)), ElementsAre("perhaps Bob"));
  EXPECT_THAT(names_in(ask(kOtherAddress, whole, whole)), ElementsAre("after Bob"));
}

TEST_F(HistoryTest, ReportsTheTimeItWasOffAsAGapAndListsALeaseGrantedThen) {
  start();
  const WallTime anns = run(1h);
  pass(30min);
  give_to(kBob);
  pass(30min);
  start("second");
  run(1h);
  const Findings found = ask(kNoon + 100min);
  EXPECT_THAT(names_in(found), ElementsAre("before Ann", "perhaps Bob"));
  ASSERT_EQ(found.gaps.size(), 1U);
  EXPECT_EQ(std::pair(found.gaps[0].from, found.gaps[0].until), std::pair(kNoon + 1h, kNoon + 2h));
  EXPECT_FALSE(found.routers || found.clock || found.stays[0].ended);
  EXPECT_THAT(who(anns), ElementsAre("then Ann", "after Bob"));
}

TEST_F(HistoryTest, CarriesOnInANewFileAfterItsOwnWasSpoilt) {
  write("obstacle", "a file in the folder's place");
  start();
  run(5min);
  std::filesystem::rename(folder_ + "history", folder_ + "hidden");
  std::filesystem::rename(folder_ + "obstacle", folder_ + "history");
  for (int second = 0; second < 300; ++second) {
    pass(1s);
    flush();
  }
  std::filesystem::remove(folder_ + "history");
  const WallTime later = run(5min);
  EXPECT_THAT(gaps(kNoon + 7min), ElementsAre("nothing was recorded"));
  EXPECT_THAT(who(later), ElementsAre("then Ann"));
  EXPECT_THAT(gaps(later), IsEmpty());
}

TEST_F(HistoryTest, SaysWhatVouchesForItsClockAndDoesNotBelieveItsFirst) {
  start();
  const WallTime first = run(1h);
  EXPECT_EQ(ask(first).clock, ClockState::unchecked);
  synchronised_ = true;
  run(1min);
  EXPECT_EQ(ask(first).clock, ClockState::synchronised);
  synchronised_ = false;
  start("second");
  const WallTime second = run(1h);
  EXPECT_EQ(ask(second).clock, ClockState::unchecked);
  now_ += 30s;
  EXPECT_EQ(ask(run(1h)).clock, ClockState::set);
  EXPECT_EQ(ask(second).clock, ClockState::changed_later);
}

TEST_F(HistoryTest, AfterASmallStepOfTheClockOnlyTimesNearAChangeArePerhaps) {
  start();
  const WallTime anns = run(1h);
  give_to(kBob);
  run(1h);
  now_ -= 30s;
  run(1min);
  EXPECT_THAT(who(anns), ElementsAre("then Ann", "after Bob"));
  EXPECT_THAT(who(kNoon + 1h - 20s), ElementsAre("perhaps Ann", "perhaps Bob", "after Bob"));
}

TEST_F(HistoryTest, ABootWithAnOldTimeDoesNotRewriteThePast) {
  start();
  const WallTime anns = run(1h);
  now_ -= 50min;
  give_to(kBob);
  start("second");
  run(40min);
  EXPECT_THAT(who(anns), ElementsAre("then Ann", "then Bob"));
  now_ += 50min;
  run(1min);
  EXPECT_THAT(who(anns), ElementsAre("then Ann", "perhaps Bob", "after Bob"));
  EXPECT_THAT(who(kNoon + 80min), ElementsAre("before Ann", "perhaps Bob", "after Bob"));
}

TEST_F(HistoryTest, GivesOutNothingThatIsTooOldAndRemovesItWithinTwoDays) {
  start();
  run(1h);
  give_to(kBob);
  run(retention_ + 23h - 1min);
  for (const auto begun : {kNoon, kNoon + 24h, kNoon + 48h}) {
    EXPECT_TRUE(kept(begun)) << "its last record is still wanted";
    EXPECT_THAT(who(begun + 30min), IsEmpty());
    const Findings found = ask(kAddress, kNoon, now_);
    ASSERT_THAT(names_in(found), ElementsAre("then Bob"));
    EXPECT_EQ(found.stays[0].from, now_ - retention_);
    run(2h);
    EXPECT_FALSE(kept(begun));
    run(22h);
  }
}

TEST_F(HistoryTest, AClockThatIsFarOutErasesNothing) {
  retention_ = std::chrono::days(7);
  start();
  const WallTime anns = run(30h);
  for (const auto error : {8760h, -8760h, 8790h}) {
    now_ += error;
    run(3h);
    now_ -= error;
    run(1min);
    EXPECT_THAT(who(anns), ElementsAre("then Ann"));
  }
  run(retention_ + 48h);
  EXPECT_LE(files_->list().size(), 9U);
}

TEST_F(HistoryTest, ABootWhoseClockIsFarAheadRemovesEachFileOnlyByItsTrueAge) {
  for (const bool synchronised : {true, false}) {
    synchronised_ = synchronised;
    const WallTime begun = now_;
    start("first");
    run(1h);
    now_ += 8760h;
    start(synchronised ? "second" : "third");
    run(47h);
    EXPECT_TRUE(kept(begun)) << synchronised;
    run(2h);
    EXPECT_FALSE(kept(begun)) << synchronised;
    files_->remove_all();
  }
}

TEST_F(HistoryTest, NoFlippedBitNamesAWrongPhoneOrHidesOneWithoutAGap) {
  start();
  const WallTime anns = run(1h);
  give_to(kBob);
  const WallTime bobs = run(10s);
  std::string whole = os::read_text(folder_ + file_of(kNoon));
  for (size_t bit = 0; bit < 8 * whole.size(); ++bit) {
    std::string damaged = whole;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ 1 << bit % 8);
    write(file_of(kNoon), damaged);
    for (const auto& [time, phone] : {std::pair(anns, kAnn), {bobs, kBob}}) {
      const Findings found = ask(time);
      const auto then = std::ranges::find(found.stays, Stay::When::then, &Stay::when);
      ASSERT_TRUE(then == found.stays.end() ? !found.gaps.empty() : then->phone == phone) << damaged;
    }
  }
}

TEST_F(HistoryTest, MergesABackupAndLosesNothingOfEitherSide) {
  using enum HistoryFiles::Merged;
  const auto merge = [&](const std::string& file) {
    return files_->merge(file, [](size_t) { return true; });
  };
  const auto copy = [&](const char* from, const char* to) {
    std::filesystem::copy(folder_ + from, folder_ + to);
    return folder_ + to + "/" + to_text(kNoon) + ".2";
  };
  start();
  const WallTime anns = run(5min);
  const std::string early = copy("history", "early");
  give_to(kBob);
  const WallTime bobs = run(5min);
  const std::string late = copy("history", "late");
  EXPECT_EQ(merge(early), whole);
  give_to(kCyd);
  run(5min);
  EXPECT_EQ(files_->list().size(), 1U) << "it writes on in the same file";
  EXPECT_THAT(who(bobs), ElementsAre("before Ann", "then Bob", "after Cyd"));

  std::string damaged = os::read_text(folder_ + file_of(kNoon));
  write(file_of(kNoon), damaged.replace(damaged.find(to_string(kAnn)), 1, "f"));
  for (int turn = 0; turn < 2; ++turn) EXPECT_EQ(merge(early), both_kept);
  EXPECT_EQ(files_->list().size(), 2U);
  EXPECT_THAT(names_in(ask(kAddress, anns, now_)), ElementsAre("then Ann", "then Bob", "then Cyd"));

  files_->remove_all();
  for (const std::string& backup : {early, late, early}) EXPECT_EQ(merge(backup), whole);
  EXPECT_EQ(os::read_text(folder_ + file_of(kNoon)), os::read_text(late));
}

TEST_F(HistoryTest, ReadsACrowdThatFillsManyBlocks) {
  leases_.clear();
  for (uint32_t index = 0; index < 5000; ++index)
    leases_.push_back({{kAddress.value + index}, kAnn, true, uptime_});
  leases_.back().phone = kBob;
  start();
  const std::array times{run(5min), run(24h) + 12h};
  for (const WallTime time : times) {
    EXPECT_THAT(names_in(ask(leases_.back().address, time, time)), ElementsAre("then Bob"));
    EXPECT_THAT(gaps(time), IsEmpty());
  }
  EXPECT_THROW(ask(kAnn, times[0], times[0]), std::length_error);
}

TEST(Recorder, WritesEveryLeaseOfACity) {
  constexpr uint32_t kLeases = 300'000;
  const Pool pool{*parse_prefix("100.64.0.0/13")};
  const auto leases = [&](Ipv4 first, uint32_t count) {
    std::vector<Recorder::Lease> found;
    for (uint32_t index = pool.index(first); index < std::min(pool.index(first) + count, kLeases); ++index)
      found.push_back({pool.at(index), Mac::of(index), true, Time(90min), 30min});
    return found;
  };
  const auto yes = [] { return true; };
  Recorder recorder(pool, {leases, [](Ipv4) { return false; }, [] { return Reach{}; }, yes, yes}, {});
  const Time now(1h);
  while (recorder.poll(now, kNoon) == now) {
  }
  const std::vector<HistoryFiles::Batch> batches = recorder.take(now);
  ASSERT_EQ(batches.size(), 1U);
  EXPECT_GE(std::ranges::count(batches[0].lines, '\n'), kLeases);
}

}  // namespace
}  // namespace tidemesh::shell
