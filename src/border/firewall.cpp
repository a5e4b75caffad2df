#include "border/firewall.hpp"

#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>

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

void Firewall::want(FirewallText chains) {
  outdated_ |= chains != chains_;
  chains_ = std::move(chains);
}

// A notice of anything in a table names that table in its first attribute.
void Firewall::read_notices() {
  const bool whole = notices_.drain([this](const nlmsghdr& notice) {
    Netlink::split<nfgenmsg>(notice, [&](const nfgenmsg&, const Attributes& attributes) {
      if (NFNL_MSG_TYPE(notice.nlmsg_type) != NFT_MSG_NEWGEN) {
        const std::string table = attributes.text(NFTA_TABLE_NAME);
        touched_ |= table == kFirewallTable || table == kPortsTable;
      } else if (std::exchange(touched_, false)) {
        ++changes_;
      }
    });
  });
  outdated_ |= !whole;
}

Time Firewall::poll(Time now) {
  const bool intact = !outdated_ && changes_ == 0;
  if (worker_.busy() || (intact && copied_)) return kNever;
  if (now < not_before_) return not_before_;
  not_before_ = now + kLeastInterval;
  intact ? start_copy() : start_load(now);
  while (!tried_ && worker_.busy()) worker_.finish();
  tried_ = true;
  return now;
}

void Firewall::start_load(Time now) {
  if (changes_ != 0 && std::exchange(quiet_until_, now + 10s) < now)
    log("the nftables table inet {} was changed or removed; putting it back", kFirewallTable);
  outdated_ = copied_ = false;
  changes_ = 0;
  worker_.start([chains = chains_] { load_firewall(chains); },
                [this](const std::string& error) { on_load(error); });
}

void Firewall::on_load(const std::string& error) {
  note_outcome(error);
  loaded_ = error.empty();
  outdated_ |= !loaded_;
  read_notices();
  if (loaded_ && changes_ != 0) --changes_;
  start_copy();
}

// What another program has done to the table must not be copied. Notices tell of that up to the generation,
// and the kernel refuses the copy after it.
void Firewall::start_copy() {
  const uint32_t generation = copy_.generation();
  read_notices();
  if (outdated_ || changes_ != 0) return;
  worker_.start([this, generation] { copied_ = copy_.renew(generation); },
                [this](const std::string& error) { note_outcome(error); });
}

void Firewall::note_outcome(const std::string& error) {
  if (std::exchange(fault_, error) != error && !error.empty()) log_line(error);
  if (!error.empty()) not_before_ = now() + kRetryInterval;
}

}  // namespace tidemesh::os
