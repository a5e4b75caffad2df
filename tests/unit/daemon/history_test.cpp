#include <gtest/gtest-spi.h>

#include "history/recorder.hpp"
#include "unit/daemon/folder.hpp"

namespace tidemesh::shell {
namespace {

const WallTime kNoon = *parse_wall_time("2027-01-05T12:00:00Z");
constexpr Ipv4 kAddress{0x64400009};
constexpr Mac kAnn{{2, 0, 0, 0, 0, 1}};
constexpr Mac kBob{{2, 0, 0, 0, 0, 2}};
// Routers: the one whose arc has the address, the one where the phone is, and any other.
constexpr uint32_t kOwner = 1;
constexpr uint32_t kHost = 2;
constexpr uint32_t kOther = 3;

TEST(WallTime, ReadsTimesAsPeopleWriteThem) {
  for (const char* text :
       {"2027-01-05 13:00+01:00", "2027-01-05t08:30:00-0330", " 2027-01-05T12:00:00.000000z\r"})
    EXPECT_EQ(parse_wall_time(text), kNoon) << text;
  EXPECT_EQ(to_text(*parse_wall_time("2027-01-05T12:00:00.25Z")), "2027-01-05T12:00:00.250Z");
  for (const char* text :
       {"", "12:00", "2027-01-05", "2027-02-30 12:00Z", "2027-01-05 12:00 CET", "2027-01-05 12:00+"})
    EXPECT_EQ(parse_wall_time(text), std::nullopt) << text;
}

class HistoryTest : public FolderTest {
 protected:
  // The daemon, and with a new `boot` its machine too.
  void start(const std::string& boot = "first") {
    files_.emplace(folder_ + "history", boot);
    if (!district_runs_on_) ++era_;
    const auto look = [this](Ipv4 first, uint32_t count) {
      const bool leased = holder_ && uptime_ < lapses_;
      std::vector<Recorder::Sight> found;
      if ((leased || routed_) && kAddress.value - first.value < count) {
        found.push_back({kAddress,
                         {leased ? holder_ : std::nullopt, !leased || rival_},
                         std::chrono::floor<Seconds>(lapses_ - uptime_),
                         age_,
                         held_,
                         kOwner,
                         host_});
      }
      return found;
    };
    recorder_.emplace(
        Pool{*parse_prefix("100.64.0.0/18")},
        Recorder::Source{look,
                         [this] {
                           return Recorder::Reach{trouble_, missing_, given_up_};
                         },
                         [this] {
                           return DistrictTime{era_, uptime_.time_since_epoch() + district_lead_};
                         },
                         [this] { return synchronised_; }},
        [this](const HistoryFiles::Batch& batch) {
          try {
            files_->write(batch);
            error_.clear();
          } catch (const std::system_error& error) {
            error_ = error.what();
            recorder_->on_lost();
          }
        });
    while (recorder_->poll(uptime_, now_) == uptime_) {
    }
  }
  void pass(Seconds time) {
    now_ += time;
    uptime_ += time;
  }
  // Gives the time half way through.
  WallTime run(Seconds time) {
    for (const Time end = uptime_ + time; uptime_ < end; pass(1s)) {
      recorder_->poll(uptime_, now_);
      if (uptime_.time_since_epoch() % 30min == 0s) files_->remove_old(retention_, now_);
    }
    return now_ - time / 2;
  }
  void give_to(std::optional<Mac> phone) {
    holder_ = phone;
    recorder_->touch(kAddress, false);
  }
  std::string who(WallTime time) {
    recorder_->flush(uptime_, now_);
    const HistoryFiles::Answer answer = files_->search(kAddress, time, now_);
    if (!answer.covered) return "unknown";
    return !answer.doubt.empty() ? "not certain" : answer.phone ? to_string(*answer.phone) : "nobody";
  }
  std::string first_file() const { return "history/" + to_text(kNoon) + ".2"; }

