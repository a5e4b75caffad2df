#include "procs/clocks.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>

// The lab carries the library inside it, so that there is no further file to install and find.
asm(".pushsection .rodata\n"
    "clocks_library: .incbin \"" CLOCKS_LIBRARY
    "\"\n"
    "clocks_library_end:\n"
    ".popsection");
extern "C" [[gnu::visibility("hidden")]] const char clocks_library[], clocks_library_end[];

namespace tidemesh::lab::procs {
namespace {

using std::chrono::nanoseconds;

constexpr Duration kMaxOffset = std::chrono::years(150);  // the wall clock's nanoseconds must fit 63 bits

}  // namespace

Clocks::Clocks(fs::path folder) : folder_(std::move(folder)) {
  write_file(folder_ / "clock.so", {clocks_library, clocks_library_end});
  write_file(folder_ / "clock", std::string(sizeof(ClockFile), 0));
}

void Clocks::set_offset(Duration offset) {
  error_ = {.earlier_offset_ns = error_.offset_ns,
            .since_ns = nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count(),
            .offset_ns = nanoseconds(std::clamp(offset, -kMaxOffset, kMaxOffset)).count(),
            .slowness = error_.slowness};
  publish();
}

void Clocks::set_slowness(double factor) {
  error_.slowness = factor;
  publish();
}

std::optional<Duration> Clocks::busy() const {
  if (error_.slowness == 0) return std::nullopt;
  ClockFile file;
  read_file(folder_ / "clock").copy(reinterpret_cast<char*>(&file), sizeof file);
  return std::chrono::round<Duration>(nanoseconds(file.busy_ns));
}

void Clocks::publish() const {
  // In place: a daemon that has the file mapped would not survive its truncation.
  const Fd file(open((folder_ / "clock").c_str(), O_WRONLY | O_CLOEXEC));
  const auto bytes = std::bit_cast<std::array<char, sizeof error_>>(error_);
  must(write(file.get(), bytes.data(), bytes.size()), "set a router's clock");
}

void Clocks::impose_on(Command& command) const {
  command.environment = {fmt::format("LD_PRELOAD={}/clock.so", folder_.native()),
                         fmt::format("{}={}/clock", ClockFile::kVariable, folder_.native()),
                         "ASAN_OPTIONS=verify_asan_link_order=0"};
}

}  // namespace tidemesh::lab::procs
