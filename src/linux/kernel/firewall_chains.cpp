#include "linux/kernel/firewall_chains.hpp"

#include <netinet/in.h>
// After the C library's.
#include <linux/netfilter_ipv4/ip_tables.h>
#include <linux/netfilter_ipv6/ip6_tables.h>

#include <cstring>

#include "admin/management.hpp"
#include "linux/io/system.hpp"
#include "linux/io/text.hpp"

namespace tidemesh::os {
namespace {

constexpr size_t kLargestTable = 1 << 22;
constexpr std::array kHooks{"PREROUTING", "INPUT", "FORWARD", "OUTPUT", "POSTROUTING"};

// The start of xt_entry_match and of xt_entry_target.
struct Extension {
  uint16_t size;
  std::array<char, XT_EXTENSION_MAXNAMELEN> letters;
  uint8_t revision;

  std::string name() const { return {letters.begin(), std::ranges::find(letters, 0)}; }
};

Bytes from(Bytes all, size_t offset) { return all.subspan(std::min(offset, all.size())); }

template <typename T>
T read_as(Bytes bytes, size_t offset = 0) {
  T value{};
  if (offset + sizeof value <= bytes.size()) std::memcpy(&value, &bytes[offset], sizeof value);
  return value;
}

bool is_set(const auto& field) {
  return std::ranges::any_of(std::as_bytes(std::span(&field, 1)),
                             [](std::byte each) { return each != std::byte{}; });
}

// A chain of the operator's own is named by where it starts.
template <typename Entry, typename Header>
FirewallRule read_rule(const Phones& phones, Bytes entry) {
  const auto header = read_as<Header>(entry);
  const auto target_at = read_as<uint16_t>(entry, offsetof(Entry, target_offset));
  FirewallRule rule;
  rule.has_other_test = is_set(header.dmsk) || header.proto != 0 || header.outiface[0] != 0 ||
                        header.invflags != 0 || target_at > sizeof(Entry);
  const auto pick = [&](bool of_phones) { (of_phones ? rule.picks_phones : rule.picks_others) = true; };
  const auto name_in = [](const char* letters, const auto& mask) {
    return bytes_of({letters, static_cast<size_t>(std::ranges::count(mask, 0xff))});
  };
  if (header.iniface[0] != 0 && (header.invflags & IPT_INV_VIA_IN) == 0)
    pick(phones.come_by(name_in(header.iniface, header.iniface_mask)));
  if ((header.invflags & IPT_INV_VIA_OUT) == 0)
    rule.misses_phones = !phones.leave_by(name_in(header.outiface, header.outiface_mask));
  if (is_set(header.smsk) && (header.invflags & IPT_INV_SRCIP) == 0) {
    Prefix source = sizeof header.src == 4 ? Prefix::of(Ipv4{}, 32) : Prefix::of(Ipv6{}, 128);
    std::memcpy(source.bytes.data(), &header.src, sizeof header.src);
    pick(phones.have(source));
    if constexpr (std::is_same_v<Header, ipt_ip>)
      rule.misses_phones |= !phones.may_send_from(ntohl(header.src.s_addr), ntohl(header.smsk.s_addr));
  }
  for (size_t at = sizeof(Entry); at <= target_at;) {
    const auto extension = read_as<Extension>(entry, at);
    const Bytes settings = from(entry, at + sizeof extension);
    rule.note_extension(extension.name(), settings);
    if (extension.name().empty()) {  // a plain verdict
      const int verdict = read_as<int>(settings);
      rule.stops = verdict == -NF_DROP - 1;
      rule.accepts = verdict == -NF_ACCEPT - 1;
      if (verdict >= 0) rule.leads_to = std::to_string(verdict);
    }
    at += std::max<size_t>(extension.size, sizeof extension);
  }
  return rule;
}

template <typename Entry, typename Header>
void read_table(const Phones& phones, ChainName name, std::map<ChainName, Chain>& chains) {
  const int level = name.family == AF_INET ? IPPROTO_IP : IPPROTO_IPV6;
  const Fd asker(socket(name.family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ipt_getinfo info{};  // IPv6 has the same requests
  name.table.copy(info.name, sizeof info.name - 1);
  socklen_t size = sizeof info;
  if (getsockopt(asker.get(), level, IPT_SO_GET_INFO, &info, &size) != 0 || info.size > kLargestTable) return;
  Buffer listing(size = sizeof(ipt_get_entries) + info.size);
  std::memcpy(listing.data(), info.name, sizeof info.name);
  std::memcpy(&listing[offsetof(ipt_get_entries, size)], &info.size, sizeof info.size);
  if (getsockopt(asker.get(), level, IPT_SO_GET_ENTRIES, listing.data(), &size) != 0) return;
  name.table += " in iptables-legacy";
  for (size_t at = 0, next = 0; at < info.size; at = next) {
    const Bytes entry = from(listing, sizeof(ipt_get_entries) + at);
    next = at + std::max<size_t>(read_as<uint16_t>(entry, offsetof(Entry, next_offset)), sizeof(Entry));
    bool is_policy = false;
    for (size_t hook = 0; hook < kHooks.size(); ++hook) {
      if ((info.valid_hooks >> hook & 1) == 0) continue;
      is_policy |= info.underflow[hook] == at;
      if (info.hook_entry[hook] != at) continue;
      name.name = kHooks[hook];
      chains[name].sees_forwarded = hook != NF_INET_LOCAL_IN && hook != NF_INET_LOCAL_OUT;
    }
    const FirewallRule rule = read_rule<Entry, Header>(phones, entry);
    if (read_as<Extension>(entry, read_as<uint16_t>(entry, offsetof(Entry, target_offset))).name() ==
        XT_ERROR_TARGET) {
      name.name = std::to_string(next);
    } else if (is_policy) {
      chains[name].drops_the_rest = rule.stops;
    } else {
      chains[name].rules.push_back(rule);
    }
  }
}

}  // namespace

bool Phones::may_send_from(uint32_t source, uint32_t mask) const {
  return std::ranges::any_of(std::array{pool.ipv4, admin::kBesidePool}, [&](const Prefix& own) {
    return ((own.ipv4().value ^ source) & mask) >> (32 - own.length) == 0;
  });
}

SourceNat source_nat_of(std::string_view target, Bytes settings) {
  constexpr size_t kFlagsAt = 4;
  if (target == "MASQUERADE" && read_as<uint32_t>(settings, kFlagsAt) == 0) return SourceNat::masquerade;
  return target == "MASQUERADE" || target == "SNAT" || target == "NETMAP" ? SourceNat::chosen
                                                                          : SourceNat::none;
}

void FirewallRule::note_extension(std::string_view name, Bytes settings) {
  nat = source_nat_of(name, settings);
  stops |= name == "REJECT" || name == "REDIRECT" || name == "TPROXY" || name == "DNAT";
  if (name == "MARK" || name == "CONNMARK") sets_mark |= read_as<uint32_t>(settings);
  if (name == "mark" || name == "connmark") tests_mark |= read_as<uint32_t>(settings);
}

// To ask for a table that is not listed would make it.
void read_legacy_chains(const Phones& phones, std::map<ChainName, Chain>& chains) {
  for (const bool v4 : {true, false}) {
    const char* list = v4 ? "/proc/net/ip_tables_names" : "/proc/net/ip6_tables_names";
    const std::string tables = access(list, R_OK) == 0 ? read_text_if_there(list, 4096) : "";
    for (const std::string_view table : split(tables, '\n')) {
      if (table.empty()) continue;
      v4 ? read_table<ipt_entry, ipt_ip>(phones, {AF_INET, std::string(table)}, chains)
         : read_table<ip6t_entry, ip6t_ip6>(phones, {AF_INET6, std::string(table)}, chains);
    }
  }
}

}  // namespace tidemesh::os
