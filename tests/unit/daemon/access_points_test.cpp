#include "linux/access_points.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <fstream>
#include <set>

#include "linux/hostapd_files.hpp"
#include "unit/daemon/loop.hpp"

namespace tidemesh::os {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;
using enum StationEvent;

constexpr Mac kPhone{{2, 0, 0, 0, 0, 1}};
constexpr Mac kOther{{2, 0, 0, 0, 0, 2}};

// The other end of one control socket.
struct ControlSocket {
  explicit ControlSocket(const std::string& path) { check(bind_to(socket, unix_address(path)), path); }

  void serve() {
    std::array<char, 64> request{};
    socklen_t size = sizeof client;
    if (recvfrom(socket.get(), request.data(), request.size() - 1, 0, address(), &size) > 0)
      say(answer(request.data()));
  }
  std::string answer(std::string_view request) {
    if (request == "STATUS") return status;
    if (request.ends_with("NEIGHBOR") || request.starts_with("SET rrm")) {
      ++neighbour_commands;
      return neighbour_refusal;
    }
    if (request == "DENY_ACL SHOW") return denied.value_or("UNKNOWN COMMAND\n");
    if (request.starts_with("DENY_ACL ADD_MAC "))
      denied.value() += fmt::format("{} VLAN_ID=0\n", request.substr(17));
    if (request == "UPDATE_BEACON") return "FAIL\n";  // as in a countdown to another channel
    if (request.starts_with("DEAUTHENTICATE ")) stations.erase(parse_mac(request.substr(15)).value());
    if (!request.starts_with("STA-")) return request == "PING" ? "PONG\n" : "OK\n";
    if (!can_list) return "UNKNOWN COMMAND\n";
    const auto next = stations.upper_bound(parse_mac(request.substr(9)).value_or(Mac{}));
    return next == stations.end() ? "" : to_string(*next) + "\nflags=[AUTH][ASSOC][AUTHORIZED]\n" + details;
  }
  void say(std::string_view text) {
    sendto(socket.get(), text.data(), text.size(), 0, address(), sizeof client);
  }
  void tell(const std::string& event, Mac phone) { say("<3>" + event + " " + to_string(phone)); }
  sockaddr* address() { return reinterpret_cast<sockaddr*>(&client); }

  Fd socket = open_socket(AF_UNIX, SOCK_DGRAM);
  sockaddr_un client{};
  std::set<Mac> stations;
  std::string details;  // of each
  std::string status = "UNKNOWN COMMAND\n";
  std::string neighbour_refusal;
  std::optional<std::string> denied = "";  // which a reload clears
  int neighbour_commands = 0;
  bool can_list = true;
};

class AccessPointsTest : public LoopTest {
 protected:
  using Reports = std::vector<std::pair<Mac, StationEvent>>;

  AccessPointsTest() { points_.look_at({folder_ + "wlan0", folder_ + "wlan1", folder_ + "br0"}, false); }

  ControlSocket& start(const std::string& name) { return servers_.emplace_back(folder_ + name); }

  Reports run(int seconds = 1) {
    for (int step = 0; step < 20 * seconds; ++step) {
      points_.poll(clock_ += 50ms);
      for (ControlSocket& server : servers_) server.serve();
      turn(now());
    }
    return std::exchange(reports_, {});
  }

  // Each socket's name, with its problem or else whether it is attached.
  std::map<std::string, std::string> shown() const {
    std::map<std::string, std::string> states;
    for (const Hostapd& each : points_.sockets())
      states[each.path().substr(folder_.size())] = (each.attached() ? "attached" : "") + each.problem();
    return states;
  }

