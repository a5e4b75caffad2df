#include "unit/daemon/folder.hpp"
#include "upgrade/hold_watch.hpp"

namespace tidemesh::shell {
namespace {

namespace fs = std::filesystem;
using Start = Trial::Start;

// The programs are scripts, whose last word is the release.
class HoldTest : public FolderTest {
 protected:
  HoldTest() {
    install("old");
    hold_.begin(state_, program_);
    install("new");
    hold_.stage(state_, change_, "new");
  }

  void install(const std::string& release) const {
    write("tidemesh.toml", release);
    chmod(write("tidemeshd", "#!/bin/sh\n# " + release).c_str(), 0700);
  }
  // The program and the settings with which a daemon would start.
  std::string start(Duration disk_wait = {}) {
    hold_.await_disk(disk_wait);
    const std::string copy = hold_.choose_program();
    const std::string program = os::read_text(copy.empty() ? program_ : copy);
    return program.substr(program.rfind(' ') + 1) + ' ' + os::read_text(hold_.settings());
  }
  // A daemon that runs for so long.
  void run_for(Duration time) const {
    HoldWatch watch(hold_, Time{});
    watch.poll(Time{} + time);
  }

  const std::string state_ = folder_ + "state";
  const std::string program_ = folder_ + "tidemeshd";
  const admin::Staged change_{"next", "terms"};
  Hold hold_{folder_ + "tidemesh.toml", program_};
};

TEST_F(HoldTest, TheCopiesGoOnceADaemonHasRunForTheTrial) {
  EXPECT_EQ(start(), "old old");
  EXPECT_EQ(hold_.staged(), change_);
  ASSERT_TRUE(hold_.switch_over(state_));
  EXPECT_EQ(start(), "new new");
  EXPECT_EQ(spent_labels(state_), std::vector{change_.label});
  run_for(Hold::kTrial - 1s);
  EXPECT_TRUE(hold_.on_trial());
  run_for(Hold::kTrial);
  EXPECT_FALSE(hold_.on_trial() || hold_.held() || fs::is_symlink(folder_ + "tidemesh.toml.held"));
  for (const auto& left : fs::recursive_directory_iterator(state_ + "/held"))
    EXPECT_TRUE(left.is_directory());
}

TEST_F(HoldTest, TheDaemonThatSwitchesDoesNotEndTheTrial) {
  {
    HoldWatch watch(hold_, Time{});
    ASSERT_TRUE(hold_.switch_over(state_));
    watch.poll(Time{} + 1h);
  }
  EXPECT_TRUE(hold_.on_trial());
}

TEST_F(HoldTest, TheSwitchRunsWhatWasStagedAndStaysOnItIfSomethingElseIsInstalled) {
  install("unchecked");
  EXPECT_EQ(hold_.staged(), change_);
  ASSERT_TRUE(hold_.switch_over(state_));
  EXPECT_EQ(start(), "new new");
  run_for(Hold::kTrial);
  EXPECT_TRUE(hold_.held());
  EXPECT_EQ(hold_.staged(), admin::Staged{});
  EXPECT_EQ(start(), "new new");
  hold_.release();
  EXPECT_EQ(start(), "unchecked unchecked");
}

TEST_F(HoldTest, ATrialThatTheDiskCouldNotEndIsEndedLater) {
  install("unchecked");
  ASSERT_TRUE(hold_.switch_over(state_));
  const std::string obstacle = hold_.held_settings() + ".new";
  fs::create_directory(obstacle);
  HoldWatch watch(hold_, Time{});
  watch.poll(Time{} + Hold::kTrial);
  for (int round = 0; round < 10; ++round) EXPECT_TRUE(watch.look(Time{} + Hold::kTrial).on_trial);
  fs::remove(obstacle);
  for (const Time end = os::now() + 30s; watch.poll(os::now() + 1h).on_trial;
       std::this_thread::sleep_for(10ms))
    ASSERT_LT(os::now(), end);
}

TEST_F(HoldTest, FiveCrashesInARowEndTheTrialButStopsDoNot) {
  ASSERT_TRUE(hold_.switch_over(state_));
  bool cleaned = false;
  const Trial trial = hold_.trial([&] { cleaned = true; });
  trial.note_stop();
  EXPECT_TRUE(trial.untried());
  for (int round = 0; round < 4; ++round) {
    trial.note_stop();
    for (int crash = 0; crash < 5; ++crash) EXPECT_EQ(trial.start(), Start::counted);
    EXPECT_FALSE(trial.untried() || cleaned);
  }
  EXPECT_GT(alarm(0), 0) << "nothing would end a start that hangs";
  EXPECT_EQ(trial.start(), Start::went_back);
  EXPECT_TRUE(cleaned);
  EXPECT_EQ(start(), "old old");
  EXPECT_EQ(hold_.staged(), admin::Staged{});
}

TEST_F(HoldTest, ADiskThatIsLaterThanTheWaitDoesNotEndTheHold) {
  fs::rename(state_, folder_ + "away");
  EXPECT_EQ(start(), "new new");
  EXPECT_FALSE(hold_.found_late());
  fs::rename(folder_ + "away", state_);
  EXPECT_TRUE(HoldWatch(hold_, Time{}).last(Time{}).found_late);
  EXPECT_EQ(start(), "old old");
  EXPECT_FALSE(hold_.found_late());
  EXPECT_EQ(hold_.staged(), change_);
}

TEST_F(HoldTest, ASpentLabelIsRefused) {
  ASSERT_TRUE(hold_.switch_over(state_));
  hold_.begin(state_, program_);
  EXPECT_THROW(hold_.stage(state_, change_, "newer"), std::invalid_argument);
  EXPECT_EQ(std::distance(fs::directory_iterator(state_ + "/held"), {}), 1);
}

}  // namespace
}  // namespace tidemesh::shell
