#include "linux/io/system.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <cstdio>

namespace tidemesh::os {

void fail(int error, std::string_view doing) {
  throw std::system_error(error, std::generic_category(), std::string(doing));
}

Fd open_socket(int domain, int type, int protocol) {
  return Fd(check(socket(domain, type | SOCK_NONBLOCK | SOCK_CLOEXEC, protocol), "cannot open a socket"));
}

sockaddr_un unix_address(const std::string& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.size() >= sizeof address.sun_path) fail(ENAMETOOLONG, path);
  path.copy(address.sun_path, path.size());
  return address;
}

Buffer read_file(const std::string& path, size_t limit) {
  const std::string doing = "cannot read " + path;
  const Fd file(check(open(path.c_str(), O_RDONLY | O_CLOEXEC), doing));
  Buffer bytes;
  std::array<uint8_t, 4096> block;
  while (const size_t count = check(read(file.get(), block.data(), block.size()), doing)) {
    if (bytes.size() + count > limit) fail(EFBIG, doing);
    bytes.insert(bytes.end(), block.begin(), block.begin() + count);
  }
  return bytes;
}

std::string read_text(const std::string& path) {
  const Buffer bytes = read_file(path, 1 << 20);
  return {bytes.begin(), bytes.end()};
}

std::string read_text_if_there(const std::string& path, size_t limit) try {
  const Buffer bytes = read_file(path, limit);
  return {bytes.begin(), bytes.end()};
} catch (const std::system_error&) {
  return {};
}

void make_folders(const std::string& path, mode_t mode) {
  if (path.empty() || access(path.c_str(), F_OK) == 0) return;
  if (const size_t slash = path.rfind('/'); slash != std::string::npos)
    make_folders(path.substr(0, slash), 0755);
  if (mkdir(path.c_str(), mode) < 0 && errno != EEXIST) fail(errno, "cannot make " + path);
}

void write_all(const Fd& file, Bytes bytes, std::string_view doing) {
  while (!bytes.empty()) bytes = bytes.subspan(check(write(file.get(), bytes.data(), bytes.size()), doing));
}

void try_to_save(const std::string& path, Bytes bytes) try {
  const std::string doing = "cannot write " + path;
  const std::string fresh = path + ".new";
  write_all(Fd(check(open(fresh.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600), doing)), bytes,
            doing);
  check(rename(fresh.c_str(), path.c_str()), doing);
} catch (const std::system_error& error) {
  log_line(error.what());
}

Time now() {
  return Time(std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now().time_since_epoch()));
}

void log_line(std::string line) {
  std::ranges::replace_if(
      line, [](unsigned char c) { return c < ' '; }, '?');
  line += '\n';
  std::fputs(line.c_str(), stderr);
}

}  // namespace tidemesh::os