  static constexpr std::chrono::days kRetention{2};
  std::chrono::days retention_ = kRetention;
  WallTime now_ = kNoon;
  Time uptime_{1h};
  std::optional<Mac> holder_ = kAnn;
  Time lapses_{100000h};
  Duration age_{};
  Duration held_{};
  bool synchronised_ = false;
  bool routed_ = false;
  bool rival_ = false;
  std::string trouble_;
  std::set<uint32_t> missing_;
  bool given_up_ = false;
  uint32_t host_ = kHost;
  bool district_runs_on_ = false;  // while this router restarts
  uint32_t era_ = 1;
  Duration district_lead_{};
  std::string error_;
  std::optional<HistoryFiles> files_;
  std::optional<Recorder> recorder_;
};

TEST_F(HistoryTest, AnswersAcrossDaysAndForgetsWhatIsTooOld) {
  start();
  run(30h);
  give_to(std::nullopt);
  run(1h);
  give_to(kBob);
  run(1h);
  EXPECT_EQ(who(kNoon - 1s), "unknown");
  for (const auto after : {0h, 24h, 29h}) EXPECT_EQ(who(kNoon + after), to_string(kAnn));
  EXPECT_EQ(who(kNoon + 30h + 30min), "nobody");
  EXPECT_EQ(who(now_), to_string(kBob));
  EXPECT_EQ(who(now_ + 1s), "unknown");
  run(70h);
  EXPECT_EQ(who(now_ - 47h), to_string(kBob));
  EXPECT_EQ(who(kNoon + 1h), "unknown");
  EXPECT_FALSE(std::filesystem::exists(folder_ + first_file()));
}

TEST_F(HistoryTest, EachFileGoesWithinTwoDaysOfItsFirstRecordBeingTooOld) {
  start();
  run(kRetention + 24h);
  for (const auto begun : {kNoon, kNoon + 24h, kNoon + 48h}) {
    const std::string file = folder_ + "history/" + to_text(begun) + ".2";
    EXPECT_TRUE(std::filesystem::exists(file)) << "its last record is still wanted: " << file;
    run(24h);
    ASSERT_EQ(now_, begun + kRetention + 48h);
    EXPECT_FALSE(std::filesystem::exists(file)) << file;
  }
}

TEST_F(HistoryTest, GoesOnInANewFileWhenABackupIsCopiedOverTodays) {
  start();
  run(1min);
  std::filesystem::copy_file(folder_ + first_file(), folder_ + "backup");
  const WallTime overwritten = run(1min);
  std::filesystem::copy_file(folder_ + "backup", folder_ + first_file(),
                             std::filesystem::copy_options::overwrite_existing);
  run(30s);
  give_to(kBob);
  EXPECT_EQ(who(run(1min)), to_string(kBob));
  EXPECT_EQ(who(kNoon + 30s), to_string(kAnn));
  EXPECT_EQ(who(overwritten), "unknown");
}

TEST_F(HistoryTest, IsNotCertainOfTheTimeThatALeaseTookToArrive) {
  holder_.reset();
  start();
  run(23h + 58min);
  // The second comes in the next day's file.
  for (const Mac phone : {kAnn, kBob}) {
    const WallTime granted = now_ + 20s;
    run(1min);
    age_ = 40s;
    give_to(phone);
    run(30s);
    EXPECT_EQ(who(granted - 5s), phone == kAnn ? "nobody" : to_string(kAnn));
    for (const auto after : {0s, 20s, 39s}) EXPECT_EQ(who(granted + after), "not certain");
    EXPECT_EQ(who(granted + 60s), to_string(phone));
  }
}

TEST_F(HistoryTest, NeverGuessesAcrossACrashOrALeapOfTheClock) {
  start();
  run(1h);
  pass(1h);
  start("second");
  run(1h);
  now_ += 1h;
  run(1h);
  for (const auto after : {30min, 270min}) EXPECT_EQ(who(kNoon + after), to_string(kAnn));
  EXPECT_EQ(who(kNoon + 150min), "not certain");
  for (const auto after : {90min, 210min}) EXPECT_EQ(who(kNoon + after), "unknown");
}

TEST_F(HistoryTest, SaysWhenItCannotWriteAndThenCarriesOn) {
  write("history", "a file in the folder's place");
  start();
  run(1min);
  EXPECT_NE(error_, "");
  std::filesystem::remove(folder_ + "history");
  run(1min);
  EXPECT_EQ(error_, "");
  EXPECT_EQ(who(kNoon + 30s), "unknown");
  EXPECT_EQ(who(kNoon + 100s), to_string(kAnn));
}

TEST_F(HistoryTest, IsNotCertainWhileCutOffNorUntilTheTablesHaveMerged) {
  start();
  const WallTime before = run(1min);
  trouble_ = "1 router was out of reach";
  const WallTime cut_off = run(25h);
  trouble_.clear();
  const WallTime merging = run(8s);
  give_to(kBob);
  const WallTime after = run(1min);
  EXPECT_EQ(who(before), to_string(kAnn));
  for (const WallTime time : {cut_off, merging - 1min, merging - 3s, merging})
    EXPECT_EQ(who(time), "not certain");
  EXPECT_EQ(files_->search(kAddress, cut_off, now_).phone, kAnn);
  EXPECT_EQ(who(after), to_string(kBob));
}

TEST_F(HistoryTest, IsNotCertainOfAPauseOrOfAStartOutOfReach) {
  trouble_ = "1 router was out of reach";
  start();
  run(1s);
  trouble_.clear();
  const WallTime well = run(1min);
  pass(20s);
  give_to(kBob);
  run(1min);
  EXPECT_EQ(who(kNoon), "not certain");
  EXPECT_EQ(who(well), to_string(kAnn));
  for (const auto after : {35s, 45s, 55s}) EXPECT_EQ(who(well + after), "not certain");
}

TEST_F(HistoryTest, DoesNotSayNobodyWhileNewsMayBeOnItsWay) {
  holder_.reset();
  start();
  const WallTime free = run(1min);
  give_to(kAnn);
  run(1min);
  give_to(std::nullopt);
  run(1min);
  trouble_ = "1 router was out of reach";
  run(1min);
  EXPECT_EQ(who(free), "nobody");
  EXPECT_EQ(who(kNoon + 57s), "not certain");
  EXPECT_EQ(who(kNoon + 150s), "nobody");
  EXPECT_EQ(who(kNoon + 175s), "not certain");
}

TEST_F(HistoryTest, EndsALeaseWhenItRunsOutAndNoticesStationsWithNone) {
  lapses_ = uptime_ + 1min;
  routed_ = true;
  start();
  run(2min);
  routed_ = false;
  const WallTime gone = run(1min);
  routed_ = true;
  recorder_->touch(kAddress, true);
  const WallTime squatted = run(1min);
  EXPECT_EQ(who(kNoon + 59s), to_string(kAnn));
  EXPECT_EQ(who(kNoon + 61s), "not certain");
  EXPECT_EQ(who(kNoon + 90s), "not certain");
  EXPECT_EQ(who(gone), "nobody");
  EXPECT_EQ(who(squatted), "not certain");
}

TEST_F(HistoryTest, NamesNoPhoneJustBeforeLateNewsOfItsReleaseAndOfAStation) {
  lapses_ = uptime_ + 1h;
  routed_ = true;
  start();
  const WallTime heard = run(1min) + 30s;
  lapses_ = uptime_;
  recorder_->touch(kAddress, false);
  run(1min);
  EXPECT_EQ(who(heard - 10s), to_string(kAnn));
  EXPECT_EQ(who(heard - 1s), "not certain");
}

TEST_F(HistoryTest, IsNotCertainWhileTwoPhonesHaveLeases) {
  start();
  run(1min);
  rival_ = true;
  give_to(kAnn);
  const WallTime both = run(1min);
  rival_ = false;
  EXPECT_EQ(who(run(1min)), to_string(kAnn));
  EXPECT_EQ(who(both), "not certain");
}

TEST_F(HistoryTest, ABootWithAnOldTimeDoesNotRewriteThePast) {
  start();
  const WallTime anns = run(1h);
  give_to(kBob);
  run(1min);
  now_ -= 50min;
  start("second");
  run(2h);
  EXPECT_EQ(who(anns), "not certain");
  now_ += 3h;
  run(1min);
  EXPECT_EQ(who(anns), to_string(kAnn));
  EXPECT_EQ(who(kNoon + 2h), "not certain");
}

TEST_F(HistoryTest, ASmallStepOfTheClockLeavesInDoubtOnlyWhatIsNearAChange) {
  start();
  const WallTime anns = run(1h);
  give_to(kBob);
  run(1h);
  now_ -= 30s;
  run(1min);
  EXPECT_EQ(who(anns), to_string(kAnn));
  for (const auto after : {-20s, 20s}) EXPECT_EQ(who(kNoon + 1h + after), "not certain");
}

TEST_F(HistoryTest, AClockThatIsFarOutErasesNothing) {
  start();
  const WallTime anns = run(30h);
  for (const auto error : {8760h, -8760h, 8790h}) {
    now_ += error;
    run(3h);
    now_ -= error;
    run(1min);
    EXPECT_EQ(who(anns), to_string(kAnn));
  }
  run(100h);
  EXPECT_LE(std::distance(std::filesystem::directory_iterator(folder_ + "history"), {}), 5);
}

TEST_F(HistoryTest, ABootWithAClockThatIsFarAheadErasesNothingInItsFirstDay) {
  start();
  const WallTime anns = run(1h);
  now_ += 8760h;
  start("second");
  run(20h);
  now_ -= 8760h;
  run(1min);
  EXPECT_EQ(who(anns), to_string(kAnn));
}

TEST_F(HistoryTest, NoFlippedBitGivesAWrongAnswer) {
  start();
  const WallTime anns = run(20s);
  give_to(std::nullopt);
  const WallTime nobodys = run(20s);
  give_to(kBob);
  const WallTime bobs = run(20s);
  EXPECT_EQ(who(nobodys), "nobody");
  const std::string whole = os::read_text(folder_ + first_file());
  for (size_t bit = 0; bit < 8 * whole.size(); ++bit) {
    std::string damaged = whole;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ 1 << bit % 8);
    write(first_file(), damaged);
    for (const auto& [time, phone] :
         std::map<WallTime, std::optional<Mac>>{{anns, kAnn}, {nobodys, {}}, {bobs, kBob}}) {
      const HistoryFiles::Answer answer = files_->search(kAddress, time, now_);
      ASSERT_TRUE(!answer.covered || !answer.doubt.empty() || answer.phone == phone) << damaged;
    }
  }
}

TEST_F(HistoryTest, ReadsAFileOfTheFirstFormat) {
  start();
  write("history/2027-01-05T10:00:00.136Z",
        "2027-01-05T10:00:00.136Z 100.64.0.9 02:00:00:00:00:01\n2027-01-05T10:00:10.136Z\n"
        "2027-01-05T10:20:00Z 100.64.0.9 -\n2027-01-05T10:40:00Z 100.64.0.9 02:00:00:00:00:02\n"
        "2027-01-05T10:41:00Z 100.64.0.90 -\n2027-01-05T11:00:00Z\n");
  EXPECT_EQ(who(kNoon - 110min), to_string(kAnn));
  EXPECT_EQ(who(kNoon - 90min), "nobody");
  EXPECT_EQ(who(kNoon - 70min), to_string(kBob));
  EXPECT_EQ(who(kNoon - 50min), "unknown");
}

TEST_F(HistoryTest, ALostRouterPutsAllInDoubtUntilItHasStayedAwayForADay) {
  start();
  const WallTime before = run(1min);
  missing_ = {kOther};
  const WallTime lost = run(1h);
  run(23h);
  EXPECT_EQ(who(lost), "not certain");
  EXPECT_EQ(files_->search(kAddress, lost, now_).phone, kAnn);
  EXPECT_EQ(who(before), to_string(kAnn));
  missing_.clear();
  EXPECT_EQ(who(run(1h)), to_string(kAnn));
  EXPECT_EQ(who(lost), to_string(kAnn));
}

TEST_F(HistoryTest, ADeadRouterLeavesInDoubtOnlyItsOwnAddressesAndPhones) {
  start();
  run(1min);
  for (const uint32_t lost : {kOther, kOwner, kHost}) {
    missing_ = {lost};
    // The second is in the next day's file.
    const std::array times{run(1h), run(23h + 30min) + 11h + 40min};
    missing_.clear();
    run(24h);
    for (const WallTime time : times)
      EXPECT_EQ(who(time), lost == kOther ? to_string(kAnn) : "not certain") << lost;
  }
}

TEST_F(HistoryTest, ADeadRouterLeavesInDoubtAFreeAddressAndItsNextHolderButNotAPhoneThatCameAway) {
  start();
  run(1min);
  missing_ = {kHost};
  run(1min);
  host_ = kOther;
  recorder_->touch(kAddress, true);
  const WallTime came_away = run(1min);
  give_to(std::nullopt);
  const WallTime free = run(1min);
  give_to(kBob);
  const WallTime bobs = run(1min);
  run(25h);
  EXPECT_EQ(who(came_away), to_string(kAnn));
  for (const WallTime time : {free, bobs}) EXPECT_EQ(who(time), "not certain");
}

TEST_F(HistoryTest, AStartWithThePhonesRouterOutOfReachIsInDoubtFromItsFirstMoment) {
  missing_ = {kHost};
  start();
  run(25h);
  EXPECT_EQ(who(kNoon), "not certain");
}

TEST_F(HistoryTest, NewsOfTheAddressFromBeyondACutPutsTheWholeCutInDoubt) {
  const auto release = [&] {
    recorder_->on_ended(kAddress, kAnn, 21h);
    give_to(std::nullopt);
  };
  const auto rival = [&] {
    rival_ = true;
    give_to(kAnn);
  };
  const auto late_lease = [&] {
    age_ = 20s;
    give_to(kBob);
  };
  start();
  for (const std::function<void()>& news : std::vector<std::function<void()>>{release, rival, late_lease}) {
    const WallTime before = run(1h);
    missing_ = {kOther};
    const WallTime cut = run(20h);
    missing_.clear();
    run(1s);
    news();
    run(24h);
    EXPECT_EQ(who(cut), "not certain");
    EXPECT_EQ(who(before), to_string(kAnn));
    rival_ = false;
    age_ = {};
    give_to(kAnn);
  }
  missing_ = {kOther};
  const WallTime cut = run(1h);
  release();
  run(24h);
  EXPECT_EQ(who(cut), to_string(kAnn)) << "it was released on this side";
}

struct LongCut : HistoryTest {
  // A second phone has had the address beyond the cut from its start, which only the merge shows.
  std::string who_early_in_a_cut_of(Seconds length) {
    missing_ = {kOther};
    const WallTime early = run(1h);
    run(length - 1h);
    missing_.clear();
    rival_ = true;
    give_to(kAnn);
    run(1min);
    rival_ = false;
    give_to(kAnn);
    run(2h);
    return who(early);
  }
  // As a daemon sees it, which stops counting the routers as missing after a day. Gives a time in each day.
  std::vector<WallTime> cut_for_three_days() {
    retention_ = std::chrono::days(10);
    missing_ = {kOther};
    std::vector<WallTime> times{run(24h)};
    missing_.clear();
    given_up_ = true;
    times.insert(times.end(), {run(24h), run(24h)});
    return times;
  }
  void merge(Mac winner, bool rival) {
    given_up_ = false;
    rival_ = rival;
    give_to(winner);
    run(1s);
    rival_ = false;
    give_to(winner);
  }
};

TEST_F(LongCut, IsNotCertainOfOneOfTwoPhonesInACutOfOverADay) {
  start();
  run(1min);
  ASSERT_EQ(who_early_in_a_cut_of(23h), "not certain");
  EXPECT_EQ(who_early_in_a_cut_of(26h), "not certain");
}

TEST_F(LongCut, NorOnceTheFarSideIsTakenForDeadWhicheverPhoneWins) {
  start();
  for (const Mac winner : {kAnn, kBob}) {
    const WallTime before = run(1h);
    const std::vector<WallTime> times = cut_for_three_days();
    merge(winner, true);
    EXPECT_EQ(who(run(1h)), to_string(winner));
    for (const WallTime time : times) EXPECT_EQ(who(time), "not certain");
    EXPECT_EQ(who(before), to_string(kAnn));
  }
}

TEST_F(LongCut, TheRivalOfALaterHolderChangesNothing) {
  start();
  const std::vector<WallTime> times = cut_for_three_days();
  give_to(std::nullopt);
  run(1h);
  give_to(kBob);
  run(1h);
  merge(kBob, true);
  run(1h);
  for (const WallTime time : times) EXPECT_EQ(who(time), to_string(kAnn));
}

using HistoryExpectedToFail = LongCut;

TEST_F(HistoryExpectedToFail, IsNotCertainOfOneOfTwoPhonesWhileACutOfOverADayLasts) {
  start();
  const WallTime late = cut_for_three_days().back();
  const std::string before_the_merge = who(late);
  merge(kAnn, true);
  ASSERT_EQ(who(late), "not certain");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(before_the_merge, "not certain"), to_string(kAnn));
}