  std::list<ControlSocket> servers_;
  Reports reports_;
  Time arrived_;  // of the last
  Time clock_ = now();
  AccessPoints points_{loop_, folder_ + "own", [this](Time arrived, Mac phone, StationEvent event) {
                         reports_.emplace_back(phone, event);
                         arrived_ = arrived;
                       }};
};

TEST_F(AccessPointsTest, ARadioThatHasDiedIsMissedAfterItsPortGoesAndAfterARestart) {
  start("wlan0");
  start("wlan1");
  Disk disk(loop_);
  points_.remember_in(disk, folder_ + "radios");
  run();
  servers_.pop_back();
  std::filesystem::remove(folder_ + "wlan1");
  points_.look_at({folder_ + "wlan0", folder_ + "br0"}, false);
  run(10);
  EXPECT_THAT(shown(), ElementsAre(Pair("wlan0", "attached"), Pair("wlan1", HasSubstr("No such file"))));

  disk.finish();
  AccessPoints restarted(loop_, folder_ + "next", [](Time, Mac, StationEvent) {});
  restarted.remember_in(disk, folder_ + "radios");
  restarted.look_at({folder_ + "wlan0", folder_ + "br0"}, false);
  restarted.poll(clock_);
  EXPECT_EQ(restarted.sockets().size(), 2U);

  points_.forget_others();
  run(2);
  EXPECT_THAT(shown(), ElementsAre(Pair("wlan0", "attached")));
}

TEST_F(AccessPointsTest, AHostapdThatLacksOrRefusesNeighbourReportsServesAsBeforeAndIsSeldomAsked) {
  ControlSocket& radio = start("wlan0");
  radio.stations = {kPhone};
  radio.status =
      "state=ENABLED\nfreq=5260\nchannel=52\nieee80211n=1\nieee80211ac=1\nieee80211ax=0\n"
      "bss[0]=staff\nbssid[0]=02:00:00:00:00:09\nssid[0]=Staff\n"
      "bss[1]=wlan0\nbssid[1]=02:00:00:00:00:02\nssid[1]=Caf\\xc3\\xa9 \\\"=\\\\ \n";
  for (const char* refusal : {"UNKNOWN COMMAND\n", "FAIL\n"}) {
    radio.neighbour_refusal = refusal;
    EXPECT_THAT(run(25), ElementsAre(Pair(kPhone, listed)));
    EXPECT_THAT(shown(), ElementsAre(Pair("wlan0", "attached")));
    EXPECT_EQ(std::exchange(radio.neighbour_commands, 0), 2);
  }
  const NeighbourReport& report = points_.sockets().front().report();
  EXPECT_EQ(report.own(), (roaming::Radio{kOther, "Caf\xc3\xa9 \"=\\ ", 118, 52, 9}));
  EXPECT_EQ(report.given(), std::nullopt);
}

TEST_F(AccessPointsTest, ARadioThatLeavesTheBridgeIsAnotherNetworksOnlyWhileItsHostapdRuns) {
  start("wlan0");
  start("wlan1");
  run();
  points_.look_at({folder_ + "wlan0", folder_ + "br0"}, false);
  run(2);
  EXPECT_THAT(shown(), ElementsAre(Pair("wlan0", "attached")));
  servers_.pop_back();  // which leaves its socket behind
  run(2);
  EXPECT_THAT(shown(), ElementsAre(Pair("wlan0", "attached"), Pair("wlan1", "Connection refused")));
}

TEST(HostapdFiles, EachNetworkHasItsOwnLastSetting) {
  EXPECT_THAT(
      isolation_in("ap_isolate=1\r\ninterface=guest\nbss=staff\n#ap_isolate=1\n"
                   "bss=undone\nap_isolate=1\nap_isolate=0\nbss=more\nap_isolate=1"),
      ElementsAre(Pair("guest", true), Pair("more", true), Pair("staff", false), Pair("undone", false)));
}

TEST(HostapdFiles, TheValueIsReadAsHostapdReadsIt) {
  const auto isolates = [](const std::string& value) {
    return isolation_in("interface=a\nap_isolate=" + value).at("a");
  };
  for (const char* on : {"1  # keep visitors apart", "1#", " 1", "+1", "01", "2"})
    EXPECT_TRUE(isolates(on)) << on;
  for (const char* off : {"0 # 1", "", "yes", "\"1\"", "-1", "256"}) EXPECT_FALSE(isolates(off)) << off;
}

TEST(HostapdFiles, TheCommandLineNamesFilesAndTheirInterfaces) {
  std::string command = "hostapd -BP pid -f log -ia,b one -d two three -b phy0:four -g global ";
  std::ranges::replace(command, ' ', '\0');
  using File = HostapdFile;
  EXPECT_THAT(files_in_command(command),
              ElementsAre(File{"one", "a"}, File{"two", "b"}, File{"three"}, File{"four"}));
  EXPECT_THAT(isolation_in("interface=x\nap_isolate=1\nbss=y", "a"),
              ElementsAre(Pair("a", true), Pair("y", false)));
}

struct Judging : AccessPointsTest {
  Judging() { points_.require_isolation({folder_ + "*.conf"}); }

