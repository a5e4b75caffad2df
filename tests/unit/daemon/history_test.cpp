#include "daemon/history.hpp"

#include "unit/daemon/folder.hpp"

namespace tidemesh::shell {
namespace {

const WallTime kNoon = *parse_wall_time("2027-01-05T12:00:00Z");
constexpr Ipv4 kAddress{0x64400009};
constexpr Mac kAnn{{2, 0, 0, 0, 0, 1}};
constexpr Mac kBob{{2, 0, 0, 0, 0, 2}};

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
  void start() {
    history_.emplace(folder_ + "history", std::chrono::days(2), Pool{*parse_prefix("100.64.0.0/18")},
                     [this](Ipv4 first, uint32_t count) {
                       std::vector<std::pair<Ipv4, Mac>> found;
                       if (holder_ && kAddress.value - first.value < count)
                         found.emplace_back(kAddress, *holder_);
                       return found;
                     });
  }
  void run(std::chrono::seconds time) {
    for (const WallTime end = now_ + time; now_ < end; now_ += 5s) history_->poll(now_);
  }
  void give_to(std::optional<Mac> phone) {
    holder_ = phone;
    history_->touch(kAddress);
  }
  std::string who(WallTime time) {
    History::Search search = history_->search(kAddress, time, now_);
    while (search.step()) {
    }
    return !search.recorded ? "unknown" : search.phone ? to_string(*search.phone) : "nobody";
  }

  WallTime now_ = kNoon;
  std::optional<Mac> holder_ = kAnn;
  std::optional<History> history_;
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
  EXPECT_EQ(who(now_ - 49h), "unknown");
  EXPECT_FALSE(std::filesystem::exists(folder_ + "history/" + to_text(kNoon + 24h)));
}

TEST_F(HistoryTest, NeverGuessesAcrossACrashOrALeapOfTheClock) {
  start();
  run(1h);
  now_ += 1h;
  start();
  run(1h);
  now_ += 1h;
  run(1h);
  for (const auto after : {30min, 150min, 270min}) EXPECT_EQ(who(kNoon + after), to_string(kAnn));
  for (const auto after : {90min, 210min}) EXPECT_EQ(who(kNoon + after), "unknown");
}

TEST_F(HistoryTest, SaysWhenItCannotWriteAndThenCarriesOn) {
  write("history", "a file in the folder's place");
  start();
  run(1min);
  EXPECT_NE(history_->error(), "");
  std::filesystem::remove(folder_ + "history");
  run(1min);
  EXPECT_EQ(history_->error(), "");
  EXPECT_EQ(who(kNoon + 30s), "unknown");
  EXPECT_EQ(who(kNoon + 100s), to_string(kAnn));
}

}  // namespace
}  // namespace tidemesh::shell