TEST_F(HistoryTest, NamesNoWrongPhoneThoughTheClockWasWrongForAWholeBoot) {
  district_runs_on_ = true;
  start();
  const WallTime anns = run(1h);
  now_ += 2h;
  holder_ = kBob;
  start("second");
  const WallTime shown_for_bob = run(1h);
  give_to(kAnn);
  run(3h);
  // When that time truly came, Ann had the address again.
  EXPECT_EQ(who(shown_for_bob), "not certain");
  // A third boot shows which of the two was right.
  now_ -= 2h;
  start("third");
  run(1min);
  EXPECT_EQ(who(anns), to_string(kAnn));
  EXPECT_EQ(who(shown_for_bob), "not certain");
}

TEST_F(HistoryTest, AClockThatWasSetIsBelievedOverThatOfAnEarlierBoot) {
  district_runs_on_ = true;
  start();
  const WallTime anns = run(1h);
  start("second");
  run(1min);
  now_ += 3h;
  EXPECT_EQ(who(run(1h)), to_string(kAnn));
  EXPECT_EQ(who(anns), "not certain");
}

TEST_F(HistoryTest, TheDriftOfTheDistrictsClockIsNoSignOfAWrongOne) {
  district_runs_on_ = true;
  start();
  run(20h);
  district_lead_ = 7s;
  start("second");
  run(1min);
  give_to(kBob);
  EXPECT_EQ(who(run(4s)), to_string(kBob));
}

