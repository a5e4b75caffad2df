#include "linux/kernel/others_firewall.hpp"

#include <arpa/inet.h>
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nf_tables_compat.h>
#include <linux/netfilter/nfnetlink.h>

#include <map>
#include <set>

#include "linux/io/nft.hpp"
#include "linux/kernel/firewall_chains.hpp"

namespace tidemesh::os {
namespace {

void list(nf_tables_msg_types kind, const std::function<void(const nfgenmsg&, const Attributes&)>& each) {
  if (const auto netlink = open_netfilter())
    netlink->query(Request(NFNL_SUBSYS_NFTABLES << 8 | kind, NLM_F_DUMP, nfgenmsg{}), each);
}

uint32_t number(const Attributes& attributes, uint16_t type) { return Reader(attributes.bytes(type)).u32(); }

SourceNat source_nat_in(const Attributes& expression) {
  const std::string kind = expression.text(NFTA_EXPR_NAME);
  const Attributes data = expression.nested(NFTA_EXPR_DATA);
  if (kind == "target") return source_nat_of(data.text(NFTA_TARGET_NAME), data.bytes(NFTA_TARGET_INFO));
  if (kind == "masq")
    return expression.bytes(NFTA_EXPR_DATA).empty() ? SourceNat::masquerade : SourceNat::chosen;
  return kind == "nat" && number(data, NFTA_NAT_TYPE) == NFT_NAT_SNAT ? SourceNat::chosen : SourceNat::none;
}

class NftRule : public FirewallRule {
 public:
  NftRule(const Phones& phones, const ChainName& chain, const Attributes& rule) {
    rule.nested(NFTA_RULE_EXPRESSIONS).each(NFTA_LIST_ELEM, [&](Bytes bytes) {
      read(phones, chain, Attributes(bytes).text(NFTA_EXPR_NAME), Attributes(bytes).nested(NFTA_EXPR_DATA));
      nat = std::max(nat, source_nat_in(Attributes(bytes)));
    });
  }

 private:
  enum class Loaded : uint8_t { other, family, entrance_name, entrance, exit_name, source4, source6, mark };

  void read(const Phones& phones, const ChainName& chain, const std::string& kind, const Attributes& data) {
    read_marks(kind, data);
    if (kind == "cmp" || kind == "lookup" || kind == "range") {
      if (loaded_ == Loaded::family) return;
      const bool inverted = kind == "cmp" ? number(data, NFTA_CMP_OP) != NFT_CMP_EQ
                                          : kind == "range" || number(data, NFTA_LOOKUP_FLAGS) != 0;
      if (kind == "cmp" && !inverted) note_miss(phones, data.nested(NFTA_CMP_DATA).bytes(NFTA_DATA_VALUE));
      if (loaded_ == Loaded::other || loaded_ == Loaded::mark || loaded_ == Loaded::exit_name || inverted) {
        has_other_test = true;
      } else {
        const bool found = kind == "cmp" ? names(phones, data.nested(NFTA_CMP_DATA))
                                         : set_names(phones, chain, data.text(NFTA_LOOKUP_SET));
        (found ? picks_phones : picks_others) = true;
      }
    } else if (kind == "immediate") {
      const Attributes verdict = data.nested(NFTA_IMMEDIATE_DATA).nested(NFTA_DATA_VERDICT);
      if (verdict.bytes(NFTA_VERDICT_CODE).empty()) return;
      stops = number(verdict, NFTA_VERDICT_CODE) == NF_DROP;
      accepts = number(verdict, NFTA_VERDICT_CODE) == NF_ACCEPT;
      leads_to = verdict.text(NFTA_VERDICT_CHAIN);
    } else if (kind == "bitwise") {
      mask_ = number(data.nested(NFTA_BITWISE_MASK), NFTA_DATA_VALUE);
    } else {
      mask_ = ~0U;
      stops |= kind == "reject" || kind == "redir" || kind == "tproxy" ||
               (kind == "nat" && number(data, NFTA_NAT_TYPE) == NFT_NAT_DNAT);
      has_other_test |= kind == "match";
      loaded_ = loaded_by(kind, data);
    }
  }

  // A prefix of whole bytes has a shorter value in place of a mask.
  void note_miss(const Phones& phones, Bytes value) {
    if (loaded_ == Loaded::exit_name) misses_phones |= !phones.leave_by(value);
    if (loaded_ != Loaded::source4 || value.empty() || value.size() > 4) return;
    const uint32_t source = Reader(Writer().put(value).zeros(3).bytes()).u32();
    misses_phones |= !phones.may_send_from(source, mask_ & ~0U << (32 - 8 * value.size()));
  }

