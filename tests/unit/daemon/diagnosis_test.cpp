#include "commands/diagnosis.hpp"

#include <gmock/gmock.h>

#include "linux/airwaves.hpp"

namespace tidemesh::shell {
namespace {

using os::Airwaves;
using testing::HasSubstr;

constexpr Time kStart = Time() + 1h;
constexpr Mac kPhone = {{2, 0, 0, 0, 0, 1}};

Airwaves::Phone phone_after(Airwaves::Station before, Airwaves::Station after) {
  return Airwaves::Radio::between({kStart, {{kPhone, before}}}, {kStart + 10s, {{kPhone, after}}},
                                  kStart + 10s)
      .phones.at(kPhone);
}

TEST(Airwaves, ALongCleanPastDoesNotHideABadPresent) {
  const auto phone =
      phone_after({-50, 100'000, 0, 0, UINT32_MAX - 9, 0}, {-81, 100'200, 300, 64, 99'990, 25'000});
  EXPECT_EQ(phone.reception.minus_dbm, 81);
  EXPECT_EQ(phone.reception.retries, 150);
  EXPECT_EQ(phone.reception.lost, 32);
  EXPECT_EQ(phone.kbps, 100);
}

TEST(Airwaves, APhoneThatAssociatesAgainIsCountedAfresh) {
  const auto phone = phone_after({-50, 100, 900, 90, 1'000'000}, {-50, 200, 20, 0, 5000, 0, kStart + 6s});
  EXPECT_EQ(phone.reception.retries, 10);
  EXPECT_EQ(phone.kbps, 10);
}

TEST(Airwaves, WhatTheDriverDoesNotCountIsUnknownAndNotZero) {
  const auto phone = phone_after({.frames = 100}, {.frames = 900});
  EXPECT_FALSE(phone.reception.minus_dbm || phone.reception.retries || phone.reception.lost);
  EXPECT_FALSE(phone_after({}, {-50, 3, 3, 3}).reception.lost);
}

TEST(Airwaves, PhonesThatHaveLeftDoNotSpeakForTheRadio) {
  Airwaves::Reading reading{kStart, {{kPhone, {.dbm = -55, .heard = kStart}}}, 3000, 1900};
  for (const uint64_t gone : {7, 8}) reading.stations[Mac::of(gone)] = {.dbm = -90, .heard = kStart - 2min};
  const auto radio = Airwaves::Radio::between({kStart - 15s, {}, 1000, 100}, reading, kStart);
  EXPECT_EQ(radio.typical().first.minus_dbm, 55);
  EXPECT_EQ(radio.typical().second, 1);
  EXPECT_EQ(radio.busy_percent, 90);
}

// Of a router that is well but for these changes, each by its JSON pointer.
std::string cause_with(const std::map<std::string, Json>& changes) {
  Json line = Json::parse(R"({"state": "up",
    "links": [{"name": "quay-1", "cost": 1.1, "from": {"state": "clear"}, "to": {"state": "clear"}}],
    "status": {"faults": [], "disk_error": "", "ready": true, "way_out": "working", "uplink": null, "hostapd": [
      {"air": null}, {"air": {"interface": "wlan0", "busy": 0.2, "signal_dbm": -60, "retries": 0.1, "lost": null}}]}})");
  for (const auto& [pointer, value] : changes) line[Json::json_pointer(pointer)] = value;
  return diagnosed(line, os::bytes_of(line["status"].dump()))["cause"].dump();
}

TEST(Diagnosis, NamesWhatHurtsMost) {
  const std::string air = "/status/hostapd/1/air/";
  EXPECT_EQ(cause_with({}), "null");
  EXPECT_THAT(cause_with({{air + "busy", 0.9}}), HasSubstr("wlan0 is crowded"));
  EXPECT_THAT(cause_with({{air + "signal_dbm", -80}, {air + "lost", 0.32}}), HasSubstr("weak signal"));
  EXPECT_THAT(cause_with({{air + "lost", 0.32}, {"/links/0/to/state", "full"}}), HasSubstr("interference"));
  EXPECT_THAT(cause_with({{air + "lost", 0.32}, {"/links/0/from/state", "overloaded"}}),
              HasSubstr("from quay-1"));
  EXPECT_THAT(cause_with({{"/links/0/to/state", "full"}}), HasSubstr("to quay-1 is full"));
  EXPECT_THAT(cause_with({{"/links/0/cost", 3}}), HasSubstr("all its links"));
  EXPECT_EQ(cause_with({{"/links/0/cost", 3}, {"/status/uplink", true}}), "null");
  EXPECT_THAT(cause_with({{"/status/way_out", "doubtful"}}), HasSubstr("provider"));
  EXPECT_THAT(cause_with({{"/status/way_out", "none"}, {"/status/faults/0", "mesh0 is not up"}}),
              HasSubstr("mesh0"));
}

TEST(Diagnosis, AMalformedStatusIsNoAnswer) {
  for (const Json& bad : {Json(7), Json::array(), Json::object()})
    EXPECT_THAT(cause_with({{"/status", bad}}), HasSubstr("did not answer"));
  EXPECT_THAT(cause_with({{"/status/faults/0", 7}}), HasSubstr("did not answer"));
  const std::string deep = std::string(13'000, '[') + std::string(13'000, ']');
  EXPECT_TRUE(diagnosed({{"state", "up"}}, os::bytes_of(deep))["status"].is_null());
}

}  // namespace
}  // namespace tidemesh::shell
