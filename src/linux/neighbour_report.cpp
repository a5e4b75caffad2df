#include "linux/neighbour_report.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <map>
#include <utility>

#include "base/signature.hpp"
#include "linux/io/text.hpp"

namespace tidemesh::os {
namespace {

using roaming::Radio;

enum PhyType : uint8_t { kOfdm = 4, kErp = 6, kHt = 7, kVht = 9, kHe = 14 };
constexpr size_t kMacText = 17;
constexpr size_t kHighestPreference = 255;

// hostapd writes an SSID as C would.
std::string unescaped(std::string_view text) {
  constexpr std::string_view kLetters = "enrt";
  constexpr std::string_view kControls = "\x1b\n\r\t";
  std::string plain;
  for (size_t at = 0; at < text.size(); ++at) {
    if (text[at] != '\\' || at + 1 == text.size()) {
      plain += text[at];
    } else if (const char letter = text[++at]; letter == 'x') {
      for (const uint8_t byte : parse_hex(text.substr(at + 1, 2)).value_or(Buffer()))
        plain += static_cast<char>(byte);
      at += 2;
    } else {
      const size_t place = kLetters.find(letter);
      plain += place == std::string_view::npos ? letter : kControls[place];
    }
  }
  return plain;
}

// The global class of the primary 20 MHz channel (IEEE 802.11, table E-4), or 0.
uint8_t operating_class(unsigned mhz) {
  constexpr std::array<std::array<unsigned, 3>, 8> kFirstLastClass{{{2412, 2472, 81},
                                                                    {2484, 2484, 82},
                                                                    {5180, 5240, 115},
                                                                    {5260, 5320, 118},
                                                                    {5500, 5720, 121},
                                                                    {5745, 5885, 125},
                                                                    {5935, 5935, 136},
                                                                    {5955, 7115, 131}}};
  for (const auto& [first, last, number] : kFirstLastClass) {
    if (mhz >= first && mhz <= last) return number;
  }
  return 0;
}

// STATUS describes every network of the radio, each under its own number.
std::optional<Radio> radio_in(std::string_view status, std::string_view interface) {
  std::map<std::string, std::string_view> values;
  std::string index;
  for (const std::string_view line : split(status, '\n')) {
    const std::string key(line.substr(0, line.find('=')));
    values[key] = line.substr(std::min(key.size() + 1, line.size()));
    if (key.starts_with("bss[") && values[key] == interface) index = key.substr(3);
  }
  const auto number = [&](const char* key) {
    unsigned value = 0;
    const std::string_view text = values[key];
    std::from_chars(text.data(), text.data() + text.size(), value);
    return value;
  };
  const unsigned mhz = number("freq");
  const std::optional<Mac> bssid = parse_mac(values["bssid" + index]);
  const std::string ssid = unescaped(values["ssid" + index]);
  if (values["state"] != "ENABLED" || !bssid || operating_class(mhz) == 0) return std::nullopt;
  if (ssid.empty() || ssid.size() > Radio::kLongestSsid) return std::nullopt;
  PhyType phy = mhz < 5000 ? kErp : kOfdm;
  for (const auto& [key, type] :
       {std::pair("ieee80211n", kHt), {"ieee80211ac", kVht}, {"ieee80211ax", kHe}}) {
    if (number(key) != 0) phy = type;
  }
  return Radio{*bssid, ssid, operating_class(mhz), static_cast<uint8_t>(number("channel")), phy};
}

// As SET_NEIGHBOR takes it and SHOW_NEIGHBOR gives it. The element is that of IEEE 802.11-2020, 9.4.2.36.
std::string entry_for(const Radio& radio, uint8_t preference) {
  constexpr uint8_t kReachableWithSameSecurity = 0x07;
  constexpr uint8_t kCandidatePreference = 3;
  const uint8_t phy = radio.phy_type;
  const uint8_t throughput =
      (phy == kHt || phy == kVht ? 0x08 : 0) | (phy == kVht ? 0x10 : 0) | (phy == kHe ? 0x40 : 0);
  Writer element;
  element.put(radio.bssid.bytes).u8(kReachableWithSameSecurity).u8(throughput).zeros(2);
  element.u8(radio.operating_class).u8(radio.channel).u8(phy).u8(kCandidatePreference).u8(1).u8(preference);
  return fmt::format("{} ssid={} nr={}", to_string(radio.bssid),
                     to_hex(Buffer(radio.ssid.begin(), radio.ssid.end())), to_hex(element.bytes()));
}

bool is_shaped_as_ours(std::string_view entry, size_t preference) {
  const std::string_view element = entry.substr(entry.rfind('=') + 1);
  return element.size() == 32 && element.substr(12, 2) == "07" &&
         element.ends_with(fmt::format("0301{:02x}", preference));
}

// A daemon's entries stand together, and their preferences count down from the highest.
std::span<const std::string> last_daemons(std::span<const std::string> held) {
  std::span<const std::string> longest;
  for (; !held.empty(); held = held.subspan(1)) {
    size_t count = 0;
    while (count < held.size() && is_shaped_as_ours(held[count], kHighestPreference - count)) ++count;
    if (count > 0 && count >= longest.size()) longest = held.first(count);
  }
  return longest;
}

}  // namespace

void NeighbourReport::want(const std::vector<Radio>& radios) {
  if (radios == wanted_) return;
  wanted_ = radios;
  unchecked_ = true;
}

NeighbourReport::Commands NeighbourReport::check() {
  unchecked_ = true;
  return enclosed({});
}

NeighbourReport::Commands NeighbourReport::enclosed(Commands edits) {
  awaited_ = true;
  const bool first = !std::exchange(asked_, own_.has_value());
  if (!own_) return {"STATUS", "PING"};
  // A phone asks for no report if it has found the radio by a beacon that offers none.
  if (first) edits.insert(edits.begin(), "UPDATE_BEACON");
  edits.insert(edits.begin(), {"STATUS", "SET rrm_neighbor_report 1"});
  edits.insert(edits.end(), {"SHOW_NEIGHBOR", "PING"});
  return edits;
}

NeighbourReport::Commands NeighbourReport::take_edits() {
  if (!own_ || awaited_) return {};
  if (!asked_) return check();
  if (!std::exchange(unchecked_, false) || !held_) return {};
  std::vector<std::string> ours;
  std::ranges::copy_if(*held_, std::back_inserter(ours), [&](const auto& entry) { return is_ours(entry); });
  std::vector<std::string> entries;
  for (const Radio& radio : wanted_) {
    const auto anothers = [&](const std::string& entry) {
      return entry.starts_with(to_string(radio.bssid)) && !is_ours(entry);
    };
    if (radio.ssid == own_->ssid && radio.bssid != own_->bssid && std::ranges::none_of(*held_, anothers))
      entries.push_back(entry_for(radio, kHighestPreference - entries.size()));
  }
  if (entries == ours) return {};
  Commands edits;
  for (const std::string& entry : ours)
    edits.push_back("REMOVE_NEIGHBOR " + entry.substr(0, entry.rfind(' ')));
  // hostapd reports the newest first, and a phone may try only the first few.
  std::ranges::reverse(entries);
  for (const std::string& entry : entries) edits.push_back("SET_NEIGHBOR " + entry);
  // A removal may fail, and is then tried again.
  ours.insert(ours.end(), entries.begin(), entries.end());
  ours_ = std::move(ours);
  return enclosed(std::move(edits));
}

bool NeighbourReport::is_ours(const std::string& entry) const {
  return ours_ && std::ranges::count(*ours_, entry) > 0;
}

bool NeighbourReport::on_answer(std::string_view interface, std::string_view answer) {
  if (answer.starts_with("state=")) {
    own_ = radio_in(answer, interface);
    held_.reset();
    return answering_ = true;
  }
  if (!answering_) return false;
  if (trim(answer) == "PONG") {
    answering_ = awaited_ = false;
  } else if (answer.empty()) {
    held_.emplace();
  } else if (parse_mac(answer.substr(0, kMacText))) {
    const std::vector<std::string_view> lines = split(trim(answer), '\n');
    held_.emplace(lines.begin(), lines.end());
  }
  if (held_ && !ours_) {
    const std::span<const std::string> inherited = last_daemons(*held_);
    ours_.emplace(inherited.begin(), inherited.end());
  }
  return true;
}

std::optional<size_t> NeighbourReport::given() const {
  if (!held_) return std::nullopt;
  return std::ranges::count_if(*held_, [&](const auto& entry) { return is_ours(entry); });
}

}  // namespace tidemesh::os