TEST_F(HistoryTest, OutlastsAClockThatIsFarAheadForOverADay) {
  start();
  for (const bool runs_on : {false, true}) {
    district_runs_on_ = runs_on;
    const WallTime anns = run(1h);
    now_ += 8760h;
    start(runs_on ? "third" : "second");
    run(30h);
    now_ -= 8760h;
    run(1min);
    EXPECT_EQ(who(anns), to_string(kAnn)) << runs_on;
  }
}

TEST_F(HistoryTest, AClockThatStaysAheadRemovesEachFileByItsTrueAge) {
  district_runs_on_ = true;
  start();
  run(1h);
  now_ += 8760h;
  const std::string second = folder_ + "history/" + to_text(now_) + ".2";
  start("second");
  run(1h);
  ASSERT_TRUE(std::filesystem::exists(second));
  start("third");
  for (const bool kept : {true, false}) {
    run(50h);
    for (const std::string& file : {folder_ + first_file(), second})
      EXPECT_EQ(std::filesystem::exists(file), kept) << file;
  }
}

TEST_F(HistoryTest, NoticesAWrongClockAfterTheWholeDistrictLostPower) {
  start();
  const WallTime anns = run(1h);
  now_ += 2h;
  holder_ = kBob;
  start("second");
  const WallTime shown_for_bob = run(1h);
  give_to(kAnn);
  run(3h);
  EXPECT_EQ(who(shown_for_bob), "not certain");
  EXPECT_EQ(who(anns), to_string(kAnn));
  // Neither a boot with the same clock ends the doubt, nor the removal of the older files.
  district_runs_on_ = true;
  start("third");
  run(150h);
  EXPECT_FALSE(std::filesystem::exists(folder_ + first_file()));
  EXPECT_EQ(who(now_ - 1h), "not certain");
}

