#include "daemon/identity.hpp"

#include <sys/random.h>

#include "linux/io/text.hpp"

namespace tidemesh::shell {
namespace {

std::optional<Mac> first_mesh_mac(const Config& config) {
  os::Netlink netlink;
  const std::vector<os::Link> links = os::read_links(netlink);
  const auto link = std::ranges::find(links, config.interfaces.mesh.front(), &os::Link::name);
  return link == links.end() ? std::nullopt : link->mac;
}

}  // namespace

// The file has the identity, and then the interface's MAC address as last seen. If that has changed, the disk
// was copied to another router, which must not pass for the first.
Mac lasting_identity(const Config& config) {
  const std::string path = config.state_dir + "/identity";
  const std::string saved = os::read_text_if_there(path);
  const std::vector<std::string_view> lines = os::split(saved, '\n');
  std::optional<Mac> identity = parse_mac(os::trim(lines[0]));
  const std::optional<Mac> seen = lines.size() > 1 ? parse_mac(os::trim(lines[1])) : std::nullopt;
  const std::optional<Mac> present = first_mesh_mac(config);
  if (identity && (!present || present == seen)) return *identity;

  if (!identity || seen) identity = present;
  if (!identity)
    os::check(getrandom(identity.emplace().bytes.data(), sizeof(Mac), 0), "cannot get random bytes");
  os::try_to_save(
      path, os::bytes_of(fmt::format("{}\n{}\n", to_string(*identity), present ? to_string(*present) : "")));
  return *identity;
}

}  // namespace tidemesh::shell