  void write(const std::string& name, const std::string& text) const {
    std::ofstream(folder_ + name) << text;
  }
  std::vector<std::string> faults() const {
    return points_.faults([](const std::string&) { return false; });
  }
  // The files are read by another thread.
  void run_until(const std::function<bool()>& done) {
    for (const Time end = now() + 30s; !done() && now() < end;) run();
    run(2);
  }
  void run_until_refused() {
    run_until([&] { return !faults().empty(); });
  }
  // hostapd is then attached anew, as it would be by the next daemon.
  void stall() {
    for (int second = 0; second < 5; ++second) points_.poll(clock_ += 1s);
    ASSERT_FALSE(points_.sockets().front().attached());
  }
  void run_until_judged() {
    run(31);
    run_until([&] { return !points_.sockets().front().awaits_judging(); });
  }
};

TEST_F(Judging, ADaemonThatAttachesInACountdownThrowsNobodyOff) {
  write("a.conf", "interface=wlan0\nap_isolate=1\n");
  ControlSocket& radio = start("wlan0");
  radio.stations = {kPhone};
  run(10);
  radio.say("<3>AP-CSA-FINISHED freq=2462");
  run();
  EXPECT_THAT(radio.stations, ElementsAre(kPhone));
  EXPECT_THAT(faults(), IsEmpty());
}

TEST_F(Judging, OnlyTheRadioWhoseFileLacksItLosesItsStations) {
  write("a.conf", "interface=wlan0\nap_isolate=1\nbss=wlan1\n");
  ControlSocket& sound = start("wlan0");
  ControlSocket& open = start("wlan1");
  sound.stations = {kPhone};
  open.stations = {kOther};
  run_until_refused();
  EXPECT_THAT(faults(), ElementsAre(HasSubstr("a.conf lacks ap_isolate=1 for wlan1")));
  EXPECT_THAT(sound.stations, ElementsAre(kPhone));
  EXPECT_THAT(open.stations, IsEmpty());

  // The hostapd that runs has not read this.
  write("b.new", "interface=wlan0\nap_isolate=1\nbss=wlan1\nap_isolate=1\n");
  std::filesystem::rename(folder_ + "b.new", folder_ + "a.conf");
  run(40);
  open.stations = {kOther};
  open.tell("AP-STA-CONNECTED", kOther);
  EXPECT_THAT(run(), testing::Not(testing::Contains(Pair(kOther, connected))));
  EXPECT_THAT(open.stations, IsEmpty());
}

TEST_F(Judging, ARadioThatNoFileNamesIsRefused) {
  write("a.conf", "interface=wlan1\nap_isolate=1\n");
  start("wlan0_link0");
  run_until_refused();
  EXPECT_THAT(faults(), ElementsAre(testing::ContainsRegex("no file of hostapd_files .* for wlan0,")));
}

TEST_F(Judging, WhatBecomesOfTheFilesSaysNothingOfAHostapdThatHasNotReadThem) {
  write("a.conf", "interface=wlan0\nap_isolate=1\n");
  ControlSocket& radio = start("wlan0");
  radio.stations = {kPhone};
  run_until_judged();
  write("spare.conf", "interface=wlan0\n");
  std::filesystem::remove(folder_ + "a.conf");
  run_until_judged();
  stall();
  run_until_judged();
  EXPECT_THAT(radio.stations, ElementsAre(kPhone));
  EXPECT_THAT(faults(), IsEmpty());
}

TEST_F(Judging, AHostapdWithNoListOfDeniedStationsIsJudgedOnce) {
  write("a.conf", "interface=wlan0\nap_isolate=1\n");
  start("wlan0").denied.reset();
  run_until_judged();
  write("a.conf", "interface=wlan0\n");
  run_until_judged();
  EXPECT_THAT(shown(), ElementsAre(Pair("wlan0", "attached")));
}

TEST_F(Judging, EachReloadIsJudged) {
  ControlSocket& radio = start("wlan0");
  for (const int value : {1, 0, 1}) {
    write("a.conf", fmt::format("interface=wlan0\nap_isolate={}\n", value));
    radio.denied = "";
    run_until_judged();
    radio.stations = {kPhone};
    radio.tell("AP-STA-CONNECTED", kPhone);
    run();
    EXPECT_EQ(faults().empty(), value == 1);
    EXPECT_EQ(radio.stations.size(), value);
  }
}

TEST_F(Judging, ARefusalOutlastsTheDaemon) {
  write("a.conf", "interface=wlan0\n");
  start("wlan0");
  run_until_judged();
  write("a.conf", "interface=wlan0\nap_isolate=1\n");
  stall();
  run_until_judged();
  EXPECT_THAT(faults(), ElementsAre(HasSubstr("last read a file that lacked")));
}

TEST_F(Judging, AVerdictThatWasSavedWithTheDeniedStationsIsNotTheNextHostapds) {
  write("a.conf", "interface=wlan0\nap_isolate=1\n");
  start("wlan0");
  run_until_judged();
  const std::optional<std::string> saved = servers_.front().denied;
  const auto made = std::filesystem::last_write_time(folder_ + "wlan0");
  servers_.clear();
  std::filesystem::remove(folder_ + "wlan0");
  write("a.conf", "interface=wlan0\n");
  start("wlan0").denied = saved;
  std::filesystem::last_write_time(folder_ + "wlan0", made + 1s);
  run_until_judged();
  EXPECT_THAT(faults(), ElementsAre(HasSubstr("lacks ap_isolate=1")));
}

using JudgingExpectedToFail = Judging;

TEST_F(JudgingExpectedToFail, AReloadIsJudgedThoughTheDeniedStationsWereSaved) {
  write("a.conf", "interface=wlan0\nap_isolate=1\n");
  start("wlan0");
  run_until_judged();
  write("a.conf", "interface=wlan0\n");  // and a reload gives it the same list
  run_until_judged();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(faults().empty()), "faults");
}

