#include "procs/wall_clock.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>

// The lab carries the library inside it, so that there is no further file to install and find.
asm(".pushsection .rodata\n"
    "wall_clock_library: .incbin \"" WALL_CLOCK_LIBRARY
    "\"\n"
    "wall_clock_library_end:\n"
    ".popsection");
extern "C" [[gnu::visibility("hidden")]] const char wall_clock_library[], wall_clock_library_end[];

namespace tidemesh::lab::procs {
namespace {

using std::chrono::nanoseconds;

constexpr Duration kMaxOffset = std::chrono::years(150);  // the wall clock's nanoseconds must fit 63 bits

}  // namespace

WallClock::WallClock(fs::path folder) : folder_(std::move(folder)) {
  write_file(folder_ / "clock.so", {wall_clock_library, wall_clock_library_end});
  write_file(folder_ / "clock", std::string(sizeof error_, 0));
}

void WallClock::set_offset(Duration offset) {
  error_ = {.earlier_offset_ns = error_.offset_ns,
            .since_ns = nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count(),
            .offset_ns = nanoseconds(std::clamp(offset, -kMaxOffset, kMaxOffset)).count()};
  // In place: a daemon that has the file mapped would not survive its truncation.
  const Fd file(open((folder_ / "clock").c_str(), O_WRONLY | O_CLOEXEC));
  const auto bytes = std::bit_cast<std::array<char, sizeof error_>>(error_);
  must(write(file.get(), bytes.data(), bytes.size()), "set a router's clock");
}

void WallClock::impose_on(Command& command) const {
  command.environment = {fmt::format("LD_PRELOAD={}/clock.so", folder_.native()),
                         fmt::format("{}={}/clock", ClockError::kVariable, folder_.native()),
                         "ASAN_OPTIONS=verify_asan_link_order=0"};
}

}  // namespace tidemesh::lab::procs
