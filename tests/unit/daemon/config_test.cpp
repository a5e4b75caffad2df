#include "daemon/config.hpp"

#include <gmock/gmock.h>

#include "unit/daemon/folder.hpp"

namespace tidemesh::shell {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

const std::string kKey(64, 'a');
const std::string kSmallest = "pool = '100.64.0.0/14'\nkey_file = 'key'\nmesh = ['mesh0']\n";

class ConfigTest : public FolderTest {
 protected:
  ConfigTest() { write("key", kKey + "\n"); }

  Config read(const std::string& text) const { return read_config(write("c.toml", text)); }
  // Without the folder.
  std::string error_in(const std::string& text) const {
    try {
      read(text);
    } catch (const ConfigError& error) {
      return std::string(error.what()).substr(folder_.size());
    }
    return "accepted";
  }
};

TEST_F(ConfigTest, TheSmallestFileHasSafeDefaults) {
  const Config config = read(kSmallest);
  EXPECT_EQ(to_string(config.settings.pool.gateway()), "100.64.0.1");
  ASSERT_EQ(config.settings.keys.size(), 1);
  EXPECT_THAT(config.settings.keys[0], testing::Each(0xaa));
  EXPECT_EQ(config.settings.routes, Settings().routes);
  EXPECT_FALSE(config.log_movements);
  EXPECT_FALSE(config.metrics_listen || config.map_listen);
  EXPECT_EQ(config.history, std::nullopt);
  EXPECT_TRUE(config.open_ports.empty());
}

TEST_F(ConfigTest, ARouterThatServesPhonesMustNameTheirResolvers) {
  EXPECT_THAT(error_in(kSmallest + "access = 'br0'"), HasSubstr("dns is missing"));
}

TEST_F(ConfigTest, ReadsEveryKey) {
  const Config config = read(kSmallest + R"(
      ipv6 = "2001:db8::/46"
      access = "br-guest"
      authentication = true
      mac_algorithm = "HMAC-SHA256"
      routes = "anchored"
      forwarding = "bpf"
      lease_s = 600
      dns = ["100.64.0.1", "2001:db8:ff::53"]
      portal = "https://portal.example/api"
      open_ports = [443]
      nat = false
      inbound_from = ["lan0"]
      open_prefixes = ["10.0.0.0/8", "fd00::1"]
      link_kbps = 5000
      hostapd = ["/run/a"]
      uplink = "wan0"
      uplink_check = ["192.0.2.1"]
      uplink_interval_ms = 1000
      state_dir = "state"
      control_socket = "/run/c"
      metrics_listen = "[::1]:9641"
      log_movements = true
      drain_ms = 0)");
  const Settings& settings = config.settings;
  EXPECT_EQ(settings.pool.ipv6, parse_prefix("2001:db8::/46"));
  EXPECT_EQ(settings.mac_algorithm, MacAlgorithm::hmac_sha256);
  EXPECT_EQ(settings.routes, RouteMode::anchored);
  EXPECT_EQ(settings.lease, 600s);
  EXPECT_THAT(settings.dns, ElementsAre(settings.pool.gateway()));
  EXPECT_THAT(settings.dns6, ElementsAre(parse_ipv6("2001:db8:ff::53")));
  EXPECT_EQ(settings.portal, "https://portal.example/api");
  EXPECT_EQ(settings.link_kbps, 5000);
  EXPECT_EQ(config.interfaces.access, "br-guest");
  EXPECT_EQ(config.interfaces.uplink, "wan0");
  EXPECT_THAT(config.open_ports, ElementsAre(443, 53));
  EXPECT_FALSE(config.border.nat);
  EXPECT_THAT(config.border.inbound_from, ElementsAre("lan0"));
  EXPECT_THAT(config.border.open_prefixes,
              ElementsAre(parse_prefix("10.0.0.0/8"), parse_prefix("fd00::1/128")));
  EXPECT_THAT(config.hostapd, testing::Optional(ElementsAre("/run/a")));
  EXPECT_THAT(config.uplink_check.targets, ElementsAre(parse_prefix("192.0.2.1/32")));
  EXPECT_EQ(config.uplink_check.interval, 1s);
  EXPECT_EQ(config.state_dir, folder_ + "state");
  EXPECT_EQ(config.control_socket, "/run/c");
  EXPECT_EQ(config.metrics_listen,
            (Endpoint{Prefix::of(Ipv6{{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1}}, 128), 9641}));
  EXPECT_TRUE(config.log_movements);
  EXPECT_EQ(config.drain, 0s);
}

TEST_F(ConfigTest, ABadLineIsNamedWithItsCause) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"acess = 'x'", R"(unknown key "acess")"},
      {"access = br0", "parsing"},
      {"mesh = ['again']", "redefine"},
      {"access = 'mesh0'", "another use"},
      {"access = '../all'", "not an interface name"},
      {"access = ''", "empty"},
      {"access = ['br0']", "not a list"},
      {"access = \"a\\nb\"", "control characters"},
      {"ipv6 = '2001:db8::/48'", "/46 or wider"},
      {"ipv6 = '10.0.0.0/8'", "not a prefix"},
      {"ipv6 = 'fe80::/16'", "reserved"},
      {"lease_s = 0", "from 4 to"},
      {"lease_s = 60.5", "whole number"},
      {"lease_s = '60'", "whole number"},
      {"forwarding = 'netlink'", "removed in 0.5"},
      {"routes = 'fast'", R"("plain" or "anchored")"},
      {"dns = '9.9.9.9'", "must be a list"},
      {"dns = ['dns.example']", "not an IP address"},
      {"inbound_from = ['lan*']", "is not an interface name"},
      {"open_prefixes = ['10.0.0.1/8']", "no bits set beyond its length"},
      {"open_ports = [1, 2, 3, 4, 5, 6, 7, 8, 9]", "the most is 8"},
      {"portal = 'portal.example'", "URI"},
      {"portal_page = 'portal.example'", "web address"},
      {"portal_page = 'http://10.99.0.1/our terms'", "web address"},
      {"portal_page = 'https://portal.example/'", "portal_prefixes"},
      {"portal = 'portal.example:8443/api'", "URI"},
      {"metrics_listen = '[fe80::7]:9641'", "link-local"},
      {"control_socket = '/run/mesh/'", "not a folder"},
      {"uplink_check = []", "must name"},
      {"metrics_listen = '9641'", "an address and a port"},
      {"metrics_listen = '::1:9641'", "an address and a port"},
      {"metrics_listen = '127.0.0.1:70000'", "an address and a port"},
      {"control_socket = '/" + std::string(96, 'x') + "'", "longer than"},
      {"name = '" + std::string(64, 'x') + "'", "longer than"},
      {"position = [53.5]", "a latitude and a longitude"},
      {"position = [91, 0]", "from -90 to 90"},
      {"position = [nan, 0]", "from -90 to 90"},
      {"management = 'fd00::/48'", "must be a /64"},
      {"map_listen = 'management:80'", "needs the key management"},
      {"uplink_preference = 1", "with an uplink"},
      {"uplink_kbps = 1000", "with an uplink"},
      {"uplink_kbps = [1000]\nuplink = 'wan0'", "[down, up]"},
      {"history_days = -1", "from 0 to"},
      {"log_movements = 'no'", "true or false"}};
  for (const auto& [line, cause] : cases) {
    EXPECT_THAT(error_in(kSmallest + line), testing::AllOf(StartsWith("c.toml:4: "), HasSubstr(cause)))
        << line;
  }
}