TEST_F(Judging, ARefusalForAMissingFileEndsWhenTheFileIsBack) {
  start("wlan0");
  run_until_refused();
  write("a.new", "interface=wlan0\nap_isolate=1\n");
  std::filesystem::rename(folder_ + "a.new", folder_ + "a.conf");
  run_until_judged();
  EXPECT_THAT(faults(), IsEmpty());
}

TEST_F(AccessPointsTest, EachLinkOfAWiFi7AccessPointIsHeardAsItAppears) {
  start("wlan0");
  ControlSocket& first = start("wlan0_link0");
  start("wlan0_link0.old");
  run();
  ControlSocket& later = start("wlan0_link12");
  run(2);
  EXPECT_THAT(shown(), ElementsAre(Pair("wlan0_link0", "attached"), Pair("wlan0_link12", "attached")));
  first.tell("AP-STA-CONNECTED", kPhone);
  later.tell("AP-STA-CONNECTED", kOther);
  EXPECT_THAT(run(), testing::UnorderedElementsAre(Pair(kPhone, connected), Pair(kOther, connected)));
}

TEST_F(AccessPointsTest, ADeauthenticationThatStillWaitsForHostapdIsWithdrawnWhenItsPhoneConnects) {
  ControlSocket& radio = start("wlan0");
  radio.stations = {kPhone, kOther};
  run();
  for (int more_than_fit = 0; more_than_fit < 600; ++more_than_fit) points_.deauthenticate(kOther);
  points_.deauthenticate(kPhone);
  radio.tell("AP-STA-CONNECTED", kPhone);
  run(40);
  EXPECT_THAT(radio.stations, ElementsAre(kPhone));
}

TEST_F(AccessPointsTest, AnEventIsNotHeardUntilItIsRead) {
  ControlSocket& radio = start("wlan0");
  run();
  EXPECT_EQ(points_.read_until(), kNever);
  const Time before = now();
  radio.tell("AP-STA-CONNECTED", kPhone);
  EXPECT_LE(points_.read_until(), before);
  run();
  EXPECT_EQ(points_.read_until(), kNever);
}

TEST_F(AccessPointsTest, AHandshakeIsAnArrival) {
  ControlSocket& radio = start("wlan0");
  run();
  radio.tell("EAPOL-4WAY-HS-COMPLETED", kPhone);
  EXPECT_THAT(run(), ElementsAre(Pair(kPhone, connected)));
}

TEST_F(AccessPointsTest, AListedStationIsDatedByItsAssociation) {
  ControlSocket& radio = start("wlan0");
  radio.stations = {kPhone};
  radio.details = "inactive_msec=20\nconnected_time=100\n";
  const Time before = now();
  EXPECT_EQ(run(5), Reports(1, {kPhone, listed}));
  EXPECT_TRUE(before - 101s <= arrived_ && arrived_ <= now() - 101s);
  for (const char* undated : {"connected_time=-1\n", "AKMSuiteSelector=00-0f-ac-4\nconnected_time=100\n"}) {
    radio.details = undated;
    run(31);
    EXPECT_EQ(arrived_, Time::min());
  }
}

