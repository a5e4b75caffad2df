#include "linux/airwaves.hpp"

#include <linux/genetlink.h>
#include <linux/nl80211.h>
#include <net/if.h>

#include "linux/kernel/netlink.hpp"

namespace tidemesh::os {
namespace {

// A share of fewer frames says little, so it is then taken since the association.
constexpr uint32_t kFewestFrames = 20;

Airwaves::Station station_in(const Attributes& info, Time now) {
  const auto if_counted = [&](uint16_t type) {
    return info.bytes(type).empty() ? std::nullopt : std::optional(info.get<uint32_t>(type));
  };
  const auto mean_dbm = info.get<int8_t>(NL80211_STA_INFO_SIGNAL_AVG);
  return {mean_dbm != 0 ? mean_dbm : info.get<int8_t>(NL80211_STA_INFO_SIGNAL),
          info.get<uint32_t>(NL80211_STA_INFO_TX_PACKETS),
          if_counted(NL80211_STA_INFO_TX_RETRIES),
          if_counted(NL80211_STA_INFO_TX_FAILED),
          info.get<uint32_t>(NL80211_STA_INFO_TX_BYTES),
          info.get<uint32_t>(NL80211_STA_INFO_RX_BYTES),
          now - Seconds(info.get<uint32_t>(NL80211_STA_INFO_CONNECTED_TIME)),
          now - 1ms * info.get<uint32_t>(NL80211_STA_INFO_INACTIVE_TIME)};
}

// What the kernel refuses is left empty.
Airwaves::Reading read_radio(const std::string& interface) {
  Netlink netlink(0, NETLINK_GENERIC);
  uint16_t family = 0;
  netlink.query<genlmsghdr>(
      Request(GENL_ID_CTRL, 0, genlmsghdr{.cmd = CTRL_CMD_GETFAMILY}).text(CTRL_ATTR_FAMILY_NAME, "nl80211"),
      [&](const genlmsghdr&, const Attributes& all) { family = all.get<uint16_t>(CTRL_ATTR_FAMILY_ID); });
  Airwaves::Reading reading{now()};
  const auto dump = [&](uint8_t command, const std::function<void(const Attributes&)>& each) {
    netlink.query<genlmsghdr>(Request(family, NLM_F_DUMP, genlmsghdr{.cmd = command})
                                  .number<uint32_t>(NL80211_ATTR_IFINDEX, if_nametoindex(interface.c_str())),
                              [&](const genlmsghdr&, const Attributes& all) { each(all); });
  };
  dump(NL80211_CMD_GET_STATION, [&](const Attributes& all) {
    reading.stations[all.get<Mac>(NL80211_ATTR_MAC)] =
        station_in(all.nested(NL80211_ATTR_STA_INFO), reading.at);
  });
  dump(NL80211_CMD_GET_SURVEY, [&](const Attributes& all) {
    const Attributes channel = all.nested(NL80211_ATTR_SURVEY_INFO);
    // The flag is empty, so only its place shows that it is there.
    if (channel.bytes(NL80211_SURVEY_INFO_IN_USE).data() == nullptr ||
        channel.bytes(NL80211_SURVEY_INFO_TIME_BUSY).empty())
      return;
    reading.listened_ms = channel.get<uint64_t>(NL80211_SURVEY_INFO_TIME);
    reading.busy_ms = channel.get<uint64_t>(NL80211_SURVEY_INFO_TIME_BUSY);
  });
  return reading;
}

}  // namespace

Airwaves::Radio Airwaves::Radio::between(const Reading& earlier, const Reading& later, Time now) {
  Radio radio;
  if (earlier.listened_ms != 0 && later.listened_ms > earlier.listened_ms && later.busy_ms >= earlier.busy_ms)
    radio.busy_percent = std::min<uint64_t>(
        100 * (later.busy_ms - earlier.busy_ms) / (later.listened_ms - earlier.listened_ms), 100);
  for (const auto& [mac, station] : later.stations) {
    const auto found = earlier.stations.find(mac);
    // One that has associated again, or has come back by 802.11r, is counted afresh.
    const bool stayed = found != earlier.stations.end() && station.associated <= earlier.at + 1s &&
                        station.frames >= found->second.frames;
    const Station before = stayed ? found->second : Station();
    const Station base = station.frames - before.frames >= kFewestFrames ? before : Station();
    const auto share = [&, &station =
                               station](std::optional<uint32_t> Station::*count) -> std::optional<uint16_t> {
      if (!(station.*count) || station.frames < kFewestFrames) return std::nullopt;
      const uint32_t lately = (station.*count).value() - (base.*count).value_or(0);
      return std::min<uint64_t>(uint64_t{100} * lately / (station.frames - base.frames), UINT16_MAX);
    };
    Phone& phone = radio.phones[mac];
    phone.reception = {station.dbm < 0 ? std::optional<uint8_t>(-station.dbm) : std::nullopt,
                       share(&Station::retries), share(&Station::lost),
                       static_cast<uint32_t>((now - station.heard) / 1s)};
    const uint64_t bytes =
        uint64_t{station.bytes_down - before.bytes_down} + (station.bytes_up - before.bytes_up);
    phone.kbps =
        8 * bytes / (std::max<Duration>(later.at - (stayed ? earlier.at : station.associated), 1s) / 1ms);
  }
  return radio;
}

// A radio goes on listing a phone for minutes after it has left.
std::pair<admin::Reception, size_t> Airwaves::Radio::typical() const {
  std::vector<admin::Reception> present;
  for (const auto& [mac, phone] : phones) {
    if (Seconds(phone.reception.quiet_s) <= 2 * kPeriod) present.push_back(phone.reception);
  }
  const auto median = [&](auto figure) {
    std::vector<std::decay_t<decltype(present[0].*figure)>> known;
    for (const admin::Reception& each : present) {
      if (each.*figure) known.push_back(each.*figure);
    }
    std::ranges::sort(known);
    return known.empty() ? std::nullopt : known[known.size() / 2];
  };
  using admin::Reception;
  return {{median(&Reception::minus_dbm), median(&Reception::retries), median(&Reception::lost)},
          present.size()};
}

void Airwaves::read(const std::vector<std::string>& interfaces) {
  if (reader_.busy()) return;
  if (interfaces.empty()) {
    earlier_ = latest_ = Readings();
    return;
  }
  const auto readings = std::make_shared<Readings>();
  reader_.start(
      [=] {
        for (const std::string& interface : interfaces) (*readings)[interface] = read_radio(interface);
      },
      [=, this](const std::string& /*error*/) { earlier_ = std::exchange(latest_, std::move(*readings)); });
}

Airwaves::Radio Airwaves::radio(const std::string& interface) const {
  if (!latest_.contains(interface)) return {};
  return Radio::between(earlier_.contains(interface) ? earlier_.at(interface) : Reading(),
                        latest_.at(interface), now());
}

std::map<Mac, Airwaves::Phone> Airwaves::phones() const {
  std::map<Mac, Phone> all;
  for (const auto& [interface, reading] : latest_) {
    for (const auto& [mac, phone] : radio(interface).phones) {
      Phone& known = all.try_emplace(mac, phone).first->second;
      if (phone.reception.quiet_s < known.reception.quiet_s) known = phone;
    }
  }
  return all;
}

}  // namespace tidemesh::os
