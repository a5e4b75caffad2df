// The daemon's disk, hostapd and clients may each fail or fall behind. None may hold it up or lose its work.
#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>

#include "daemon/control.hpp"
#include "linux/access_points.hpp"
#include "linux/io/text.hpp"
#include "linux/store_file.hpp"
#include "support/idle_host.hpp"
#include "unit/daemon/loop.hpp"

namespace tidemesh::shell {
namespace {

using SlowPeers = LoopTest;

TEST_F(SlowPeers, AFailedWriteLeavesNoTraceInLaterOnes) {
  std::optional<std::string> answer;
  os::StoreFile store(
      loop_, folder_ + "state", [&](std::string_view error) { answer = error; }, [](Bytes) {});
  const auto save = [&](const std::string& text, bool replace) {
    answer.reset();
    store.save(os::bytes_of(text), replace);
    while (!answer) turn(kNever);
    return *answer;
  };
  EXPECT_TRUE(store.read().empty());
  EXPECT_EQ(save("first ", false), "");

  std::signal(SIGXFSZ, SIG_IGN);
  rlimit old{};
  getrlimit(RLIMIT_FSIZE, &old);
  const rlimit tight{10, old.rlim_max};
  setrlimit(RLIMIT_FSIZE, &tight);
  const std::array errors{save("torn in the middle", false), save("too long to replace it", true)};
  setrlimit(RLIMIT_FSIZE, &old);
  EXPECT_THAT(errors, testing::Each(testing::HasSubstr("too large")));

  EXPECT_EQ(save("second", false), "");
  EXPECT_EQ(os::read_text(folder_ + "state/leases"), "first second");

  std::filesystem::remove_all(folder_ + "state");
  EXPECT_NE(save("lost", false), "");
  EXPECT_EQ(save("anew", true), "");
  EXPECT_EQ(os::read_text(folder_ + "state/leases"), "anew");
}

TEST_F(SlowPeers, EveryDeauthenticationReachesABusyHostapd) {
  const os::Fd server = os::open_socket(AF_UNIX, SOCK_DGRAM);
  ASSERT_EQ(os::bind_to(server, os::unix_address(folder_ + "wlan0")), 0);
  os::AccessPoints hostapd(loop_, folder_ + "own", [](Time, Mac, StationEvent) {});
  hostapd.look_at({folder_ + "wlan0"}, true);
  const Time now = os::now();
  hostapd.poll(now);
  std::vector<std::string> expected{"STATUS", "PING", "DENY_ACL SHOW", "ATTACH"};
  for (uint16_t i = 0; i < 1000; ++i) {
    const Mac phone{{2, 0, 0, 0, static_cast<uint8_t>(i >> 8), static_cast<uint8_t>(i)}};
    hostapd.deauthenticate(phone);
    expected.push_back("DEAUTHENTICATE " + to_string(phone));
  }
  std::vector<std::string> commands;
  for (std::string command; !(command = receive(server)).empty(); hostapd.poll(now))
    commands.push_back(command);
  EXPECT_EQ(commands, expected);
}

TEST_F(SlowPeers, AMonitorThatFallsBehindIsToldHowMuchItMissed) {
  const Config config{.settings = {.pool = {*parse_prefix("10.0.0.0/8")}},
                      .control_socket = folder_ + "control"};
  IdleHost host;
  const Router router(config.settings, host, {}, os::now());
  Control control(loop_, config, 0);
  control.serve({.router = &router});
  const os::Fd client = os::open_socket(AF_UNIX, SOCK_STREAM);
  ASSERT_EQ(os::connect_to(client, os::unix_address(config.control_socket)), 0);
  os::write_all(client, os::bytes_of("{\"command\":\"monitor\",\"kinds\":[\"lease\"],\"sample\":2}\n"),
                "ask");
  while (receive(client).empty()) turn(kNever);

  constexpr uint32_t kEvents = 100'000;
  for (uint32_t i = 0; i < kEvents; ++i) {
    control.publish({.kind = EventKind::lease, .address = {i}});
    control.publish({.kind = EventKind::location, .address = {i}});
  }
  std::string text;
  for (std::string part = receive(client); !part.empty(); part = receive(client)) {
    text += part;
    turn(os::now());
    control.poll(os::now() + 1s);
  }
  uint32_t seen = 0;
  uint32_t dropped = 0;
  for (const std::string_view line : os::split(os::trim(text), '\n')) {
    const Json object = Json::parse(line);
    dropped += object.value("dropped", 0);
    if (!object.contains("kind")) continue;
    EXPECT_EQ(object.get<Event>().address.value, 2 * seen++);
  }
  EXPECT_GT(dropped, 0);
  EXPECT_EQ(seen + dropped, kEvents / 2);
}

}  // namespace
}  // namespace tidemesh::shell