TEST_F(ConfigTest, RefusesAPoolThatCannotWork) {
  for (const std::string pool :
       {"100.64.0.1/14", "100.64.0.0/31", "100.64.0.0", "0.0.0.0/0", "127.1.0.0/16"}) {
    EXPECT_THAT(error_in("pool = '" + pool + "'"), StartsWith("c.toml:1: pool: ")) << pool;
  }
  EXPECT_THAT(error_in(""), HasSubstr("pool is missing"));
}

TEST_F(ConfigTest, AuthenticationIsOffOnlyWhenAsked) {
  const std::string keyless = "pool = '10.0.0.0/24'\nmesh = ['mesh0']\n";
  EXPECT_THAT(error_in(keyless), HasSubstr("key_file is missing"));
  EXPECT_THAT(error_in(keyless + "key_file = 'absent'"), HasSubstr("No such file"));
  EXPECT_THAT(error_in(kSmallest + "authentication = false"), HasSubstr("remove one"));
  EXPECT_TRUE(read(keyless + "authentication = false").settings.keys.empty());
  write("key", "# none yet\n");
  EXPECT_THAT(error_in(kSmallest), HasSubstr("holds no key"));
}

TEST_F(ConfigTest, ABadKeyIsNamedButNotShown) {
  for (const std::string& key : {kKey + "a", kKey.substr(1), "g" + kKey.substr(1), "-" + kKey.substr(1)}) {
    write("key", fmt::format("{}\n{}", kKey, key));
    EXPECT_EQ(error_in(kSmallest), "key:2: a key must be 64 hex digits");
  }
}

