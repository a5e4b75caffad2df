// Input: hostapd's answers, with a zero byte between each and the next. Each is also read as its file,
// and all as its command line.
#include "linux/neighbour_report.hpp"

#include <cassert>

#include "linux/hostapd_files.hpp"
#include "linux/io/text.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tidemesh;
  os::files_in_command({reinterpret_cast<const char*>(data), size});
  os::NeighbourReport report;
  report.want({{.ssid = "Town"}});
  for (const std::string_view answer : os::split({reinterpret_cast<const char*>(data), size}, '\0')) {
    os::isolation_in(answer);
    report.on_answer("wlan0", answer);
    assert(!report.own() || report.own()->ssid.size() <= roaming::Radio::kLongestSsid);
    // Nothing is sent twice without an answer.
    report.take_edits();
    assert(report.take_edits().empty());
  }
  return 0;
}
