// Process 1 of an emulated router: brings its interfaces up, and becomes the daemon.
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>

int main() {
  if (mkdir("/proc", 0555) < 0 || mount("proc", "/proc", "proc", 0, nullptr) < 0) std::perror("/proc");
  const int fd = socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  for (const struct if_nameindex* link = if_nameindex(); link->if_index != 0; ++link) {
    ifreq request{};
    std::snprintf(request.ifr_name, sizeof request.ifr_name, "%s", link->if_name);
    request.ifr_flags = IFF_UP | IFF_MULTICAST;
    if (ioctl(fd, SIOCSIFFLAGS, &request) < 0) std::perror(link->if_name);
  }
  execl("/tidemeshd", "tidemeshd", "--config", "/tidemesh.toml", nullptr);
  std::perror("/tidemeshd");
}