TEST_F(ConfigTest, RefusesAKeyThatOthersCanReadOrChange) {
  for (const int mode : {0640, 0604, 0620}) {
    chmod((folder_ + "key").c_str(), mode);
    EXPECT_THAT(error_in(kSmallest), HasSubstr("is open to other users; run chmod 600"));
  }
}

TEST_F(ConfigTest, RefusesAResolverThatPhonesCannotReach) {
  const std::string start = kSmallest + "ipv6 = '2001:db8::/46'\ndns = ['";
  for (const std::string resolver : {"100.64.0.53", "100.67.255.255", "127.0.0.53", "0.0.0.0", "169.254.1.1",
                                     "224.0.0.251", "::1", "fe80::1", "ff02::fb", "2001:db8:0:9::53"}) {
    EXPECT_THAT(error_in(start + resolver + "']"),
                StartsWith("c.toml:5: dns: phones cannot reach " + resolver));
  }
  for (const std::string resolver : {"100.64.0.1", "10.0.0.53", "2001:db8:0:1::1", "fd00::53"})
    EXPECT_EQ(error_in(start + resolver + "']"), "accepted");
  EXPECT_THAT(error_in(kSmallest + "dns = ['fd00::53']"), HasSubstr("no IPv6"));
  EXPECT_THAT(error_in(start + "fd5e::53']\nmanagement = 'fd5e::/64'"), HasSubstr("management address"));
}

TEST_F(ConfigTest, AKeyOfVeryManyPartsIsAnError) {
  std::string key = "a";
  for (int part = 1; part < 200'000; ++part) key += ".a";
  for (const std::string& line : {key + " = 1", "[" + key + "]", "x = {" + key + " = 1}"})
    EXPECT_THAT(error_in(kSmallest + line), StartsWith("c.toml:4: the file has more than"));
  EXPECT_THAT(error_in(kSmallest + key.substr(0, 3901) + " = 1"), StartsWith("c.toml:4: unknown key"));
}

TEST_F(ConfigTest, ReadsFilesAsWindowsSavesThem) {
  write("key", "\xef\xbb\xbf" + std::string(64, 'A') + " # old\r\n\r\n  " + std::string(64, 'b'));
  const Config config =
      read("\xef\xbb\xbfpool = '10.0.0.0/24'\r\n\r\nkey_file = 'key'\r\nmesh = ['mesh0']\r\n");
  EXPECT_THAT(config.settings.keys, ElementsAre(testing::Each(0xaa), testing::Each(0xbb)));
  EXPECT_THAT(error_in("\xff\xfe!"), HasSubstr("UTF-16"));
}

TEST_F(ConfigTest, SaysWhichChangeNeedsARestart) {
  const Config old = read(kSmallest);
  EXPECT_EQ(needs_restart(old, read(kSmallest + "lease_s = 60\nhostapd = []")), std::nullopt);
  EXPECT_EQ(needs_restart(old, read(kSmallest + "access = 'br0'\ndns = []")), "access");
}

TEST_F(ConfigTest, ANewHostNameDoesNotStopAReload) {
  Config old = read(kSmallest);
  old.settings.name = "what-the-host-was-called";
  EXPECT_EQ(needs_restart(old, read(kSmallest)), std::nullopt);
  EXPECT_EQ(needs_restart(old, read(kSmallest + "name = 'pier'")), "name");
}

}  // namespace
}  // namespace tidemesh::shell