TEST_F(AccessPointsTest, APhoneThatChangesBandHasNotLeft) {
  ControlSocket& slow = start("wlan0");
  ControlSocket& fast = start("wlan1");
  slow.stations = {kPhone};
  EXPECT_THAT(run(), ElementsAre(Pair(kPhone, listed)));
  fast.tell("AP-STA-CONNECTED", kPhone);
  EXPECT_THAT(run(), ElementsAre(Pair(kPhone, connected)));
  slow.tell("AP-STA-DISCONNECTED", kPhone);
  EXPECT_THAT(run(), IsEmpty());
  fast.tell("AP-STA-DISCONNECTED", kPhone);
  EXPECT_THAT(run(), ElementsAre(Pair(kPhone, disconnected)));
}

TEST_F(AccessPointsTest, APhoneThatGoesBackToARadioThatStillListsItHasNotLeft) {
  ControlSocket& slow = start("wlan0");
  ControlSocket& fast = start("wlan1");
  slow.stations = {kPhone};
  run();
  fast.tell("AP-STA-CONNECTED", kPhone);
  run();
  fast.tell("AP-STA-DISCONNECTED", kPhone);
  EXPECT_THAT(run(40), testing::Each(Pair(kPhone, listed)));
  slow.tell("AP-STA-DISCONNECTED", kPhone);
  EXPECT_THAT(run(), ElementsAre(Pair(kPhone, disconnected)));
}

TEST_F(AccessPointsTest, AStationOfSeveralLinksOutlastsOneOfThemAndLeavesByOneReport) {
  ControlSocket& first = start("wlan0_link0");
  ControlSocket& second = start("wlan0_link1");
  ControlSocket& third = start("wlan0_link2");
  first.stations = second.stations = third.stations = {kPhone};
  run();
  third.tell("AP-STA-CONNECTED", kPhone);
  run();
  std::filesystem::remove(folder_ + "wlan0_link2");
  EXPECT_THAT(run(3), testing::Each(Pair(kPhone, listed)));
  first.stations = second.stations = {};
  first.tell("AP-STA-DISCONNECTED", kPhone);
  EXPECT_THAT(run(3), ElementsAre(Pair(kPhone, disconnected)));
}

TEST_F(AccessPointsTest, ALeavingWhoseEventWasLostIsFoundByTheNextListing) {
  ControlSocket& radio = start("wlan0");
  radio.stations = {kPhone, kOther};
  run();
  radio.stations = {kOther};
  EXPECT_THAT(run(35), ElementsAre(Pair(kOther, listed), Pair(kPhone, disconnected)));
}

TEST_F(AccessPointsTest, TheStationsOfARadioThatIsRemovedHaveLeft) {
  start("wlan0").stations = {kPhone};
  run();
  points_.look_at({folder_ + "br0"}, false);
  EXPECT_THAT(run(), ElementsAre(Pair(kPhone, disconnected)));
}

TEST_F(AccessPointsTest, AHostapdThatCannotListIsShownAndLosesNoStation) {
  ControlSocket& radio = start("wlan0");
  radio.can_list = false;
  run();
  radio.tell("AP-STA-CONNECTED", kPhone);
  EXPECT_THAT(run(35), ElementsAre(Pair(kPhone, connected)));
  EXPECT_THAT(shown(), ElementsAre(Pair("wlan0", HasSubstr("wpad-basic"))));
}

TEST_F(AccessPointsTest, ASocketIsMissedIfThereIsNoOtherOrItHasGoneOrItWasNamed) {
  const auto missing = HasSubstr("No such file");
  run();
  EXPECT_THAT(shown(), ElementsAre(Pair("wlan0", missing)));
  start("wlan1");
  run(2);
  EXPECT_THAT(shown(), ElementsAre(Pair("wlan1", "attached")));

  start("wlan0");
  servers_.pop_front();
  std::filesystem::remove(folder_ + "wlan1");
  run(3);
  EXPECT_THAT(shown(), ElementsAre(Pair("wlan0", "attached"), Pair("wlan1", missing)));

  points_.look_at({folder_ + "wlan0", folder_ + "named"}, true);
  run();
  EXPECT_THAT(shown(), ElementsAre(Pair("named", missing), Pair("wlan0", "attached")));
}

}  // namespace
}  // namespace tidemesh::os
