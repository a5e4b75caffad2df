#include "linux/kernel/mesh_points.hpp"

#include <linux/genetlink.h>
#include <linux/nl80211.h>

namespace tidemesh::os {

// To ask for the family by its name would make a machine with no radio load the module.
std::optional<Request> MeshPoints::request(uint8_t command, int link) {
  uint16_t family = 0;
  const auto note = [&](const genlmsghdr&, const Attributes& each) {
    if (each.text(CTRL_ATTR_FAMILY_NAME) == NL80211_GENL_NAME)
      family = each.get<uint16_t>(CTRL_ATTR_FAMILY_ID);
  };
  netlink_.dump<genlmsghdr>(GENL_ID_CTRL, note, {.cmd = CTRL_CMD_GETFAMILY});
  if (family == 0) return std::nullopt;
  return Request(family, 0, genlmsghdr{.cmd = command}).number<uint32_t>(NL80211_ATTR_IFINDEX, link);
}

bool MeshPoints::searches_needlessly(int link) {
  bool needless = false;
  const auto note = [&](const genlmsghdr&, const Attributes& answer) {
    const Attributes settings = answer.nested(NL80211_ATTR_MESH_CONFIG);
    needless = settings.get<uint8_t>(NL80211_MESHCONF_FORWARDING) == 0 &&
               settings.get<uint8_t>(NL80211_MESHCONF_NOLEARN) == 0;
  };
  if (const auto question = request(NL80211_CMD_GET_MESH_CONFIG, link))
    netlink_.query<genlmsghdr>(*question, note);
  return needless;
}

int MeshPoints::set_searching(int link, bool searches) {
  std::optional<Request> change = request(NL80211_CMD_SET_MESH_CONFIG, link);
  if (!change) return ENODEV;
  return netlink_.attempt(change->nest(NL80211_ATTR_MESH_CONFIG, [&](Request& settings) {
    settings.number<uint8_t>(NL80211_MESHCONF_NOLEARN, searches ? 0 : 1);
  }));
}

}  // namespace tidemesh::os
