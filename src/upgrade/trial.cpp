#include "upgrade/trial.hpp"

#include <fmt/format.h>
#include <unistd.h>

namespace tidemesh::shell {
namespace {

// For a start, and for the disk.
constexpr Duration kSlack = 1min;

}  // namespace

Trial::Start Trial::start() const {
  if (fail("the new program crashed or hung", false)) return Start::went_back;
  if (starts_.all() >= terms_.most_starts) {
    way_back_(fmt::format("the router went down {} times during its trial", terms_.most_starts));
    return Start::went_back;
  }
  if (!starts_.add()) return Start::uncounted;
  expect_verdict(terms_.longest);
  return Start::counted;
}

bool Trial::fail(const std::string& why, bool hopeless) const {
  if (!hopeless && starts_.in_this_boot() < terms_.most_crashes) return false;
  way_back_(why);
  return true;
}

// A switch that fell due during the stop has yet to have its first start.
void Trial::note_stop() const {
  if (!untried()) starts_.clear();
}

void expect_verdict(Duration within) { alarm((within + kSlack) / 1s); }

void note_verdict() { alarm(0); }

}  // namespace tidemesh::shell