  void read_marks(const std::string& kind, const Attributes& data) {
    const auto value = [&](uint16_t type) { return data.nested(type).get<uint32_t>(NFTA_DATA_VALUE); };
    if (kind == "immediate") constant_ = value(NFTA_IMMEDIATE_DATA);
    if (kind == "bitwise")
      constant_ = value(value(NFTA_BITWISE_XOR) != 0 ? NFTA_BITWISE_XOR : NFTA_BITWISE_MASK);
    if (kind == "cmp" && loaded_ == Loaded::mark) tests_mark |= value(NFTA_CMP_DATA) | constant_;
    if (kind == "match") note_extension(data.text(NFTA_MATCH_NAME), data.bytes(NFTA_MATCH_INFO));
    if (kind == "target") note_extension(data.text(NFTA_TARGET_NAME), data.bytes(NFTA_TARGET_INFO));
    if (loaded_by(kind, data) == Loaded::mark &&
        !data.bytes(kind == "ct" ? +NFTA_CT_SREG : +NFTA_META_SREG).empty())
      sets_mark |= constant_;
  }

  static Loaded loaded_by(const std::string& kind, const Attributes& data) {
    if (kind == "ct" && number(data, NFTA_CT_KEY) == NFT_CT_MARK) return Loaded::mark;
    if (kind == "meta") {
      const uint32_t key = number(data, NFTA_META_KEY);
      if (key == NFT_META_IIFNAME) return Loaded::entrance_name;
      if (key == NFT_META_IIF) return Loaded::entrance;
      if (key == NFT_META_OIFNAME) return Loaded::exit_name;
      if (key == NFT_META_MARK) return Loaded::mark;
      if (key == NFT_META_NFPROTO) return Loaded::family;
    } else if (kind == "payload" && number(data, NFTA_PAYLOAD_BASE) == NFT_PAYLOAD_NETWORK_HEADER) {
      if (number(data, NFTA_PAYLOAD_OFFSET) == 12) return Loaded::source4;
      if (number(data, NFTA_PAYLOAD_OFFSET) == 8 && number(data, NFTA_PAYLOAD_LEN) > 1)
        return Loaded::source6;
    }
    return Loaded::other;
  }

  bool names(const Phones& phones, const Attributes& data) const {
    const Bytes value = data.bytes(NFTA_DATA_VALUE);
    if (loaded_ == Loaded::entrance) return data.get<int>(NFTA_DATA_VALUE) == phones.access_index;
    if (loaded_ == Loaded::entrance_name) return phones.come_by(value);
    Prefix source = loaded_ == Loaded::source4 ? Prefix::of(Ipv4{}, 32) : Prefix::of(Ipv6{}, 128);
    std::copy_n(value.begin(), std::min(value.size(), source.bytes.size()), source.bytes.begin());
    return phones.have(source);
  }

  bool set_names(const Phones& phones, const ChainName& chain, const std::string& set) const {
    constexpr size_t kLongestNames = 200;  // that fit in a Request
    const auto netlink = open_netfilter();
    if (!netlink || chain.table.size() + set.size() > kLongestNames) return false;
    bool found = false;
    const auto read_elements = [&](const nfgenmsg&, const Attributes& part) {
      part.nested(NFTA_SET_ELEM_LIST_ELEMENTS).each(NFTA_LIST_ELEM, [&](Bytes bytes) {
        const Attributes element(bytes);
        found |=
            number(element, NFTA_SET_ELEM_FLAGS) == 0 && names(phones, element.nested(NFTA_SET_ELEM_KEY));
      });
    };
    netlink->query<nfgenmsg>(Request(NFNL_SUBSYS_NFTABLES << 8 | NFT_MSG_GETSETELEM, NLM_F_DUMP,
                                     nfgenmsg{.nfgen_family = chain.family})
                                 .text(NFTA_SET_ELEM_LIST_TABLE, chain.table)
                                 .text(NFTA_SET_ELEM_LIST_SET, set),
                             read_elements);
    return found;
  }

