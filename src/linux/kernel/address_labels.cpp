#include "linux/kernel/address_labels.hpp"

#include <linux/if_addrlabel.h>

namespace tidemesh::os {
namespace {

// The kernel's own.
constexpr uint32_t kPublicLabel = 1;
constexpr uint32_t kPrivateLabel = 5;

Request label_request(uint16_t type, uint16_t flags, int link, const AddressLabel& entry) {
  const ifaddrlblmsg header{.ifal_family = AF_INET6,
                            .ifal_prefixlen = entry.prefix.length,
                            .ifal_index = static_cast<uint32_t>(link)};
  return Request(type, flags, header)
      .bytes(IFAL_ADDRESS, address_of(entry.prefix))
      .number(IFAL_LABEL, entry.label);
}

}  // namespace

std::vector<AddressLabel> labels_for_hub(const std::optional<Prefix>& pool6,
                                         const std::optional<Prefix>& management) {
  const Prefix unique_local = parse_prefix("fc00::/7").value();
  if (!pool6 || !management || unique_local.contains(*pool6) || !unique_local.contains(*management))
    return {};
  return {{Prefix::of(Ipv6{management->bytes}, 64), kPrivateLabel}, {unique_local, kPublicLabel}};
}

void set_address_labels(Netlink& netlink, int link, const std::vector<AddressLabel>& wanted) {
  std::vector<AddressLabel> found;
  const auto note = [&](const ifaddrlblmsg& header, const Attributes& attributes) {
    if (link == 0 || header.ifal_index != static_cast<uint32_t>(link)) return;
    found.push_back({attributes.prefix(IFAL_ADDRESS, AF_INET6, header.ifal_prefixlen),
                     attributes.get<uint32_t>(IFAL_LABEL)});
  };
  netlink.dump<ifaddrlblmsg>(RTM_GETADDRLABEL, note, {.ifal_family = AF_INET6});
  for (const AddressLabel& entry : found) {
    if (std::ranges::count(wanted, entry) == 0)
      netlink.attempt(label_request(RTM_DELADDRLABEL, 0, link, entry));
  }
  for (const AddressLabel& entry : wanted) {
    if (std::ranges::count(found, entry) == 0)
      netlink.require(label_request(RTM_NEWADDRLABEL, kReplace, link, entry), "cannot add an address label");
  }
}

}  // namespace tidemesh::os