TEST_F(HistoryTest, ATimeServiceVouchesForTheWholeBootAndForTheNextThatFitsIt) {
  start();
  run(1h);
  pass(2h);
  start("second");
  const WallTime early = run(1min);
  EXPECT_EQ(who(early), "not certain");
  synchronised_ = true;
  run(1s);
  EXPECT_EQ(who(early), to_string(kAnn));
  synchronised_ = false;
  district_runs_on_ = true;
  start("third");
  run(150h);
  EXPECT_EQ(who(now_ - 1h), to_string(kAnn));
}

// After a blackout the clock is two hours ahead, and stays so through a reboot.
class TwoWrongBoots : public HistoryTest {
 protected:
  void SetUp() override {
    HistoryTest::SetUp();
    start();
    run(1h);
    now_ += 2h;
    holder_ = kBob;
    start("second");
    shown_for_bob_ = run(1h);
    give_to(kAnn);
    run(1h);
    district_runs_on_ = true;
    start("third");
    run(1min);
  }
  void expect_only_the_right_clock_to_be_believed() {
    run(1min);
    EXPECT_EQ(who(shown_for_bob_), "not certain");
    EXPECT_EQ(who(run(10h)), to_string(kAnn));
  }

  WallTime shown_for_bob_;
};

TEST_F(TwoWrongBoots, DoNotOutweighOneWhoseClockWasSet) {
  start("fourth");
  run(1min);
  now_ -= 2h;
  expect_only_the_right_clock_to_be_believed();
}

