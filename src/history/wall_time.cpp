#include "history/wall_time.hpp"

#include <sys/timex.h>
#include <zlib.h>

#include <ctime>

#include "linux/io/system.hpp"
#include "linux/io/text.hpp"

namespace tidemesh::shell {

using std::chrono::milliseconds;

WallTime wall_now() { return std::chrono::floor<milliseconds>(std::chrono::system_clock::now()); }

bool wall_time_synchronised() {
  timex reading{};
  return adjtimex(&reading) >= 0 && (reading.status & STA_UNSYNC) == 0;
}

WallTime wall_time_of(Time time) { return wall_now() - std::chrono::floor<milliseconds>(os::now() - time); }

const std::string& kernel_boot_id() {
  static const std::string kId(os::trim(os::read_text_if_there("/proc/sys/kernel/random/boot_id")));
  return kId;
}

OutsideTime read_outside_time() {
  const Bytes boot = os::bytes_of(kernel_boot_id());
  return {wall_now().time_since_epoch(), wall_time_synchronised(),
          static_cast<uint32_t>(crc32_z(0, boot.data(), boot.size())), os::now().time_since_epoch()};
}

std::string to_text(WallTime time) {
  const std::time_t second = time.time_since_epoch() / 1s;
  std::tm utc{};
  std::array<char, 32> text{};
  std::strftime(text.data(), text.size(), "%Y-%m-%dT%H:%M:%S", gmtime_r(&second, &utc));
  const auto fraction = time.time_since_epoch() % 1s / 1ms;
  return fraction == 0 ? fmt::format("{}Z", text.data()) : fmt::format("{}.{:03}Z", text.data(), fraction);
}

std::optional<WallTime> parse_wall_time(std::string_view text) {
  std::string tidy(os::trim(text));
  if (tidy.ends_with("UTC") || tidy.ends_with("GMT")) tidy.replace(tidy.size() - 3, 3, 1, 'Z');
  for (char& c : tidy) c = c == 'T' || c == 't' ? ' ' : c;
  std::tm parts{.tm_isdst = -1};
  const char* rest = strptime(tidy.c_str(), "%Y-%m-%d %H:%M", &parts);
  if (rest != nullptr && *rest == ':') rest = strptime(rest, ":%S", &parts);
  if (rest == nullptr) return std::nullopt;
  milliseconds fraction{};
  if (*rest == '.') {
    for (milliseconds digit = 100ms; std::isdigit(static_cast<unsigned char>(*++rest)) != 0; digit /= 10)
      fraction += digit * (*rest - '0');
  }
  const std::string zone(os::trim(rest));
  std::tm offset{};
  if (!zone.empty() && zone != "Z" && zone != "z") {
    const char* end =
        strptime(zone.c_str() + 1, zone.find(':') != std::string::npos ? "%H:%M" : "%H%M", &offset);
    if ((zone[0] != '+' && zone[0] != '-') || end == nullptr || *end != '\0') return std::nullopt;
  }
  const int day = parts.tm_mday;
  const Seconds stated(zone.empty() ? std::mktime(&parts) : timegm(&parts));
  if (parts.tm_mday != day) return std::nullopt;  // such as 30 February
  return WallTime(stated + fraction -
                  (zone.starts_with('-') ? -1 : 1) * (offset.tm_hour * 1h + offset.tm_min * 1min));
}

}  // namespace tidemesh::shell
