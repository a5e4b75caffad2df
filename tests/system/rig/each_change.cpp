// Preloaded into a router's programs by rig/crashes.py, which so sees the disk before each change of it.
#include <dlfcn.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <cerrno>
#include <climits>
#include <cstdio>

namespace {

// The test takes one connection at a time, so no other change overlaps this one.
template <typename... Arguments>
int in_turn(const char* name, int synced, Arguments... arguments) {
  const sockaddr_un test{AF_UNIX, "\0each-change"};
  const int line = socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0);
  if (connect(line, reinterpret_cast<const sockaddr*>(&test), sizeof test) == 0) {
    char link[32];
    char path[PATH_MAX] = "-";
    std::snprintf(link, sizeof link, "/proc/self/fd/%d", synced);
    const ssize_t length = readlink(link, path, sizeof path);
    send(line, path, length > 0 ? length : 1, MSG_NOSIGNAL);
    recv(line, path, 1, 0);
  }
  const int result = reinterpret_cast<int (*)(Arguments...)>(dlsym(RTLD_NEXT, name))(arguments...);
  const int error = errno;
  close(line);
  errno = error;
  return result;
}

}  // namespace

extern "C" {
int fsync(int file) { return in_turn("fsync", file, file); }
int fdatasync(int file) { return in_turn("fdatasync", file, file); }
int rename(const char* from, const char* to) { return in_turn("rename", -1, from, to); }
int link(const char* from, const char* to) { return in_turn("link", -1, from, to); }
int symlink(const char* from, const char* to) { return in_turn("symlink", -1, from, to); }
int unlink(const char* path) { return in_turn("unlink", -1, path); }
int unlinkat(int folder, const char* path, int flags) { return in_turn("unlinkat", -1, folder, path, flags); }
int remove(const char* path) { return in_turn("remove", -1, path); }
int rmdir(const char* path) { return in_turn("rmdir", -1, path); }
}