TEST_F(TwoWrongBoots, NorOneThatIsSynchronisedInALaterEra) {
  district_runs_on_ = false;
  start("third");
  run(1min);
  district_runs_on_ = synchronised_ = true;
  now_ -= 2h;
  start("fourth");
  expect_only_the_right_clock_to_be_believed();
}

TEST_F(HistoryTest, TwoWrongBootsDoNotOutweighTwoRightOnes) {
  district_runs_on_ = true;
  start();
  run(1h);
  now_ += 2h;
  holder_ = kBob;
  start("second");
  const WallTime shown_for_bob = run(1h);
  run(1h);
  start("third");
  run(1min);
  now_ -= 2h;
  start("fourth");
  run(1min);
  EXPECT_EQ(who(shown_for_bob), "not certain");
}

TEST_F(HistoryTest, NorOneRightOneThoughTheClockGoesWrongInTheSameWayAgain) {
  district_runs_on_ = true;
  start();
  run(1h);
  now_ += 2h;
  holder_ = kBob;
  start("second");
  const WallTime shown_for_bob = run(1h);
  for (const auto& [boot, step] : {std::pair("third", 0h), {"fourth", -2h}, {"fifth", 2h}}) {
    now_ += step;
    start(boot);
    run(1min);
    EXPECT_EQ(who(shown_for_bob), "not certain") << boot;
  }
}

TEST_F(HistoryTest, IsNotCertainOfALeaseThatWasRenewedOrReleasedBeforeItWasHeardOf) {
  holder_.reset();
  start();
  const WallTime free = run(1min);
  const WallTime bobs = run(1min);
  recorder_->on_ended(kAddress, kBob, 1min);
  run(1min);
  const WallTime unheard = run(1min);
  held_ = 1min;
  give_to(kAnn);
  const WallTime anns = run(1min);
  give_to(std::nullopt);
  run(1s);
  recorder_->on_ended(kAddress, kAnn, 2min);
  EXPECT_EQ(who(free), "nobody");
  for (const WallTime time : {bobs, unheard}) EXPECT_EQ(who(time), "not certain");
  EXPECT_EQ(who(anns), to_string(kAnn));
}

}  // namespace
}  // namespace tidemesh::shell
