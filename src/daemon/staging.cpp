#include "daemon/staging.hpp"

#include <fcntl.h>
#include <sys/auxv.h>
#include <sys/stat.h>
#include <zlib.h>

#include <bit>
#include <filesystem>

#include "admin/terms.hpp"
#include "daemon/config.hpp"
#include "linux/io/system.hpp"
#include "linux/io/text.hpp"

namespace tidemesh::shell {
namespace {

// A held daemon of the last release reads `staged`, so that keeps its four lines: the label, the program, and
// the size and time of the program and of the configuration. `checked` repeats them, and adds a line for the
// terms and one for each file.
constexpr const char* kStaged = "/staged";
constexpr const char* kChecked = "/checked";
constexpr const char* kNextKeys = "/next-keys";
// A file that is written twice in one tick of the clock may keep its times, so a small one is always read.
constexpr off_t kSmall = 64 << 10;

struct stat status_of(const std::string& path) {
  struct stat status {};
  stat(path.c_str(), &status);
  return status;
}

std::string version_of(const std::string& path) {
  const struct stat status = status_of(path);
  return fmt::format("{} {}.{}", status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec);
}

// Changes with any write, and sometimes with only a reboot.
std::string mark_of(const struct stat& status) {
  return fmt::format("{}.{}.{}", status.st_ino, status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
}

// Of the mode too, since a program must stay executable and a key file private. Empty if it cannot be read.
std::string digest_of(const std::string& path) {
  const os::Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  uLong sum = 0;
  std::array<uint8_t, 16384> block;
  ssize_t count = 0;
  while ((count = read(file.get(), block.data(), block.size())) > 0) sum = crc32(sum, block.data(), count);
  return count < 0 ? "" : fmt::format("{:x}.{:o}", sum, status_of(path).st_mode);
}

}  // namespace

void Staging::record(const admin::Staged& change, const std::string& program, const std::string& key_file,
                     const std::vector<Key>& keys) const {
  const std::string staged =
      fmt::format("{}\n{}\n{}\n{}", change.label, program, version_of(program), version_of(config_path_));
  std::string checked = fmt::format("{}\n{}\n", staged, change.terms);
  const auto watch = [&](const std::string& path) {
    const std::string mark = mark_of(status_of(path));
    checked += fmt::format("{}\t{}\t{}\n", mark, digest_of(path), path);
  };
  for (const std::string& given : {program, config_path_, key_file}) {
    if (given.empty()) continue;
    // The daemon may work in another folder. The file itself may be a link, which is followed each time.
    watch(os::real_path(os::folder_of(given)) + '/' + given.substr(given.rfind('/') + 1));
  }
  // The program may have been started through a link, which can be pointed elsewhere.
  if (const char* name = std::bit_cast<const char*>(getauxval(AT_EXECFN))) {
    const std::string started = std::filesystem::absolute(name).lexically_normal();
    if (std::error_code absent; started != program && std::filesystem::equivalent(started, program, absent))
      watch(started);
  }
  Writer next;
  for (const Key& key : keys) next.put(key);
  os::save_durably(folder_ + kNextKeys, next.bytes());
  os::save_durably(folder_ + kChecked, os::bytes_of(checked));
  os::save_durably(folder_ + kStaged, os::bytes_of(staged));
}

std::string Staging::checks_of(const std::string& staged) const {
  const std::string checked = os::read_text_if_there(folder_ + kChecked);
  return checked.starts_with(staged + '\n') ? checked.substr(staged.size() + 1) : "";
}

bool Staging::in_place(const std::vector<std::string_view>& lines) const {
  return lines.size() >= 4 && lines[2] == version_of(std::string(lines[1])) &&
         lines[3] == version_of(config_path_);
}

admin::Staged Staging::change() {
  const std::string staged = os::read_text_if_there(folder_ + kStaged);
  const std::vector<std::string_view> lines = os::split(staged, '\n');
  if (lines.size() != 4 || !in_place(lines) || !writable()) return {};
  const std::string checks = checks_of(staged);
  const std::string files = checks.substr(checks.find('\n') + 1);
  for (const std::string_view line : os::split(files, '\n')) {
    if (!line.empty() && !unchanged(std::string(line))) return {};
  }
  if (checks.empty()) return {};
  return {std::string(lines[0]), checks.substr(0, checks.find('\n'))};
}

// A file system that has stopped itself after an error may still be mounted as writable, but opens no file
// for writing. Nothing is written, since this is asked every second.
bool Staging::writable() const {
  return access(folder_.c_str(), W_OK) == 0 &&
         os::Fd(open((folder_ + kStaged).c_str(), O_WRONLY | O_CLOEXEC));
}

std::vector<Key> Staging::keys() const try {
  const std::string saved = os::read_text_if_there(folder_ + kNextKeys);
  Reader in(os::bytes_of(saved));
  std::vector<Key> keys(saved.size() / sizeof(Key));
  for (Key& key : keys) key = in.array<sizeof(Key)>();
  return keys;
} catch (const std::runtime_error&) {
  return {};
}

bool Staging::unchanged(const std::string& line) {
  const std::vector<std::string_view> fields = os::split(line, '\t');
  if (fields.size() != 3) return false;
  const std::string path(fields[2]);
  const struct stat status = status_of(path);
  if (status.st_size <= kSmall) return digest_of(path) == fields[1];
  const std::string mark = mark_of(status);
  if (mark == fields[0]) return true;
  if (mark != last_read_.first) last_read_ = {mark, digest_of(path)};
  return last_read_.second == fields[1];
}

void Staging::erase() const {
  for (const char* name : {kStaged, kChecked, kNextKeys}) unlink((folder_ + name).c_str());
}

}  // namespace tidemesh::shell
