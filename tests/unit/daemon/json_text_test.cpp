#include "commands/json_text.hpp"

#include <gtest/gtest.h>

namespace tidemesh::shell {
namespace {

Json written(const auto& view, const Json& router_name) {
  const JsonText::Names names{[&](RouterId) { return router_name; }, [](InterfaceId) { return "mesh0"; }};
  std::string text;
  JsonText line(text, names);
  line.add_fields(view);
  line.end_line();
  EXPECT_EQ(text.find('\n'), text.size() - 1);
  return Json::parse(text);
}

TEST(JsonText, WritesALeaseAsJsonDoesAndAddsTheNames) {
  LeaseView lease{
      .address = {0x64400009}, .phone = {{2, 0xab, 0, 0, 0x10, 9}}, .holder = true, .remaining = -3s};
  EXPECT_EQ(written(lease, nullptr), Json(lease));
  lease.location = {.router = {7ULL << 40 | 1}, .version = UINT32_MAX, .age = 9s, .via = NextHop{1, {}}};
  for (const Json& name : {Json("pier"), Json("the \"café\"\\\n"), Json()}) {
    Json expected = lease;
    expected["location"]["router_name"] = name;
    expected["location"]["via"]["name"] = "mesh0";
    EXPECT_EQ(written(lease, name), expected);
  }
}

TEST(JsonText, KeepsEveryMicrosecondAndSurvivesBrokenText) {
  for (const Duration age : {0us, -1us, 1'000'001us, 86'400'123'456us}) {
    const NeighbourView neighbour{.silent = age};
    EXPECT_EQ(written(neighbour, nullptr).at("silent_s"), Json(neighbour).at("silent_s"));
  }
  EXPECT_EQ(written(Event{.kind = EventKind::problem, .detail = "a\xff"}, nullptr).at("detail"), "a\uFFFD");
}

}  // namespace
}  // namespace tidemesh::shell
