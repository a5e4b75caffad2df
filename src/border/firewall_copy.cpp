#include "border/firewall_copy.hpp"

#include <arpa/inet.h>
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>

#include "linux/io/nft.hpp"

namespace tidemesh::os {
namespace {

constexpr const char* kDoing = "cannot keep the firewall safe from `nft flush ruleset`";

// Every object names its table in this one.
constexpr uint16_t kTable = NFTA_TABLE_NAME;
constexpr nfgenmsg kInet{.nfgen_family = NFPROTO_INET};

constexpr uint16_t type_of(nf_tables_msg_types message) { return NFNL_SUBSYS_NFTABLES << 8 | message; }

// Attributes as they are written. A rule or a set outgrows a Request.
class Fields {
 public:
  Fields& add(uint16_t type, Bytes value) {
    const size_t start = all.size();
    const nlattr header{static_cast<uint16_t>(sizeof header + value.size()), type};
    all.resize(start + MNL_ALIGN(header.nla_len));
    std::memcpy(&all[start], &header, sizeof header);
    std::ranges::copy(value, all.data() + start + sizeof header);
    return *this;
  }
  Fields& number(uint16_t type, uint32_t value) {
    return add(type, std::bit_cast<std::array<uint8_t, 4>>(htonl(value)));
  }
  // The kernel lists more than it takes, such as handles.
  Fields& take(const Attributes& listed, std::initializer_list<uint16_t> types) {
    for (const uint16_t type : types) listed.each(type, [&](Bytes value) { add(type, value); });
    return *this;
  }

  Buffer all;
};

// Changes to the copy, which the kernel makes all at once or not at all.
class Transaction {
 public:
  explicit Transaction(uint32_t generation) {
    append(Request(NFNL_MSG_BATCH_BEGIN, 0, batch_).number(NFNL_BATCH_GENID, htonl(generation)));
  }

  void add(nf_tables_msg_types message, Fields fields = {}) {
    fields.add(kTable, bytes_of({kFirewallCopy, sizeof kFirewallCopy}));
    append(Request(type_of(message), NLM_F_CREATE | NLM_F_APPEND, kInet), fields.all);
  }

  // 0 or an errno.
  int commit(Netlink& owner) {
    append(Request(NFNL_MSG_BATCH_END, 0, batch_));
    int error = send(owner.fd().get(), all_.data(), all_.size(), 0) < 0 ? errno : 0;
    owner.drain([&](const nlmsghdr& refusal) {
      if (error == 0) error = -static_cast<const nlmsgerr*>(mnl_nlmsg_get_payload(&refusal))->error;
    });
    return error;
  }

 private:
  void append(Request start, Bytes rest = {}) {
    const uint32_t length = start.message()->nlmsg_len;
    start.message()->nlmsg_len += rest.size();
    std::copy_n(reinterpret_cast<const uint8_t*>(start.message()), length, std::back_inserter(all_));
    std::ranges::copy(rest, std::back_inserter(all_));
  }

