#include "procs/event_line.hpp"

#include <gtest/gtest.h>

#include "commands/json.hpp"

namespace tidemesh::lab::procs {
namespace {

std::string line_for(const Event& event) {
  Json line = event;
  line["t"] = 1234.567891;
  line["time"] = "2027-01-01T10:00:00.000Z";
  return line.dump();
}

constexpr Event kEvent{.address = {0x64400009},
                       .phone = {{2, 0x6c, 3, 0, 1, 0xab}},
                       .other = {{2, 0x6c, 3, 0, 0, 7}},
                       .router = {0xf0004d0123456789},
                       .version = 4'000'000'000,
                       .firm = true};

TEST(EventLine, ReadsWhatADaemonWritesOfAnAddress) {
  using enum EventKind;
  for (const EventKind kind : {lease, declined, revoked, expired, location, conflict, clone}) {
    Event event = kEvent;
    event.kind = kind;
    const auto [when, scanned] = scan_event(line_for(event)).value();
    EXPECT_EQ(when, Time{1'234'567'891us});
    EXPECT_EQ(line_for(scanned), line_for(event));
  }
}

TEST(EventLine, LeavesAnyOtherLineToAParser) {
  Event event = kEvent;
  event.kind = EventKind::lease;
  const std::string whole = line_for(event);
  for (size_t length = 0; length < whole.size(); ++length) EXPECT_FALSE(scan_event(whole.substr(0, length)));
  EXPECT_FALSE(scan_event(line_for({.kind = EventKind::problem, .detail = whole})));
  EXPECT_FALSE(scan_event(R"({"dropped":3})"));
  EXPECT_FALSE(scan_event(R"({"address":"100.64.0.9","kind":"lease","t":1.5})"));
}

}  // namespace
}  // namespace tidemesh::lab::procs
