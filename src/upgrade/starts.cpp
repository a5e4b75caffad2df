#include "upgrade/starts.hpp"

#include <fcntl.h>
#include <fmt/ranges.h>

#include "linux/io/system.hpp"
#include "linux/io/text.hpp"

namespace tidemesh::shell {
namespace {

constexpr std::string_view kNeverStarted = "-";

std::string this_boot() {
  return std::string(os::trim(os::read_text_if_there("/proc/sys/kernel/random/boot_id")));
}

}  // namespace

std::vector<std::string> Starts::boots() const {
  const std::string text = os::read_text_if_there(path_);
  std::vector<std::string> boots;
  for (const std::string_view line : os::split(text, '\n')) {
    if (line.size() > 1) boots.emplace_back(line);
  }
  return boots;
}

void Starts::reserve() const { os::save_durably(path_, os::bytes_of(kNeverStarted)); }

bool Starts::reserved() const { return os::read_text_if_there(path_) == kNeverStarted; }

size_t Starts::in_this_boot() const { return std::ranges::count(boots(), this_boot()); }

bool Starts::add() const {
  std::vector<std::string> all = boots();
  if (all.size() >= 2 * kRound) all.erase(all.begin(), all.begin() + kRound);
  all.push_back(this_boot());
  return write(all);
}

void Starts::clear() const { write({}); }

bool Starts::write(const std::vector<std::string>& boots) const try {
  const std::string text = fmt::format("{}\n", fmt::join(boots, "\n"));
  const std::string doing = "cannot write " + path_;
  const os::Fd file(os::check(open(path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600), doing));
  os::write_all(file, os::bytes_of(text), doing);
  os::check(ftruncate(file.get(), std::ssize(text)), doing);
  os::check(fsync(file.get()), doing);
  os::sync_folder(os::folder_of(path_));
  return true;
} catch (const std::system_error& error) {
  os::log_line(error.what());
  return false;
}

bool can_write(const std::string& file) { return bool{os::Fd(open(file.c_str(), O_WRONLY | O_CLOEXEC))}; }

}  // namespace tidemesh::shell