  const nfgenmsg batch_{.res_id = htons(NFNL_SUBSYS_NFTABLES)};
  Buffer all_;
};

Request listing_of(nf_tables_msg_types kind) {
  return Request(type_of(kind), NLM_F_DUMP, kInet).text(kTable, kFirewallTable);
}

// A change that spoils a listing also ends the generation, so the transaction will be refused.
void list(const Request& request, const std::function<void(const Attributes&)>& each) {
  const int error =
      Netlink(0, NETLINK_NETFILTER).query<nfgenmsg>(request, [&](auto, const Attributes& object) {
        if (object.text(kTable) == kFirewallTable) each(object);
      });
  if (error != 0 && error != EINTR && error != ENOENT) fail(error, kDoing);
}

// Each comes just after its original, whose counters then show all that is dropped.
void copy_chain(const Attributes& chain, Transaction& transaction) {
  Fields fields = Fields().take(chain, {NFTA_CHAIN_NAME, NFTA_CHAIN_TYPE, NFTA_CHAIN_POLICY});
  chain.each(NFTA_CHAIN_HOOK, [&](Bytes bytes) {
    const Attributes hook(bytes);
    const uint32_t priority = Reader(hook.bytes(NFTA_HOOK_PRIORITY)).u32() + 1;
    fields.add(NFTA_CHAIN_HOOK,
               Fields().take(hook, {NFTA_HOOK_HOOKNUM}).number(NFTA_HOOK_PRIORITY, priority).all);
  });
  transaction.add(NFT_MSG_NEWCHAIN, fields);
}

// The kernel wants the bounds of ranges in rising order, with one's end before the next one's start.
Fields elements_of(const Attributes& set) {
  std::vector<std::tuple<Buffer, bool, Buffer>> elements;
  list(listing_of(NFT_MSG_GETSETELEM).bytes(NFTA_SET_ELEM_LIST_SET, set.bytes(NFTA_SET_NAME)),
       [&](const Attributes& part) {
         part.nested(NFTA_SET_ELEM_LIST_ELEMENTS).each(NFTA_LIST_ELEM, [&](Bytes bytes) {
           const Attributes element(bytes);
           elements.emplace_back(Fields().take(element, {NFTA_SET_ELEM_KEY}).all,
                                 element.get<uint32_t>(NFTA_SET_ELEM_FLAGS) == 0,
                                 Buffer(bytes.begin(), bytes.end()));
         });
       });
  std::ranges::sort(elements);
  Fields sorted;
  for (const auto& [key, starts, element] : elements) sorted.add(NFTA_LIST_ELEM, element);
  return sorted;
}

void copy_set(const Attributes& set, Transaction& transaction) {
  transaction.add(NFT_MSG_NEWSET, Fields()
                                      .take(set, {NFTA_SET_NAME, NFTA_SET_FLAGS, NFTA_SET_KEY_TYPE,
                                                  NFTA_SET_KEY_LEN, NFTA_SET_DESC, NFTA_SET_USERDATA})
                                      .number(NFTA_SET_ID, 0));
  transaction.add(NFT_MSG_NEWSETELEM, Fields()
                                          .add(NFTA_SET_ELEM_LIST_SET, set.bytes(NFTA_SET_NAME))
                                          .add(NFTA_SET_ELEM_LIST_ELEMENTS, elements_of(set).all));
}

// The kernel lists the setting of a TCP option with flags, and refuses it with any.
Fields loadable(const Attributes& expression) {
  const Attributes data = expression.nested(NFTA_EXPR_DATA);
  if (expression.text(NFTA_EXPR_NAME) != "exthdr" || data.bytes(NFTA_EXTHDR_SREG).empty())
    return Fields().take(expression, {NFTA_EXPR_NAME, NFTA_EXPR_DATA});
  const Fields option = Fields().take(
      data, {NFTA_EXTHDR_SREG, NFTA_EXTHDR_TYPE, NFTA_EXTHDR_OFFSET, NFTA_EXTHDR_LEN, NFTA_EXTHDR_OP});
  return Fields().take(expression, {NFTA_EXPR_NAME}).add(NFTA_EXPR_DATA, option.all);
}

void copy_rule(const Attributes& rule, Transaction& transaction) {
  Fields expressions;
  rule.nested(NFTA_RULE_EXPRESSIONS).each(NFTA_LIST_ELEM, [&](Bytes expression) {
    expressions.add(NFTA_LIST_ELEM, loadable(Attributes(expression)).all);
  });
  transaction.add(
      NFT_MSG_NEWRULE,
      Fields().take(rule, {NFTA_RULE_CHAIN, NFTA_RULE_USERDATA}).add(NFTA_RULE_EXPRESSIONS, expressions.all));
}

}  // namespace

uint32_t FirewallCopy::generation() {
  uint32_t found = 0;
  asker_.query<nfgenmsg>(Request(type_of(NFT_MSG_GETGEN), 0, kInet), [&](auto, const Attributes& answer) {
    found = Reader(answer.bytes(NFTA_GEN_ID)).u32();
  });
  return found;
}

bool FirewallCopy::renew(uint32_t generation) try {
  Transaction transaction(generation);
  const Fields owned = Fields().number(NFTA_TABLE_FLAGS, NFT_TABLE_F_OWNER);
  transaction.add(NFT_MSG_NEWTABLE, owned);  // only a table that exists can be deleted
  transaction.add(NFT_MSG_DELTABLE);
  transaction.add(NFT_MSG_NEWTABLE, owned);
  list(listing_of(NFT_MSG_GETCHAIN), [&](const Attributes& chain) { copy_chain(chain, transaction); });
  list(listing_of(NFT_MSG_GETSET), [&](const Attributes& set) { copy_set(set, transaction); });
  list(listing_of(NFT_MSG_GETRULE), [&](const Attributes& rule) { copy_rule(rule, transaction); });
  if (!owner_) owner_.emplace(0, NETLINK_NETFILTER);
  const int error = transaction.commit(*owner_);
  if (error != 0 && error != ERESTART) fail(error, kDoing);
  return error == 0;
} catch (const std::system_error&) {
  owner_.reset();
  throw;
}

}  // namespace tidemesh::os