  Loaded loaded_ = Loaded::other;
  uint32_t constant_ = 0;
  uint32_t mask_ = ~0U;  // of what is loaded
};

// OpenWrt ends every zone's chain so, even if the zone is only there to let phones ask the resolver.
bool is_zones_default(const FirewallRule& rule) {
  return !rule.has_other_test &&
         (rule.leads_to.starts_with("reject_to_") || rule.leads_to.starts_with("drop_to_"));
}

// `marks` gathers the bits that rules give to phones' packets.
bool stops_phones(std::map<ChainName, Chain>& chains, const ChainName& first, uint32_t& marks) {
  std::vector<std::pair<ChainName, bool>> to_walk{{first, false}};
  while (!to_walk.empty()) {
    const auto [name, only_phones] = to_walk.back();
    to_walk.pop_back();
    const auto chain = chains.find(name);
    if (chain == chains.end() || std::exchange(chain->second.walked.at(only_phones), true)) continue;
    for (const FirewallRule& rule : chain->second.rules) {
      if (rule.picks_others || is_zones_default(rule)) continue;
      const bool for_phones = only_phones || rule.picks_phones || (rule.tests_mark & marks) != 0;
      if (for_phones) marks |= rule.sets_mark;
      const bool is_exception = rule.accepts && rule.has_other_test && chains.at(first).drops_the_rest;
      if (for_phones && (rule.stops || (is_exception && rule.picks_phones))) return true;
      if (!rule.leads_to.empty()) to_walk.push_back({{name.family, name.table, rule.leads_to}, for_phones});
    }
  }
  return false;
}

std::map<ChainName, Chain> read_chains(const Phones& phones) {
  std::map<ChainName, Chain> chains;
  list(NFT_MSG_GETCHAIN, [&](const nfgenmsg& header, const Attributes& listed) {
    const uint8_t family = header.nfgen_family;
    if (family != NFPROTO_INET && family != NFPROTO_IPV4 && family != NFPROTO_IPV6) return;
    const std::string table = listed.text(NFTA_CHAIN_TABLE);
    if (table == kFirewallTable || table == kFirewallCopy || table == kPortsTable) return;
    Chain& chain = chains[{family, table, listed.text(NFTA_CHAIN_NAME)}];
    if (listed.bytes(NFTA_CHAIN_HOOK).empty()) return;
    const uint32_t hook = number(listed.nested(NFTA_CHAIN_HOOK), NFTA_HOOK_HOOKNUM);
    chain.sees_forwarded =
        hook == NF_INET_PRE_ROUTING || hook == NF_INET_FORWARD || hook == NF_INET_POST_ROUTING;
    chain.drops_the_rest = number(listed, NFTA_CHAIN_POLICY) == NF_DROP;
  });
  list(NFT_MSG_GETRULE, [&](const nfgenmsg& header, const Attributes& rule) {
    const auto chain =
        chains.find({header.nfgen_family, rule.text(NFTA_RULE_TABLE), rule.text(NFTA_RULE_CHAIN)});
    if (chain != chains.end())
      chain->second.rules.push_back(static_cast<const FirewallRule&>(NftRule(phones, chain->first, rule)));
  });
  read_legacy_chains(phones, chains);
  return chains;
}

}  // namespace

std::unique_ptr<Netlink> open_netfilter(unsigned groups) try {
  return std::make_unique<Netlink>(groups, NETLINK_NETFILTER);
} catch (const std::system_error& error) {
  if (error.code().value() != EPROTONOSUPPORT) throw;
  return nullptr;
}

std::string find_idle_garden(const Pool& pool, const std::string& access, const std::vector<Link>& links) {
  const Link* link = find_link(links, access);
  std::map<ChainName, Chain> chains = read_chains({pool, access, link != nullptr ? link->index : 0});
  uint32_t marks = 0;
  for (const auto& [name, chain] : chains) {
    if (chain.sees_forwarded) stops_phones(chains, name, marks);
  }
  for (auto& [name, chain] : chains) chain.walked = {};
  for (const auto& [name, chain] : chains) {
    if (!chain.sees_forwarded || !stops_phones(chains, name, marks)) continue;
    return fmt::format(
        "the firewall chain {} of the table {} bars no phone from the internet, since only a border's "
        "firewall sees those packets; move its rules for phones there, or use portal_page",
        name.name, name.table);
  }
  return "";
}

bool only_masquerades(const Pool& pool, const std::string& uplink) {
  const std::map<ChainName, Chain> chains = read_chains({pool, "", 0, uplink});
  std::map<ChainName, bool> reached;  // by phones, of the chains that a rule leads to
  for (const auto& [name, chain] : chains) {
    for (const FirewallRule& rule : chain.rules)
      reached[{name.family, name.table, rule.leads_to}] |= !rule.misses_phones;
  }
  SourceNat most = SourceNat::none;
  for (const auto& [name, chain] : chains) {
    if (name.family == NFPROTO_IPV6 || (reached.contains(name) && !reached.at(name))) continue;
    for (const FirewallRule& rule : chain.rules) {
      if (!rule.misses_phones) most = std::max(most, rule.nat);
    }
  }
  return most == SourceNat::masquerade;
}

bool has_flowtable() {
  bool found = false;
  list(NFT_MSG_GETFLOWTABLE, [&](const nfgenmsg&, const Attributes&) { found = true; });
  return found;
}

}  // namespace tidemesh::os
