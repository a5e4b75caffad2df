// Process 1 of an emulated router: brings its interfaces up, and becomes the daemon.
#include <fcntl.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <cstdio>

int main() {
  if (mkdir("/proc", 0555) < 0 || mount("proc", "/proc", "proc", 0, nullptr) < 0) std::perror("/proc");
#ifdef __mips__
  // Malta's firmware makes PCI's interrupts, 10 and 11, level-triggered, and qemu runs none. Two cards that
  // share an edge-triggered one can go deaf for good.
  constexpr off_t kTriggerModes = 0x4d1;  // of interrupts 8 to 15
  if (mknod("/port", S_IFCHR | 0600, makedev(1, 4)) < 0 ||
      pwrite(open("/port", O_WRONLY | O_CLOEXEC), "\x0c", 1, kTriggerModes) != 1)
    std::perror("/port");
#endif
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
