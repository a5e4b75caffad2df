// tidemeshd and tidemeshctl in one file, so that a router's flash holds their libraries once.
#include <cstdlib>

#include "linux/io/system.hpp"
#include "linux/io/text.hpp"

int tidemeshd_main(int argc, char** argv);
int tidemeshctl_main(int argc, char** argv);

int main(int argc, char** argv) {
  using namespace tidemesh;
  // Only OpenWrt's own musl knows to look there.
  const std::string zone(os::trim(os::read_text_if_there("/etc/TZ")));
  if (!zone.empty()) setenv("TZ", zone.c_str(), 0);

  const bool control = argc > 0 && std::string_view(argv[0]).ends_with("tidemeshctl");
  return control ? tidemeshctl_main(argc, argv) : tidemeshd_main(argc, argv);
}
