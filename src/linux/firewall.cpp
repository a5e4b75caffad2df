#include "linux/firewall.hpp"

#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>

#include "linux/io/nft.hpp"

namespace tidemesh::os {
namespace {

// A program that keeps removing the table must not take all the border's time.
constexpr Duration kLeastInterval = 100ms;
constexpr Duration kRetryInterval = 1s;

}  // namespace

Firewall::Firewall(EventLoop& loop)
    : notices_(1U << (NFNLGRP_NFTABLES - 1), NETLINK_NETFILTER), worker_(loop) {
  loop.watch(notices_.fd(), [this] { read_notices(); });
}

void Firewall::want(std::string chains) {
  outdated_ |= chains != chains_;
  chains_ = std::move(chains);
}

// A notice of anything in a table names that table in its first attribute.
void Firewall::read_notices() {
  const bool whole = notices_.drain([this](const nlmsghdr& notice) {
    Netlink::split<nfgenmsg>(notice, [&](const nfgenmsg&, const Attributes& attributes) {
      if (NFNL_MSG_TYPE(notice.nlmsg_type) != NFT_MSG_NEWGEN) {
        touched_ |= attributes.text(NFTA_TABLE_NAME) == kFirewallTable;
      } else if (std::exchange(touched_, false)) {
        ++changes_;
      }
    });
  });
  outdated_ |= !whole;
}

Time Firewall::poll(Time now) {
  if (worker_.busy() || (!outdated_ && changes_ == 0)) return kNever;
  if (now < not_before_) return not_before_;
  if (changes_ != 0 && std::exchange(quiet_until_, now + 10s) < now)
    log("the nftables table inet {} was changed or removed; putting it back", kFirewallTable);
  outdated_ = false;
  changes_ = 0;
  not_before_ = now + kLeastInterval;
  worker_.start([chains = chains_] { load_firewall(chains); },
                [this](const std::string& error) { on_load(error); });
  if (!tried_) worker_.finish();
  return now;
}

void Firewall::on_load(const std::string& error) {
  tried_ = true;
  read_notices();
  if (std::exchange(fault_, error) != error && !error.empty()) log_line(error);
  if (error.empty()) {
    if (changes_ != 0) --changes_;
    return;
  }
  outdated_ = true;
  not_before_ = now() + kRetryInterval;
}

}  // namespace tidemesh::os
